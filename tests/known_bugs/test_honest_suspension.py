"""An honest node must get no penalty once the faults have ended."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="seeds-3: a returning aggregator's tiles are late")
def test_honest_aggregator_is_not_suspended_again_after_its_return():
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(9600282)])
    if isinstance(outcome, str) and "has the penalty aggregating" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
