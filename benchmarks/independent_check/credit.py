"""Promise 4: the exported ledger against the rules of docs/ledger.md, and the flags against the ground truth."""

import itertools
import math
from collections import Counter, defaultdict

from benchmarks.independent_check.recording import Findings, Recording, parse_rows, select_events

GROSS_STRATEGIES = ("zero_activation", "noise_activation", "scaled_activation", "skip_layers", "flip_gradient")
DETECTION_STEPS = 8  # twice the maximum that docs/verification.md reports for intermittent cheaters


def list_passes(recording: Recording) -> list:
    return [audit for step in recording.steps for record in step.records for audit in record.audits.passes]


def list_waivers(recording: Recording) -> list:
    return [waiver for step in recording.steps for record in step.records for waiver in record.audits.waivers]


def check_hop_rows(recording: Recording, findings: Findings) -> None:
    expected, updates, void_steps, active_steps = {}, defaultdict(list), {}, defaultdict(list)
    for index, step in enumerate(recording.steps):
        for stage_index, work, update in step.list_updates():
            updates[work.node_id].append((index, update))
            active_steps[work.node_id].append(index)
            if work.delivered_share >= 0.5:
                expected |= {(batch_id, stage_index): (work.node_id, index, update) for batch_id in update.batch_ids}
        for record in step.records:
            void_steps |= dict.fromkeys(record.audits.expired_ids, index)
    flagged_ids = recording.list_flagged_ids()
    waived = {(waiver.node_id, waiver.sequence) for waiver in list_waivers(recording)}
    passed = {(audit.node_id, audit.sequence) for audit in list_passes(recording)}
    window = math.ceil(2 / recording.config.audit_rate)
    for row in parse_rows(recording.select_calls("final_hops")[0]):
        hop = (row["epoch"] * recording.log[0].batches_per_epoch + row["batch_index"], row["stage_index"])
        node_id, step, update = expected.pop(hop, (None, None, None))
        findings.require("4 row is one saved hop", (node_id, step) == (row["node_id"], row["step"]), str(row))
        if update is None:
            continue
        is_replayed = (node_id, update.sequence) in passed
        findings.require("4 replayed means a pass", (row["verification"] == "replayed") == is_replayed, str(row))
        if (node_id, update.sequence) in waived and not is_replayed:
            findings.require("4 waived hop is void", row["state"] == "void", str(row))
        if row["state"] == "final":
            findings.require("4 final hop has no open sample", is_replayed or not update.is_sampled, str(row))
            later_count = sum(other.sequence > update.sequence for _, other in updates[node_id])
            steps = [index for index in active_steps[node_id] if index >= step] + [len(recording.steps)]
            is_held = any(b - a >= recording.config.holding_steps for a, b in itertools.pairwise(steps))
            findings.require("4 final hop has left escrow", later_count >= window or is_held, str(row))
        elif row["state"] == "void":
            is_forfeited = node_id in flagged_ids or void_steps.get(node_id, -1) >= step
            is_justified = is_forfeited or (node_id, update.sequence) in waived
            findings.require("4 void needs a flag, expiry or waiver", is_justified, str(row))
        else:
            findings.require("4 flagged node has nothing pending", node_id not in flagged_ids, str(row))
    findings.require(
        "4 every delivered hop has a row", not expected, f"{len(expected)} hops, such as {list(expected)[:3]}"
    )


def check_totals(recording: Recording, findings: Findings) -> None:
    hop_counts = Counter((row["node_id"], row["state"]) for row in parse_rows(recording.select_calls("final_hops")[0]))
    audit_credit, seen = Counter(), set()
    for audit in filter(lambda audit: audit.hop_count, list_passes(recording)):
        findings.require("4 audit is paid once", (audit.node_id, audit.sequence) not in seen, str(audit))
        seen.add((audit.node_id, audit.sequence))
        audit_credit[audit.auditor_id] += audit.hop_count
        if recording.names.get(audit.auditor_id) in recording.worker_events:
            is_apart = recording.get_host(audit.auditor_id) != recording.get_host(audit.node_id)
            findings.require("4 auditor is on another host", is_apart, str(audit))
    waived = {(waiver.node_id, waiver.sequence) for waiver in list_waivers(recording)} - seen
    compensation = Counter()
    for step in recording.steps:
        for _, work, update in step.list_updates():
            if (work.node_id, update.sequence) in waived and work.delivered_share >= 0.5:
                compensation[work.node_id] += len(update.batch_ids)
    audit_credit += compensation
    paid = Counter()
    for call in recording.select_calls("final_period"):
        paid.update({row["node_id"]: row["payable"] for row in parse_rows(call)})
    for row in parse_rows(recording.select_calls("final_ledger")[0]):
        node_id = row["node_id"]
        earned = sum(hop_counts[node_id, state] for state in ("final", "pending", "void")) + audit_credit[node_id]
        total = row["final"] + row["pending"] + row["void"]
        is_equal = total == earned or (row["is_flagged"] and earned - audit_credit[node_id] <= total <= earned)
        findings.require(
            "4 totals equal the work",
            is_equal and row["final_hops"] == hop_counts[node_id, "final"],
            f"{row} {earned=}",
        )
        findings.require("4 periods sum to final", paid[node_id] == row["final"], f"{row} paid={paid[node_id]}")
        is_honest = not recording.is_cheater(recording.names[node_id]) if node_id in recording.names else True
        findings.add_measurement("honest_void_credit", (row["void"] - compensation[node_id]) * is_honest)
    findings.add_measurement("waiver_count", len(waived))


