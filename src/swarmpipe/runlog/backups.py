"""What the log records of backups and restores."""

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog import entries

PIN_STEPS = 64  # A running backup renews its pin, so only that of a killed one expires.
DEFAULT_MAX_AGE_S = 48 * 3600.0  # allows a daily backup to fail once


class Backups(msgspec.Struct):
    grant_keys: list[bytes] = []  # of each lab of the run, the current one last
    run_id: str = ""  # names one history of steps
    generation: int = 0  # of the current lab
    lost_step: int = -1  # The latest incomplete restore discarded everything after this step.
    pin_end_steps: dict[bytes, int] = {}  # by backup id
    latest: entries.BackupFinished | None = None

    @property
    def former_grant_keys(self) -> list[bytes]:
        return list(filter(None, self.grant_keys[:-1]))  # An upgraded backup lacks its key.

    def is_pinned(self, step: int) -> bool:
        """Return whether a running backup forbids the release of objects while step is the latest."""
        return any(step < end_step for end_step in self.pin_end_steps.values())

    def add_lab(self, grant_public_key: bytes, starts_history: bool) -> None:
        self.grant_keys.append(grant_public_key)
        if starts_history:
            self.run_id = hash_bytes(grant_public_key)[:8].hex()

    def apply_entry(
        self, entry: entries.RunRestored | entries.BackupStarted | entries.BackupFinished, step: int
    ) -> None:
        match entry:
            case entries.RunRestored():
                self.add_lab(entry.grant_public_key, starts_history=not entry.is_complete)
                self.generation, self.pin_end_steps = entry.generation, {}
                self.lost_step = self.lost_step if entry.is_complete else step
            case entries.BackupStarted():
                self.pin_end_steps = {key: end_step for key, end_step in self.pin_end_steps.items() if step < end_step}
                self.pin_end_steps[entry.backup_id] = step + PIN_STEPS
            case entries.BackupFinished():
                self.pin_end_steps.pop(entry.backup_id, None)
                self.latest = entry
