"""When a replica closes its next local update. No I/O or clock."""

from collections import deque

CLOSE_SAMPLE_COUNT = 12
MAX_PERIOD_DOUBLINGS = 2
TIMER_RESOLUTION_S = 0.005


def get_update_period_s(step_interval_s: float, local_steps: int, unsaved_update_count: int) -> float:
    """While a save is late, updates become rarer, so that training continues longer within max_unsaved_updates."""
    late_step_count = max(0, unsaved_update_count // local_steps - 1)
    return float(2 ** min(late_step_count, MAX_PERIOD_DOUBLINGS)) * step_interval_s / local_steps


def get_next_close_time(now: float, previous_close_time: float, last_submit_time: float, period_s: float) -> float:
    """Return a time that is a multiple of period_s from last_submit_time, and never skips last_submit_time.

    Hops that were accepted for the next cutoff may be stale after it, and one stale hop voids its whole update.
    """
    earliest_time = max(previous_close_time + period_s / 2, now)
    if previous_close_time < last_submit_time <= earliest_time:
        return max(now, last_submit_time)
    return earliest_time + (last_submit_time - earliest_time) % period_s


class CloseDurations:
    """The recent times from the start of an update's close to its admission."""

    def __init__(self, initial_s: float) -> None:
        self._samples = deque([0.0, initial_s], maxlen=CLOSE_SAMPLE_COUNT)

    def add_sample(self, duration_s: float) -> None:
        self._samples.append(duration_s)

    def estimate_duration_s(self) -> float:
        """The largest sample counts for only two updates: it may span an outage, and the estimate delays cutoffs."""
        return max(self._samples[-1], self._samples[-2], sorted(self._samples)[-2])


class UpdateSchedule:
    """Closes local_steps updates a step, timed so that one arrives just before each cutoff."""

    def __init__(self, local_steps: int, now: float) -> None:
        self.due_time = now
        self._local_steps = local_steps
        self._close_time = now

    def plan_update(self, now: float, step_interval_s: float, last_submit_time: float, unsaved_count: int) -> None:
        period_s = get_update_period_s(step_interval_s, self._local_steps, unsaved_count)
        self.due_time = get_next_close_time(now, self._close_time, last_submit_time, period_s)

    def take_due_update(self, now: float) -> bool:
        """Return whether the planned update must be closed now."""
        if is_due := now >= self.due_time - TIMER_RESOLUTION_S:
            self._close_time = max(now, self.due_time)
        return is_due
