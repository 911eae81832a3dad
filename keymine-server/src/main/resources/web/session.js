// The token of the signed-in user. It survives a reload, and no other way of leaving the page.
//
// Each coordinator is an origin with its own storage, which Sign out on another coordinator cannot
// clear. A stored token is therefore valid only for the reload that directly replaces this document.

const STORAGE_KEY = 'keymine.token';

/** Allows for the rounding of Date.now() and performance.timeOrigin. */
const CLOCK_TOLERANCE_MILLIS = 200;

let token = takeStoredToken();

function takeStoredToken() {
  const [savedAt, storedToken = null] = sessionStorage.getItem(STORAGE_KEY)?.split(' ') ?? [];
  sessionStorage.removeItem(STORAGE_KEY);
  const isReload = performance.getEntriesByType('navigation')[0]?.type === 'reload';
  // The previous document is hidden after the navigation to this one has started.
  const isRecent = Number(savedAt) >= performance.timeOrigin - CLOCK_TOLERANCE_MILLIS;
  return isReload && isRecent ? storedToken : null;
}

export function getToken() {
  return token;
}

export function signIn(newToken) {
  token = newToken;
  dispatchEvent(new Event('sessionchange'));
}

export function signOut() {
  token = null;
  dispatchEvent(new Event('sessionchange'));
}

addEventListener('pagehide', () => {
  if (token !== null) {
    sessionStorage.setItem(STORAGE_KEY, `${Date.now()} ${token}`);
    // The back/forward cache may restore this document.
    signOut();
  }
});
