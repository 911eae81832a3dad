// Returns the focus to a control that a redraw has replaced, or that was disabled during its action.

const CONTROL_SELECTOR = 'a, button, input, select, textarea';

/** The control that had the focus last, with the location at that time. Null once the user has left it. */
let focused = null;

/** The list of a section, and all of its details, each have their own controls. */
function getScope(hash) {
  return /^#\/\w*\/?/.exec(hash)?.[0] ?? '#/jobs';
}

function identifyControl(control) {
  return JSON.stringify([control.tagName, control.name || control.textContent, control.dataset.job]);
}

function findReplacement({control, hash}) {
  const candidates = [...document.querySelectorAll(CONTROL_SELECTOR)].filter((other) => identifyControl(other) === identifyControl(control));
  return candidates.find((other) => other === control || (control.href && other.href === control.href)) ??
      (candidates.length === 1 && getScope(hash) === getScope(location.hash) ? candidates[0] : null);
}

function restoreFocus() {
  if (focused !== null && document.activeElement === document.body) {
    // A poll must not scroll the page.
    findReplacement(focused)?.focus({preventScroll: focused.hash === location.hash});
  }
}

export function startFocusTracking() {
  document.addEventListener('focusin', ({target}) => {
    focused = {control: target, hash: location.hash};
  });
  document.addEventListener('pointerdown', ({target}) => {
    if (!focused?.control.contains(target)) {
      focused = null;
    }
  });
  new MutationObserver(restoreFocus).observe(document.body, {childList: true, subtree: true, attributeFilter: ['disabled']});
}
