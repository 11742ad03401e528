// Polls status.json and renders it. The public view lacks the fields of the elements with the class "private".
import { createFlag, refreshAccounts } from "./accounts.js";
import { renderChart } from "./charts.js";
import {
  createElement, fetchJson, formatCompact, formatCount, formatDuration, getElement, renderChanged, renderTable,
} from "./elements.js";

const POLL_INTERVAL_MS = 2000;
const MAX_AGE_MS = 8000; // a browser suspends the timers of a hidden tab or a sleeping device
const CONDITIONS = ["working", "syncing", "idle", "suspended"];

let latestStatus = null;
let receiveTime = 0;

function renderAlerts(alerts, notice) {
  renderChanged("alerts", [alerts, notice], () => [
    ...alerts.map(({ summary, action }) =>
      createElement("div", "banner fault", createElement("strong", "", summary), createElement("p", "", action))),
    ...(notice ? [createElement("div", "banner", `${notice[0].toUpperCase()}${notice.slice(1)}.`)] : []),
  ]);
}

function setLive(isLive) {
  document.body.classList.toggle("stale", !isLive);
  getElement("liveness").textContent = isLive ? "live" : "not live";
}

function renderFigures(status) {
  const sumStages = (getValue) => status.stages.reduce((sum, stage) => sum + getValue(stage), 0);
  const [lossStep, loss] = status.heldout_losses.at(-1) ?? [];
  const [, roundTrip] = status.round_trips.at(-1) ?? [];
  const bottleneck = status.stages[status.bottleneck_stage_index];
  const isStarted = status.step >= 0;
  const figures = [
    ["Saved step", isStarted ? formatCount(status.step) : "–",
      isStarted ? `${formatDuration(status.seconds_since_save)} ago, every ${formatDuration(status.step_interval_s)}` : ""],
    ["Held-out loss", loss?.toFixed(3) ?? "–", loss ? `at step ${formatCount(lossStep)}` : ""],
    ["Goodput", formatCompact(status.goodput_tokens_per_s), `tokens/s; ${formatCompact(status.token_count)} saved`],
    ["Round trip", roundTrip ? formatDuration(roundTrip) : "–", "of a microbatch"],
    ["Workers", formatCount(sumStages(countReplicas)),
      `${formatCount(sumStages((stage) => stage.working_count))} working, ${formatCount(status.flag_count)} flagged`],
    ["Least capacity", bottleneck ? `stage ${bottleneck.stage_index}` : "–",
      bottleneck ? `${formatCompact(bottleneck.capacity_tokens_per_s)} tokens/s` : ""],
  ];
  getElement("figures").replaceChildren(
    ...figures.map(([label, value, detail]) =>
      createElement("div", "figure", createElement("span", "muted", label),
        createElement("strong", "", value), createElement("small", "", detail))),
  );
}

const countReplicas = (stage) => Object.values(stage.condition_counts).reduce((sum, count) => sum + count, 0);

// Each segment is [class, share of the width].
function createBar(text, segments) {
  const fills = segments.map(([className, share]) => {
    const fill = createElement("i", className);
    fill.style.width = `${100 * share}%`;
    return fill;
  });
  return createElement("span", "", text, createElement("span", "bar", ...fills));
}

function renderStages(status) {
  const getMaximum = (getValue) => Math.max(1e-9, ...status.stages.map(getValue));
  const [maxCount, maxQueue] = [getMaximum(countReplicas), getMaximum((stage) => stage.queue_s)];
  const columns = [
    ["Stage", (stage) => stage.stage_index],
    ["Working", (stage) => createBar(`${stage.working_count} of ${countReplicas(stage)}`,
      CONDITIONS.map((name) => [name, (stage.condition_counts[name] ?? 0) / maxCount]))],
    ["Utilization", ({ utilization }) =>
      createBar(utilization === null ? "–" : `${Math.round(100 * utilization)}%`, [["working", utilization ?? 0]])],
    ["Queueing", (stage) => createBar(formatDuration(stage.queue_s), [["syncing", stage.queue_s / maxQueue]])],
    ["Capacity, tokens/s", (stage) => formatCompact(stage.capacity_tokens_per_s), "wide"],
    ...(status.is_public ? [] : [["Hosts with the step", (stage) => stage.live_host_count, "wide"]]),
  ];
  const rows = renderTable("stages", columns, status.stages);
  const blockingIndices = (status.alerts ?? []).map((alert) => alert.stage_index).filter((index) => index !== null);
  for (const index of blockingIndices) rows[index].classList.add("blocking");
  if (blockingIndices.length === 0) rows[status.bottleneck_stage_index]?.classList.add("bottleneck");
  getElement("highlight").textContent = `the highlighted row ${blockingIndices.length ? "blocks saving" : "has the least capacity"}`;
}

function renderOperatorPanels(status) {
  const account = ["Account", (row) => row.account, "text"];
  const credit = [["Final", (row) => formatCount(row.final)], ["Pending", (row) => formatCount(row.pending)]];
  renderTable("leaderboard", [account, ["Nodes", (row) => row.node_count], ...credit], status.leaderboard, "No credit yet.");
  const score = [["Stage", (row) => row.stage_index], ["Score", (row) => row.score?.toFixed(1) ?? "–"]];
  renderTable("path-scores", [["Node", (row) => row.node_id], account, ...score], status.path_scores, "No path has been scored yet.");
  renderChanged("flags", status.flags, () =>
    status.flags.length ? status.flags.map((flag) => createFlag(flag, false)) : [createElement("span", "muted", "No node is flagged.")]);
  getElement("appeals").textContent =
    status.open_appeal_count ? `Open appeals: ${status.open_appeal_count}. List them with swarmpipe admin appeals RUN.` : "";
  getElement("flag-count").textContent =
    status.flag_count > status.flags.length ? `the latest ${status.flags.length} of ${status.flag_count}; search for the others` : "";
}

function renderCharts(status) {
  renderChart("loss-chart", status.heldout_losses, false);
  renderChart("goodput-chart", status.goodputs, true);
  renderChart("round-trip-chart", status.round_trips, true);
  renderChart("worker-chart", status.worker_counts, true);
}

function renderStatus(status) {
  const summary = [`${status.model}, ${status.stages.length} stages`];
  document.body.classList.toggle("operator", !status.is_public);
  if (!status.is_public) {
    const leader = status.coordinators.find((coordinator) => coordinator.is_leader);
    summary.push(`learning rate ${status.learning_rate.toPrecision(3)}`, leader ? `leader ${leader.address}` : "no leader");
    renderOperatorPanels(status);
  }
  getElement("summary").textContent = summary.join(", ");
  setLive(status.is_current);
  renderAlerts(status.alerts ?? [], status.notice);
  renderFigures(status);
  renderCharts(status);
  renderStages(status);
}

async function pollStatus() {
  try {
    latestStatus = await fetchJson("status.json");
    receiveTime = Date.now();
    renderStatus(latestStatus);
    refreshAccounts();
  } catch (error) {
    const age = latestStatus ? `; the figures below are ${formatDuration((Date.now() - receiveTime) / 1000)} old` : "";
    const advice = latestStatus?.is_public ? "" : " Check that the coordinator runs, or open another coordinator's dashboard.";
    setLive(false);
    renderAlerts([{ summary: `No status has arrived${age}`, action: `${error.message}.${advice}` }], "");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("search").addEventListener("input", refreshAccounts);
document.addEventListener("visibilitychange", () => Date.now() - receiveTime > MAX_AGE_MS && setLive(false));
window.addEventListener("resize", () => latestStatus && renderCharts(latestStatus));
pollStatus();
