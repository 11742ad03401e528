// Renders status.json. Every string reaches the page as a text node, so a volunteer's name is never markup.
"use strict";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const MIN_HOST_COUNT = 3;
const DENSE_REPLICA_COUNT = 48;
const MAX_BANNER_REASONS = 6;
const CONDITION_ORDER = ["working", "syncing", "idle", "suspended"];

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const formatCompact = (value) => (value === null ? "–" : compactFormat.format(value));
const formatCount = (value) => value.toLocaleString("en");
const getElement = (id) => document.getElementById(id);

let latestStatus = null;

function formatDuration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Each column is [heading, function from an item to the cell's content, optional class].
function renderTable(id, columns, items, emptyText) {
  const createRow = (tag, getContent) =>
    createElement("tr", "", ...columns.map((column) => createElement(tag, column[2] ?? "", getContent(column))));
  const rows = items.map((item) => createRow("td", (column) => column[1](item)));
  const firstRow = items.length
    ? createRow("th", (column) => column[0])
    : createElement("tr", "", createElement("td", "text muted", emptyText));
  getElement(id).replaceChildren(firstRow, ...rows);
  return rows;
}

function renderBanner(title, reasons) {
  const shownReasons = reasons.slice(0, MAX_BANNER_REASONS);
  if (reasons.length > MAX_BANNER_REASONS) shownReasons.push(`and ${reasons.length - MAX_BANNER_REASONS} more`);
  const list = createElement("ul", "", ...shownReasons.map((reason) => createElement("li", "", reason)));
  getElement("banner").replaceChildren(createElement("strong", "", title), list);
  getElement("banner").hidden = reasons.length === 0;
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

function renderChart(id, allPoints, startsAtZero) {
  const container = getElement(id);
  const points = allPoints.filter(([, value]) => value !== null);
  if (points.length === 0) {
    container.replaceChildren(createElement("span", "muted", "No data yet."));
    return;
  }
  const { clientWidth: width, clientHeight: height } = container;
  const [left, right, top, bottom] = [44, width - 20, 8, height - 20];
  const values = points.map(([, value]) => value);
  const xTicks = computeTicks(points[0][0], points.at(-1)[0], 1);
  const yTicks = computeTicks(startsAtZero ? 0 : Math.min(...values), Math.max(...values), 0.01);
  const createScale = (ticks, start, end) => (value) =>
    start + ((value - ticks[0]) / (ticks.at(-1) - ticks[0])) * (end - start);
  const [scaleX, scaleY] = [createScale(xTicks, left, right), createScale(yTicks, bottom, top)];
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  container.replaceChildren(
    createSvgElement(
      "svg",
      { width, height, role: "img", "aria-label": `Latest value: ${values.at(-1)}` },
      ...yTicks.map((tick) => createSvgElement("line", { x1: left, x2: right, y1: scaleY(tick), y2: scaleY(tick) })),
      ...yTicks.map((tick) => createLabel(left - 6, scaleY(tick) + 4, "end", formatCompact(tick))),
      ...xTicks.map((tick) => createLabel(scaleX(tick), height - 4, "middle", formatCount(tick))),
      createSvgElement("polyline", { points: points.map(([x, y]) => `${scaleX(x)},${scaleY(y)}`).join(" ") }),
      createSvgElement("circle", { cx: scaleX(points.at(-1)[0]), cy: scaleY(values.at(-1)), r: 3 }),
    ),
  );
}

function renderFigures(status) {
  const sumStages = (getValue) => status.stages.reduce((sum, stage) => sum + getValue(stage), 0);
  const [lossStep, loss] = status.heldout_losses.at(-1) ?? [];
  const hostCount = Math.min(...status.stages.map((stage) => stage.live_host_count));
  const bottleneck = status.stages[status.bottleneck_stage_index];
  const isStarted = status.step >= 0;
  const figures = [
    ["Saved step", isStarted ? formatCount(status.step) : "–",
      isStarted ? `${formatDuration(status.seconds_since_save)} ago, every ${formatDuration(status.step_interval_s)}` : ""],
    ["Held-out loss", loss?.toFixed(3) ?? "–", loss ? `at step ${formatCount(lossStep)}` : ""],
    ["Goodput", formatCompact(status.goodput_tokens_per_s), `tokens/s; ${formatCompact(status.token_count)} saved`],
    ["Workers", formatCount(sumStages((stage) => stage.replicas.length)),
      `${formatCount(sumStages((stage) => stage.working_count))} working, ${formatCount(status.flag_count)} flagged`],
    ["Bottleneck", bottleneck ? `stage ${bottleneck.stage_index}` : "–",
      bottleneck ? `capacity ${formatCompact(bottleneck.capacity_tokens_per_s)} tokens/s` : ""],
    ["Copies of the last step", formatCount(hostCount), "hosts, at the worst stage",
      isStarted && hostCount < MIN_HOST_COUNT],
  ];
  getElement("figures").replaceChildren(
    ...figures.map(([label, value, detail, isAlert]) =>
      createElement("div", "figure", createElement("span", "muted", label),
        createElement("strong", isAlert ? "alert" : "", value), createElement("small", "", detail))),
  );
}

function createReplicaCells(stage, query) {
  const getRank = (replica) => CONDITION_ORDER.indexOf(replica[2]);
  const replicas = [...stage.replicas].sort((first, second) => getRank(first) - getRank(second));
  const cells = replicas.map(([nodeId, account, condition, step, capacity, reachability]) => {
    const isMatch = String(nodeId) === query || account.toLowerCase().includes(query);
    const cell = createElement("i", `cell ${condition}${isMatch ? "" : " dimmed"}`);
    cell.title = `node ${nodeId}, ${account}\n${condition} at step ${step}, ${formatCompact(capacity)} hops/s, ${reachability}`;
    return cell;
  });
  return createElement("div", "cells", ...cells);
}

function renderStages(status) {
  const query = getElement("search").value.trim().toLowerCase();
  const maxCapacity = Math.max(1e-9, ...status.stages.map((stage) => stage.capacity_tokens_per_s));
  const createCapacity = (stage) => {
    const fill = createElement("i", "");
    fill.style.width = `${(100 * stage.capacity_tokens_per_s) / maxCapacity}%`;
    return createElement("span", "", formatCompact(stage.capacity_tokens_per_s), createElement("span", "bar", fill));
  };
  const createCopies = (stage) =>
    createElement("span", stage.live_host_count < MIN_HOST_COUNT ? "alert" : "",
      `${stage.live_host_count} / ${stage.proven_host_count}`);
  const columns = [
    ["Stage", (stage) => stage.stage_index],
    ["Working", (stage) => `${stage.working_count} of ${stage.replicas.length}`],
    ["Capacity, tokens/s", createCapacity],
    ["Copies live / proven", createCopies],
    ["Replicas (the highlighted row is the bottleneck)", (stage) => createReplicaCells(stage, query), "text"],
  ];
  renderTable("stages", columns, status.stages)[status.bottleneck_stage_index]?.classList.add("bottleneck");
  const isDense = status.stages.some((stage) => stage.replicas.length > DENSE_REPLICA_COUNT);
  getElement("stages").classList.toggle("dense", isDense);
}

function renderStatus(status) {
  const leader = status.coordinators.find((coordinator) => coordinator.is_leader);
  getElement("summary").textContent =
    `${status.model}, ${status.stages.length} stages, learning rate ${status.learning_rate.toPrecision(3)}, ` +
    (leader ? `leader ${leader.address}` : "no leader");
  renderBanner("Saving is paused", status.pause_reasons);
  renderFigures(status);
  renderChart("loss-chart", status.heldout_losses, false);
  renderChart("goodput-chart", status.goodputs, true);
  renderStages(status);
  const account = ["Account", (row) => row.account, "text"];
  const node = ["Node", (row) => row.node_id];
  const credit = [["Final", (row) => formatCount(row.final)], ["Pending", (row) => formatCount(row.pending)]];
  renderTable("leaderboard", [account, ["Nodes", (row) => row.node_count], ...credit], status.leaderboard, "No credit yet.");
  const score = [["Stage", (row) => row.stage_index], ["Score", (row) => row.score?.toFixed(3) ?? "–"]];
  renderTable("path-scores", [node, account, ...score], status.path_scores, "No path has been scored yet.");
  renderTable("flags", [node, account, ["Reason", (row) => row.reason, "text"]], status.flags, "No node is flagged.");
  getElement("flag-count").textContent =
    status.flag_count > status.flags.length ? `the latest ${status.flags.length} of ${status.flag_count}` : "";
}

async function pollStatus() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    latestStatus = await response.json();
    renderStatus(latestStatus);
  } catch (error) {
    renderBanner("The coordinator gave no status; the figures below are out of date", [error.message]);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("search").addEventListener("input", () => latestStatus && renderStages(latestStatus));
window.addEventListener("resize", () => latestStatus && renderStatus(latestStatus));
pollStatus();
