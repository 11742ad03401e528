"""Seeded simulations of the production processes. `python benchmarks/simulate.py trace --seed N` replays one."""

import pytest

from benchmarks.reversions import REVERSIONS, find_failure, list_strategies
from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings

SEED_COUNT = 10


@pytest.fixture(scope="module")
def pool():
    with create_pool(2) as pool:
        yield pool


@pytest.fixture(scope="module")
def outcomes(pool):
    return pool.map(try_simulation, map(sample_settings, range(SEED_COUNT)), chunksize=1)


def test_promises_and_rules_hold_and_training_recovers(outcomes):
    assert [outcome for outcome in outcomes if isinstance(outcome, str)] == []
    assert all(outcome.counts["checked"]["saved hops"] for outcome in outcomes)
    assert any(outcome.counts["faults"] for outcome in outcomes)
    assert any(outcome.counts["mutations"] for outcome in outcomes)


def test_seed_determines_the_log_in_another_process(outcomes):
    with create_pool(1) as pool:
        repeated = pool.apply(try_simulation, (sample_settings(SEED_COUNT - 1),))
    assert repeated.log_digest == outcomes[-1].log_digest
    assert len({outcome.log_digest for outcome in outcomes}) == SEED_COUNT


@pytest.mark.parametrize(
    ("name", "strategies", "expected"),
    [
        ("unknown_path_node", ["unknown_path_node"], "rejects a message of the honest"),
        ("flagged_work_in_momentum", ["mutate_and_forge"], "optimizer state with work of the flagged"),
        ("at_most_once", [], "promise 3"),
    ],
)
def test_simulation_finds_a_reverted_fix(pool, name, strategies, expected):
    candidates = [item for item in map(sample_settings, range(1000)) if list_strategies(item) == strategies][:5]
    assert any(expected in pool.apply(find_failure, (name, settings)) for settings in candidates)


def test_every_reversion_names_code_that_exists():
    assert all(hasattr(owner, attribute) for patches in REVERSIONS.values() for owner, attribute, _ in patches)
