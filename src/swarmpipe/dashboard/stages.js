// The table of stages.
import { createBar, formatCompact, formatDuration, formatPercent, renderChildren, renderTable } from "./elements.js";

const CONDITIONS = ["working", "syncing", "idle", "suspended"];

export const countReplicas = (stage) => Object.values(stage.condition_counts).reduce((sum, count) => sum + count, 0);

export function renderStages(status) {
  const getMaximum = (getValue) => Math.max(1e-9, ...status.stages.map(getValue));
  const [maxCount, maxQueue] = [getMaximum(countReplicas), getMaximum((stage) => stage.queue_s)];
  const columns = [
    ["Stage", (stage) => stage.stage_index],
    ["Working", (stage) => createBar(`${stage.working_count} of ${countReplicas(stage)}`,
      CONDITIONS.map((name) => [name, (stage.condition_counts[name] ?? 0) / maxCount]))],
    ["Utilization", ({ utilization }) =>
      createBar(utilization === null ? "–" : formatPercent(utilization), [["working", utilization ?? 0]])],
    ["Queueing", (stage) => createBar(formatDuration(stage.queue_s), [["syncing", stage.queue_s / maxQueue]])],
    ["Capacity, tokens/s", (stage) => formatCompact(stage.capacity_tokens_per_s), "wide"],
    ...(status.is_public ? [] : [["Hosts with the step", (stage) => stage.live_host_count, "wide"]]),
  ];
  const isBlocked = status.stages.some((stage) => stage.is_blocking);
  const bottleneckIndex = isBlocked || status.is_balanced ? null : status.bottleneck_stage_index;
  renderTable("stages", columns, status.stages, "", (stage) =>
    stage.is_blocking ? "blocking" : stage.stage_index === bottleneckIndex ? "bottleneck" : "");
  renderChildren("highlight",
    isBlocked ? "a highlighted row blocks the run" : bottleneckIndex === null ? "" : "the highlighted row has the least capacity");
}

export function renderCoreTime(status) {
  const stages = status.stages.filter((stage) => Object.keys(stage.core_shares).length);
  const rows = [...new Set(stages.flatMap((stage) => Object.keys(stage.core_shares)))].map((category) => {
    const shares = stages.map((stage) => stage.core_shares[category] ?? 0);
    const [mean, maximum] = [shares.reduce((sum, share) => sum + share) / shares.length, Math.max(...shares)];
    return { category, mean, maximum, stageIndex: stages[shares.indexOf(maximum)].stage_index };
  });
  renderTable("core-time", [
    ["Category", (row) => row.category.replaceAll("_", " "), "text"],
    ["Mean", (row) => createBar(formatPercent(row.mean), [[row.category.startsWith("idle") ? "syncing" : "working", row.mean]])],
    ["Highest", (row) => `${formatPercent(row.maximum)}, stage ${row.stageIndex}`],
  ], rows.filter((row) => row.maximum >= 0.005).sort((a, b) => b.mean - a.mean), "No worker has reported it yet.");
}
