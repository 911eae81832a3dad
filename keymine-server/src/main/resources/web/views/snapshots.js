import {fetchJson} from '../api.js';
import {createCard, createColumnList, createFigures, createHeading, createHint, createNotice, createTable} from '../components.js';
import {html, patchChildren, setChildren} from '../dom.js';
import {escapeInvisible, formatBytes, formatCount, formatLink, formatTime} from '../format.js';
import {startPolling} from '../tasks.js';
import {createExplainPanel} from './explain.js';
import {JOB_COLUMNS} from './jobs.js';
import {createContractCard} from './rule-forms.js';
import {createDeleteButton, createReadersCard, createSeriesCard} from './snapshot-settings.js';

const MAX_LISTED_SHARDS = 500;
const MAX_LISTED_JOBS = 10;

const SNAPSHOT_COLUMNS = [
  ['Snapshot', ({name}) => html('a', {href: formatLink(['snapshots', name])}, name), 'name'],
  ['Owner', (snapshot) => snapshot.owner],
  ['Created', (snapshot) => formatTime(snapshot.created_at)],
  ['Rows', (snapshot) => formatCount(snapshot.row_count), 'number'],
  ['Columns', (snapshot) => formatCount(snapshot.columns.length), 'number'],
  ['Shards', (snapshot) => formatCount(snapshot.shard_count), 'number'],
  ['Size', (snapshot) => formatBytes(snapshot.size_bytes), 'number'],
  ['', (snapshot) => createSubmitLink(snapshot, 'button'), 'number'],
];

const SHARD_COLUMNS = [
  ['Shard', (shard) => escapeInvisible(shard.id)],
  ['Workers', (shard) => shard.locations.map((location) => location.worker).join(', ')],
  ['Rows', (shard) => formatCount(shard.row_count), 'number'],
  ['Size', (shard) => formatBytes(shard.size_bytes), 'number'],
];

function createSubmitLink(snapshot, cssClass) {
  return html('a', {class: cssClass, href: formatLink(['submit'], {snapshot: snapshot.name, snapshot_id: snapshot.id})}, 'Profile');
}

export function showSnapshots({container, signal}) {
  return startPolling(signal, async () => {
    const {snapshots} = await fetchJson(['snapshots'], {signal});
    patchChildren(container, createHeading('Snapshots'), createCard(null,
        createTable(SNAPSHOT_COLUMNS, snapshots, 'You own or may read no snapshot. Upload a file, or use keymine snapshot create.', 'stacked')));
  });
}

export async function showSnapshot({container, segments: [name], query, signal, user}) {
  const snapshot = await fetchJson(['snapshots', name], {signal});
  const isOwner = user.admin || user.name === snapshot.owner;
  const properties = createHint(describeSnapshot(snapshot));
  const jobList = html('div');
  setChildren(container,
      createHeading(snapshot.name, isOwner && createDeleteButton(snapshot),
          html('a', {class: 'button', href: formatLink(['joins'], {left: name})}, 'Join'), createSubmitLink(snapshot, 'button primary')),
      properties,
      snapshot.id !== (query.get('id') ?? snapshot.id) &&
          createNotice('warning', 'The snapshot of that link was deleted. This is another one with the same name.'),
      createFigures([
        ['Rows', formatCount(snapshot.row_count)],
        ['Columns', formatCount(snapshot.columns.length)],
        ['Shards', formatCount(snapshot.shard_count)],
        ['Size', formatBytes(snapshot.size_bytes)]]),
      createCard('Columns', createColumnList(snapshot.columns.map((column) => column.name))),
      createExplainPanel(['snapshots', name], snapshot, query, signal),
      createContractCard(snapshot, user),
      createSeriesCard(snapshot),
      createCard('Jobs', jobList, createHint(html('a', {href: formatLink(['jobs'], {snapshot: name, match: 'exact'})}, 'Search all jobs for this name'))),
      isOwner && createReadersCard(snapshot),
      createCard('Shards',
          createTable(SHARD_COLUMNS, snapshot.shards.slice(0, MAX_LISTED_SHARDS)),
          snapshot.shard_count > MAX_LISTED_SHARDS &&
              createHint(`The first ${MAX_LISTED_SHARDS}; keymine snapshot show lists all.`)));
  await startPolling(signal, async () => {
    // Unlike the snapshot itself, the list has no shards.
    const [{snapshots}, {jobs, next_page_token: nextPageToken}] = await Promise.all([
      fetchJson(['snapshots'], {signal}), fetchJson(['jobs'], {query: {snapshot: name, limit: MAX_LISTED_JOBS}, signal})]);
    const current = snapshots.find(({id}) => id === snapshot.id);
    if (!current) {
      setChildren(container, createHeading(name), createNotice('warning', 'This snapshot was deleted, or you are no longer one of its readers.'));
      return true;
    }
    patchChildren(properties, describeSnapshot(current));
    const ownJobs = jobs.filter((job) => job.snapshot_id === snapshot.id);
    patchChildren(jobList,
        createTable(JOB_COLUMNS, ownJobs, 'No job has used this snapshot.', 'stacked'),
        nextPageToken && ownJobs.length === jobs.length && createHint(`Only the newest ${MAX_LISTED_JOBS} jobs are shown.`));
    return false;
  });
}

function describeSnapshot(snapshot) {
  return [
    `Owner ${snapshot.owner}`,
    snapshot.readers.length > 0 ? `readers ${snapshot.readers.join(', ')}` : 'no other readers',
    `created ${formatTime(snapshot.created_at)}`,
    snapshot.upload && `expires ${formatTime(snapshot.upload.expires_at)}`,
    snapshot.csv_dialect?.null_value && `NULL marker ${escapeInvisible(snapshot.csv_dialect.null_value)}`,
  ].filter(Boolean).join(' · ');
}
