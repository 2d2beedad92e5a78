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
  element.append(...children);
  return element;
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
 * @param {string[]} messages
 */
export function renderAlerts(id, messages) {
  getElement(id).replaceChildren(...messages.map((message) => createElement("li", message)));
}

/** @param {number} milliseconds */
export function formatAge(milliseconds) {
  return `${(milliseconds / 1000).toFixed(1)} s`;
}

/** @param {string} timestamp in RFC 3339 format */
export function formatTime(timestamp) {
  return new Date(timestamp).toLocaleTimeString();
}
