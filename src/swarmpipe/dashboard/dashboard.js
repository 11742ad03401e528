// Polls status.json and renders it. The public view lacks the fields of the elements with the class "private".
import { renderAbout } from "./about.js";
import { createAppeal, createFlag, createSearchLink, refreshAccounts } from "./accounts.js";
import { renderChart, renderTimeChart } from "./charts.js";
import {
  createBar, createElement, fetchJson, formatBytes, formatCommands, formatCompact, formatCount, formatDuration, formatPercent,
  formatTime, getElement, renderChildren, renderTable,
} from "./elements.js";
import { countReplicas, renderCoreTime, renderStages } from "./stages.js";

const POLL_INTERVAL_MS = 2000;
const MAX_AGE_MS = 8000; // a browser suspends the timers of a hidden tab or a sleeping device

let latestStatus = null;
let receiveTime = Date.now();

const sumStages = (status, getValue) => status.stages.reduce((sum, stage) => sum + getValue(stage), 0);

// Returns [label, series]. The public view has no held-out loss until the run has finished.
const selectLosses = (status) =>
  status.is_public && !status.heldout_losses.length ? ["Training loss", status.training_losses] : ["Held-out loss", status.heldout_losses];

function renderAlerts(alerts, notice) {
  renderChildren("alerts",
    ...alerts.map(({ summary, action, detail }) =>
      createElement("div", "banner fault", createElement("strong", "", summary), createElement("p", "", ...formatCommands(action)),
        detail ? createElement("details", "", createElement("summary", "", "Technical details"), detail) : "")),
    notice ? createElement("div", "banner", `${notice[0].toUpperCase()}${notice.slice(1)}.`) : "");
}

// After the finish, open audits still change the credit.
const isLastStatus = (status) => status?.is_final || (status?.phase === "finished" && !status.open_audit_count);

function setLive(isLive) {
  const hasEnded = latestStatus?.phase === "finished" && (isLive || isLastStatus(latestStatus));
  const finalText = hasEnded ? "ended" : latestStatus?.is_final ? "stopped" : "";
  document.body.classList.toggle("stale", !isLive && !finalText);
  renderChildren("liveness", finalText || (isLive ? "live" : "not live"));
}

function renderProgress(status) {
  const hasEnded = ["settling", "finished"].includes(status.phase);
  if (status.progress === null) {
    return renderChildren("progress", hasEnded ? "Training has ended." : status.is_final ? "Training is stopped." : "No end is set for this run.");
  }
  const length = status.total_tokens ? `${formatCompact(status.total_tokens)} tokens`
    : status.total_steps ? `${formatCount(status.total_steps)} steps` : "the scenario";
  const endTime = status.estimated_end_unix_time;
  const end = hasEnded
    ? `Training ended${endTime === null ? "" : ` on ${formatTime(endTime)}`}.`
    : endTime === null
      ? "The time of the end is unknown while no steps are saved."
      : `At the recent rate, the run ends in ${formatDuration(endTime - status.unix_time)}, on ${formatTime(endTime)}.`;
  renderChildren("progress",
    createElement("strong", "", `${(100 * status.progress).toFixed(1)}% of ${length}. `),
    createBar(end, [["working", status.progress]]));
}

