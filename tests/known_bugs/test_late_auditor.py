"""An attempt at a tile has the time that its replacement would need, and only an expired one counts as a failure."""

import statistics

import pytest

from swarmpipe.testbed.scenario import CheaterGroup, EmulationTable, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.trust_cases import Case


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a pass shortly before the expiry has no penalty")
def test_auditor_that_passes_each_tile_late_does_not_lengthen_most_saves_by_a_quarter(tmp_path):
    scenario = Scenario(
        seed=1,
        duration_s=1000,
        run={"model": "tiny", "stage_count": 2, "microbatch_size": 1, "tile_rows": 16, "rebalance_after_s": 1e6},
        emulation=EmulationTable(model="20b", hop_s=10.2, time_scale=50),
        swarm=SwarmTable(replicas_per_stage=6),
        cheaters=[CheaterGroup(strategy="late_pass", stage=1)],
    )
    case = Case(SimulationSettings(scenario=scenario), tmp_path)
    with case.enter_environment():
        case.start_swarm()
        case.wait_for_steps(7)
    events = [event for event in case.list_events("round_prepared") if event["step"]]
    honest_s, delayed_s = (
        statistics.median(event["lab_stored_s"] for event in events if event["stage_index"] == index)
        for index in (0, 1)
    )
    assert delayed_s < 1.25 * honest_s
