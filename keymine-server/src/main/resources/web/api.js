// The client of the HTTP API.

import {formatPath, formatQuery} from './format.js';
import {getToken} from './session.js';

const PROBE_INTERVAL_MILLIS = 1000;
const PROBE_TIMEOUT_MILLIS = 3000;

export class ApiError extends Error {
  constructor({code, message, leader_url: leaderUrl}) {
    super(message);
    this.code = code;
    this.leaderUrl = leaderUrl;
  }
}

export function formatApiUrl(segments, query = {}) {
  return `/api/v1${formatPath(...segments)}${formatQuery(query)}`;
}

/** Returns the body of the response for the path `segments` under /api/v1, or throws ApiError. */
export async function fetchText(segments, {method = 'GET', query, body, signal} = {}) {
  const headers = {Authorization: `Bearer ${getToken()}`};
  const isFile = body instanceof Blob;
  if (body !== undefined) {
    headers['Content-Type'] = isFile ? 'application/octet-stream' : 'application/json';
  }
  const controller = new AbortController();
  const combinedSignal = AbortSignal.any([controller.signal, signal].filter(Boolean));
  abortWhenUnresponsive(controller);
  let response;
  let text;
  try {
    response = await fetch(formatApiUrl(segments, query),
        {method, headers, body: isFile ? body : JSON.stringify(body), signal: combinedSignal});
    text = await response.text();
  } catch (error) {
    signal?.throwIfAborted();
    throw new ApiError({code: 'unavailable', message: `The coordinator did not answer (${error.message}).`});
  } finally {
    controller.abort();
  }
  if (!response.ok) {
    throw new ApiError(response.headers.get('Content-Type') === 'application/json'
      ? JSON.parse(text).error
      : {code: 'unavailable', message: `HTTP status ${response.status}`});
  }
  return text;
}

export async function fetchJson(segments, options) {
  return JSON.parse(await fetchText(segments, options));
}

/** A request may take any time, as long as the coordinator answers /health meanwhile. */
async function abortWhenUnresponsive(controller) {
  while (true) {
    await new Promise((resolve) => setTimeout(resolve, PROBE_INTERVAL_MILLIS));
    if (controller.signal.aborted) {
      return;
    }
    await fetch('/health', {signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS)})
        .catch(() => controller.abort(new Error('it is paused or unreachable')));
  }
}
