// Downloads of results.

import {fetchJson, fetchText, formatApiUrl} from './api.js';
import {html} from './dom.js';
import {createActionListener} from './tasks.js';

const OBJECT_URL_LIFETIME_MILLIS = 60_000;

/** Returns the name of a download of `job`, which says if the job's result is partial. */
export function formatFileName(job, suffix, extension) {
  return `${job.snapshot}${job.state === 'complete' ? '' : '-partial'}-${suffix}.${extension}`;
}

/**
 * Hands a response of any size to the browser's download manager, which streams it to disk.
 * That does not show the message of a refusal, so the caller first sends a small request of the same kind.
 */
export async function streamToFile(segments, query, fileName) {
  // A link cannot send the token.
  const body = {target: formatApiUrl(segments, query)};
  const {url} = await fetchJson(['download-links'], {method: 'POST', body});
  html('a', {href: url, download: fileName}).click();
}

/** Takes [label, format, file extension] triples. */
function createDownloads(formats, download) {
  return html('p', {class: 'actions'}, formats.map(([label, format, extension]) =>
    html('button', {type: 'button', onclick: createActionListener(() => download(format, extension))}, label)));
}

/** Creates the buttons that download the report of a job, in `formats` as for createDownloads. */
export function createReportDownloads(job, formats) {
  return createDownloads(formats, (format, extension) =>
    saveToFile(['jobs', job.id, 'report'], {format}, formatFileName(job, job.kind, extension)));
}

/** Creates the buttons that download a listing, with or without its rows to keep. `isCut` says that a row limit has cut it. */
export function createListingDownloads(job, omitsKeptRows, isCut) {
  const segments = ['jobs', job.id, 'violations'];
  const formats = [[isCut ? 'Download as CSV' : 'Download all as CSV', 'csv', 'csv'], ['Parquet', 'parquet', 'parquet']];
  return createDownloads(formats, async (format, extension) => {
    await fetchText(segments, {query: {format, limit: 0}});
    await streamToFile(segments, {format, keep: omitsKeptRows ? false : null},
        formatFileName(job, omitsKeptRows ? 'violations-to-remove' : 'violations', extension));
  });
}

/** Saves a small response. Unlike streamToFile, it throws if the request is refused. */
export async function saveToFile(segments, query, fileName) {
  const href = URL.createObjectURL(new Blob([await fetchText(segments, {query})]));
  html('a', {href, download: fileName}).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MILLIS);
}
