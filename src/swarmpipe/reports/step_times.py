"""When a step was saved, or is expected to be."""

import bisect
import itertools
import math

from swarmpipe.runlog.progress import RECENT_POINT_COUNT
from swarmpipe.runlog.state import MAX_COUNTED_INTERVALS, RunState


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
    optimizer, points = state.config.optimizer, state.progress.steps[-RECENT_POINT_COUNT:]
    steps = [optimizer.total_steps + state.skipped_step_count] if optimizer.total_steps else []
    if optimizer.total_tokens and points and (token_count := points[-1].token_count - points[0].token_count):
        remaining_count = max(0.0, optimizer.total_tokens - state.token_count)
        steps.append(state.step + math.ceil(remaining_count / token_count * (points[-1].step - points[0].step)))
    return min(steps, default=None)


def estimate_step_time(state: RunState, step: int) -> float:
    """Return a Unix time, interpolated for an old step and projected for a future one. Step 0 must be saved."""
    points = state.progress.steps
    index = bisect.bisect_right(points, max(0, step), key=lambda point: point.step)
    earlier, step_s = points[index - 1], estimate_step_s(state)
    for later in points[index : index + 1]:
        step_s = (later.unix_time - earlier.unix_time) / (later.step - earlier.step)
    return earlier.unix_time + max(0, step - earlier.step) * step_s
