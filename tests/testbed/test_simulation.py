"""Seeded simulations of the production processes. `python benchmarks/simulate.py trace --seed N` replays one."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings

SEED_COUNT = 10


@pytest.fixture(scope="module")
def outcomes():
    with create_pool(2) as pool:
        return pool.map(try_simulation, map(sample_settings, range(SEED_COUNT)), chunksize=1)


def test_promises_hold_and_training_recovers(outcomes):
    assert [outcome for outcome in outcomes if isinstance(outcome, str)] == []
    assert all(outcome.counts["checked"]["saved hops"] for outcome in outcomes)
    assert len({name for outcome in outcomes for name in outcome.counts["faults"]}) >= SEED_COUNT


def test_seed_determines_the_log_in_another_process(outcomes):
    with create_pool(1) as pool:
        repeated = pool.apply(try_simulation, (sample_settings(SEED_COUNT - 1),))
    assert repeated.log_digest == outcomes[-1].log_digest
    assert len({outcome.log_digest for outcome in outcomes}) == SEED_COUNT
