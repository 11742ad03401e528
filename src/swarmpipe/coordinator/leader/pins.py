"""Ends the pin of a backup that no longer renews it, also while no step is saved. No I/O."""

from swarmpipe.runlog.entries import BackupExpired, BackupStarted, Entry
from swarmpipe.runlog.state import PIN_TIMEOUT_S, RunState


class PinTimers:
    def __init__(self, state: RunState) -> None:
        self._state = state
        self._renewal_times: dict[bytes, float] = {}  # by backup id

    def handle_entry(self, entry: Entry, now: float) -> None:
        if isinstance(entry, BackupStarted):
            self._renewal_times = {key: self._renewal_times.get(key, now) for key in self._state.backups.pin_end_steps}
            self._renewal_times[entry.backup_id] = now

    def propose_expiry(self, now: float) -> BackupExpired | None:
        for backup_id in self._state.backups.pin_end_steps:
            if now - self._renewal_times.setdefault(backup_id, now) > PIN_TIMEOUT_S:
                return BackupExpired(backup_id)
        return None
