"""Decides from the held-out losses in the log whether training has diverged; see journal/run-lifecycle.md."""

import math

from swarmpipe.runlog.progress import RECENT_LOSS_COUNT, LossPoint, find_lowest_loss
from swarmpipe.runlog.state import RunState

MIN_MARGIN = 0.5  # nats
RELATIVE_MARGIN = 0.25
CONFIRMATION_COUNT = 3  # a single spike often heals


def find_best_loss(state: RunState) -> tuple[int, float] | None:
    """Return the (step, loss) with the lowest recent loss since the latest rollback or accepted divergence."""
    best = find_lowest_loss(state.progress.losses[-RECENT_LOSS_COUNT:], state.baseline_step)
    return (best.step, best.loss) if best else None


def list_best_recent_losses(state: RunState) -> list[LossPoint]:
    """Return at most two losses of retained steps. None of the latest RECENT_LOSS_COUNT is lower than both."""
    return [point for point in state.progress.block_minima.values() if point.step >= state.baseline_step]


def measure_loss_rise(state: RunState) -> float:
    """Return by how many nats the latest loss exceeds the best recent one."""
    best = find_best_loss(state)
    return min(math.inf, state.progress.losses[-1].loss) - best[1] if best else 0.0  # min replaces a NaN.


def find_reference_loss(state: RunState) -> tuple[int, float] | None:
    """Like find_best_loss, but without the temporary gain from the low rate of the warmup after a rollback.

    The full rate undoes that gain. It is taken to be the distance below every earlier loss, and at most MIN_MARGIN.
    """
    warmup_steps, losses = state.config.optimizer.warmup_steps, state.progress.losses
    starts = [step for step in state.rollbacks if state.get_trained_step(step) > warmup_steps]
    warmup = {point.step for point in losses for start in starts if start < point.step <= start + warmup_steps}
    last_start = max(starts, default=-1)
    earlier = find_lowest_loss((item for item in losses if item.step <= last_start and item.step not in warmup), 0)
    points = [
        LossPoint(point.step, min(earlier.loss, point.loss + MIN_MARGIN))
        if earlier and point.step in warmup and point.loss < earlier.loss
        else point
        for point in losses[-RECENT_LOSS_COUNT:]
    ]
    best = find_lowest_loss(points, state.baseline_step)
    return (best.step, best.loss) if best else None


def is_loss_elevated(state: RunState, loss: float) -> bool:
    best = find_reference_loss(state)
    return best is not None and not loss <= best[1] + max(MIN_MARGIN, RELATIVE_MARGIN * best[1])


def find_divergence(state: RunState, step: int, loss: float) -> str:
    """Return why the run must pause after this new measurement, or ""."""
    if step < state.baseline_step or state.has_training_ended or not state.config.optimizer.pause_on_divergence:
        return ""
    best = find_reference_loss(state)
    earlier = [(point.step, point.loss) for point in state.progress.losses[1 - CONFIRMATION_COUNT :]]
    is_confirmed = best is not None and all(
        later_step > best[0] and is_loss_elevated(state, later_loss)
        for later_step, later_loss in [*earlier, (step, loss)]
    )
    if math.isfinite(loss) and not is_confirmed:
        return ""
    retained = find_lowest_loss(list_best_recent_losses(state), state.baseline_step)
    origin = f" from {retained.loss:.3f} at step {retained.step}" if retained else ""
    return f"the held-out loss diverged{origin} to {loss:.3f} at step {step}"
