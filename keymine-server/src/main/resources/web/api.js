// The client of the HTTP API.

import {formatPath, formatQuery} from './format.js';
import {getCredential} from './session.js';

const PROBE_INTERVAL_MILLIS = 1000;
const PROBE_TIMEOUT_MILLIS = 3000;

export class ApiError extends Error {
  constructor({code, message, leader_url: leaderUrl}) {
    super(message);
    this.code = code;
    this.leaderUrl = leaderUrl;
    /** Whether a working leader reported `unavailable`, as for a lost worker, so that no other coordinator can help. */
    this.isFromLeader = false;
  }
}

export function formatApiUrl(segments, query = {}) {
  return `/api/v1${formatPath(...segments)}${formatQuery(query)}`;
}

/**
 * Returns the body of the response for the path `segments` under /api/v1, or throws ApiError.
 * `onProgress` receives the bytes of `body` sent so far.
 */
export async function fetchText(segments, {method = 'GET', query, body, signal, onProgress} = {}) {
  const controller = new AbortController();
  abortWhenUnresponsive(controller);
  let response;
  try {
    response = await sendRequest(method, formatApiUrl(segments, query), body, AbortSignal.any([controller.signal, signal].filter(Boolean)), onProgress);
  } catch (error) {
    signal?.throwIfAborted();
    throw new ApiError({code: 'unavailable', message: `The coordinator did not answer (${error.message}).`});
  } finally {
    controller.abort();
  }
  if (response.status >= 300) {
    const error = new ApiError(response.getResponseHeader('Content-Type') === 'application/json'
      ? JSON.parse(response.responseText).error
      : {code: 'unavailable', message: `HTTP status ${response.status}`});
    error.isFromLeader = error.code === 'unavailable' && await isReadyLeader();
    throw error;
  }
  return response.responseText;
}

/** Uses XMLHttpRequest, because fetch does not report the progress of a request body. */
function sendRequest(method, url, body, signal, onProgress) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = new XMLHttpRequest();
    request.open(method, url);
    request.setRequestHeader('Authorization', `Bearer ${getCredential()}`);
    const isFile = body instanceof Blob;
    if (body !== undefined) {
      request.setRequestHeader('Content-Type', isFile ? 'application/octet-stream' : 'application/json');
    }
    if (onProgress) {
      request.upload.addEventListener('progress', ({loaded}) => onProgress(loaded));
    }
    request.addEventListener('load', () => resolve(request));
    request.addEventListener('error', () => reject(new Error('the connection failed')));
    request.addEventListener('abort', () => reject(signal.reason ?? new Error('the request was stopped')));
    const abortRequest = () => request.abort();
    signal.addEventListener('abort', abortRequest);
    // Aborting a finished request would clear its response.
    request.addEventListener('readystatechange', () => {
      if (request.readyState === XMLHttpRequest.DONE) {
        signal.removeEventListener('abort', abortRequest);
      }
    });
    request.send(isFile ? body : JSON.stringify(body));
  });
}

/** An integer that a Number would round becomes a BigInt. */
export async function fetchJson(segments, options) {
  return JSON.parse(await fetchText(segments, options), (_name, value, context) =>
    typeof value === 'number' && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value);
}

/** Returns the status of this coordinator, or an empty object if it does not answer. */
export function fetchHealth() {
  return fetch('/health', {signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS)}).then((response) => response.json()).catch(() => ({}));
}

export async function isReadyLeader() {
  const {leader, ready} = await fetchHealth();
  return Boolean(leader && ready);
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
