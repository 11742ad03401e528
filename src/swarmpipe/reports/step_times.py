"""When a step was saved, or is expected to be."""

import bisect
import itertools
import math
from collections.abc import Iterator, Sequence

from swarmpipe.runlog.progress import RECENT_POINT_COUNT, StepPoint
from swarmpipe.runlog.state import MAX_COUNTED_INTERVALS, RunState

GOODPUT_WINDOW_STEPS = 8
OVERDUE_INTERVALS = 3
MIN_OVERDUE_S = 15.0  # longer than a failover


def get_overdue_s(step_interval_s: float) -> float:
    return max(MIN_OVERDUE_S, OVERDUE_INTERVALS * step_interval_s)


def is_stall(earlier: StepPoint, later: StepPoint) -> bool:
    """Between points that are several steps apart, a stall only lowers the mean goodput."""
    max_gap_s = get_overdue_s(max(earlier.step_interval_s, later.step_interval_s))
    return later.step == earlier.step + 1 and later.unix_time > earlier.unix_time + max_gap_s


def iterate_point_pairs(state: RunState, points: Sequence[StepPoint]) -> Iterator[tuple[StepPoint, StepPoint, bool]]:
    """Yield consecutive points, and whether the steps between them are steady.

    A pause, a restore or a single stall is not, and neither are the max_staleness steps that save its backlog. A stall
    within GOODPUT_WINDOW_STEPS of the previous one is the run's usual rate.
    """
    stall_step = omitted_step = -math.inf
    for previous, point in itertools.pairwise(points):
        is_adjacent = point.step == previous.step + 1
        if (point.follows_pause and is_adjacent) or previous.step < state.restored_step <= point.step:
            omitted_step = point.step + state.config.pipeline.max_staleness
        elif is_stall(previous, point):
            is_single = point.step > stall_step + GOODPUT_WINDOW_STEPS
            stall_step, omitted_step = point.step, point.step + state.config.pipeline.max_staleness if is_single else 0
        yield previous, point, point.step > omitted_step


def estimate_step_s(state: RunState) -> float:
    """Return the mean duration of the latest steps, or of about the latest quarter of the run if that is longer."""
    point_counts = RECENT_POINT_COUNT, max(RECENT_POINT_COUNT, len(state.progress.steps) // 4)
    return max(_compute_mean_step_s(state, point_count) for point_count in point_counts)


def _compute_mean_step_s(state: RunState, point_count: int) -> float:
    """Pauses do not count."""
    points = [p for p in state.progress.steps[-point_count:] if p.step >= state.restored_step]
    if len(points) < 2:
        return state.step_interval_s
    max_step_s = MAX_COUNTED_INTERVALS * state.step_interval_s
    duration_s = sum(
        min(max(0.0, later.unix_time - earlier.unix_time), (later.step - earlier.step) * max_step_s)
        for earlier, later in itertools.pairwise(points)
    )
    return duration_s / (points[-1].step - points[0].step)


def get_saved_fraction(state: RunState) -> float | None:
    """Return the saved share of the run's length, or None if it has no end."""
    optimizer, step_count = state.config.optimizer, max(0, state.next_step - 1 - state.skipped_step_count)
    lengths = (step_count, optimizer.total_steps), (state.token_count, optimizer.total_tokens)
    return max((min(1.0, count / total) for count, total in lengths if total), default=None)


def estimate_last_step(state: RunState) -> int | None:
    """Return the step at which total_steps or total_tokens ends the run, or None if neither is known."""
    optimizer, points = state.config.optimizer, state.progress.steps[-2 * RECENT_POINT_COUNT :]
    pairs = [(earlier, later) for earlier, later, is_steady in iterate_point_pairs(state, points) if is_steady]
    pairs = pairs[1 - RECENT_POINT_COUNT :]
    steps = [optimizer.total_steps + state.skipped_step_count] if optimizer.total_steps else []
    if optimizer.total_tokens and (token_count := sum(b.token_count - a.token_count for a, b in pairs)):
        remaining_count = max(0.0, optimizer.total_tokens - state.token_count)
        steps.append(state.step + math.ceil(remaining_count / token_count * sum(b.step - a.step for a, b in pairs)))
    return min(steps, default=None)


def estimate_step_time(state: RunState, step: int) -> float:
    """Return a Unix time, interpolated for an old step and projected for a future one. Step 0 must be saved."""
    points = state.progress.steps
    index = bisect.bisect_right(points, max(0, step), key=lambda point: point.step)
    earlier, step_s = points[index - 1], estimate_step_s(state)
    for later in points[index : index + 1]:
        step_s = (later.unix_time - earlier.unix_time) / (later.step - earlier.step)
    return earlier.unix_time + max(0, step - earlier.step) * step_s
