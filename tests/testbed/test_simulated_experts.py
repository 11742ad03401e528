"""The promises hold for a mixture of experts, with faults and a forger."""

import dataclasses

import msgspec
import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import LONG_PASSES
from tests.testbed.test_simulation import FAULTS, FORGER, create_settings


@pytest.mark.parametrize("overrides", [{"arithmetic": "int8", **LONG_PASSES}, {"tile_rows": 12}])
def test_experts_train_through_faults_and_their_forger_is_flagged(overrides):
    settings = create_settings(1, duration_s=20.0, finishes_run=True, **FAULTS, **FORGER)
    run = settings.scenario.run | {"feed_forward_width": 384, "expert_count": 12, "active_expert_count": 2} | overrides
    settings = dataclasses.replace(settings, scenario=msgspec.structs.replace(settings.scenario, run=run))
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [settings])
    assert not isinstance(outcome, str), outcome
    assert outcome.counts["checked"]["saved hops"] and outcome.counts["faults"], outcome.counts
    assert outcome.counts["checked"]["flags"] == 1
