"""Promises 2 and 3 and the exclusion of promise 4, from the passes that the workers recorded."""

import math
from collections import defaultdict

from benchmarks.independent_check.recording import Findings, Recording, select_events, unpack_path
from swarmpipe.runlog import entries

REISSUE_DELAY_STEPS = 10
EVENT_DELAY_S = 0.5


def index_passes(recording: Recording) -> dict[int, list[dict]]:
    passes = defaultdict(list)
    for events in recording.worker_events.values():
        for event in events:
            if event["event"] in ("forward", "backward"):
                passes[event["batch_id"]].append(event | {"nodes": frozenset(unpack_path(event["path"]))})
    return passes


def list_source_passes(batch_passes: list[dict], backward: dict) -> list[dict]:
    """Return the forward passes of all stages, and the backward passes from this stage on, that `backward` used."""
    return [
        other
        for other in batch_passes
        if other["lease_step"] == backward["lease_step"]
        and other["nodes"] <= backward["nodes"]
        and (other["event"] == "forward" or other["stage_index"] > backward["stage_index"] or other is backward)
    ]


def is_pass_of_update(recording: Recording, backward: dict, header: dict) -> bool:
    """A pass can be recorded after its update. If it is late, it precedes the next update and has an earlier lease."""
    return backward["time"] <= header["time"] + EVENT_DELAY_S or (
        backward["time"] <= header["next_time"] and recording.save_times[backward["lease_step"]] <= header["time"]
    )


def check_saved_hops(recording: Recording, findings: Findings) -> None:
    passes = index_passes(recording)
    submitted, contributed = {}, set()
    for events in recording.worker_events.values():
        next_time = math.inf
        for event in reversed(select_events(events, "update_lodged")):
            submitted[event["update_id"]] = event | {"next_time": next_time}
            next_time = event["time"]
        contributed |= {(e["round_id"], u) for e in select_events(events, "contributed") for u in e["update_ids"]}
    for index, step in enumerate(recording.steps):
        for stage_index, work, update in step.list_updates():
            label = f"step={index} {stage_index=} node_id={work.node_id} sequence={update.sequence}"
            header = submitted.get(update.update_id.hex(), {"batch_ids": [], "time": 0, "next_time": 0})
            findings.require(
                "4 saved update was submitted", sorted(header["batch_ids"]) == sorted(update.batch_ids), label
            )
            is_sent = (step.records[stage_index].round_id.hex(), update.update_id.hex()) in contributed
            findings.require("4 delivered update was sent", is_sent or not work.delivered_share, label)
            if not recording.plans[recording.names[work.node_id]].get("has_pass_events", True):  # a `join` process
                check_header(recording, index, update, header, label, findings)
                continue
            for batch_id in update.batch_ids:
                own = [
                    other
                    for other in passes[batch_id]
                    if (other["event"], other["node_id"]) == ("backward", work.node_id)
                    and is_pass_of_update(recording, other, header)
                ]
                findings.require("4 saved hop was computed", own, f"{label} {batch_id=}")
                if own:
                    sources = list_source_passes(passes[batch_id], own[-1])
                    check_sources(recording, index, own[-1], sources, f"{label} {batch_id=}", findings)
        for record in step.records:
            aggregator_ids = {tile.aggregator_id for tile in record.tiles}
            findings.require("4 no flagged aggregator", not aggregator_ids & step.flagged_ids, f"step={index}")


def check_header(
    recording: Recording, index: int, update: entries.SavedUpdate, header: dict, label: str, findings: Findings
) -> None:
    """Without pass events, only the update's own version and its leases show its age."""
    lease_steps = [recording.steps[index].lease_steps[batch_id] for batch_id in update.batch_ids]
    staleness = index - 1 - min(header.get("version", -1), *lease_steps)
    findings.require("2 saved update is at most K old", staleness <= recording.config.max_staleness, label)


