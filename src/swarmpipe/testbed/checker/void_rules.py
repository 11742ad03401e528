"""Compares the cause that the log gives for void credit, or for a step without work, with its other entries."""

from collections import defaultdict
from collections.abc import Container, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import CheckClosed, CheckOpened, StageRecord
from swarmpipe.testbed.checker.findings import Findings, Promise, Rule

MIN_DEADLINE_RATIO = 0.9  # The times of two steps can come from the clocks of different leaders.
CLOSED_CHECK_RETENTION_STEPS = 32


class Forfeiture(NamedTuple):
    node_id: int
    supervisor_id: int  # of its stage, when the log recorded it
    has_cause: bool  # False up to release 0.4.0


class VoidRules:
    def __init__(self, config: RunConfig, flagged_ids: Container[int], findings: Findings) -> None:
        """The caller updates flagged_ids after each entry."""
        self.forfeitures: dict[str, Forfeiture] = {}  # by hexadecimal check id, since the latest restore
        self.escalated_check_ids: set[str] = set()  # Unless a supervisor closes these, the ledger voids their escrow.
        self._config = config
        self._flagged_ids = flagged_ids
        self._findings = findings
        self._step = -1
        self._has_training_ended = self._is_finish_forced = False
        self._supervisor_indices: list[int] = []
        self._save_times: dict[int, float] = {}
        self._open_checks: defaultdict[int, dict[bytes, CheckOpened]] = defaultdict(dict)  # by node id
        self._closed_check_steps: dict[bytes, int] = {}  # by check id
        self._expired_checks: list[CheckOpened] = []  # by audit_deadline_s, since the latest step
        self._closing_steps: dict[int, int] = {}  # by node id, of its latest check result or flag
        self._empty_steps: list[entries.StepSaved] = []  # The log has no check of their suspects yet.

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        for record in [entry] if isinstance(entry, entries.AuditsRecorded) else records:
            for event in record.audits.checks:
                self._follow_event(record.stage_index, event)
        match entry:
            case entries.StepSaved():
                self._step, self._save_times[entry.step] = entry.step, entry.unix_time
                self._check_deadlines(entry)
                self._check_suspects(entry)
                if entry.step % CLOSED_CHECK_RETENTION_STEPS == 0:
                    min_step, items = entry.step - CLOSED_CHECK_RETENTION_STEPS, self._closed_check_steps.items()
                    self._closed_check_steps = {check_id: step for check_id, step in items if step >= min_step}
            case entries.RolesAssigned():  # A supervisor that fails can lose the checks that it has not logged.
                self._supervisor_indices, self._empty_steps = entry.supervisor_indices, []
            case entries.NodesFlagged():
                for flag in entry.flags:
                    self._close_checks(self._open_checks.pop(flag.node_id, {}))
                    self._closing_steps[flag.node_id] = self._step
            case entries.RunRestored():  # The events of the earlier forfeitures are in the former lab.
                self.forfeitures.clear()
            case entries.FinishRequested():
                self._is_finish_forced |= entry.is_forced
            case entries.TrainingEnded():
                self._has_training_ended = True
            case entries.RunFinished(ends_period=True) if not self._is_finish_forced:
                self._check_finish()

    def _follow_event(self, stage_index: int, event: entries.CheckEvent) -> None:
        """Supervisors may repeat any event."""
        checks, key = self._open_checks[event.node_id], event.check_id.hex()
        if isinstance(event, entries.CheckProgress):
            if event.state:
                self.escalated_check_ids.add(key)
        elif isinstance(event, CheckOpened):
            if event.check_id not in self._closed_check_steps and event.node_id not in self._flagged_ids:
                checks.setdefault(event.check_id, replace(event, task=b""))
        else:
            self.escalated_check_ids.discard(key)
            self._closing_steps[event.node_id] = self._step
            if opened := checks.pop(event.check_id, None):
                self._closed_check_steps[event.check_id] = self._step
                self._check_cause(opened, event)
                if event.outcome in ("expired", "unverified"):
                    supervisor_index = self._supervisor_indices[stage_index] if self._supervisor_indices else 0
                    supervisor_id = FIRST_COORDINATOR_ID + supervisor_index
                    self.forfeitures[key] = Forfeiture(event.node_id, supervisor_id, event.cause is not None)
                    self._close_checks(checks)
        if not checks:
            del self._open_checks[event.node_id]

    def _close_checks(self, checks: dict[bytes, CheckOpened]) -> None:
        self._closed_check_steps.update(dict.fromkeys(checks, self._step))
        checks.clear()

    def _check_cause(self, opened: CheckOpened, closed: CheckClosed) -> None:
        if (cause := closed.cause) is None or cause.kind in ("withheld", "missing_step"):
            return
        if not cause.reached_count:
            self._report(closed.node_id, "by a timeout, while its supervisor reached no worker")
        if cause.kind == "settlement" and not self._has_training_ended:
            self._report(closed.node_id, "by the timeout of the settlement, before training had ended")
        if cause.kind == "deadline":
            self._expired_checks.append(opened)

    def _check_deadlines(self, entry: entries.StepSaved) -> None:
        deadline_s = self._config.verification.audit_deadline_s
        for opened in self._expired_checks:
            elapsed_s = entry.unix_time - self._save_times.get(opened.step, 0.0)
            if elapsed_s < MIN_DEADLINE_RATIO * deadline_s:
                self._findings.add_unverified(
                    Rule.LAB_FAILURES_COST_NO_PAY,
                    f"the credit of node {opened.node_id} expired within {elapsed_s:.0f} s instead of "
                    f"audit_deadline_s={deadline_s:g}, unless the time of step {opened.step} or {entry.step} is wrong",
                )
        self._expired_checks = []

    def _check_suspects(self, entry: entries.StepSaved) -> None:
        """A suspect has an open check, or had one within max_staleness steps. The log may record it a step late."""
        pending_steps = []
        for saved in self._empty_steps + [entry] * bool(entry.suspect_ids):
            min_step = saved.step - 1 - self._config.pipeline.max_staleness
            steps = (self._closing_steps[key] for key in saved.suspect_ids if key in self._closing_steps)
            if self._open_checks.keys() & saved.suspect_ids or any(step >= min_step for step in steps):
                continue
            if saved is entry:
                pending_steps.append(saved)
            else:
                self._findings.add_violation(
                    Promise.DURABILITY,
                    f"step {saved.step} has no work, and the log has no check of its suspect_ids={saved.suspect_ids}",
                )
        self._empty_steps = pending_steps

    def _check_finish(self) -> None:
        for node_id, checks in self._open_checks.items():
            if any(not opened.is_routine or key.hex() in self.escalated_check_ids for key, opened in checks.items()):
                self._report(node_id, "because the run finished with its check open, and without `--force`")

    def _report(self, node_id: int, reason: str) -> None:
        self._findings.add_violation(
            Rule.LAB_FAILURES_COST_NO_PAY, f"the credit of node {node_id} became void {reason}"
        )
