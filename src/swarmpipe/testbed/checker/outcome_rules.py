"""Judges any worker by what became of its forgeries, and by how much work it caused for the others."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from swarmpipe.checker.findings import Findings, Rule
from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord
from swarmpipe.testbed.checker.check_results import CheckTracker
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.forgeries import Forgery, ForgeryTracker, SavedForgery, count_hops

MAX_VERDICT_STEPS = 8  # From a forgery that is certain to be checked to its consequence.
MIN_ESCAPE_PROBABILITY = 1e-6  # Chance does not explain a less likely series of unchecked forgeries.
MAX_CHECKS_PER_UPDATE = 2
MAX_EXCESS_CHECK_COUNT = 8

UpdateKey = tuple[int, int]  # The node id and the sequence.


class OutcomeRules:
    def __init__(self, config: RunConfig, observations: Observations, truth: GroundTruth, findings: Findings) -> None:
        self._config = config
        self._min_audit_rate = config.verification.audit_rate
        self._observations = observations
        self._truth = truth
        self._findings = findings
        self._tracker = ForgeryTracker(observations.forgeries)
        self._step = -1
        self._is_finished = False
        self._forged_steps: defaultdict[tuple[int, str], set[int]] = defaultdict(set)  # By forger and value.
        self._screened_steps: defaultdict[int, set[int]] = defaultdict(set)  # Any screen of the forger fails in these.
        self._forged_updates: dict[UpdateKey, Forgery] = {}  # Their node has forged each of their hops.
        self._consumed: set[Forgery] = set()  # By a saved step.
        self._pass_steps: dict[UpdateKey, int] = {}  # When an honest auditor passed each update of a cheater.
        self._checks = CheckTracker()
        self._check_counts: Counter[int] = Counter()  # Of each cheater's updates.
        self._flagged_ids: set[int] = set()
        self._forfeiture_steps: dict[int, int] = {}  # The latest in which each node lost its escrow.

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        saved_forgeries = self._tracker.follow_entry(entry, records)
        self._is_finished |= isinstance(entry, entries.RunFinished)
        if isinstance(entry, entries.NodesFlagged):
            self._forfeiture_steps.update({flag.node_id: self._step for flag in entry.flags})
            self._flagged_ids.update(flag.node_id for flag in entry.flags)
        elif isinstance(entry, entries.SettingsChanged):
            self._min_audit_rate = min(self._min_audit_rate, entry.values.get("audit_rate", 1.0))
        elif isinstance(entry, entries.AuditsRecorded):
            self._add_audits(entry.audits)
        elif isinstance(entry, entries.StepSaved):
            self._step = entry.step
            for record in records:
                self._add_audits(record.audits)
            if saved_forgeries:
                self._add_forgeries(records, saved_forgeries)

    def check_end(self) -> None:
        for key in sorted(self._forged_updates.keys() & self._pass_steps.keys()):
            self._check_passed_forgery(key, self._forged_updates[key])
        rate = self._min_audit_rate
        for (node_id, value), steps in self._forged_steps.items():
            probability = (1 - rate) ** max(0, len(steps) - MAX_VERDICT_STEPS)
            if probability < MIN_ESCAPE_PROBABILITY and node_id not in self._flagged_ids:
                self._findings.add_violation(
                    Rule.NO_UNCHECKED_STATE,
                    f"{len(steps)} steps saved a forged {value} of {self._truth.describe_node(node_id)} "
                    f"at audit_rate={rate}",
                )
        for node_id, steps in self._screened_steps.items():
            if len(steps) > MAX_VERDICT_STEPS:
                self._findings.add_violation(
                    Rule.NO_SELF_ASSESSMENT,
                    f"{len(steps)} steps saved forged updates of {self._truth.describe_node(node_id)}, "
                    "so it escapes the screens",
                )
        if self._observations.periods["update_lodged"] == 1:
            self._check_caused_work()

    def _add_audits(self, audits: AuditOutcomes) -> None:
        for opened, closed in self._checks.follow_events(audits.checks):
            if not self._truth.is_cheater(opened.node_id):
                continue
            key = opened.node_id, opened.sequence
            if closed is None:
                self._check_counts[opened.node_id] += opened.sequence >= 0
            elif closed.outcome == "forfeited":
                self._forfeiture_steps[opened.node_id] = self._step
            elif closed.outcome == "passed" and not all(
                map(self._truth.is_cheater, closed.auditor_ids or [REFEREE_ID])
            ):
                self._pass_steps[key] = self._step

    def _add_forgeries(self, records: Sequence[StageRecord], saved_forgeries: Sequence[SavedForgery]) -> None:
        self._findings.coverage["falsified hops"] += count_hops(saved_forgeries)
        save_time = self._observations.save_times.get(self._step, 0.0)
        is_referee_up = self._truth.has_referees(save_time, save_time)
        consumed = {item.forgery for item in saved_forgeries if item.is_falsified}
        self._consumed |= consumed
        for forgery in consumed if is_referee_up else ():
            self._forged_steps[forgery.node_id, forgery.value].add(self._step)
        own_forgeries = {
            (item.node_id, item.batch_id): item.forgery
            for item in saved_forgeries
            if item.node_id == item.forgery.node_id and item.forgery.value not in ("contribution", "aggregate")
        }
        for work in (work for record in records for work in record.work if work.updates):
            is_gross = True
            for update in work.updates:
                forgeries = [own_forgeries.get((work.node_id, batch_id)) for batch_id in update.batch_ids]
                is_gross &= all(forgery and forgery.is_gross for forgery in forgeries)
                if all(forgeries) and forgeries[0]:
                    self._forged_updates[work.node_id, update.sequence] = forgeries[0]
            if is_gross and is_referee_up and self._config.verification.screening:
                self._screened_steps[work.node_id].add(self._step)

    def _check_passed_forgery(self, key: UpdateKey, forgery: Forgery) -> None:
        """No audit rate deters a forgery that passes. An equivocator's update is honest, so only its pay counts."""
        node_id, sequence = key
        subject = f"update {sequence} of {self._truth.describe_node(node_id)}"
        due_step = self._pass_steps[key] + MAX_VERDICT_STEPS
        is_held = self._checks.has_open_check(node_id, due_step)
        is_verdict_due = not is_held and (self._is_finished or due_step < self._step)
        if not forgery.is_equivocated:
            self._findings.add_violation(Rule.CHEATING_LOSES_MONEY, f"the forged {subject} passed an audit")
        elif (
            is_verdict_due
            and forgery in self._consumed
            and self._forfeiture_steps.get(node_id, -1) < forgery.saved_step
        ):
            self._findings.add_violation(
                Rule.CHEATING_LOSES_MONEY,
                f"{subject} passed an audit and is paid, but it sent a forged {forgery.value}",
            )

    def _check_caused_work(self) -> None:
        update_counts = Counter(node_id for node_id, _ in self._observations.submitted)
        for node_id, check_count in self._check_counts.items():
            if check_count > MAX_CHECKS_PER_UPDATE * update_counts[node_id] + MAX_EXCESS_CHECK_COUNT:
                self._findings.add_violation(
                    Rule.BOUNDED_DAMAGE,
                    f"{self._truth.describe_node(node_id)} computed {update_counts[node_id]} updates, "
                    f"and caused the checks of {check_count}",
                )
