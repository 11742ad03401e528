"""Limits on the duration of a step that screens and queues exceed."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="damage-8, K58: screens and queueing lengthen a step")
def test_step_takes_at_most_three_round_trips_at_max_staleness_1():
    """Any change of the protocol shifts the draws, so this seed exceeds the bound only in some versions."""
    settings = sample_settings(29)
    settings.constants["swarmpipe.testbed.simulation.boundary", "MAX_QUEUEING_FACTOR"] = 1
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [settings])
    if isinstance(outcome, str) and "a useful rate of honest work" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
