"""Open bugs that cost an honest worker pay, or the run its goodput."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.strategies import simulate_quietly, summarize_run
from swarmpipe.runlog.entries import PauseChanged
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.scenario import CheaterGroup, read_scenario
from swarmpipe.testbed.simulation.outcomes import MIN_GOODPUT_RATIO
from swarmpipe.testbed.simulation.search import create_pool
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_drain_cases import (
    count_resolved_hops,
    count_unresolved_hops,
    pause_with_unsaved_hops,
    start_drain,
    wait_for_exit,
    wait_for_unsaved_update,
)

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
CHEATER_STAGES = range(3, 22, 3)


def mark_open(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


def compare_with_calm_runs(directory, strategy, seeds):
    """Return the summaries of a calm and an attacked run for each seed. Each run takes six minutes of CPU time."""
    scenario = read_scenario(SCENARIO_DIRECTORY / "strategies_deep.toml")
    cheaters = [CheaterGroup(strategy=strategy, stage=index, start_s=5.0) for index in CHEATER_STAGES]
    scenarios = [replace(scenario, seed=seed, cheaters=groups) for seed in seeds for groups in ([], cheaters)]
    directories = [directory / str(index) for index in range(len(scenarios))]
    with create_pool(len(scenarios)) as pool:
        pool.starmap(simulate_quietly, zip(scenarios, directories, [False] * len(scenarios), strict=True), chunksize=1)
    for run_directory in directories:
        report_run(run_directory)
    summaries = list(map(summarize_run, directories))
    return list(zip(summaries[::2], summaries[1::2], strict=True))


@mark_open("leads-10: a drain for SIGTERM or a cap loses the hops that missed the last step of a pause")
def test_drain_during_a_pause_loses_no_hop(tmp_path):
    with start_honest_case(tmp_path) as case:
        worker = start_drain(case, machine := pause_with_unsaved_hops(case))
        wait_for_exit(case, machine)
        case.operate_run(PauseChanged(False))
        case.wait_for_steps(4)
        hop_count = worker.get_progress().hop_count
    assert count_resolved_hops(case, machine)[0] == hop_count


@mark_open("only a worker's disk and its supervisor's memory have an unresolved submission")
def test_hops_of_a_worker_that_never_returns_are_counted_after_its_supervisor_has_crashed(tmp_path):
    with start_honest_case(tmp_path, {"audit_rate": 0}) as case:
        machine = wait_for_unsaved_update(case)
        case.world.kill_machine(machine, is_silent=False)
        case.world.kill_machine(coordinator := case.world.coordinators[0], is_silent=False)
        case.world.start_machine(coordinator)
        hop_count = count_unresolved_hops(case, machine)
    assert hop_count == 0


@pytest.mark.known_bug
@pytest.mark.timeout(3600)
@mark_open("K28: a coalition that delays one worker's microbatches takes up to a fifth of its credit")
def test_victim_of_delays_keeps_most_of_its_credit(tmp_path):
    pairs = compare_with_calm_runs(tmp_path, "delay_victim_paths", seeds=[1, 2])
    assert min(attacked["victim_credit"] / calm["victim_credit"] for calm, attacked in pairs) >= MIN_GOODPUT_RATIO


@pytest.mark.known_bug
@pytest.mark.timeout(3600)
@mark_open("K42: in 19 steps, 5% of the workers that drop every microbatch leave over 3% unpaid")
def test_black_holes_leave_most_of_the_goodput_and_few_hops_unpaid(tmp_path):
    [(calm, attacked)] = compare_with_calm_runs(tmp_path, "black_hole", seeds=[1])
    if attacked["goodput"] < MIN_GOODPUT_RATIO * calm["goodput"]:
        pytest.fail(f"goodput={attacked['goodput']}, against {calm['goodput']} in the calm run")
    assert attacked["honest_unpaid_fraction"] < 0.03
