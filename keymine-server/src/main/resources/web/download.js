// Downloads of results.

import {fetchJson, fetchText, formatApiUrl} from './api.js';
import {html} from './dom.js';

const OBJECT_URL_LIFETIME_MILLIS = 60_000;

/** Hands a response of any size to the browser's download manager, which streams it to disk. */
export async function streamToFile(segments, query, fileName) {
  // A link cannot send the token.
  const body = {target: formatApiUrl(segments, query)};
  const {url} = await fetchJson(['download-links'], {method: 'POST', body});
  html('a', {href: url, download: fileName}).click();
}

/** Saves a small response. Unlike streamToFile, it throws if the request is refused. */
export async function saveToFile(segments, query, fileName) {
  const href = URL.createObjectURL(new Blob([await fetchText(segments, {query})]));
  html('a', {href, download: fileName}).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MILLIS);
}
