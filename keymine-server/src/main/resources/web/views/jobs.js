import {fetchJson} from '../api.js';
import {createBadge, createCard, createHeading, createHint, createTable} from '../components.js';
import {html, patchChildren} from '../dom.js';
import {formatCount, formatDuration, formatLink, formatTime} from '../format.js';
import {startPolling} from '../tasks.js';
import {ACTIVE_STATES, createCancelButton, createProgress, formatDependencyCount, hasResult, isActive} from './job-status.js';

const RECENT_JOB_LIMIT = 100;
const ACTIVE_JOB_LIMIT = 1000;

const COMMON_COLUMNS = [
  ['Job', ({id}) => html('a', {href: formatLink(['jobs', id])}, id)],
  ['Snapshot', (job) => job.snapshot],
  ['Owner', (job) => job.owner],
  ['State', (job) => [createBadge(job.state), ' ', html('span', {class: 'hint'}, job.reason)]],
];

const FINISHED_COLUMNS = [
  ...COMMON_COLUMNS,
  ['Finished', (job) => formatTime(job.finished_at)],
  ['Keys', (job) => hasResult(job) && formatCount(job.key_count), 'number'],
  ['Dependencies', (job) => hasResult(job) && formatDependencyCount(job), 'number'],
  ['Time', (job) => formatDuration(job.stats.elapsed_seconds), 'number'],
];

export function showJobs({container, signal, user}) {
  const activeColumns = [
    ...COMMON_COLUMNS,
    ['Progress', createProgress],
    ['', (job) => createCancelButton(job, user), 'number'],
  ];
  const fetchJobs = async (query) => (await fetchJson(['jobs'], {query, signal})).jobs;
  return startPolling(signal, async () => {
    const recentJobs = await fetchJobs({limit: RECENT_JOB_LIMIT});
    const truncated = recentJobs.length === RECENT_JOB_LIMIT;
    // A long job can be older than all of the recent ones.
    const olderJobs = truncated
      ? await Promise.all(ACTIVE_STATES.map((state) => fetchJobs({state, limit: ACTIVE_JOB_LIMIT})))
      : [];
    const jobs = [...new Map([recentJobs, ...olderJobs].flat().map((job) => [job.id, job])).values()];
    const activeJobs = jobs.filter(isActive).sort((left, right) => (left.queue_position ?? 0) - (right.queue_position ?? 0));
    patchChildren(container,
        createHeading('Jobs', html('a', {class: 'button primary', href: '#/submit'}, 'New job')),
        createCard('Queue', createTable(activeColumns, activeJobs, 'No job is queued or running.')),
        createCard('Finished',
            createTable(FINISHED_COLUMNS, jobs.filter((job) => !isActive(job)), 'No recent job has finished.'),
            truncated && createHint(`Among the ${RECENT_JOB_LIMIT} newest jobs; keymine job list shows more.`)));
  });
}
