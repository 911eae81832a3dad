// Asynchronous work of the views, and the display of its failures.

import {isReadyLeader} from './api.js';
import {html, patchChildren} from './dom.js';
import {escapeInvisible, formatQuery} from './format.js';
import {replaceOptionNames} from './labels.js';
import {discardCredential, signOut} from './session.js';

const POLL_INTERVAL_MILLIS = 1000;

let coordinatorUrls = [];

/** Records the coordinators to offer when this one stops answering. */
export function setCoordinatorUrls(urls) {
  coordinatorUrls = urls;
}

export function clearError() {
  document.getElementById('alert').hidden = true;
  document.getElementById('view').classList.remove('stale');
}

/** Returns the nodes of a message. Its further lines may point at a position in the user's text. */
export function formatError(message) {
  const [firstLine, ...furtherLines] = replaceOptionNames(message).trimEnd().split('\n').map(escapeInvisible);
  return [firstLine, furtherLines.length > 0 && html('pre', {}, furtherLines.join('\n'))];
}

/** Returns whether a later attempt may succeed. */
export function isTransient(error) {
  return error.code === 'unavailable' || error.code === 'not_leader';
}

/** Opens the view at `link`, also if it is the current one. */
export function navigateTo(link) {
  if (location.hash === link) {
    dispatchEvent(new Event('hashchange'));
  } else {
    location.hash = link;
  }
}

/** Returns a function that opens a link, unless the user has left the current view by then. */
export function createNavigator() {
  const view = document.getElementById('view').firstChild;
  return (link) => {
    if (view.isConnected) {
      location.hash = link;
    }
  };
}

/** Follows a link to another coordinator, unless only the browser's connection to this one had failed. */
async function leaveCoordinator(event) {
  event.preventDefault();
  const {href} = event.currentTarget;
  if (await isReadyLeader()) {
    showError(new Error('This coordinator is the leader, and answers again. Repeat the last action.'));
  } else {
    signOut();
    location.assign(href);
  }
}

/** `advice` follows the message. */
export function showError(error, advice = null) {
  if (error.name === 'AbortError') {
    return;
  }
  if (error.code === 'unauthenticated') {
    discardCredential();
  }
  const alert = document.getElementById('alert');
  // Another coordinator is another origin, so the user signs in again there.
  const otherUrls = isTransient(error) && !error.isFromLeader ? coordinatorUrls.filter((url) => url !== location.origin) : [];
  // A follower may not have noticed the failure yet, and would redirect back to this coordinator.
  const query = formatQuery({failed_url: location.origin});
  const links = (error.leaderUrl ? [error.leaderUrl] : otherUrls)
      .map((url) => [' ', html('a', {href: `${url}/${query}${location.hash}`, onclick: leaveCoordinator}, `Continue on ${new URL(url).host}.`)]);
  patchChildren(alert, formatError(error.message), advice, links);
  // A poll repeats its error, which must not keep the user from scrolling.
  if (alert.hidden) {
    alert.hidden = false;
    alert.scrollIntoView({block: 'nearest'});
  }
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
      showError(error, error.isFromLeader && !/\bretry\b/i.test(error.message) && ' (This may be temporary. Try again.)');
    } finally {
      button.disabled = false;
    }
  };
}

/** Calls `refresh` now, and then while the tab is visible until it returns true, fails permanently or `signal` aborts. */
export async function startPolling(signal, refresh) {
  let failed = false;
  let first = true;
  while (!signal.aborted) {
    try {
      if (first || !document.hidden) {
        const finished = await refresh();
        if (failed) {
          clearError();
        }
        failed = false;
        if (finished) {
          return;
        }
      }
    } catch (error) {
      showError(error);
      failed = true;
      if (!isTransient(error)) {
        return;
      }
      document.getElementById('view').classList.add('stale');
    }
    first = false;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}
