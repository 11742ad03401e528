"""Finds pay and saves that a failure of the lab bought. It reads the lab's events, so it works on a real run."""

import bisect
import heapq
import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from swarmpipe.checker.events import Event, iterate_events
from swarmpipe.checker.findings import Findings, Promise, Rule
from swarmpipe.checker.log_rules import LogRules
from swarmpipe.protocol.contact import FIRST_WORKER_ID

VERDICT_DELAY_S = 2.0  # A verdict may take this long to reach the leader, including the offset of their clocks.


class VerdictOrder:
    """Finds the steps that the leader proposed and saved between a stored verdict and the flag that follows it."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._verdict_times: dict[int, float] = {}  # by node id
        self._stored_ids: set[int] = set()  # A referee has reported that the store has their evidence.
        self._logged_ids: set[int] = set()
        self._overturn_entry_counts: dict[int, int] = {}  # By node id. A verdict with a lower entry_count is void.
        self._proposal_times: dict[int, float] = {}  # by unsaved step
        self._saves: list[tuple[float, int]] = []  # the time of each saved step's proposal, and that step

    def follow_event(self, event: Event) -> None:
        """A referee can crash before it reports stored evidence. The flag then stems from the node's latest replay."""
        if event.event == "dispute_judged" and event.outcome == "failed":
            self._add_verdict(event.subject_id, event.time)
        elif event.event == "convicted" and (node_id := event.flagged_id):
            if event.entry_count >= self._overturn_entry_counts.get(node_id, 0):
                self._add_verdict(node_id, event.time - event.verdict_age_s)
                self._stored_ids.add(node_id)
        elif event.event == "overturned":
            self._overturn_entry_counts[event.flagged_id] = event.entry_count
            self._logged_ids.discard(event.flagged_id)
            self._stored_ids.discard(event.flagged_id)
        elif event.event == "step_proposed":
            self._proposal_times[event.step] = event.time
        elif event.event == "step_saved" and (proposal_time := self._proposal_times.pop(event.step, None)):
            bisect.insort(self._saves, (proposal_time, event.step))
        elif event.event in ("convicted", "flagged"):
            for node_id in event.node_ids or [event.flagged_id]:
                self._logged_ids.add(node_id)
                max_time = self._verdict_times.pop(node_id, math.inf) + VERDICT_DELAY_S
                if steps := [step for _, step in self._saves[bisect.bisect(self._saves, (max_time, math.inf)) :]]:
                    self._findings.add_violation(
                        Promise.CREDIT_AND_EXCLUSION,
                        f"steps {steps} were saved between the stored verdict against node {node_id} and its flag",
                    )

    def _add_verdict(self, node_id: int, time: float) -> None:
        if node_id not in self._stored_ids and node_id not in self._logged_ids:
            self._verdict_times[node_id] = time


def check_lab_failures(directories: Iterable[Path], log: LogRules, findings: Findings) -> None:
    """directories are those of the lab's nodes, and log has followed all entries."""
    disputes: defaultdict[int, dict[tuple[str, str], Event]] = defaultdict(dict)  # By subject, task and check id.
    files = [iterate_events(path) for directory in directories for path in sorted(directory.glob("events*.jsonl"))]
    order = VerdictOrder(findings)
    for event in heapq.merge(*files, key=lambda event: event.time):
        order.follow_event(event)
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
