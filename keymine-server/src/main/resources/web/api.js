// The client of the HTTP API.

import {formatPath, formatQuery} from './format.js';
import {getToken} from './session.js';

export class ApiError extends Error {
  constructor({code, message, leader_url: leaderUrl}) {
    super(message);
    this.code = code;
    this.leaderUrl = leaderUrl;
  }
}

/** Returns the response for the path `segments` under /api/v1, or throws ApiError. */
export async function sendRequest(segments, {method = 'GET', query = {}, body, signal} = {}) {
  const headers = {Authorization: `Bearer ${getToken()}`};
  if (body !== undefined) {
    headers['Content-Type'] = 'application/json';
  }
  const url = `/api/v1${formatPath(...segments)}${formatQuery(query)}`;
  const response = await fetch(url, {method, headers, body: JSON.stringify(body), signal})
      .catch((error) => {
        signal?.throwIfAborted();
        throw new ApiError({code: 'unavailable', message: `The coordinator did not answer (${error.message}).`});
      });
  if (!response.ok) {
    const fallback = {error: {code: 'unavailable', message: `HTTP status ${response.status}`}};
    throw new ApiError((await response.json().catch(() => fallback)).error);
  }
  return response;
}

export async function fetchJson(segments, options) {
  return (await sendRequest(segments, options)).json();
}
