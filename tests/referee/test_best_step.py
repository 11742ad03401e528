"""The steps with the lowest held-out loss stay available for a rollback."""

import math
import re

import pytest

from swarmpipe.replication.retention import list_return_steps
from swarmpipe.runlog.divergence import find_best_loss, find_divergence
from swarmpipe.runlog.entries import HeldoutMeasured
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.dashboard.synthetic_run import SyntheticRun

BEST_STEP = 101


def iterate_overfitting_states(directory):
    """Yield the state after each of 1,500 losses, which rise slowly after BEST_STEP."""
    state = SyntheticRun(directory, stage_count=2, replica_count=8).log.state
    for step in range(BEST_STEP - 10, BEST_STEP + 1500):
        apply_entry(state, HeldoutMeasured(step, 1 + abs(step - BEST_STEP) / 10**4))
        if step >= BEST_STEP:
            yield state


def test_best_step_is_retained_however_long_the_loss_does_not_improve(tmp_path):
    assert all(BEST_STEP in list_return_steps(state) for state in iterate_overfitting_states(tmp_path))


def test_best_recent_step_was_never_released(tmp_path):
    released_steps = set()
    for state in iterate_overfitting_states(tmp_path):
        steps = list_return_steps(state)
        assert released_steps.isdisjoint(steps)
        released_steps |= set(range(state.evaluated_step - 64)) - steps


def test_divergence_names_a_retained_recent_step_that_no_later_one_beats(tmp_path):
    for state in iterate_overfitting_states(tmp_path):
        step = int(re.search(r"at step (\d+) to", find_divergence(state, state.evaluated_step + 1, math.inf))[1])
        assert step in list_return_steps(state) and state.evaluated_step - 512 < step <= find_best_loss(state).step


@pytest.mark.parametrize("baseline_step", [BEST_STEP + 1, BEST_STEP + 700])
def test_best_steps_of_the_run_and_of_the_new_baseline_are_both_retained(tmp_path, baseline_step):
    """A rollback and an accepted divergence each move state.baseline_step."""
    for state in iterate_overfitting_states(tmp_path):
        if state.evaluated_step >= baseline_step:
            state.baseline_step = baseline_step
            assert {BEST_STEP, baseline_step} <= list_return_steps(state)


def test_released_best_step_does_not_displace_the_best_retained_one(tmp_path):
    state = next(state for state in iterate_overfitting_states(tmp_path) if state.evaluated_step == BEST_STEP + 50)
    state.baseline_step = BEST_STEP + 40
    for stage in state.stages:
        stage.segments = [(0, 0), (BEST_STEP + 20, BEST_STEP + 50)]
    assert BEST_STEP + 20 in list_return_steps(state)
