// Sign-in and routing. A view is called with a context: {container, segments, query, signal, user}.

import {ApiError, fetchHealth, fetchJson} from './api.js';
import {createCard, createField, createHint, createLinks, createSubmitButton} from './components.js';
import {html, patchChildren, setChildren} from './dom.js';
import {startFocusTracking} from './focus.js';
import {discardCredential, getCredential, hasToken, signIn, signOut, storeSession} from './session.js';
import {clearError, createActionListener, setCoordinatorUrls, showError, startPolling} from './tasks.js';
import {showJob} from './views/job.js';
import {showJobs} from './views/jobs.js';
import {showJoinForms} from './views/join-forms.js';
import {showSnapshot, showSnapshots} from './views/snapshots.js';
import {showSubmitForm} from './views/submit.js';
import {showUploadForm} from './views/upload.js';
import {showWorkers} from './views/workers.js';

const SECTIONS = new Map([
  ['jobs', {label: 'Jobs', showList: showJobs, showDetails: showJob}],
  ['snapshots', {label: 'Snapshots', showList: showSnapshots, showDetails: showSnapshot}],
  ['joins', {label: 'Joins', showList: showJoinForms}],
  ['workers', {label: 'Workers', showList: showWorkers}],
  ['upload', {label: 'Upload', showList: showUploadForm}],
  ['submit', {label: 'New job', showList: showSubmitForm}],
]);

/** A follower that names the failed coordinator as the leader for this long has heard from it since. */
const LEADER_CONFIRMATION_MILLIS = 5000;

let user = null;
let viewController = new AbortController();

async function showRoute() {
  viewController.abort();
  viewController = new AbortController();
  const {signal} = viewController;
  const container = html('div');
  clearError();
  setChildren(document.getElementById('view'), container);
  if (getCredential() === null) {
    await showSignIn(container, signal);
    return;
  }
  try {
    if (user === null) {
      await loadUser(container, signal);
    }
    if (user === null || signal.aborted) {
      return;
    }
    const url = new URL(location.hash.slice(1), location.origin);
    const [sectionName, ...segments] = url.pathname.split('/').slice(1).map(decodeURIComponent);
    const section = SECTIONS.get(sectionName) ?? SECTIONS.get('jobs');
    showHeader(section);
    const showView = (segments.length > 0 && section.showDetails) || section.showList;
    await showView({container, segments, query: url.searchParams, signal, user});
  } catch (error) {
    showError(error);
  }
}

/** Sets `user`, and retries while the cluster has no leader. */
async function loadUser(container, signal) {
  setChildren(container, createHint('Signing in… The page retries until a leader answers. ', html('button', {onclick: signOut}, 'Cancel')));
  await startPolling(signal, async () => {
    const caller = await fetchJson(['user'], {signal}).catch((error) => {
      // The user is unconfirmed after a restore.
      if (error.code === 'permission_denied') {
        discardCredential();
      }
      throw error;
    });
    const {coordinators} = await fetchJson(['coordinators'], {signal});
    if (hasToken()) {
      storeSession((await fetchJson(['session'], {method: 'POST', signal})).session);
    }
    setCoordinatorUrls(coordinators.map(({url}) => url));
    setChildren(container);
    user = caller;
    return true;
  });
}

function showHeader(currentSection) {
  setChildren(document.getElementById('navigation'), user && createLinks(
      [...SECTIONS].map(([name, section]) => [section.label, `#/${name}`, section === currentSection])));
  setChildren(document.getElementById('account'),
      user && [html('bdi', {}, user.name), html('button', {onclick: signOut}, 'Sign out')]);
}

/** Only the leader accepts a token, and each coordinator is another origin, so a token typed elsewhere would be lost. */
function waitForLeader(container, signal) {
  const failedUrl = new URLSearchParams(location.search).get('failed_url');
  let failedLeaderSinceMillis = null;
  const showWait = (...hint) => patchChildren(container, html('div', {class: 'sign-in'}, createCard('Sign in', createHint(hint), html('progress'))));
  return startPolling(signal, async () => {
    const {leader: isLeader, leader_url: leaderUrl, coordinator_urls: coordinatorUrls} = await fetchHealth();
    if (signal.aborted) {
      return true;
    } else if (!coordinatorUrls) {
      showWait('The page retries until this coordinator answers.');
      throw new ApiError({code: 'unavailable', message: 'The coordinator did not answer.'});
    }
    setCoordinatorUrls(coordinatorUrls);
    if (isLeader) {
      return true;
    }
    failedLeaderSinceMillis = leaderUrl === failedUrl ? failedLeaderSinceMillis ?? performance.now() : null;
    const link = leaderUrl && `${leaderUrl}/${location.hash}`;
    if (link && location.pathname === '/' && (leaderUrl !== failedUrl || performance.now() - failedLeaderSinceMillis >= LEADER_CONFIRMATION_MILLIS)) {
      location.replace(link);
    }
    showWait('This coordinator is not the leader. ', link ? html('a', {href: link}, `Try ${new URL(leaderUrl).host}.`) : 'The page waits for the next one.');
    return false;
  });
}

async function showSignIn(container, signal) {
  showHeader(null);
  await waitForLeader(container, signal);
  const input = html('input', {name: 'token', type: 'password', required: true, pattern: '\\s*[!-~]+\\s*', autocomplete: 'off'});
  const onsubmit = createActionListener(() => signIn(input.value.trim()));
  setChildren(container, html('form', {class: 'sign-in', onsubmit}, createCard('Sign in',
      createField('Token', input),
      createHint('The value of ', html('code', {}, 'token'), ' in your ', html('code', {}, 'client.properties'), '.'),
      createSubmitButton('Sign in'))));
  input.focus();
}

addEventListener('hashchange', showRoute);
addEventListener('sessionchange', () => {
  user = null;
  showRoute();
});
startFocusTracking();
showRoute();
