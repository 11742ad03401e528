"""Whether a run is saving, and the series of its charts. No I/O."""

import itertools
import math
from collections import deque
from collections.abc import Sequence

from swarmpipe.dashboard.observations import Observations
from swarmpipe.runlog.progress import StepPoint
from swarmpipe.runlog.state import RunState

GOODPUT_WINDOW_STEPS = 8
OVERDUE_INTERVALS = 3
MIN_OVERDUE_S = 15.0  # longer than a failover
STARTUP_STEPS = 3
STARTUP_FACTOR = 8  # an empty pipeline fills, or a rollback is downloaded, over many intervals


def is_save_overdue(state: RunState, observations: Observations) -> bool:
    if state.last_saved is None or (state.stop_reason and not state.rollback):
        return False
    is_starting = state.rollback or state.step < state.min_version + STARTUP_STEPS
    gap_s = min(observations.running_s, observations.unpaused_s, observations.unix_time - state.last_saved.unix_time)
    return gap_s > max(MIN_OVERDUE_S, OVERDUE_INTERVALS * state.step_interval_s) * (
        STARTUP_FACTOR if is_starting else 1
    )


def _is_stall(state: RunState, earlier: StepPoint, later: StepPoint) -> bool:
    """Between points that are several steps apart, a stall only lowers the mean goodput."""
    max_gap_s = max(MIN_OVERDUE_S, OVERDUE_INTERVALS * state.step_interval_s)
    return later.step == earlier.step + 1 and later.unix_time > earlier.unix_time + max_gap_s


def list_stalls(state: RunState) -> list[tuple[float, float]]:
    pairs = itertools.pairwise(state.progress.steps)
    return [(earlier.unix_time, later.unix_time) for earlier, later in pairs if _is_stall(state, earlier, later)]


def list_goodputs(state: RunState) -> list[tuple[int, float]]:
    """Return the goodput at each point, over at least GOODPUT_WINDOW_STEPS where the run has that many.

    The window omits a pause, a restore or a single stall, with the max_staleness steps that save its backlog. A stall
    within a window of the previous one is the run's pace, and counts.
    """
    goodputs, window = [], deque[tuple[StepPoint, StepPoint]]()
    stall_step = omitted_step = -math.inf
    for previous, point in itertools.pairwise(state.progress.steps):
        is_adjacent = point.step == previous.step + 1
        if (point.follows_pause and is_adjacent) or previous.step < state.restored_step <= point.step:
            omitted_step = point.step + state.config.pipeline.max_staleness
        elif _is_stall(state, previous, point):
            is_single = point.step > stall_step + GOODPUT_WINDOW_STEPS
            stall_step, omitted_step = point.step, point.step + state.config.pipeline.max_staleness if is_single else 0
        if point.step > omitted_step:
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
