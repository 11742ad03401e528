"""Limits on the duration of a step that the checks before a save exceed."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings
from tests.testbed.test_simulated_cutoff import create_simulation


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="tile replays lengthen the first step from 10 to 15 s")
def test_first_step_of_three_emulated_20b_replicas_is_saved_within_14_seconds(tmp_path):
    simulation, update_counts = create_simulation(tmp_path)
    simulation.run_unchecked()
    assert update_counts == [simulation.oracle.state.config.optimizer.local_steps] * 9


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="damage-8, K58: screens and queueing lengthen a step")
def test_step_takes_at_most_three_round_trips_at_max_staleness_1():
    """With the default MAX_QUEUEING_FACTOR, this seed passes in tests/testbed/test_simulation.py."""
    settings = sample_settings(9300535)
    settings.constants["swarmpipe.testbed.simulation.boundary", "MAX_QUEUEING_FACTOR"] = 1
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [settings])
    if isinstance(outcome, str) and "a useful rate of honest work" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
