"""The rules at the trust boundary: what the cheaters did, against what it cost them and the honest workers."""

import bisect
from collections import Counter
from collections.abc import Sequence

from swarmpipe.checker.findings import Findings, Rule
from swarmpipe.config.run import RunConfig
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord
from swarmpipe.testbed.checker.check_results import CheckTracker
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import GroundTruth

MAX_UNATTRIBUTED_STEPS = 6
MAX_DAMAGED_STEPS = 12  # consecutive
MAX_ROUND_COUNT = 5  # of one step
EXCLUSION_STEPS = 8  # of an aggregator that withheld evidence
MIN_OTHER_REPLICA_COUNT = 3  # with fewer, a stage may need a penalized node


class BoundaryRules:
    def __init__(self, config: RunConfig, observations: Observations, truth: GroundTruth, findings: Findings) -> None:
        self._config = config
        self._observations = observations
        self._truth = truth
        self._findings = findings
        self._save_times = sorted(observations.save_times.values())
        self._step_time = 0.0
        self._false_aggregator_ids = {item.node_id for item in observations.forgeries if item.value == "aggregate"}
        self._checks = CheckTracker()
        self._repetition_count = 0  # by flags, since the latest step
        self._attributed_ids: set[int] = set()  # with a penalty, a held check or a flag
        self._replica_counts: Counter[int] = Counter()  # the most with work in one step, by stage

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.NodesFlagged):
            self._attributed_ids.update(flag.node_id for flag in entry.flags)
        elif isinstance(entry, entries.RoundsRepeated):
            self._repetition_count += 1
        elif isinstance(entry, entries.AuditsRecorded):
            self._check_audits(entry.audits)
        for record in records:
            self._step_time = self._observations.save_times.get(record.step, self._step_time)
            replica_count = sum(bool(work.updates) for work in record.work)
            self._replica_counts[record.stage_index] = max(self._replica_counts[record.stage_index], replica_count)
            self._check_audits(record.audits)
            self._check_round_count(record)
            if replica_count > MIN_OTHER_REPLICA_COUNT:
                self._check_aggregators(record)
        if records:
            self._repetition_count = 0

    def check_end(self) -> None:
        truth = self._truth
        for node_id in self._observations.cheats:
            stage_index = truth.nodes[truth.names[node_id]].stage_index if node_id in truth.names else None
            is_replaceable = stage_index is not None and self._replica_counts[stage_index] >= MIN_OTHER_REPLICA_COUNT
            if is_replaceable:
                self._check_damage(node_id)

    def _check_audits(self, audits: AuditOutcomes) -> None:
        self._attributed_ids.update(penalty.node_id for penalty in audits.penalties)
        held = (event for event in audits.checks if isinstance(event, entries.CheckProgress) and event.is_held)
        self._attributed_ids.update(event.node_id for event in held)
        for _, closed in self._checks.follow_events(audits.checks):
            if closed and closed.outcome == "forfeited" and self._truth.is_honest(node_id := closed.node_id):
                message = f"the honest node {node_id} ({self._truth.names[node_id]}) forfeited its escrow"
                self._findings.add_violation(Rule.LAB_FAILURES_COST_NO_PAY, message)

    def _check_aggregators(self, record: StageRecord) -> None:
        if (start_time := self._observations.round_times.get(record.round_id.hex())) is None:
            return
        start_index = bisect.bisect(self._save_times, start_time)
        for node_id in {tile.aggregator_id for tile in record.tiles}:
            # A verdict does not say whether the aggregator or a contributor withheld.
            times = self._observations.withheld_times.get(node_id, ()) if node_id in self._false_aggregator_ids else ()
            if any(0 < start_index - bisect.bisect(self._save_times, time) <= EXCLUSION_STEPS for time in times):
                self._findings.add_violation(
                    Rule.NO_UNCHECKED_STATE,
                    f"step {record.step} has aggregates of node {node_id}, which withheld the evidence of others",
                )

    def _check_damage(self, node_id: int) -> None:
        counts = Counter(bisect.bisect(self._save_times, time) for time in self._observations.cheats[node_id])
        if len(counts) > MAX_UNATTRIBUTED_STEPS and node_id not in self._attributed_ids:
            self._findings.add_violation(
                Rule.BOUNDED_DAMAGE,
                f"{self._truth.describe_node(node_id)} did damage in {len(counts)} steps without a penalty",
            )
        elif any(all(index + offset in counts for offset in range(MAX_DAMAGED_STEPS + 1)) for index in counts):
            self._findings.add_violation(
                Rule.BOUNDED_DAMAGE,
                f"{self._truth.describe_node(node_id)} did damage in more than {MAX_DAMAGED_STEPS} consecutive steps",
            )

    def _check_round_count(self, record: StageRecord) -> None:
        """Without a fault or a flag, only a cheater makes a stage repeat its round."""
        round_count = self._observations.round_counts[record.stage_index, record.step]
        start_time = self._observations.save_times.get(record.step - 1, 0.0)
        has_faults = any(fault.overlaps(start_time, self._step_time) for fault in self._truth.faults)
        if round_count > MAX_ROUND_COUNT + self._repetition_count and self._observations.cheats and not has_faults:
            self._findings.add_violation(
                Rule.BOUNDED_DAMAGE, f"stage {record.stage_index} needed {round_count} rounds for step {record.step}"
            )
