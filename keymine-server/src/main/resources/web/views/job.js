import {fetchJson} from '../api.js';
import {createCard, createColumnList, createFigures, createHeading, createHint, createLinks, createNotice} from '../components.js';
import {html, patchChildren, setChildren} from '../dom.js';
import {escapeInvisible, formatBytes, formatCount, formatDuration, formatLevels, formatLink, formatQuantity, formatTime} from '../format.js';
import {describeReason} from '../labels.js';
import {formatError, startPolling} from '../tasks.js';
import {createExplainPanel} from './explain.js';
import {createDownloadButton, createExportPanel} from './export.js';
import {createItemsPanel} from './items.js';
import {
  createCancelButton, createJobBadge, createProgress, createStepList, describeColumnSelection, formatDependencyCount, formatKeyCount,
  hasResult, isActive, isBehindInterimResult, isSearch,
} from './job-status.js';
import {RULE_PANELS} from './rule-reports.js';
import {createSummaryPanel} from './summary.js';
import {createListingForm} from './violations.js';

const MAX_LISTED_SHARDS = 20;
const EXACTNESS_TEXT = 'Except for the real rules, which state their own violations, the listed items hold on all rows.';

const TABS = new Map([
  ['summary', {label: 'Summary', createPanel: createSummaryPanel}],
  ['items', {label: 'All items', createPanel: createItemsPanel}],
  ['explain', {label: 'Explain', createPanel: createJobExplainPanel}],
  ['export', {label: 'Export', createPanel: createExportPanel}],
]);

async function createJobExplainPanel(job, query, signal) {
  const snapshot = await fetchJson(['snapshots', job.snapshot], {signal});
  if (snapshot.id !== job.snapshot_id) {
    return createNotice('warning', `The snapshot of this job was deleted. '${job.snapshot}' now names another one, which cannot explain this result.`);
  }
  const fetchRules = async () => (await fetchJson(['jobs', job.id, 'summary'], {signal})).rules;
  return createExplainPanel(['jobs', job.id, 'explain'], snapshot, query, signal, job.options.nulls, fetchRules);
}

export async function showJob({container, segments: [id, tabName], query, signal, user}) {
  let job;
  await startPolling(signal, async () => {
    job = await fetchJson(['jobs', id], {signal});
    patchChildren(container, createStatus(job, user));
    return !isActive(job);
  });
  if (job?.kind === 'violations' && job.state === 'failed') {
    container.append(await createListingForm(job, signal));
  } else if (job && hasResult(job)) {
    const currentTab = job.kind === 'profile' ? TABS.get(tabName) ?? TABS.get('summary') : {createPanel: RULE_PANELS.get(job.kind)};
    const panel = html('div', {}, createHint('Loading…'));
    container.append(
        job.kind !== 'profile' ? '' : html('nav', {class: 'tabs', 'aria-label': 'Result'}, createLinks(
            [...TABS].map(([name, tab]) => [tab.label, formatLink(['jobs', id, name]), tab === currentTab]))),
        panel);
    try {
      setChildren(panel, await currentTab.createPanel(job, query, signal));
    } catch (error) {
      setChildren(panel);
      throw error;
    }
  }
}

