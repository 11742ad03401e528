"""Finds pay that a failure of the lab cost or bought. It reads the supervisors' events, so it works on a real run."""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.testbed.checker.findings import Findings, Rule
from swarmpipe.testbed.checker.log_rules import LogRules
from swarmpipe.testbed.checker.observations import Event, iterate_events

VOIDING_EVENTS = ("audit_forfeited", "audit_unverified")


def check_lab_failures(directories: Iterable[Path], log: LogRules, findings: Findings) -> None:
    """directories are those of the lab's nodes, and log has followed all entries."""
    lost_ids: defaultdict[int, set[int]] = defaultdict(set)  # By stage, since its latest round.
    disputes: defaultdict[int, dict[tuple[str, str], Event]] = defaultdict(dict)  # By subject, task and check id.
    start_times: dict[int, float] = {}  # of each lab node's retained events
    voiding_events: defaultdict[int, list[Event]] = defaultdict(list)  # by subject
    files = [iterate_events(path) for directory in directories for path in sorted(directory.glob("events*.jsonl"))]
    for event in heapq.merge(*files, key=lambda event: event.time):
        start_times.setdefault(event.node_id, event.time)
        if event.event == "member_lost":
            lost_ids[event.stage_index].add(event.member_id)
        elif event.event == "member_joined":
            lost_ids[event.stage_index].discard(event.member_id)
        elif event.event == "round_prepared":
            lost_ids[event.stage_index].clear()
        elif event.event == "audit_verdict" and event.task != "ScreenTask":
            _follow_verdict(disputes, event)
            if event.outcome == "withheld":  # The subject has answered, so no deadline voids its credit.
                lost_ids[event.stage_index].clear()
        # The referee emits dispute_judged, since a supervisor may miss the verdict.
        elif event.event in ("tile_disputed", "dispute_judged"):
            _follow_verdict(disputes, event)
        elif event.event in ("convicted", "flagged"):  # Its flag may have been overturned since.
            disputes.pop(event.flagged_id, None)
        elif event.event in VOIDING_EVENTS:
            disputes.pop(event.subject_id, None)
            voiding_events[event.subject_id].append(event)
            if (stage_ids := log.worker_ids.get(event.stage_index)) and lost_ids[event.stage_index].issuperset(
                stage_ids
            ):
                findings.add_violation(
                    Rule.LAB_FAILURES_COST_NO_PAY,
                    f"the credit of node {event.subject_id} became void while the lab reached no worker of stage "
                    f"{event.stage_index}",
                )
    for check_id, (node_id, supervisor_id, has_cause) in log.voids.forfeitures.items():
        times = {event.node_id: event.time for event in voiding_events[node_id] if event.check_id in (check_id, "")}
        if not (times or has_cause):
            findings.add_unverified(
                Rule.LAB_FAILURES_COST_NO_PAY,
                f"an earlier release voided the credit of node {node_id} without logging the cause, and RUN lacks "
                f"that event of its supervisor, node {supervisor_id}; repeat `check` with that node's directory",
            )
        if times and supervisor_id not in times and start_times.get(supervisor_id, math.inf) < min(times.values()):
            findings.add_violation(
                Rule.LAB_FAILURES_COST_NO_PAY,
                f"the credit of node {node_id} became void by a result of the deposed supervisor {min(times)}, while "
                f"node {supervisor_id} supervised its stage",
            )
    escalated_ids = log.voids.escalated_check_ids
    for node_id in sorted(disputes.keys() - log.flagged_ids) if log.is_finished else ():
        if events := [event for event in disputes[node_id].values() if event.check_id not in escalated_ids]:
            findings.add_violation(
                Rule.LAB_FAILURES_COST_NO_PAY,
                f"the run paid node {node_id}, although no referee judged the replay that failed at node "
                f"{events[0].verifier_id}",
            )


def _follow_verdict(disputes: defaultdict[int, dict[tuple[str, str], Event]], event: Event) -> None:
    """Only a referee's verdict ends a dispute, since a second peer may be the subject's partner."""
    key, is_peer = (event.task, event.check_id), event.verifier_id >= FIRST_WORKER_ID
    if is_peer and event.outcome == "failed":
        disputes[event.subject_id][key] = event
    elif event.outcome in ("passed", "failed", "withheld") and not is_peer:
        disputes[event.subject_id].pop(key, None)
        if not disputes[event.subject_id]:
            del disputes[event.subject_id]
