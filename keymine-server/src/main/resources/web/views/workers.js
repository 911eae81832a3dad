import {fetchJson} from '../api.js';
import {createBadge, createCard, createFigures, createHeading, createTable} from '../components.js';
import {html, patchChildren} from '../dom.js';
import {formatBytes, formatCount} from '../format.js';
import {startPolling} from '../tasks.js';

/** The figures of a worker that is down are those of its last report, so they are omitted. */
const WORKER_COLUMNS = [
  ['Worker', (worker) => worker.id],
  ['State', (worker) => createBadge(!worker.alive ? 'down' : worker.draining ? 'draining' : 'up')],
  ['Address', (worker) => worker.address],
  ['Reserved memory', (worker) => worker.alive && [
    html('progress', {value: worker.reserved_memory_bytes, max: worker.memory_bytes}),
    ` ${formatBytes(worker.reserved_memory_bytes)} of ${formatBytes(worker.memory_bytes)}`]],
  ['Free disk', (worker) => worker.alive && worker.disk_free_bytes != null && formatBytes(worker.disk_free_bytes), 'number'],
  ['Version', (worker) => worker.version, 'number'],
  ['Threads', (worker) => worker.alive && worker.thread_count, 'number'],
  ['Drivers', (worker) => worker.alive && worker.driver_count, 'number'],
];

const COORDINATOR_COLUMNS = [
  ['Coordinator', (coordinator) => coordinator.id],
  ['State', (coordinator) => createBadge(coordinator.state)],
  ['URL', (coordinator) => coordinator.url],
  ['Version', (coordinator) => coordinator.version, 'number'],
];

export function showWorkers({container, signal}) {
  return startPolling(signal, async () => {
    const [{workers}, {coordinators}, {worker_count: declaredCount}] =
        await Promise.all([['workers'], ['coordinators'], ['cluster', 'size']].map((segments) => fetchJson(segments, {signal})));
    workers.sort((left, right) => left.alive - right.alive || left.id.localeCompare(right.id, 'en', {numeric: true}));
    const liveWorkers = workers.filter((worker) => worker.alive);
    const sumField = (name) => liveWorkers.reduce((sum, worker) => sum + worker[name], 0);
    patchChildren(container,
        createHeading('Workers'),
        createFigures([
          ['Up', `${formatCount(liveWorkers.length)} of ${formatCount(Math.max(workers.length, declaredCount ?? 0))}`],
          ['Threads', formatCount(sumField('thread_count'))],
          ['Memory', formatBytes(sumField('memory_bytes'))],
          ['Running drivers', formatCount(sumField('driver_count'))]]),
        createCard(null, createTable(WORKER_COLUMNS, workers, 'No worker has registered.')),
        createCard(null, createTable(COORDINATOR_COLUMNS, coordinators)));
  });
}
