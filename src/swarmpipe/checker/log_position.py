"""The step, leader, flags and leases at one position of the log, and what they require of a gradient in that step."""

from collections.abc import Collection

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.config.changes import PASS_KEYS, apply_changes
from swarmpipe.config.run import RunConfig
from swarmpipe.runlog import entries


class LogPosition:
    def __init__(self, config: RunConfig, findings: Findings) -> None:
        self.config = config
        self.step = self.parent_step = -1
        self.closing_step = 0  # the latest step that closed all leases: a rollback, or a change of PASS_KEYS
        self.leader_index = -1
        self.flagged_ids: set[int] = set()
        self.lease_steps: dict[int, int] = {}  # batch id -> the step of its latest lease
        self._findings = findings
        self._is_rolling_back = False
        self._pending_values: dict[str, object] = {}
        self._min_version = 0
        self._earlier_audit_rates: list[tuple[int, float]] = []  # with the latest saved step at each replacement

    def follow_entry(self, entry: entries.Entry) -> None:
        match entry:
            case entries.RolesAssigned():
                self.leader_index = entry.leader_index
            case entries.NodesFlagged():
                self.flagged_ids.update(flag.node_id for flag in entry.flags)
            case entries.FlagOverturned():
                self.flagged_ids.discard(entry.node_id)
            case entries.BatchesLeased():
                self.lease_steps.update(dict.fromkeys(entry.batch_ids, self.step))
            case entries.RollbackRequested() | entries.RollbackCancelled():
                self._is_rolling_back = isinstance(entry, entries.RollbackRequested)
            case entries.SettingsChanged():
                self._pending_values.update({key: entry.values[key] for key in PASS_KEYS if key in entry.values})
                if "audit_rate" in entry.values:
                    self._earlier_audit_rates.append((self.step, self.config.verification.audit_rate))
                    self.config = apply_changes(self.config, {"audit_rate": entry.values["audit_rate"]})
            case entries.StepSaved():
                self.parent_step, self.step = self.step, entry.step
                self._min_version = self.closing_step
                if self._is_rolling_back or self._pending_values:
                    self.closing_step, self.config = entry.step, apply_changes(self.config, self._pending_values)
                    self._is_rolling_back, self._pending_values = False, {}

    def list_audit_rates(self, first_step: int) -> list[float]:
        """Return each audit_rate that has applied since first_step was saved."""
        earlier_rates = (rate for step, rate in self._earlier_audit_rates if step >= first_step)
        return [*earlier_rates, self.config.verification.audit_rate]

    def check_version(self, subject: str, version: int) -> None:
        """Verify the version of a gradient in the latest step."""
        staleness = self.parent_step - version
        if version < self._min_version:
            self._findings.add_violation(
                Promise.STALENESS,
                f"step {self.step} contains {subject} with version={version}, from before a rollback or new settings",
            )
        elif not 0 <= staleness <= self.config.pipeline.max_staleness:
            self._findings.add_violation(
                Promise.STALENESS,
                f"step {self.step} contains {subject} with version={version}: staleness={staleness} is outside "
                f"0 to max_staleness={self.config.pipeline.max_staleness}",
            )

    def check_dependencies(self, subject: str, node_ids: Collection[int]) -> None:
        """Verify the nodes that a part of the latest step was computed from."""
        if flagged_ids := self.flagged_ids.intersection(node_ids):
            self._findings.add_violation(
                Promise.CREDIT_AND_EXCLUSION,
                f"step {self.step} contains {subject}, which depends on the flagged nodes {sorted(flagged_ids)}",
            )
