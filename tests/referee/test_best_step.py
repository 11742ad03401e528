"""The steps with the lowest held-out loss stay available for a rollback."""

from swarmpipe.replication.retention import list_return_steps
from swarmpipe.runlog.entries import HeldoutMeasured
from tests.dashboard.synthetic_run import SyntheticRun

BEST_STEP = 101


def iterate_overfitting_states(directory):
    """Yield the state after each of 1,500 losses, which rise slowly after BEST_STEP."""
    state = SyntheticRun(directory, stage_count=2, replica_count=8).log.state
    for step in range(BEST_STEP - 10, BEST_STEP + 1500):
        state.apply_entry(HeldoutMeasured(step, 1 + abs(step - BEST_STEP) / 10**4))
        if step >= BEST_STEP:
            yield state


def test_best_step_is_retained_however_long_the_loss_does_not_improve(tmp_path):
    assert all(BEST_STEP in list_return_steps(state) for state in iterate_overfitting_states(tmp_path))
