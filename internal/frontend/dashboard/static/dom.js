// DOM construction. Strings always become text nodes, so no value is ever parsed as markup.

/** @typedef {Node | string} Content */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) {
    throw new Error(`no element has id=${id}`);
  }
  return element;
}

/**
 * @param {string} selector a tag name and optional class names, such as "div.shard.leaf"
 * @param {Content[]} children
 */
export function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames);
  element.append(...children.map((child) => (typeof child === "string" ? escapeText(child) : child)));
  return element;
}

/**
 * Replaces the characters that reorder the text around them.
 * @param {string} text
 */
export function escapeText(text) {
  return text.replace(/\p{Bidi_Control}/gu, (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/**
 * Changes only what differs from children, so that a refresh keeps the focus, a selection and a click in progress.
 * @param {string} id
 * @param {Node[]} children
 */
export function renderChildren(id, ...children) {
  updateChildren(getElement(id), children);
}

/**
 * @param {Node} parent
 * @param {Node[]} children
 */
function updateChildren(parent, children) {
  const existing = Array.from(parent.childNodes);
  for (const [index, child] of children.entries()) {
    const current = existing[index];
    if (current instanceof HTMLDetailsElement && child instanceof HTMLDetailsElement) {
      child.open = current.open;
    }
    if (!current) {
      parent.appendChild(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, Array.from(child.childNodes));
    } else {
      current.replaceWith(child);
    }
  }
  for (const surplus of existing.slice(children.length)) {
    surplus.remove();
  }
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 */
export function createTable(headings, rows) {
  /** @type {(tagName: string, cells: Content[]) => HTMLElement} */
  const createRow = (tagName, cells) => createElement("tr", ...cells.map((cell) => createElement(tagName, cell)));
  return createElement(
    "table",
    createElement("thead", createRow("th", headings)),
    createElement("tbody", ...rows.map((cells) => createRow("td", cells))),
  );
}

/**
 * @param {string} id
 * @param {string} state
 */
export function renderBadge(id, state) {
  const badge = getElement(id);
  badge.textContent = state;
  badge.dataset.state = state;
}

/**
 * @param {string} id
 * @param {Content[]} messages
 */
export function renderAlerts(id, messages) {
  renderChildren(id, ...messages.map((message) => createElement("li", message)));
}

/** @param {number} milliseconds */
export function formatAge(milliseconds) {
  return `${(milliseconds / 1000).toFixed(1)} s`;
}

/** @param {string} timestamp in RFC 3339 format */
export function formatTime(timestamp) {
  return new Date(timestamp).toLocaleTimeString();
}
