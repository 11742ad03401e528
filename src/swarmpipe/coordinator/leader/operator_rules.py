"""Which of the operator's requests the leader refuses."""

from swarmpipe.runlog import entries
from swarmpipe.runlog.state import RunState

MAX_RATE_INCREASE = 2.0
MAX_RATE_DECREASE = 10.0


def find_operator_rejection(state: RunState, entry: entries.OperatorEntry, is_confirmed: bool) -> str:
    """Return why entry may not follow state, or ""."""
    match entry:
        case entries.FlagOverturned():
            return "" if entry.node_id in state.flags else f"node {entry.node_id} is not flagged"
        case entries.InviteRevoked():
            return "" if entry.invite_id in state.invites else f"no invite has id {entry.invite_id.hex()}"
        case entries.FinishRequested():
            return f"{state.stop_reason}; wait for it, or cancel it with `admin rollback --cancel`" * bool(
                state.rollback
            )
        case entries.RollbackCancelled():
            if state.next_step > state.step + 1:
                return "a restored run must save its first step; `admin rollback --step` selects other weights"
            return "" if state.rollback else "no rollback is in progress"
        case entries.InviteCreated():
            return ""
    if state.has_training_ended:
        return f"training ended at step {state.step}; start a new run from an export of it with initial_weights"
    if isinstance(entry, entries.RollbackRequested) and not 0 <= entry.step <= state.step:
        return f"step {entry.step} is not saved; the latest saved step is {state.step}"
    if isinstance(entry, entries.LearningRateChanged):
        return find_rate_rejection(state, entry.learning_rate, is_confirmed)
    return ""


def find_rate_rejection(state: RunState, learning_rate: float, is_confirmed: bool) -> str:
    """A rate is plausible near the current one, and on the way back to the one that the run was created with."""
    if not 0 < learning_rate <= 1:
        return f"learning_rate={learning_rate} must be above 0 and at most 1"
    current, initial = state.base_learning_rate, state.config.learning_rate
    minimum = min(current / MAX_RATE_DECREASE, initial)
    maximum = max(current * MAX_RATE_INCREASE, initial)
    if is_confirmed or minimum <= learning_rate <= maximum:
        return ""
    return (
        f"learning_rate={learning_rate:g} is {learning_rate / current:.3g} times the current {current:g}; "
        f"a rate outside {minimum:g} to {maximum:g} needs --yes"
    )
