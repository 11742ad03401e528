"""Screens of a calm swarm in its first steps, in which local weights are far from the saved ones."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmpipe.testbed.scenario import read_scenario
from swarmpipe.testbed.simulation.settings import SHORT_JOB_S, SimulationSettings
from tests.testbed.honest_cases import HonestCase

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize("seed", [13, 3])
def test_screens_raise_few_false_alarms_in_the_first_steps(tmp_path, seed):
    scenario = replace(read_scenario(SCENARIO_DIRECTORY / "trust_calm.toml"), seed=seed)
    scenario = replace(scenario, swarm=replace(scenario.swarm, replicas_per_stage=6, coordinator_count=1))
    case = HonestCase(SimulationSettings(scenario=scenario, job_s=SHORT_JOB_S, has_real_text=True), tmp_path)
    with case.enter_environment():
        case.start_swarm()
        case.wait_for_steps(8)
    screens = [event for event in case.list_events("audit_verdict") if event["kind"] == "screen"]
    assert sum(event["outcome"] == "failed" for event in screens) <= 3
