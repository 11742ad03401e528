"""Limits on the duration of a step that screens and queues exceed."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings

MAX_STEP_S = 6.0  # three times step_interval_s, which exceeds the round trip of this scenario's idle pipeline


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="damage-8, K58: screens and queueing lengthen a step")
def test_step_takes_at_most_three_round_trips_at_max_staleness_1():
    """Any change of the protocol shifts the draws, and about half of them exceed the bound."""
    settings = sample_settings(29)
    settings.constants["swarmpipe.testbed.simulation.boundary", "MAX_QUEUEING_FACTOR"] = 1
    with create_pool(1) as pool:
        for seed in range(29, 35):
            scenario = replace(settings.scenario, seed=seed)
            outcome = pool.apply(try_simulation, [dataclasses.replace(settings, scenario=scenario)])
            if isinstance(outcome, str) and "a useful rate of honest work" not in outcome:
                pytest.fail(outcome)
            assert not isinstance(outcome, str)
            assert np.median(np.diff(outcome.save_times)[2:]) <= MAX_STEP_S  # The first two steps have faults.
