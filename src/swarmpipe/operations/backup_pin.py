"""The log entries with which a running backup keeps the lab from releasing objects."""

import contextlib
import secrets
import threading
from collections.abc import Iterator

from swarmpipe.operations.client import LiveRun
from swarmpipe.runlog.entries import BackupAborted, BackupFinished, BackupStarted
from swarmpipe.runlog.messages import CountEntries
from swarmpipe.runlog.state import DEFAULT_MAX_BACKUP_AGE_S, PIN_STEPS, PIN_TIMEOUT_S, RunState
from swarmpipe.runtime.errors import UnavailableError, UserError


class BackupPin:
    def __init__(self, live: LiveRun | None) -> None:
        self._live, self._backup_id = live, secrets.token_bytes(16)
        self._last_entry: BackupAborted | BackupFinished = BackupAborted(self._backup_id)

    @contextlib.contextmanager
    def hold(self, step_interval_s: float) -> Iterator[bool]:
        """Yield False for a lab that cannot log, which releases no objects either."""
        if not self._commit_entry(BackupStarted(self._backup_id)):
            yield False
            return
        is_stopped, interval_s = threading.Event(), min(PIN_TIMEOUT_S, step_interval_s * PIN_STEPS) / 4

        def renew_pin() -> None:
            while not is_stopped.wait(interval_s):
                with contextlib.suppress(UserError):
                    self._commit_entry(BackupStarted(self._backup_id))

        (thread := threading.Thread(target=renew_pin, daemon=True)).start()
        try:
            yield True
        finally:
            is_stopped.set()
            thread.join()
            self._commit_entry(self._last_entry)

    def record_success(self, state: RunState, max_age_s: float | None) -> None:
        """Only a scheduled backup has max_age_s."""
        if state.last_saved:
            schedule = max_age_s or DEFAULT_MAX_BACKUP_AGE_S, max_age_s is not None
            self._last_entry = BackupFinished(self._backup_id, state.step, state.last_saved.unix_time, *schedule)

    def _commit_entry(self, entry: BackupStarted | BackupAborted | BackupFinished) -> bool:
        if self._live is None:
            return False
        try:
            self._live.execute(lambda client: client.query(CountEntries(needs_quorum=True), int))  # fails at once
            self._live.execute(lambda client: client.commit_entry(entry))
        except UnavailableError:
            return False
        return True
