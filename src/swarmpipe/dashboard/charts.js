// Line charts of a value by saved step or by time.
import { createElement, formatCompact, getElement, renderChildren } from "./elements.js";

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Returns round values that enclose [minimum, maximum] in about four intervals.
function computeTicks(minimum, maximum, minimumSpacing) {
  const rawSpacing = Math.max((maximum - minimum) / 4, minimumSpacing);
  const magnitude = 10 ** Math.floor(Math.log10(rawSpacing));
  const spacing = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= rawSpacing);
  const firstIndex = Math.floor(minimum / spacing);
  const count = Math.max(2, Math.ceil(maximum / spacing) - firstIndex + 1);
  return Array.from({ length: count }, (_, index) => (firstIndex + index) * spacing);
}

const TIME_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];

// Plots [Unix time, value] against the time before now, and interrupts the line at each value that is null.
export function renderTimeChart(id, points, now, minimumSpacing) {
  const [unit, seconds] = TIME_UNITS.find(([, size]) => now - points[0]?.[0] >= 3 * size) ?? TIME_UNITS.at(-1);
  const formatX = (tick) => (tick ? `${tick} ${unit}` : "now");
  renderChart(id, points.map(([time, value]) => [Math.min(0, time - now) / seconds, value]),
    { minimumY: 0, maximumX: 0, formatX, minimumSpacing });
}

// Each of marks is [x, description] of a vertical line. The y axis reaches from the lowest point to the
// highest one whose x passes isScaled, if any does.
export function renderChart(id, allPoints,
  { minimumY, maximumX, formatX = formatCompact, marks = [], isScaled = () => true, minimumSpacing = 0.01 }) {
  const points = allPoints.filter(([, value]) => value !== null);
  if (points.length === 0) return renderChildren(id, createElement("span", "muted", "No data yet."));
  const { clientWidth: width, clientHeight: height } = getElement(id);
  const [left, right, top, bottom] = [44, width - 20, 8, height - 20];
  const values = points.map(([, value]) => value);
  const xTicks = computeTicks(points[0][0], maximumX ?? Math.max(...[...points, ...marks].map(([x]) => x)), 1);
  const scaledValues = points.filter(([x]) => isScaled(x)).map(([, value]) => value);
  const axisValues = scaledValues.length ? scaledValues : values;
  const yTicks = computeTicks(minimumY ?? Math.min(...values), Math.max(...axisValues), minimumSpacing);
  const createScale = (ticks, start, end) => (value) =>
    start + ((value - ticks[0]) / (ticks.at(-1) - ticks[0])) * (end - start);
  const [scaleX, scaleY] = [createScale(xTicks, left, right), createScale(yTicks, bottom, top)];
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const createMark = ([x, description]) =>
    createSvgElement("path", { class: "mark", d: `M${scaleX(x)} ${top}V${bottom}` }, createSvgElement("title", {}, description));
  const segments = [[]];
  for (const [x, y] of allPoints) y === null ? segments.push([]) : segments.at(-1).push(`${scaleX(x)},${scaleY(y)}`);
  renderChildren(id,
    createSvgElement(
      "svg",
      { width, height, role: "img", "aria-label": `Latest value: ${values.at(-1)}` },
      ...yTicks.map((tick) => createSvgElement("line", { x1: left, x2: right, y1: scaleY(tick), y2: scaleY(tick) })),
      ...yTicks.map((tick) => createLabel(left - 6, scaleY(tick) + 4, "end", formatCompact(tick))),
      ...xTicks.map((tick) => createLabel(scaleX(tick), height - 4, "middle", formatX(tick))),
      ...marks.map(createMark),
      ...segments.filter((segment) => segment.length).map((segment) => createSvgElement("polyline", { points: segment.join(" ") })),
      createSvgElement("circle", { cx: scaleX(points.at(-1)[0]), cy: scaleY(values.at(-1)), r: 3 }),
    ),
  );
}
