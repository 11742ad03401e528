"""The rules at the trust boundary: what the cheaters did, against what it cost them and the honest workers."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord
from swarmpipe.testbed.checker.check_results import CheckTracker
from swarmpipe.testbed.checker.findings import Findings, Rule
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import TIME_TOLERANCE_S, GroundTruth

# A screen recognizes any one operation of these.
GROSS_STRATEGIES = (
    "zero_activation",
    "noise_activation",
    "skip_layers",
    "random_update",
    "false_heartbeat",
    "mutate_and_forge",
)
# An audit that replays only operations of these must fail.
AUDITABLE_STRATEGIES = (
    *GROSS_STRATEGIES,
    "abandon_audit",
    "scaled_activation",
    "zero_update",
    "partial_weight_gradient",
)
# Their victims can prove or observe each operation.
DAMAGING_STRATEGIES = (
    "oversized_repair",
    "unknown_path_node",
    "withhold_tiles",
    "duplicate_forward",
    "abort_and_reconnect",
)
MAX_UNDETECTED_STEPS = 8
MAX_UNATTRIBUTED_STEPS = 6
MAX_DAMAGED_STEPS = 12  # consecutive
MAX_WITHHELD_ROUNDS = 4  # of one step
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
        self._forged_steps: defaultdict[int, set[int]] = defaultdict(set)  # that saved forged updates, by node id
        self._forged_updates: set[tuple[int, int]] = set()  # node id and sequence; every hop is dishonest
        self._checks = CheckTracker()
        self._passed_updates: set[tuple[int, int]] = set()  # by an honest auditor
        self._attributed_ids: set[int] = set()  # with a penalty or a flag
        self._replica_counts: Counter[int] = Counter()  # the most with work in one step, by stage

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.NodesFlagged):
            self._attributed_ids.update(flag.node_id for flag in entry.flags)
        elif isinstance(entry, entries.AuditsRecorded):
            later_times = (time for time in self._observations.save_times.values() if time > self._step_time)
            self._check_audits(entry.audits, min(later_times, default=self._truth.stop_time))
        for record in records:
            self._step_time = self._observations.save_times.get(record.step, self._step_time)
            replica_count = sum(bool(work.updates) for work in record.work)
            self._replica_counts[record.stage_index] = max(self._replica_counts[record.stage_index], replica_count)
            self._add_forgeries(record)
            self._check_audits(record.audits, self._step_time)
            if replica_count > MIN_OTHER_REPLICA_COUNT:
                self._check_aggregators(record)

    def check_end(self) -> None:
        truth = self._truth
        for node_id, sequence in sorted(self._forged_updates & self._passed_updates):
            if truth.get_strategy(node_id) in AUDITABLE_STRATEGIES:
                self._findings.add_violation(
                    Rule.CHEATING_LOSES_MONEY,
                    f"the forged update {sequence} of {self._describe(node_id)} passed an audit",
                )
        for node_id, steps in self._forged_steps.items():
            is_screened = self._config.verification.screening and truth.get_strategy(node_id) in GROSS_STRATEGIES
            if is_screened and len(steps) > MAX_UNDETECTED_STEPS:
                self._findings.add_violation(
                    Rule.NO_SELF_ASSESSMENT,
                    f"{len(steps)} steps saved forged updates of {self._describe(node_id)}, so it escapes the screens",
                )
        for node_id in self._observations.cheats:
            stage_index = truth.nodes[truth.names[node_id]].stage_index if node_id in truth.names else None
            is_replaceable = stage_index is not None and self._replica_counts[stage_index] >= MIN_OTHER_REPLICA_COUNT
            if is_replaceable and truth.get_strategy(node_id) in DAMAGING_STRATEGIES:
                self._check_damage(node_id)

    def _describe(self, node_id: int) -> str:
        return f"node {node_id} ({self._truth.get_strategy(node_id)})"

    def _add_forgeries(self, record: StageRecord) -> None:
        is_referee_up = self._truth.has_referees(self._step_time, self._step_time)
        for work in record.work:
            if cheats := self._observations.cheats.get(work.node_id):
                for update in work.updates:
                    if update.sequence in cheats.sequences or cheats.batch_ids.issuperset(update.batch_ids):
                        self._forged_updates.add((work.node_id, update.sequence))
                keys = {(work.node_id, update.sequence) for update in work.updates}
                if is_referee_up and keys and keys <= self._forged_updates:
                    self._forged_steps[work.node_id].add(record.step)

    def _check_audits(self, audits: AuditOutcomes, latest_time: float) -> None:
        truth = self._truth
        self._attributed_ids.update(penalty.node_id for penalty in audits.penalties)
        for opened, closed in self._checks.follow_events(audits.checks):
            node_id, outcome = opened.node_id, closed and closed.outcome
            if closed and outcome == "passed" and node_id in self._observations.cheats:
                if not (closed.auditor_ids and all(map(truth.is_cheater, closed.auditor_ids))):
                    self._passed_updates.add((node_id, opened.sequence))
            elif outcome == "expired" and truth.is_honest(node_id):
                self._check_expiry(node_id, latest_time)
            elif outcome == "unverified" and truth.is_honest(node_id):
                self._findings.add_warning(
                    f"the lab could not verify an audit of {truth.names[node_id]}, and left it unpaid"
                )

    def _check_expiry(self, node_id: int, latest_time: float) -> None:
        """Only the node's own absence for audit_deadline_s, or the loss of its evidence, may void its credit."""
        name, end_time = self._truth.names[node_id], latest_time + TIME_TOLERANCE_S
        faults = self._truth.list_faults(name, 0.0, end_time)
        absence_s = sum(min(fault.end, end_time) - fault.start + 2 * TIME_TOLERANCE_S for fault in faults)
        if absence_s >= self._config.verification.audit_deadline_s or node_id in self._truth.retired_ids:
            return
        message = f"the honest node {node_id} ({name}) forfeited its pending credit"
        if any(fault.cause == "killed" for fault in faults):
            self._findings.add_warning(f"{message}; only a crash between a sample and its fsync justifies that")
        elif not any(fault.cause == "partition" for fault in self._truth.faults):  # which can name the other side
            self._findings.add_violation(Rule.LAB_FAILURES_COST_NO_PAY, f"{message} after {absence_s:.0f} s of faults")

    def _check_aggregators(self, record: StageRecord) -> None:
        if (start_time := self._observations.round_times.get(record.round_id.hex())) is None:
            return
        start_index = bisect.bisect(self._save_times, start_time)
        for node_id in {tile.aggregator_id for tile in record.tiles}:
            # A verdict does not say whether the aggregator or a contributor withheld.
            is_withholder = self._truth.get_strategy(node_id) == "withhold_evidence"
            times = self._observations.withheld_times.get(node_id, ()) if is_withholder else ()
            if any(0 < start_index - bisect.bisect(self._save_times, time) <= EXCLUSION_STEPS for time in times):
                self._findings.add_violation(
                    Rule.NO_UNCHECKED_STATE,
                    f"step {record.step} has aggregates of node {node_id}, which withheld the evidence of others",
                )

    def _check_damage(self, node_id: int) -> None:
        counts = Counter(bisect.bisect(self._save_times, time) for time in self._observations.cheats[node_id].times)
        if len(counts) > MAX_UNATTRIBUTED_STEPS and node_id not in self._attributed_ids:
            self._findings.add_violation(
                Rule.NO_FREE_DAMAGE, f"{self._describe(node_id)} did damage in {len(counts)} steps without a penalty"
            )
        elif any(all(index + offset in counts for offset in range(MAX_DAMAGED_STEPS + 1)) for index in counts):
            self._findings.add_violation(
                Rule.NO_FREE_DAMAGE,
                f"{self._describe(node_id)} did damage in more than {MAX_DAMAGED_STEPS} consecutive steps",
            )
        elif self._truth.get_strategy(node_id) == "withhold_tiles" and max(counts.values()) > MAX_WITHHELD_ROUNDS:
            self._findings.add_violation(
                Rule.NO_FREE_DAMAGE, f"{self._describe(node_id)} aggregated {max(counts.values())} rounds of one step"
            )
