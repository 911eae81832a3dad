// Element construction. Strings always become text nodes or attribute values, never markup.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';

function listNodes(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') {
      element.addEventListener(name.replace(/^on/, ''), value);
    } else if (value != null && value !== false) {
      element.setAttribute(name, value === true ? '' : value);
    }
  }
  setChildren(element, children);
  return element;
}

/** Creates an element. A function in `attributes` is a listener; null and false are omitted. */
export function html(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function setChildren(element, ...children) {
  element.replaceChildren(...listNodes(children));
}

/**
 * Like setChildren, but retains unchanged nodes, so that a refresh loses no click, focus or
 * selection. A node with a listener needs an attribute that identifies what the listener acts on.
 */
export function patchChildren(element, ...children) {
  patchDescendants(element, html('div', {}, children));
}

function patchDescendants(current, next) {
  if (current.childNodes.length !== next.childNodes.length) {
    current.replaceChildren(...next.childNodes);
    return;
  }
  [...next.childNodes].forEach((nextChild, index) => {
    const child = current.childNodes[index];
    if (child.cloneNode().isEqualNode(nextChild.cloneNode())) {
      patchDescendants(child, nextChild);
    } else {
      child.replaceWith(nextChild);
    }
  });
}
