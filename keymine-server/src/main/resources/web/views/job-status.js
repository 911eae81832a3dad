// What the job list and the job view both show of a job.

import {fetchJson} from '../api.js';
import {createBadge} from '../components.js';
import {html} from '../dom.js';
import {formatCount, formatDuration, formatQuantity} from '../format.js';
import {createActionListener} from '../tasks.js';

export const ACTIVE_STATES = ['running', 'held', 'queued'];

const PHASE_LABELS = {encode: 'Encoding', seed: 'Sampling', search: 'Searching', rank: 'Ranking', check: 'Checking', store: 'Storing'};

export function isActive(job) {
  return ACTIVE_STATES.includes(job.state);
}

export function hasResult(job) {
  return job.state === 'complete' || job.state === 'partial';
}

/** A check is complete whatever it finds, so its verdict replaces its state. */
export function createJobBadge({state, kind, verdict}) {
  if (kind !== 'check' || state !== 'complete') {
    return createBadge(state);
  }
  // Only the report of a check that an earlier release stored has its verdict.
  return verdict ? createBadge(verdict, `contract ${verdict}`) : createBadge('unknown', 'see report');
}

/** Returns whether the job counts keys and dependencies. */
export function isSearch(job) {
  return job.kind === 'profile' || job.kind === 'approximate';
}

/** A new driver counts from level 0 again, but the levels of the interim result stay. */
export function isBehindInterimResult(job) {
  return job.interim_levels.length > (job.progress ?? job).levels_checked.length;
}

function formatItemCount(job, fieldName) {
  if (isBehindInterimResult(job)) {
    return 'not recounted yet';
  }
  return job.state === 'partial' && job.levels_checked.length === 0 ? 'not checked' : formatCount((job.progress ?? job)[fieldName]);
}

export function formatKeyCount(job) {
  return formatItemCount(job, 'key_count');
}

export function formatDependencyCount(job) {
  return job.options.keys_only ? 'not searched' : formatItemCount(job, 'dependency_count');
}

export function describeColumnSelection({columns, exclude_columns: excludedColumns}) {
  return [
    columns.length > 0 && `${formatQuantity(columns.length, 'column')} selected`,
    excludedColumns.length > 0 && `${formatQuantity(excludedColumns.length, 'column')} excluded`,
  ].filter(Boolean);
}

export function createCancelButton(job, user) {
  const onclick = createActionListener(async () => {
    if (confirm(`Cancel job ${job.id} on ${job.snapshot}? Its progress will be lost.`)) {
      await fetchJson(['jobs', job.id, 'cancel'], {method: 'POST'});
    }
  });
  return isActive(job) && (user.admin || user.name === job.owner) &&
      html('button', {class: 'danger', 'data-job': job.id, onclick}, 'Cancel');
}

export function createProgress(job) {
  if (job.state === 'queued') {
    return job.queue_position ? `Position ${job.queue_position} in the queue` : 'Queued';
  } else if (job.state === 'held') {
    return 'Waiting for unreachable shards';
  }
  const {phase, finished_pivot_count: finished, pivot_count: total, remaining_seconds: remaining} = job.progress ?? {phase: 'Starting'};
  // The share of the pivots is no share of the time, unless the driver can estimate that.
  return html('div', {class: 'progress'},
      html('progress', remaining != null && finished < total ? {value: finished, max: total} : {}),
      html('span', {},
          PHASE_LABELS[phase] ?? phase,
          total > 0 && `, ${finished} of ${total} pivots`,
          remaining != null && `, about ${formatDuration(remaining)} left`));
}

export function createStepList(job) {
  const steps = job.progress?.steps ?? [];
  return steps.length > 0 && html('ol', {class: 'steps'}, steps.map(({description, reason, finished}) =>
    html('li', finished ? {} : {'aria-current': 'step'},
        html('strong', {}, description), ` (${finished ? 'finished' : 'running'}): ${reason}`)));
}
