// Formatting and DOM helpers. Every string reaches the page as a text node, so a volunteer's name is never markup.

const REQUEST_TIMEOUT_MS = 5000;
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (value) => (value === null ? "–" : compactFormat.format(value));
export const formatCount = (value) => value.toLocaleString("en");
export const getElement = (id) => document.getElementById(id);

export function formatDuration(seconds) {
  if (seconds < 1) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createList = (items) => createElement("ul", "", ...items.map((item) => createElement("li", "", item)));

// Each column is [heading, function from an item to the cell's content, optional class].
export function renderTable(id, columns, items, emptyText) {
  const createRow = (tag, getContent) =>
    createElement("tr", "", ...columns.map((column) => createElement(tag, column[2] ?? "", getContent(column))));
  const rows = items.map((item) => createRow("td", (column) => column[1](item)));
  const firstRow = items.length
    ? createRow("th", (column) => column[0])
    : createElement("tr", "", createElement("td", "text muted", emptyText));
  getElement(id).replaceChildren(firstRow, ...rows);
  return rows;
}

// Leaves an element alone while its data is unchanged, which keeps a text selection and opened details.
export function renderChanged(id, data, createChildren) {
  const element = getElement(id);
  const key = JSON.stringify(data);
  if (element.renderedKey !== key) element.replaceChildren(...createChildren());
  element.renderedKey = key;
}

export async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
