"""Prevents the machine's idle sleep while its worker can earn."""

import contextlib
import math

from wakepy import keep

from swarmpipe.worker.process import WorkerProgress

OUTAGE_TIMEOUT_S = 900.0  # An idle machine sleeps as soon as it may, so a restart of the lab must not release it.


class SleepGuard:
    def __init__(self) -> None:
        self._inhibitor: contextlib.ExitStack | None = None
        self._session_time = -math.inf

    def update_inhibitor(self, progress: WorkerProgress, is_paused: bool, now: float) -> None:
        if progress.condition != "connecting":
            self._session_time = now
        is_idle = is_paused and not (progress.unsaved_hop_count or progress.open_audit_count)
        if is_idle or now > self._session_time + OUTAGE_TIMEOUT_S:
            self.release_inhibitor()
        elif self._inhibitor is None:
            self._inhibitor = contextlib.ExitStack()
            self._inhibitor.enter_context(keep.running(on_fail="pass"))  # A server has no idle sleep to prevent.

    def release_inhibitor(self) -> None:
        if self._inhibitor is not None:
            self._inhibitor.close()
            self._inhibitor = None