function createStatus(job, user) {
  const checkedLevels = isBehindInterimResult(job) ? job.interim_levels : (job.progress ?? job).levels_checked;
  const {columns, exclude_columns: excludedColumns} = job.options;
  const suffix = isActive(job) ? ' so far' : '';
  return [
    createHeading(
        [html('a', {href: formatLink(['snapshots', job.snapshot], {id: job.snapshot_id})}, job.snapshot), createJobBadge(job)],
        createCancelButton(job, user)),
    createHint([`Job ${job.id}`, `submitted by ${job.owner}`, formatTime(job.submitted_at), ...describeOptions(job)].join(' · ')),
    columns.length > 0 && createHint('Only these columns: ', createColumnList(columns)),
    excludedColumns.length > 0 && createHint('Excluded columns: ', createColumnList(excludedColumns)),
    isActive(job) && job.state !== 'held' && createCard(null, createProgress(job), createStepList(job)),
    createStateNotice(job),
    job.result_warning && createNotice('warning', job.result_warning),
    job.interim_levels.length > 0 && createInterimCard(job),
    (isActive(job) || hasResult(job)) && createFigures([
      ['Rows', formatCount(job.stats.row_count)],
      ...(!isSearch(job) ? [] : [
        [`Keys${suffix}`, formatKeyCount(job)],
        [`Dependencies${suffix}`, formatDependencyCount(job)],
        ['Levels checked', job.state === 'complete' && job.kind === 'profile' ? 'all' : formatLevels(checkedLevels)]]),
      ['Time', formatDuration(job.stats.elapsed_seconds)],
      // The bytes of a job that was answered from another are those of the other.
      ...(isActive(job) || job.reused_job ? [] : [
        [job.stats.driver_count > 1 ? 'Shuffled by the last driver' : 'Shuffled', formatBytes(job.stats.shuffled_bytes)]])]),
  ];
}

function createInterimCard(job) {
  return createCard('Interim result',
      html('p', {}, `Levels ${formatLevels(job.interim_levels)} are whole. ${EXACTNESS_TEXT}`),
      createDownloadButton(job, 'Download summary', () => ({format: 'summary', interim: true})), ' ',
      createDownloadButton(job, 'Download CSV', () => ({format: 'csv', interim: true})));
}

function describeOptions({options, previous, no_previous_reason: noPreviousReason, reused_job: reusedJob, referenced_snapshots: others}) {
  return [
    others.length > 0 && `with ${others.map(({name}) => name).join(', ')}`,
    options.max_error && `up to ${options.max_error} of the rows removed`,
    options.max_lhs != null && `largest LHS ${options.max_lhs}`,
    options.timeout_millis && `timeout ${formatDuration(Number(options.timeout_millis) / 1000)}`,
    ...describeColumnSelection(options),
    options.nulls === 'distinct' && 'NULLs distinct',
    options.priority !== 'normal' && `${options.priority} priority`,
    !reusedJob && previous && `started from job ${previous.job}, ${formatQuantity(previous.new_row_count, 'new row')}`,
    !reusedJob && previous?.deleted_row_count > 0 && formatQuantity(previous.deleted_row_count, 'deleted row'),
    !reusedJob && noPreviousReason && `nothing reused: ${noPreviousReason}`,
    reusedJob && `answered from job ${reusedJob}`,
  ].filter(Boolean);
}

function createStateNotice(job) {
  const shards = job.unreachable_shards;
  const shardText = shards.length > 0 && ` ${formatQuantity(shards.length, 'shard')} unreachable: ` +
      `${escapeInvisible(shards.slice(0, MAX_LISTED_SHARDS).join(', '))}${shards.length > MAX_LISTED_SHARDS ? ', …' : ''}`;
  switch (job.state) {
    case 'failed':
      return createNotice('error', formatError(job.message ?? describeReason(job.reason)));
    case 'cancelled':
      return createNotice('warning', `The job was cancelled and has no ${job.interim_levels.length > 0 ? 'final ' : ''}result.`);
    case 'held':
      return createNotice('warning', 'The job resumes when its shards return.', shardText, html('p', {}, formatError(job.message ?? '')));
    case 'partial':
      return createNotice('warning', html('strong', {}, `Partial result: ${describeReason(job.reason)}. `),
          job.kind === 'profile' ? EXACTNESS_TEXT : 'Every count is exact.',
          job.levels_checked.length === 0
            ? ' Items of any size may be missing.'
            : ` Items with more than ${formatQuantity(job.levels_checked.at(-1), 'LHS column')} may be missing.`,
          shardText);
    default:
      return null;
  }
}
