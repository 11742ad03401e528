"""Merges the stages' audit outcomes, so that the number of entries does not grow with the number of stages."""

import itertools
import math

from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import RecordAudits
from swarmpipe.runlog.state import RunState

MAX_MERGED_BYTES = 1_000_000  # within the limit of an entry
URGENT_INTERVAL_S = 0.2
MIN_ROUTINE_INTERVAL_S = 1.0
ROUTINE_INTERVAL_STEPS = 1 / 32


def get_audit_interval_s(state: RunState, audits: entries.AuditOutcomes) -> float:
    """Return the minimum time from the previous entry with outcomes to the one with audits."""
    if state.has_training_ended:  # RunFinished must not precede them.
        return 0.0
    if audits.penalties or any(isinstance(event, entries.CheckProgress) for event in audits.checks):
        return URGENT_INTERVAL_S
    return max(MIN_ROUTINE_INTERVAL_S, ROUTINE_INTERVAL_STEPS * state.step_interval_s)


class PendingAudits:
    """Passes count once, so only a supervisor that has seen every entry with them knows which ones the log lacks."""

    def __init__(self, state: RunState) -> None:
        self.entry_counts: dict[int, int] = {}  # by stage index: after its latest AuditsRecorded
        self._state = state
        self._messages: dict[int, tuple[RecordAudits, int]] = {}  # with their sizes; by stage index, oldest first
        self._min_entry_count = state.entry_count  # of a sender's log
        self._entry_time = -math.inf

    def add_message(self, stage_index: int, message: RecordAudits) -> None:
        if message.entry_count >= max(self._min_entry_count, self.entry_counts.get(stage_index, 0)):
            self._messages[stage_index] = message, len(encode(message))

    def handle_entry(self, entry: entries.Entry, now: float) -> None:
        """Supervisors repeat what the log lacks."""
        if isinstance(entry, entries.StepSaved | entries.FlagOverturned) or self._state.has_training_ended:
            self._min_entry_count, self._messages = self._state.entry_count, {}
        if isinstance(entry, entries.RolesAssigned):  # Senders may be deposed now.
            self._messages = {}
        if isinstance(entry, entries.StepSaved | entries.AuditsRecorded):
            self._entry_time = now
        if isinstance(entry, entries.AuditsRecorded):
            for stage_index in entry.event_counts:
                self._messages.pop(stage_index, None)
                self.entry_counts[stage_index] = self._state.entry_count

    def propose_entry(self, now: float) -> entries.AuditsRecorded | None:
        """Outcomes that fill half of an entry do not wait."""
        items = [item for item in self._messages.values() if item[0].entry_count <= self._state.entry_count]
        sizes = list(itertools.accumulate(size for _, size in items))
        parts = [items[index][0].entry for index, size in enumerate(sizes) if size <= MAX_MERGED_BYTES or not index]
        is_due = any(now >= self._entry_time + get_audit_interval_s(self._state, part.audits) for part in parts)
        if not (is_due or max(sizes, default=0) > MAX_MERGED_BYTES // 2):
            return None
        return entries.AuditsRecorded(
            {index: count for part in parts for index, count in part.event_counts.items()},
            entries.AuditOutcomes(
                [event for part in parts for event in part.audits.checks],
                [penalty for part in parts for penalty in part.audits.penalties],
            ),
            {node_id: count for part in parts for node_id, count in part.unsaved_hop_counts.items()},
        )