def check_sources(
    recording: Recording, index: int, backward: dict, sources: list[dict], label: str, findings: Findings
) -> None:
    step = recording.steps[index]
    lease_step = step.lease_steps.get(backward["batch_id"])
    findings.require("3 saved hop has the latest lease", lease_step == backward["lease_step"], f"{label} {lease_step=}")
    staleness = index - 1 - min(backward["lease_step"], *(source["weights_step"] for source in sources))
    findings.require(
        "2 saved hop is at most K old", staleness <= recording.config.max_staleness, f"{label} {staleness=}"
    )
    findings.measurements["max_staleness"] = max(findings.measurements.get("max_staleness", 0), staleness)
    flagged_ids = backward["nodes"] & step.flagged_ids
    findings.require("4 no flagged node on a saved path", not flagged_ids, f"{label} {flagged_ids=}")
    # A path that omitted a node would hide it from the rule above.
    stage_count = recording.config.stage_count
    expected = {("forward", stage_index) for stage_index in range(stage_count - 1)}
    expected |= {("backward", stage_index) for stage_index in range(backward["stage_index"], stage_count)}
    missing = expected - {(source["event"], source["stage_index"]) for source in sources}
    findings.require("4 path names a node for every pass", not missing, f"{label} {missing=}")


def check_batches(recording: Recording, findings: Findings) -> None:
    saved_hops, saved_batches, open_leases = set(), set(), {}
    latest_step, last_lease_step = -1, 0
    max_staleness = recording.config.max_staleness
    for entry in recording.log:
        if isinstance(entry, entries.BatchesLeased):
            last_lease_step = latest_step
            for batch_id in entry.batch_ids:
                findings.require("3 saved batch is not reissued", batch_id not in saved_batches, f"{batch_id=}")
                if batch_id in open_leases:
                    is_closed = latest_step - open_leases[batch_id] > max_staleness
                    findings.require("3 reissue waits for K steps", is_closed, f"{batch_id=} {latest_step=}")
                open_leases[batch_id] = latest_step
        elif isinstance(entry, entries.StepSaved):
            latest_step += 1
            for stage_index, _, update in recording.steps[latest_step].list_updates():
                for batch_id in update.batch_ids:
                    hop = (batch_id, stage_index)
                    findings.require("3 hop is saved once", hop not in saved_hops, f"{hop=} step={latest_step}")
                    saved_hops.add(hop)
                    saved_batches.add(batch_id)
    for batch_id in range(max(open_leases) + 1):
        is_recent = (
            batch_id in open_leases and last_lease_step - open_leases[batch_id] <= max_staleness + REISSUE_DELAY_STEPS
        )
        findings.require("3 unsaved batch is reissued", batch_id in saved_batches or is_recent, f"{batch_id=}")
    findings.add_measurement("pair_count", len(saved_batches) * recording.config.stage_count)
    findings.add_measurement("missing_pair_count", len(saved_batches) * recording.config.stage_count - len(saved_hops))
    findings.measurements["epoch_count"] = round(max(open_leases) / recording.log[0].batches_per_epoch, 2)


def check_local_weights(recording: Recording, findings: Findings) -> None:
    """Follow the updates that each honest worker has submitted, and that it has neither dropped nor seen resolved."""
    config = recording.config
    resolved, latest = [], {}
    for step in recording.steps:
        latest = latest | {work.node_id: work.resolved_sequence for record in step.records for work in record.work}
        resolved.append(latest)
    for name, events in recording.worker_events.items():
        held, dropped, checked_step = {}, set(), None
        for event in [] if recording.is_cheater(name) else events:
            if event["event"] in ("started", "synced"):
                held = {}
            elif event["event"] == "update_lodged" and (event["node_id"], event["sequence"]) not in dropped:
                held[event["sequence"]] = event
                is_bounded = len(held) <= (config.max_staleness + 2) * config.local_steps
                findings.require("2 unsaved updates are bounded", is_bounded, f"{name} count={len(held)}")
            elif event["event"] == "updates_dropped":  # can precede the update's own event
                dropped |= {(event["node_id"], sequence) for sequence in event["sequences"]}
                held = {sequence: update for sequence, update in held.items() if sequence not in event["sequences"]}
            elif event["event"] == "step_applied" and event["step"] < len(resolved):
                last_sequence = resolved[event["step"]].get(event["node_id"], -1)
                held = {sequence: update for sequence, update in held.items() if sequence > last_sequence}
            elif event["event"] == "backward" and checked_step != event["weights_step"] < len(resolved):
                checked_step = event["weights_step"]
                for sequence, update in held.items():
                    label = f"{name} {sequence=} weights_step={checked_step}"
                    is_fresh = checked_step - update["version"] <= config.max_staleness
                    findings.require("2 no stale update in local weights", is_fresh, label)
                    flagged_ids = recording.steps[checked_step].flagged_ids & set(unpack_path(update["dependencies"]))
                    findings.require("4 no flagged work in local weights", not flagged_ids, label)


CHECKS = [check_saved_hops, check_batches, check_local_weights]
