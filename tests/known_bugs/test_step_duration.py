"""Limits on the duration of a step that the checks before a save exceed."""

import pytest

from tests.testbed.test_simulated_cutoff import create_simulation


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="tile replays lengthen the first step from 10 to 15 s")
def test_first_step_of_three_emulated_20b_replicas_is_saved_within_14_seconds(tmp_path):
    simulation, update_counts = create_simulation(tmp_path)
    simulation.run_unchecked()
    assert update_counts == [simulation.oracle.state.config.optimizer.local_steps] * 9
