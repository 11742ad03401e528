// Formatting and DOM helpers. Every string reaches the page as a text node, so a volunteer's name is never markup.

const REQUEST_TIMEOUT_MS = 5000;
const MAX_UNIX_TIME = 8e12; // Date holds no later time
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (value) => (value === null ? "–" : compactFormat.format(value));
export const formatCount = (value) => value.toLocaleString("en");
export const getElement = (id) => document.getElementById(id);

const timeFormat = new Intl.DateTimeFormat("en-GB", {
  year: "numeric", month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short",
});

export const formatTime = (unixTime) => timeFormat.format(1000 * Math.min(unixTime, MAX_UNIX_TIME));
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatBytes = (count) => (count > 0 && count < 1e8 ? `${Math.ceil(count / 1e6)} MB` : count < 1e12 ? `${(count / 1e9).toFixed(1)} GB` : `${(count / 1e12).toFixed(1)} TB`);

export function formatDuration(seconds) {
  if (seconds < 1) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${formatCount(Math.round(seconds / 86400))} days`;
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// The server puts commands between backticks.
export const formatCommands = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));

export const createList = (items) =>
  createElement("ul", "", ...items.map((item) => createElement("li", "", ...formatCommands(item))));

// Each segment is [class, share of the width].
export function createBar(text, segments) {
  const fills = segments.map(([className, share]) => {
    const fill = createElement("i", className);
    fill.style.width = `${100 * share}%`;
    return fill;
  });
  return createElement("span", "", text, createElement("span", "bar", ...fills));
}

// Each column is [heading, function from an item to the cell's content, optional class].
export function renderTable(id, columns, items, emptyText, getRowClass = () => "") {
  const createRow = (tag, className, getContent) =>
    createElement("tr", className, ...columns.map((column) => createElement(tag, column[2] ?? "", getContent(column))));
  const rows = items.map((item) => createRow("td", getRowClass(item), (column) => column[1](item)));
  const firstRow = items.length
    ? createRow("th", "", (column) => column[0])
    : createElement("tr", "", createElement("td", "text muted", emptyText));
  renderChildren(id, firstRow, ...rows);
}

export const renderChildren = (id, ...children) => patchChildren(getElement(id), createElement("div", "", ...children));

// Changes only what differs, which keeps a text selection, the focus and opened details. A node with a key keeps its identity.
function patchChildren(element, source) {
  const unused = new Set(element.childNodes);
  const nodes = [...source.childNodes].map((child) => {
    const node = [...unused].find((other) => other.nodeName === child.nodeName && other.key === child.key);
    if (!node) return child;
    unused.delete(node);
    if (node.nodeType !== Node.TEXT_NODE) patchElement(node, child);
    else if (node.data !== child.data) node.data = child.data;
    return node;
  });
  for (const node of unused) node.remove();
  nodes.forEach((node, index) => element.childNodes[index] === node || element.insertBefore(node, element.childNodes[index] ?? null));
}

function patchElement(element, source) {
  for (const name of new Set([...element.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (name === "open" || element.getAttribute(name) === value) continue;
    if (value === null) element.removeAttribute(name);
    else if (name === "style") element.style.cssText = value; // the content security policy forbids setting the attribute
    else element.setAttribute(name, value);
  }
  patchChildren(element, source);
}

export async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(response.status === 503 ? await response.text() : `HTTP status ${response.status}`);
  return response.json();
}
