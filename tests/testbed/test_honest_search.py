"""No fault or operator command costs an honest worker credit. `benchmarks/simulate.py honest` runs more seeds."""

import pytest

from swarmpipe.testbed.simulation.honest_search import FREQUENT_FAULTS
from swarmpipe.testbed.simulation.search import create_pool, try_honest_seed

SEED_COUNT = 24
SEEDS_PER_TEST = 12


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_honest_workers_get_no_flag_and_lose_no_credit(first_seed):
    with create_pool(2) as pool:
        outcomes = pool.map(try_honest_seed, range(first_seed, first_seed + SEEDS_PER_TEST), chunksize=1)
    assert [outcome for outcome in outcomes if isinstance(outcome, str)] == []
    assert set(FREQUENT_FAULTS) <= set().union(*outcomes)
