"""Assigns every second of a worker's cores to one category. docs/design/large-stages.md defines the categories."""

import threading
import time
from collections import defaultdict
from collections.abc import Mapping

IDLE_PREFIX = "idle_"


class CoreTime:
    """The compute thread drives all cores, so its wall time stands for theirs. Thread-safe."""

    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        self._lock = threading.Lock()
        self._wall_s: dict[str, float] = defaultdict(float)  # of the compute thread
        self._side_cpu_s: dict[str, float] = defaultdict(float)  # of the other threads
        self._category = self._idle_cause = "idle_not_accepting"
        self._start_time = time.monotonic()

    def switch_category(self, category: str, parts: Mapping[str, float] | None = None) -> None:
        """parts are the seconds of the ending interval that belong to other categories."""
        with self._lock:
            for part, seconds in (parts or {}).items():
                self._wall_s[part] += seconds
                self._wall_s[self._category] -= seconds
            self._end_interval(category)

    def set_idle_cause(self, category: str | None = None) -> None:
        """Set why the compute thread waits when it has no job. None returns to the previous cause."""
        self._idle_cause = category = category or self._idle_cause
        if category != self._category:
            with self._lock:
                if self._category.startswith(IDLE_PREFIX):
                    self._end_interval(category)

    def add_side_time(self, category: str, cpu_s: float) -> None:
        with self._lock:
            self._side_cpu_s[category] += cpu_s

    def get_core_seconds(self) -> dict[str, float]:
        """Return values that sum to the cores times the elapsed time, unless the other threads alone used more.

        Those threads share the cores, so their CPU time is deducted from the compute thread's categories in proportion.
        """
        with self._lock:
            self._end_interval(self._category)
            side_core_count = sum(self._side_cpu_s.values()) / (sum(self._wall_s.values()) or 1.0)
            core_count = max(0.0, self._core_count - side_core_count)
            return {category: core_count * seconds for category, seconds in self._wall_s.items()} | self._side_cpu_s

    def _end_interval(self, next_category: str) -> None:
        now = time.monotonic()
        self._wall_s[self._category] += now - self._start_time
        self._category, self._start_time = next_category, now
