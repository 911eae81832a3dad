import {fetchJson} from '../api.js';
import {
  createCard, createField, createHeading, createPageLink, createSelect, createSubmitButton,
  createTable, listNameOptions,
} from '../components.js';
import {html, patchChildren, setChildren} from '../dom.js';
import {formatDuration, formatLink, formatTime} from '../format.js';
import {describeReason} from '../labels.js';
import {navigateTo, startPolling} from '../tasks.js';
import {
  ACTIVE_STATES, createCancelButton, createJobBadge, createProgress, describeColumnSelection, formatDependencyCount, formatKeyCount,
  hasResult, isSearch,
} from './job-status.js';

const PAGE_SIZE = 50;
const ACTIVE_JOB_LIMIT = 1000;
const MAX_DATE = '9999-12-31';
const FINAL_STATES = ['complete', 'partial', 'failed', 'cancelled'];

const COMMON_COLUMNS = [
  ['Job', ({id}) => html('a', {href: formatLink(['jobs', id])}, id)],
  ['State', (job) => [createJobBadge(job), ' ', html('span', {class: 'hint'}, job.verdict ? job.message : describeReason(job.reason))]],
  ['Kind', (job) => [job.kind, describeColumnSelection(job.options).map((text) => html('div', {class: 'hint'}, text))]],
  ['Snapshot', (job) => job.snapshot, 'name'],
  ['Owner', (job) => job.owner],
  ['Submitted', (job) => formatTime(job.submitted_at)],
];

export const JOB_COLUMNS = [
  ...COMMON_COLUMNS,
  ['Keys', (job) => hasResult(job) && isSearch(job) && formatKeyCount(job), 'number'],
  ['Dependencies', (job) => hasResult(job) && isSearch(job) && formatDependencyCount(job), 'number'],
  ['Time', (job) => formatDuration(job.stats.elapsed_seconds), 'number'],
];

export function showJobs({container, query, signal, user}) {
  const filter = Object.fromEntries(['snapshot', 'owner', 'match', 'state', 'from', 'to'].map((name) => [name, query.get(name)]));
  const pageToken = query.get('page');
  const activeColumns = [
    ...COMMON_COLUMNS,
    ['Progress', createProgress],
    ['', (job) => createCancelButton(job, user), 'number'],
  ];
  const describeEmptyQueue = () => Object.values(filter).some(Boolean)
    ? ['No queued or running job matches the filter. ', html('a', {href: '#/jobs'}, 'Show all jobs')]
    : 'No job is queued or running.';
  const lists = html('div');
  setChildren(container,
      createHeading('Jobs', html('a', {class: 'button primary', href: '#/submit'}, 'New job')),
      createCard(null, createFilterForm(filter)),
      lists);
  const fetchJobs = async (states, parameters) => {
    const state = states.filter((name) => name === (filter.state ?? name));
    return state.length === 0 ? {jobs: []} : fetchJson(['jobs'], {signal, query: {
      snapshot: filter.snapshot,
      owner: filter.owner,
      substring: filter.match !== 'exact',
      state,
      since: findStartOfDay(filter.from, 0, 'Submitted from'),
      until: findStartOfDay(filter.to, 1, 'To'),
      ...parameters,
    }});
  };
  return startPolling(signal, async () => {
    const active = await fetchJobs(pageToken ? [] : ACTIVE_STATES, {limit: ACTIVE_JOB_LIMIT});
    const finished = await fetchJobs(FINAL_STATES, {limit: PAGE_SIZE, page_token: pageToken});
    active.jobs.sort((left, right) => (left.queue_position ?? 0) - (right.queue_position ?? 0));
    patchChildren(lists,
        !pageToken && createCard('Queue', createTable(activeColumns, active.jobs, describeEmptyQueue(), 'stacked')),
        createCard('Finished',
            (pageToken || finished.next_page_token) && html('div', {class: 'pager'},
                createPageLink('Newest', pageToken && formatLink(['jobs'], filter)),
                createPageLink('Older', finished.next_page_token && formatLink(['jobs'], {...filter, page: finished.next_page_token}))),
            createTable(JOB_COLUMNS, finished.jobs, 'No finished job matches.', 'stacked')));
  });
}

/** Returns the local midnight `dayOffset` days after `date` (YYYY-MM-DD), or null without a date. */
function findStartOfDay(date, dayOffset, fieldLabel) {
  if (!date) {
    return null;
  }
  const time = new Date(`${date}T00:00`);
  if (Number.isNaN(time.getTime())) {
    throw new Error(`“${fieldLabel}” must be a date up to ${MAX_DATE}, not '${date}'.`);
  }
  time.setDate(time.getDate() + dayOffset);
  return time.toISOString();
}

function createFilterForm(filter) {
  const createInput = (name, type) => html('input', {name, type, value: filter[name], max: type === 'date' && MAX_DATE, placeholder: 'any'});
  const onsubmit = (event) => {
    event.preventDefault();
    navigateTo(formatLink(['jobs'], Object.fromEntries([...new FormData(event.target)].map(([name, value]) => [name, value.trim()]))));
  };
  return html('form', {class: 'fields', onsubmit},
      createField('Snapshot', createInput('snapshot', 'text')),
      createField('Owner', createInput('owner', 'text')),
      createField('Names match', createSelect('match', [['', 'in any part'], ['exact', 'exactly']], filter.match)),
      createField('State', createSelect('state', [['', 'any'], ...listNameOptions([...ACTIVE_STATES, ...FINAL_STATES])], filter.state)),
      createField('Submitted from', createInput('from', 'date')),
      createField('To', createInput('to', 'date')),
      createSubmitButton('Filter'));
}
