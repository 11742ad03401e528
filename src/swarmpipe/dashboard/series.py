"""Whether a run is saving, and the series of its charts. No I/O."""

import itertools
from collections import deque
from collections.abc import Sequence

from swarmpipe.dashboard.observations import Observations
from swarmpipe.reports.step_times import GOODPUT_WINDOW_STEPS, get_overdue_s, is_stall, iterate_point_pairs
from swarmpipe.runlog.progress import StepPoint
from swarmpipe.runlog.state import RunState

STARTUP_STEPS = 3
STARTUP_FACTOR = 8  # an empty pipeline fills, or a rollback is downloaded, over many intervals


def is_save_overdue(state: RunState, observations: Observations) -> bool:
    if state.last_saved is None or (state.stop_reason and not state.rollback):
        return False
    gap_s = min(observations.unpaused_s, observations.unix_time - state.last_saved.unix_time)
    if state.progress.was_paused or state.rollback:  # The log lacks the time of that entry.
        gap_s = min(gap_s, observations.running_s)
    is_starting = state.rollback or state.step < state.min_version + STARTUP_STEPS
    return gap_s > get_overdue_s(state.step_interval_s) * (STARTUP_FACTOR if is_starting else 1)


def list_stalls(state: RunState) -> list[tuple[float, float]]:
    pairs = itertools.pairwise(state.progress.steps)
    return [(earlier.unix_time, later.unix_time) for earlier, later in pairs if is_stall(earlier, later)]


def list_goodputs(state: RunState) -> list[tuple[int, float]]:
    """Return the goodput at each point, over at least GOODPUT_WINDOW_STEPS steady steps where the run has that many."""
    goodputs, window = [], deque[tuple[StepPoint, StepPoint]]()
    for previous, point, is_steady in iterate_point_pairs(state, state.progress.steps):
        if is_steady:
            window.append((previous, point))
            while sum(later.step - earlier.step for earlier, later in list(window)[1:]) >= GOODPUT_WINDOW_STEPS:
                window.popleft()
        if (duration_s := sum(later.unix_time - earlier.unix_time for earlier, later in window)) > 0:
            token_count = sum(later.token_count - earlier.token_count for earlier, later in window)
            goodputs.append((point.step, token_count / duration_s))
    return goodputs


def list_round_trips(points: Sequence[StepPoint]) -> list[tuple[int, float]]:
    """A step without a new measurement repeats the previous value, and is omitted."""
    groups = itertools.groupby(points, lambda point: point.round_trip_s)
    return [(next(group).step, round_trip_s) for round_trip_s, group in groups if round_trip_s]
