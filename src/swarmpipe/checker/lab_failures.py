"""Finds pay that a failure of the lab bought. It reads the supervisors' events, so it works on a real run."""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from swarmpipe.checker.events import Event, iterate_events
from swarmpipe.checker.findings import Findings, Rule
from swarmpipe.checker.log_rules import LogRules
from swarmpipe.protocol.contact import FIRST_WORKER_ID


def check_lab_failures(directories: Iterable[Path], log: LogRules, findings: Findings) -> None:
    """directories are those of the lab's nodes, and log has followed all entries."""
    disputes: defaultdict[int, dict[tuple[str, str], Event]] = defaultdict(dict)  # By subject, task and check id.
    files = [iterate_events(path) for directory in directories for path in sorted(directory.glob("events*.jsonl"))]
    for event in heapq.merge(*files, key=lambda event: event.time):
        if event.event in ("audit_verdict", "dispute_judged") and event.task != "ScreenTask":
            _follow_verdict(disputes, event)
        elif event.event in ("convicted", "flagged"):  # Its flag may have been overturned since.
            disputes.pop(event.flagged_id, None)
        elif event.event == "audit_forfeited":
            disputes.pop(event.subject_id, None)
    for node_id in sorted(disputes.keys() - log.flagged_ids - set(log.open_checks.values())) if log.is_finished else ():
        findings.add_violation(
            Rule.LAB_FAILURES_COST_NO_PAY,
            f"the run paid node {node_id}, although no referee judged the replay that failed at node "
            f"{next(iter(disputes[node_id].values())).verifier_id}",
        )


def _follow_verdict(disputes: defaultdict[int, dict[tuple[str, str], Event]], event: Event) -> None:
    """Only a referee's verdict ends a dispute, since a second peer may be the subject's partner."""
    key, is_peer = (event.task, event.check_id), event.verifier_id >= FIRST_WORKER_ID
    if is_peer and event.outcome == "failed":
        disputes[event.subject_id][key] = event
    elif event.outcome in ("passed", "failed") and not is_peer:
        disputes[event.subject_id].pop(key, None)
        if not disputes[event.subject_id]:
            del disputes[event.subject_id]
