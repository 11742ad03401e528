"""Damage that cheaters can still cause through suspicions."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a forger that withholds its evidence enters 11 steps")
def test_forger_that_avoids_its_checks_enters_few_steps():
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(20350)])
    if isinstance(outcome, str) and "saved a forged" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
