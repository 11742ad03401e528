"""Decides from the held-out losses in the log whether training has diverged; see journal/run-lifecycle.md."""

import math

from swarmpipe.runlog.progress import RECENT_LOSS_COUNT, LossPoint, find_lowest_loss
from swarmpipe.runlog.state import RunState

MIN_MARGIN = 0.5  # nats
RELATIVE_MARGIN = 0.25
CONFIRMATION_COUNT = 3  # a single spike often heals


def find_best_loss(state: RunState) -> LossPoint | None:
    """Return the lowest recent loss since the latest rollback or accepted divergence."""
    return find_lowest_loss(state.progress.list_comparable_losses()[-RECENT_LOSS_COUNT:], state.baseline_step)


def list_best_recent_losses(state: RunState) -> list[LossPoint]:
    """Return at most two losses of retained steps. None of the latest RECENT_LOSS_COUNT is lower than both."""
    return [point for point in state.progress.block_minima.values() if point.step >= state.baseline_step]


def measure_loss_rise(state: RunState) -> float:
    """Return by how many nats the latest loss exceeds the best recent one."""
    best = find_best_loss(state)
    return min(math.inf, state.progress.losses[-1].loss) - best.loss if best else 0.0  # min replaces a NaN.


def is_loss_elevated(state: RunState, loss: float) -> bool:
    best = find_best_loss(state)
    return best is not None and not loss <= best.loss + max(MIN_MARGIN, RELATIVE_MARGIN * best.loss)


def find_divergence(state: RunState, step: int, loss: float) -> str:
    """Return why the run must pause after this new measurement, or ""."""
    if step < state.baseline_step or state.has_training_ended or not state.config.optimizer.pause_on_divergence:
        return ""
    best = find_best_loss(state)
    points = [*state.progress.list_comparable_losses()[1 - CONFIRMATION_COUNT :], LossPoint(step, loss)]
    is_confirmed = best and all(point.step > best.step and is_loss_elevated(state, point.loss) for point in points)
    if math.isfinite(loss) and not is_confirmed:
        return ""
    retained = find_lowest_loss(list_best_recent_losses(state), state.baseline_step)
    origin = f" from {retained.loss:.3f} at step {retained.step}" if retained else ""
    if retained and _is_in_rollback_warmup(state, retained.step):
        origin += ", which had the low rate of a warmup,"
    return f"the held-out loss diverged{origin} to {loss:.3f} at step {step}"


def _is_in_rollback_warmup(state: RunState, step: int) -> bool:
    """A low rate lowers the loss only while it lasts, so the operator may accept the rise that follows."""
    return any(start < step <= start + state.config.optimizer.warmup_steps for start in state.rollbacks)
