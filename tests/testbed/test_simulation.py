"""Seeded simulations of the production processes. `python benchmarks/simulate.py trace --seed N` replays one."""

import itertools
import re
from pathlib import Path

import pytest

from benchmarks.reversions import REGRESSION_TESTS, REVERSION_TESTS, REVERSIONS, find_failure
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable
from swarmpipe.testbed.simulation.faults import PHASES
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings, list_strategies, sample_settings

SEED_COUNT = 200
SEEDS_PER_TEST = 20


def create_settings(seed, duration_s=10.0, cheaters=(), **options):
    """Return two stages of three honest replicas, with max_staleness=1. The cheaters are in stage 0."""
    run = MINIMAL_MODEL | {"stage_count": 2, "step_interval_s": 2.0, "total_seconds": 0.0, "rebalance_after_s": 1e6}
    run |= {"max_staleness": 1, "max_window_size": 2}
    swarm = SwarmTable(replicas_per_stage=[3 + sum(group.count for group in cheaters), 3], coordinator_count=3)
    scenario = Scenario(seed=seed, duration_s=duration_s, run=run, swarm=swarm, cheaters=list(cheaters))
    return SimulationSettings(scenario=scenario, **options)


@pytest.fixture(scope="module")
def pool():
    with create_pool(2) as pool:
        yield pool


@pytest.mark.long
@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_promises_and_rules_hold_and_training_recovers(pool, first_seed):
    seeds = range(first_seed, first_seed + SEEDS_PER_TEST)
    outcomes = pool.map(try_simulation, map(sample_settings, seeds), chunksize=1)
    assert [outcome for outcome in outcomes if isinstance(outcome, str)] == []
    assert all(outcome.counts["checked"]["saved hops"] for outcome in outcomes)
    assert len({outcome.log_digest for outcome in outcomes}) == len(seeds)
    assert any(outcome.counts["faults"] for outcome in outcomes)
    assert any(outcome.counts["mutations"] for outcome in outcomes)


@pytest.mark.parametrize("seed", [9200002, 9300352, 9300519, 9300535, 9300581])
def test_queueing_at_max_staleness_1_leaves_a_useful_rate(pool, seed):
    assert not isinstance(outcome := pool.apply(try_simulation, [sample_settings(seed)]), str), outcome


@pytest.mark.parametrize("seed", [34, 9300535])
def test_step_takes_at_most_three_round_trips_without_queueing(pool, seed):
    settings = sample_settings(seed)
    settings.constants["swarmpipe.testbed.simulation.boundary", "MAX_QUEUEING_FACTOR"] = 1
    assert not isinstance(outcome := pool.apply(try_simulation, [settings]), str), outcome


def test_steps_regain_their_length_within_two_minutes_after_faults(pool):
    assert not isinstance(outcome := pool.apply(try_simulation, [sample_settings(9100210)]), str), outcome


def test_promises_hold_under_every_fault_action_and_at_most_phases(pool, tmp_path):
    """Eight seeds miss a rare phase at some commits, so further ones run until all are covered."""
    candidates, faults = [create_settings(seed, 100.0, fault_interval_s=2.0) for seed in range(24)], set()
    expected = {*Simulation(candidates[0], tmp_path).faults.actions, *PHASES} - {"FlagNode", "NodesFlagged committed"}
    for start, stop in itertools.pairwise([0, *range(8, len(candidates) + 1, 2)]):
        if not expected <= faults:
            outcomes = pool.map(try_simulation, candidates[start:stop], chunksize=1)
            assert [outcome for outcome in outcomes if isinstance(outcome, str)] == []
            faults.update(*(outcome.counts["faults"] for outcome in outcomes))
    assert expected <= faults


def test_seed_determines_the_log_in_another_process(pool):
    outcomes = pool.map(try_simulation, map(sample_settings, (8, 9)))
    with create_pool(1) as other_pool:
        repeated = other_pool.apply(try_simulation, (sample_settings(9),))
    assert repeated.log_digest == outcomes[1].log_digest != outcomes[0].log_digest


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


FAULTS = {"fault_interval_s": 1.5, "message_fault_rate": 0.1}
FORGER = {"cheaters": [CheaterGroup(strategy="noise_activation", count=1, stage=0, start_s=4.0)]}
FALSE_HOLDERS = {"cheaters": [CheaterGroup(strategy="false_storage", count=3, stage=0)]}
PLANTED_BUGS = {
    "storage_proof": (FALSE_HOLDERS, "is on the disks of only"),
    "record_majority": ({}, "is on no machine of the store"),
    "staleness": (FAULTS, "promise 2"),
    "exclusion": (FORGER, "depends on the flagged nodes"),
    "flag_voids_credit": (FORGER, "promise 4"),
    "flags_are_committed": (FORGER | {"finishes_run": True}, "no progress"),
    # These options give a seed several late writes.
    "fencing": ({"duration_s": 40.0, "message_fault_rate": 0.1}, "promise [35]|which the log lacks"),
}


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_simulation_finds_a_planted_bug(pool, name):
    options, expected = PLANTED_BUGS[name]
    failures = (pool.apply(find_failure, (name, create_settings(seed, **options))) for seed in range(30))
    assert any(re.search(expected, failure) for failure in failures)


def test_every_reversion_names_code_that_exists():
    assert all(hasattr(owner, attribute) for patches in REVERSIONS.values() for owner, attribute, _ in patches)
    for test_id in (REVERSION_TESTS | REGRESSION_TESTS).values():
        path, _, name = test_id.partition("::")
        assert f"def {name}(" in (Path(__file__).parents[2] / path).read_text()
