"""The earlier steps that the referee keeps, so that the operator can return to them."""

from swarmpipe.runlog.divergence import find_best_loss
from swarmpipe.runlog.state import RunState

# In snapshot intervals. With 32 steps of 200 s, the older milestone of each is 14-28 hours, 5-9 or 38-76 days old.
MILESTONE_SPACINGS = (8, 64, 512)


def list_milestones(step: int, snapshot_steps: int) -> set[int]:
    """Return step 0 and the latest two multiples of each spacing. A step that leaves this set never returns to it."""
    spacings = [snapshot_steps * spacing for spacing in MILESTONE_SPACINGS]
    return {0} | {max(0, step // spacing - age) * spacing for spacing in spacings for age in (0, 1)}


def list_return_steps(state: RunState) -> set[int]:
    """Return at most nine steps: the milestones, the best recent step and the target of a rollback."""
    steps = list_milestones(state.step, state.config.membership.snapshot_steps)
    if best := find_best_loss(state):
        steps.add(best[0])
    return steps | {state.rollback.step} if state.rollback else steps
