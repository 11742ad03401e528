"""Follows the open checks of each node."""

from collections import defaultdict
from collections.abc import Container, Sequence

from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import CheckClosed, CheckOpened, StageRecord

CLOSED_CHECK_RETENTION_STEPS = 32


class VoidRules:
    def __init__(self, flagged_ids: Container[int]) -> None:
        """The caller updates flagged_ids after each entry."""
        self.open_checks: defaultdict[int, set[bytes]] = defaultdict(set)  # by node id
        self._flagged_ids = flagged_ids
        self._step = -1
        self._closed_check_steps: dict[bytes, int] = {}  # by check id

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        for record in [entry] if isinstance(entry, entries.AuditsRecorded) else records:
            for event in record.audits.checks:
                self._follow_event(event)
        if isinstance(entry, entries.StepSaved):
            self._step = entry.step
            if entry.step % CLOSED_CHECK_RETENTION_STEPS == 0:
                min_step, items = entry.step - CLOSED_CHECK_RETENTION_STEPS, self._closed_check_steps.items()
                self._closed_check_steps = {check_id: step for check_id, step in items if step >= min_step}
        for flag in entries.list_flags(entry):
            self._closed_check_steps.update(dict.fromkeys(self.open_checks.pop(flag.node_id, ()), self._step))

    def _follow_event(self, event: entries.CheckEvent) -> None:
        """Supervisors may repeat any event."""
        check_ids = self.open_checks[event.node_id]
        if isinstance(event, CheckOpened):
            if event.check_id not in self._closed_check_steps and event.node_id not in self._flagged_ids:
                check_ids.add(event.check_id)
        elif isinstance(event, CheckClosed) and event.check_id in check_ids:
            check_ids.remove(event.check_id)
            self._closed_check_steps[event.check_id] = self._step
        if not check_ids:
            del self.open_checks[event.node_id]
