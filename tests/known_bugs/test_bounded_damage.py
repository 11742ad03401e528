"""Damage that cheaters can still cause through suspicions."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="damage-2: a short run can exceed the loss bound")
def test_cheater_that_restarts_at_its_checks_stays_within_the_loss_bound():
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(9500031)])
    if isinstance(outcome, str) and "the loss at equal tokens" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
