"""Rule 3 against cheaters that serve their screens and checks late or never."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


@pytest.mark.long
@pytest.mark.parametrize("seed", [20350, 9300031, 9300351, 9400767, 9500031])
def test_cheater_that_leaves_its_checks_open_stays_within_the_loss_bound(seed):
    with create_pool(1) as pool:
        assert not isinstance(outcome := pool.apply(try_simulation, [sample_settings(seed)]), str), outcome
