"""Compares the cause that the log gives for void credit, or for a step without work, with its other entries."""

from collections import defaultdict
from collections.abc import Container, Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import CheckClosed, CheckOpened, StageRecord
from swarmpipe.testbed.checker.findings import Findings, Promise

CLOSED_CHECK_RETENTION_STEPS = 32


class VoidRules:
    def __init__(self, config: RunConfig, flagged_ids: Container[int], findings: Findings) -> None:
        """The caller updates flagged_ids after each entry."""
        self.open_checks: defaultdict[int, set[bytes]] = defaultdict(set)  # by node id
        self._config = config
        self._flagged_ids = flagged_ids
        self._findings = findings
        self._step = -1
        self._closed_check_steps: dict[bytes, int] = {}  # by check id
        self._closing_steps: dict[int, int] = {}  # by node id, of its latest check result or flag
        self._empty_steps: list[entries.StepSaved] = []  # The log has no check of their suspects yet.

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        for record in [entry] if isinstance(entry, entries.AuditsRecorded) else records:
            for event in record.audits.checks:
                self._follow_event(event)
        match entry:
            case entries.StepSaved():
                self._step = entry.step
                self._check_suspects(entry)
                if entry.step % CLOSED_CHECK_RETENTION_STEPS == 0:
                    min_step, items = entry.step - CLOSED_CHECK_RETENTION_STEPS, self._closed_check_steps.items()
                    self._closed_check_steps = {check_id: step for check_id, step in items if step >= min_step}
            case entries.RolesAssigned():  # A supervisor that fails can lose the checks that it has not logged.
                self._empty_steps = []
        for flag in entries.list_flags(entry):
            self._closed_check_steps.update(dict.fromkeys(self.open_checks.pop(flag.node_id, ()), self._step))
            self._closing_steps[flag.node_id] = self._step

    def _follow_event(self, event: entries.CheckEvent) -> None:
        """Supervisors may repeat any event."""
        check_ids = self.open_checks[event.node_id]
        if isinstance(event, CheckOpened):
            if event.check_id not in self._closed_check_steps and event.node_id not in self._flagged_ids:
                check_ids.add(event.check_id)
        elif isinstance(event, CheckClosed):
            self._closing_steps[event.node_id] = self._step
            if event.check_id in check_ids:
                check_ids.remove(event.check_id)
                self._closed_check_steps[event.check_id] = self._step
        if not check_ids:
            del self.open_checks[event.node_id]

    def _check_suspects(self, entry: entries.StepSaved) -> None:
        """A suspect has an open check, or had one within max_staleness steps. The log may record it a step late."""
        pending_steps = []
        for saved in self._empty_steps + [entry] * bool(entry.suspect_ids):
            min_step = saved.step - 1 - self._config.pipeline.max_staleness
            steps = (self._closing_steps[key] for key in saved.suspect_ids if key in self._closing_steps)
            if self.open_checks.keys() & saved.suspect_ids or any(step >= min_step for step in steps):
                continue
            if saved is entry:
                pending_steps.append(saved)
            else:
                self._findings.add_violation(
                    Promise.DURABILITY,
                    f"step {saved.step} has no work, and the log has no check of its suspect_ids={saved.suspect_ids}",
                )
        self._empty_steps = pending_steps