def check_live_exports(recording: Recording, findings: Findings) -> None:
    finals = {}
    for call in recording.select_calls("ledger") + recording.select_calls("final_ledger"):
        current = {row["node_id"]: row["final"] for row in parse_rows(call)}
        for node_id, final in finals.items():
            findings.require(
                "4 final credit never decreases", current.get(node_id, 0) >= final, f"{node_id=} {call['start']}"
            )
        finals = current
    answers = {}
    for call in recording.select_calls("period") + recording.select_calls("repeated_period"):
        period = tuple(call["arguments"][-4:])
        findings.require(
            "4 a period never changes", answers.setdefault(period, call["stdout"]) == call["stdout"], str(period)
        )


def check_flags(recording: Recording, findings: Findings) -> None:
    for flag in recording.list_flags():
        name = recording.names[flag.node_id]
        has_cheated = select_events(recording.worker_events[name], "cheated")
        findings.require("4 flagged node cheated", recording.is_cheater(name) and has_cheated, f"{name} {flag.reason}")
        is_replayed = any(flag.evidence_id.hex() in call["stdout"] for call in recording.select_calls("replay"))
        findings.require("4 flag's evidence replays", is_replayed, f"{name} {flag.reason}")


def check_detection(recording: Recording, findings: Findings) -> None:
    """A constant, gross cheater is flagged if it cheats for DETECTION_STEPS saved steps while the referee is up."""
    outages = [(fault["time"], end_time) for fault, end_time in recording.list_faults() if "referee" in fault["names"]]
    flagged_names = {recording.names[flag.node_id] for flag in recording.list_flags()}
    for name, events in recording.worker_events.items():
        if recording.plans[name]["strategy"] in GROSS_STRATEGIES:
            times = [event["time"] for event in select_events(events, "cheated")]
            steps = {
                step
                for step in range(1, len(recording.steps))
                for time in times
                if recording.save_times[step - 1] < time <= recording.save_times[step]
                and not any(start <= time <= end for start, end in outages)
            }
            is_detected = name in flagged_names or len(steps) < DETECTION_STEPS
            findings.require("4 gross cheater is flagged", is_detected, f"{name} cheated in {len(steps)} steps")


def check_suspects(recording: Recording, findings: Findings) -> None:
    """After an honest auditor's failed audit, no round admits the suspect's updates, unless its flag is overturned."""
    events = [event for events in recording.coordinator_events.values() for event in events]
    cutoff_times = {event["round_id"]: event["time"] for event in select_events(events, "round_started")}
    flagged_ids = {flag.node_id for flag in recording.list_flags()}
    for verdict in select_events(events, "audit_verdict"):
        is_failed = (verdict["task"], verdict["outcome"]) == ("UpdateTask", "failed")
        verify = recording.names.get(verdict["verifier_id"], "referee")
        if is_failed and verdict["subject_id"] in flagged_ids and not recording.is_cheater(verify):
            overturn_times = [
                call["start"]
                for call in recording.select_calls("overturn")
                if int(call["arguments"][-1]) == verdict["subject_id"] and call["start"] > verdict["time"]
            ]
            saved_steps = {
                record.step
                for step in recording.steps
                for record in step.records
                if verdict["time"] < cutoff_times.get(record.round_id.hex(), 0) < min(overturn_times, default=math.inf)
                and any(work.node_id == verdict["subject_id"] and work.updates for work in record.work)
            }
            findings.require("4 suspect's updates are left out", not saved_steps, f"{saved_steps=} {verdict}")


CHECKS = [check_hop_rows, check_totals, check_live_exports, check_flags, check_detection, check_suspects]
