// Asynchronous work of the views, and the display of its failures.

import {html, setChildren} from './dom.js';
import {escapeInvisible} from './format.js';
import {signOut} from './session.js';

const POLL_INTERVAL_MILLIS = 1000;

let coordinatorUrls = [];

/** Records the coordinators to offer when this one stops answering. */
export function setCoordinatorUrls(urls) {
  coordinatorUrls = urls;
}

export function clearError() {
  document.getElementById('alert').hidden = true;
}

export function showError(error) {
  if (error.name === 'AbortError') {
    return;
  }
  if (error.code === 'unauthenticated') {
    signOut();
  }
  const alert = document.getElementById('alert');
  // Another coordinator is another origin, so the user signs in again there.
  const otherUrls = error.code === 'unavailable' ? coordinatorUrls.filter((url) => url !== location.origin) : [];
  const links = (error.leaderUrl ? [error.leaderUrl] : otherUrls)
      .map((url) => [' ', html('a', {href: `${url}/${location.hash}`, onclick: signOut}, `Continue on ${new URL(url).host}.`)]);
  setChildren(alert, escapeInvisible(error.message), links);
  alert.hidden = false;
}

/** Returns a listener that runs `action` with its button disabled, and shows a failure. */
export function createActionListener(action) {
  return async (event) => {
    event.preventDefault();
    const button = event.submitter ?? event.currentTarget;
    button.disabled = true;
    clearError();
    try {
      await action();
    } catch (error) {
      showError(error);
    } finally {
      button.disabled = false;
    }
  };
}

/** Calls `refresh` now, and then while the tab is visible until it returns true or `signal` aborts. */
export async function startPolling(signal, refresh) {
  let failed = false;
  let first = true;
  while (!signal.aborted) {
    try {
      const finished = (first || !document.hidden) && await refresh();
      if (failed) {
        clearError();
      }
      failed = false;
      if (finished) {
        return;
      }
    } catch (error) {
      showError(error);
      failed = true;
      if (error.code === 'not_found') {
        return;
      }
    }
    first = false;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}
