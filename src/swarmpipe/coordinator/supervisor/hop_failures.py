"""Locates the edge on which a microbatch was lost or delayed; journal/blame.md.

Every replica before that edge sees the failure and reports it, so the edge begins at the last one that does. A false
or omitted report moves the failure to another edge of the same replica, and never away from it.
"""

import statistics
from collections import Counter, deque
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from swarmpipe.config.membership import HEARTBEATS_PER_TIMEOUT
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.session_messages import MAX_REPORTED_FAILURES, HopFailure

RETENTION_STEPS = 3  # A report stays in the stage's status for this many steps, or delays of its evaluation.


@dataclass(slots=True)
class Report:
    failure: HopFailure
    arrival_time: float
    is_evaluated: bool = False


class HopFailures:
    def __init__(self, stage: StageEnvironment, offenses: OffenseTracker) -> None:
        self._stage = stage
        self._offenses = offenses
        self._reports: dict[int, deque[Report]] = {}  # The key is the id of the reporter.

    def add_reports(self, node_id: int, failures: Iterable[HopFailure], successor_ids: Collection[int]) -> None:
        """A probe returns no gradient, so it is no failure."""
        stage, probe_rate = self._stage, self._stage.config.verification.probe_rate
        for failure in failures:
            is_probe = stage.secret.get_probe_index(failure.batch_id, failure.lease_step, probe_rate) is not None
            if failure.successor_id in successor_ids and not is_probe:
                reports = self._reports.setdefault(node_id, deque(maxlen=MAX_REPORTED_FAILURES))
                reports.append(Report(failure, stage.now))

    def evaluate_reports(self, downstream_failures: Iterable[tuple[int, int]]) -> None:
        """downstream_failures is the next stage's result of list_failures, which may lag this stage's reports."""
        stage, downstream = self._stage, set(downstream_failures)
        delay_s = stage.config.membership.heartbeat_timeout_s
        retention_s = RETENTION_STEPS * max(stage.state.step_interval_s, delay_s)
        for node_id, reports in list(self._reports.items()):
            for report in reports:
                if not report.is_evaluated and stage.now >= report.arrival_time + delay_s:
                    report.is_evaluated, successor_id = True, report.failure.successor_id
                    if (successor_id, report.failure.batch_id) not in downstream:
                        self._offenses.record_edge(node_id, successor_id, has_failed=True)
            while reports and stage.now >= reports[0].arrival_time + retention_s:
                reports.popleft()
            if not reports:
                del self._reports[node_id]

    def list_pending_edges(self, downstream_failures: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
        """Return the edges that evaluate_reports would count, of the reports that are older than a heartbeat."""
        stage, downstream = self._stage, set(downstream_failures)
        max_arrival_time = stage.now - stage.config.membership.heartbeat_timeout_s / HEARTBEATS_PER_TIMEOUT
        return [
            (node_id, report.failure.successor_id)
            for node_id, reports in self._reports.items()
            for report in reports
            if not report.is_evaluated
            and report.arrival_time <= max_arrival_time
            and (report.failure.successor_id, report.failure.batch_id) not in downstream
            and report.failure.successor_id in stage.state.nodes
        ]

    def list_failures(self, wiring: Mapping[int, Collection[int]]) -> list[tuple[int, int]]:
        """Return the node id and the batch id of each recent failure that lies beyond this stage's replicas.

        A replica could blame all of its own failures on one successor, which the statistical test would ignore. No
        successor therefore accounts for many more failures than the median one.
        """
        failures = []
        for node_id, reports in self._reports.items():
            counts = Counter(report.failure.successor_id for report in reports)
            max_count = 2 + 2 * statistics.median_low([counts[key] for key in wiring.get(node_id, ())] or [0])
            for report in reports:
                counts[report.failure.successor_id] -= 1
                if counts[report.failure.successor_id] < max_count:
                    failures.append((node_id, report.failure.batch_id))
        return failures
