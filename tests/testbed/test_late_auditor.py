"""An auditor that passes each tile just before its attempt expires delays a few saves, and then loses that duty."""

import statistics

from swarmpipe.testbed.scenario import CheaterGroup, EmulationTable, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.trust_cases import Case


def create_emulated_case(directory, cheaters):
    scenario = Scenario(
        seed=1,
        duration_s=1000,
        run={"model": "tiny", "stage_count": 2, "microbatch_size": 1, "tile_rows": 16, "rebalance_after_s": 1e6},
        emulation=EmulationTable(model="20b", hop_s=10.2, time_scale=50),
        swarm=SwarmTable(replicas_per_stage=6),
        cheaters=[cheaters],
    )
    return Case(SimulationSettings(scenario=scenario), directory)


def test_auditor_that_passes_each_tile_late_doubles_no_save_and_loses_its_duty(tmp_path):
    case = create_emulated_case(tmp_path, CheaterGroup(strategy="late_pass", stage=1))
    with case.enter_environment():
        case.start_swarm()
        while not case.list_events("offense_recorded") and case.oracle.step < 8:
            case.wait_for_steps(1)
        case.wait_for_steps(2)
    events = [event for event in case.list_events("round_prepared") if event["step"]]
    honest_s, delayed_s = (
        [item["lab_stored_s"] for item in events if item["stage_index"] == index] for index in (0, 1)
    )
    assert max(delayed_s) < 2 * max(honest_s)
    assert delayed_s[-1] < 1.25 * statistics.median(honest_s)
    assert [event["offender_id"] for event in case.list_events("offense_recorded")] == case.list_cheater_ids()
