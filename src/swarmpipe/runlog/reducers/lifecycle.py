"""Applies the entries that start, pause, roll back and finish a run."""

from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.steps import set_base_rate
from swarmpipe.runlog.state import RunState


def reduce_lifecycle(state: RunState, entry: entries.Entry) -> None:
    match entry:
        case entries.RunStarted():
            state.is_started = True
        case entries.PauseChanged():
            state.is_paused = entry.is_paused
            state.progress.was_paused |= not entry.is_paused
            if state.divergence and not entry.is_paused:
                state.divergence, state.baseline_step = "", state.step
        case entries.RollbackRequested():
            _cancel_rollback(state)
            state.rollback, rate = entry, state.base_learning_rate
            set_base_rate(state, min(rate, state.get_base_rate(state.get_trained_step(entry.step))))
            state.revertible_rate = rate
        case entries.RollbackCancelled():
            _cancel_rollback(state)
        case entries.StepsSkipped():
            _skip_steps(state, entry.next_step - state.next_step)
        case entries.FinishRequested() if state.phase == "training":
            state.phase, state.last_step = "finishing", state.next_step
        case entries.TrainingEnded():
            state.phase, state.rollback = "settling", None
            state.batches.close_leases(state.step + 1, state.config.model.stage_count)
        case entries.RunFinished():
            state.phase = "finished"


def _cancel_rollback(state: RunState) -> None:
    if state.rollback and state.revertible_rate is not None:
        set_base_rate(state, state.revertible_rate)
    state.rollback = None


def _skip_steps(state: RunState, step_count: int) -> None:
    """Each escrow, penalty, suspension and recent flag keeps the steps that it had left."""
    state.restored_step = state.next_step + step_count
    state.skipped_step_count += step_count
    state.penalties.extend_penalties(state.step, step_count)
    for node_id in state.ledger.holding_ids:
        state.ledger.balances[node_id].last_work_step += step_count
    state.recent_flag_steps = {node_id: step + step_count for node_id, step in state.recent_flag_steps.items()}
    for name in {state.nodes[node_id].account for node_id in state.flags}:
        if state.get_suspension_end(name) > state.step:
            account = state.accounts.open_account(name)
            account.flag_steps = {node_id: step + step_count for node_id, step in account.flag_steps.items()}
            state.penalties.suspend_account(name, state.get_suspension_end(name))
