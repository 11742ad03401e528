"""The earlier steps and the evidence that a referee keeps, so that the operator can return to them."""

from swarmpipe.runlog.divergence import list_best_recent_losses
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.progress import find_lowest_loss
from swarmpipe.runlog.state import RunState

# In snapshot intervals. With 32 steps of 200 s, the older milestone of each is 14-28 hours, 5-9 or 38-76 days old.
MILESTONE_SPACINGS = (8, 64, 512)
MAX_OLD_EVIDENCE_BYTES = 64 << 30  # For all flags that are no longer contestable. A flag of `20b` takes over 3 GB.


def list_milestones(step: int, snapshot_steps: int) -> set[int]:
    """Return step 0 and the latest two multiples of each spacing. A step that leaves this set never returns to it."""
    spacings = [snapshot_steps * spacing for spacing in MILESTONE_SPACINGS]
    return {0} | {max(0, step // spacing - age) * spacing for spacing in spacings for age in (0, 1)}


def list_return_steps(state: RunState) -> set[int]:
    """Return at most 11 steps: the milestones, the best step, two best recent ones and the target of a rollback."""
    steps = list_milestones(state.step, state.config.membership.snapshot_steps)
    steps.update(point.step for point in list_best_recent_losses(state))
    if lowest := find_lowest_loss(state.progress.list_comparable_losses(), state.baseline_step):
        steps.add(lowest.step)
    return steps | {state.rollback.step} if state.rollback else steps


def list_contestable_flags(state: RunState) -> list[Flag]:
    """Return the flags whose evidence must exist: the recent ones, and those with an open appeal from that time."""

    def is_appeal_timely(node_id: int) -> bool:
        return state.appeals[node_id].step <= state.ledger.read_balance(node_id).flag_step + state.flag_lifetime_steps

    appealed_ids = {n for n in state.open_appeal_ids if n in state.flags and is_appeal_timely(n)}
    return [state.flags[node_id] for node_id in sorted(appealed_ids.union(state.recent_flag_steps))]