function renderFigures(status) {
  const [lossLabel, losses] = selectLosses(status);
  const trained = status.rollbacks.length ? `, ${formatCompact(status.trained_token_count)} in the current weights` : "";
  const rollbackStep = status.rollbacks.at(-1)?.[0] ?? 0; // earlier losses are those of abandoned weights
  const [lossStep, loss] = losses.findLast(([step]) => step >= rollbackStep) ?? [];
  const [roundTripStep, roundTrip] = status.round_trips.at(-1) ?? [];
  const bottleneck = status.stages[status.bottleneck_stage_index];
  const isStarted = status.step >= 0;
  const figures = [
    ["Saved step", isStarted ? formatCount(status.step) : "–",
      isStarted ? `${formatDuration(status.seconds_since_save)} ago, every ${formatDuration(status.step_interval_s)}` : ""],
    [lossLabel, loss?.toFixed(3) ?? "–", loss ? `at step ${formatCount(lossStep)}` : ""],
    ["Goodput", formatCompact(status.goodput_tokens_per_s), `tokens/s; ${formatCompact(status.token_count)} saved${trained}`],
    ["Round trip", roundTrip ? formatDuration(roundTrip) : "–", roundTrip ? `at step ${formatCount(roundTripStep)}` : ""],
    ["Workers", formatCount(sumStages(status, countReplicas)),
      `${formatCount(sumStages(status, (stage) => stage.working_count))} working, ${formatCount(status.flag_count)} flagged`],
    ["Least capacity", bottleneck ? `stage ${bottleneck.stage_index}` : "–",
      bottleneck ? `${formatCompact(bottleneck.capacity_tokens_per_s)} tokens/s` : ""],
  ];
  if (!status.is_public) {
    const oldest = status.oldest_audit_step === null ? "" : `since step ${formatCount(status.oldest_audit_step)}; `;
    figures.push(["Open audits", formatCount(status.open_audit_count), `${oldest}${formatCount(status.referee_task_count)} at referees`]);
    figures.push(["Flags", formatCount(status.flag_count), `${formatCount(status.open_appeal_count)} open appeals`]);
  }
  renderChildren("figures", ...figures.map(([label, value, detail]) =>
    createElement("div", "figure", createElement("span", "muted", label),
      createElement("strong", "", value), createElement("small", "", detail))));
}

function renderOperatorPanels(status) {
  const account = ["Account", (row) => createSearchLink(row.account), "text"];
  const credit = [["Final", (row) => formatCount(row.final)], ["Pending", (row) => formatCount(row.pending)]];
  renderTable("leaderboard", [account, ["Nodes", (row) => row.node_count], ...credit], status.leaderboard, "No credit yet.");
  const score = [["Stage", (row) => row.stage_index], ["Score", (row) => row.score?.toFixed(1) ?? "–"]];
  renderTable("path-scores", [["Node", (row) => createSearchLink(row.node_id)], account, ...score], status.path_scores,
    "No path has been scored yet.");
  renderTable("datasets", [
    ["Dataset", (row) => row.location || "first dataset", "text"],
    ["Batches", (row) => formatPercent(row.share)],
    ["Loss", (row) => row.heldout_loss?.toFixed(4) ?? "–"],
    ["Error", (row) => row.standard_error?.toFixed(4) ?? "–"],
  ], status.datasets);
  const createUsageBar = (fraction) => createBar(formatPercent(fraction), [["working", fraction]]);
  renderTable("disks", [
    ["Process", (disk) => disk.name, "text"],
    ["Used", (disk) => createUsageBar(1 - disk.free_bytes / disk.total_bytes)],
    ["Free", (disk) => formatBytes(disk.free_bytes)],
  ], status.disks, "No disk has been reported yet.");
  renderChildren("flags", ...status.flags.map((flag) => createFlag(flag, false)),
    createElement("span", "muted", status.flags.length ? "" : "No node is flagged."));
  renderChildren("flag-count",
    status.flag_count > status.flags.length ? `the latest ${status.flags.length} of ${status.flag_count}; search for the others` : "");
  getElement("appeals").hidden = !status.open_appeal_count;
  renderChildren("appeals", createElement("h2", "alert", `Open appeals: ${status.open_appeal_count}`), ...status.appeals.map(createAppeal));
}

function renderBenchmarks(status, marks) {
  const series = Object.entries(status.benchmarks);
  if (getElement("benchmarks").children.length !== series.length) {
    getElement("benchmarks").replaceChildren(...series.map((_, index) => createElement("section", "panel",
      Object.assign(createElement("h2", ""), { id: `benchmark-heading-${index}` }),
      Object.assign(createElement("div", "chart"), { id: `benchmark-chart-${index}` }))));
  }
  series.forEach(([name, points], index) => {
    const [step, score] = points.at(-1);
    renderChildren(`benchmark-heading-${index}`, `${name} `, createElement("span", "muted", `${score.toPrecision(4)} at step ${formatCount(step)}`));
    renderChart(`benchmark-chart-${index}`, points, { marks });
  });
}

function renderCharts(status) {
  const [lossLabel, losses] = selectLosses(status);
  const marks = status.rollbacks.map(([step, source]) => [step, `Step ${step} is a rollback to step ${source}`]);
  renderChildren("loss-heading", `${lossLabel} `,
    createElement("span", "muted", marks.length ? "by step; dashed: rollback" : "nats a token, by step"));
  const isScaled = (x) => !status.rollbacks.some(([step, source]) => source < x && x < step);
  renderChart("loss-chart", losses, { marks, isScaled });
  renderBenchmarks(status, marks);
  const [times, now] = [new Map(status.step_times), status.unix_time];
  const convertSteps = (points) => points.map(([step, value]) => [times.get(step), value]);
  // The sort is stable, so the line falls after the last save before a stall, and rises at the next one.
  const [starts, ends] = [0, 1].map((index) => status.stalls.map((stall) => [stall[index], 0]));
  renderTimeChart("goodput-chart", [...ends, ...convertSteps(status.goodputs), ...starts].sort(([a], [b]) => a - b), now);
  renderTimeChart("round-trip-chart", convertSteps(status.round_trips), now);
  const workerCount = status.is_current ? sumStages(status, countReplicas) : null;
  // Only a save records the number of workers, so it is unknown during a stall.
  const gaps = status.stalls.map(([start]) => [start, null]);
  const workerCounts = [...convertSteps(status.worker_counts), ...gaps].sort(([a], [b]) => a - b);
  renderTimeChart("worker-chart", [...workerCounts, [now, workerCount]], now, 1);
}

function renderDescription(status, isPublic) {
  document.body.classList.toggle("operator", !isPublic);
  document.body.classList.toggle("visitor", isPublic);
  if (status.about.name) renderChildren("name", (document.title = status.about.name));
  if (isPublic) renderAbout(status);
}

function renderStatus(status) {
  const summary = [`${status.model}, ${status.stages.length} stages`];
  renderDescription(status, Boolean(status.is_public));
  if (!status.is_public) {
    const leader = status.coordinators.find((coordinator) => coordinator.is_leader);
    summary.push(`learning rate ${status.learning_rate.toPrecision(3)}`, leader ? `leader ${leader.address}` : "no leader");
    renderOperatorPanels(status);
    renderCoreTime(status);
  }
  renderChildren("summary", summary.join(", "));
  setLive(status.is_current);
  renderAlerts(status.alerts ?? [], status.notice);
  renderProgress(status);
  renderFigures(status);
  renderCharts(status);
  renderStages(status);
}

function renderOutage(error) {
  const age = latestStatus ? `; the figures below are ${formatDuration((Date.now() - receiveTime) / 1000)} old` : "";
  const advice = latestStatus && !latestStatus.is_public ? " Check that the coordinator runs, or open another one's dashboard." : "";
  setLive(false);
  renderAlerts([{ summary: `No status has arrived${age}`, action: `This page keeps trying.${advice}`, detail: error.message }], "");
}

async function pollStatus() {
  try {
    latestStatus = await fetchJson("status.json");
    receiveTime = Date.now();
    renderStatus(latestStatus);
    refreshAccounts();
  } catch (error) {
    // Only the portal serves about.json, also while the lab is down.
    if (!latestStatus) fetchJson("about.json").then((description) => latestStatus || renderDescription(description, true), () => {});
    const isStarting = !latestStatus && Date.now() - receiveTime < MAX_AGE_MS;
    if (!isStarting && !isLastStatus(latestStatus)) renderOutage(error);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

function searchAddress() {
  const search = getElement("search");
  search.value = new URLSearchParams(location.hash.slice(1)).get("query") ?? "";
  if (search.value) search.scrollIntoView();
  refreshAccounts();
}

getElement("search").addEventListener("input", ({ target }) => {
  history.replaceState(null, "", createSearchLink(target.value).href);
  refreshAccounts();
});
window.addEventListener("hashchange", searchAddress);
// A link to the current address causes no hashchange.
document.addEventListener("click", ({ target }) => target.href === location.href && searchAddress());
document.addEventListener("visibilitychange", () => Date.now() - receiveTime > MAX_AGE_MS && setLive(false));
window.addEventListener("resize", () => latestStatus && renderCharts(latestStatus));
searchAddress();
pollStatus();
