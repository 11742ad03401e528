"""Verdicts that arrive faster than rounds end repeat each round once, and the rest follow its step."""

from collections import Counter

import pytest

from swarmpipe.runlog import entries
from swarmpipe.testbed import history
from swarmpipe.testbed.checker.check import examine_run
from swarmpipe.testbed.scenario import CheaterGroup, Profile, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.honest_cases import HonestCase
from tests.testbed.trust_cases import RUN

CHEATER_COUNT = 10


def create_case(directory, coordinator_count=1):
    """A round takes about 10 s, and a new forger starts every 2 s."""
    scenario = Scenario(
        seed=1,
        duration_s=1000,
        run=RUN | {"max_window_size": 1, "max_staleness": 3, "heartbeat_timeout_s": 10.0},
        swarm=SwarmTable(replicas_per_stage=12, coordinator_count=coordinator_count),
        profiles=[Profile(rtt_ms=(900, 1000))],
        cheaters=[
            CheaterGroup(strategy="random_update", stage=index % 2, start_s=20.0 + 2 * index)
            for index in range(CHEATER_COUNT)
        ],
    )
    case = HonestCase(SimulationSettings(scenario=scenario), directory)
    case.oracle.listeners.remove(case.boundary.check_entry)
    return case


@pytest.mark.parametrize("crash_entry", [None, "RoundsRepeated", "NodesConvicted"])
def test_steady_verdicts_repeat_each_round_once(tmp_path, crash_entry):
    case, log = create_case(tmp_path, coordinator_count=3 if crash_entry else 1), []
    with case.enter_environment():
        case.start_swarm()
        case.oracle.listeners.append(lambda entry, records: log.append(entry))
        if crash_entry:
            case.wait_until(lambda: case.oracle.entry_counts[crash_entry], lambda: crash_entry)
            case.world.kill_machine(case.world.coordinators[case.state.leader_index], is_silent=False)
        case.wait_until(lambda: len(case.state.flags) == CHEATER_COUNT, lambda: "the flags of all cheaters")
        case.wait_for_steps(2)
        history.append_history(tmp_path, "stopped", seconds=case.world.scheduler.now)
        findings = examine_run(tmp_path)
    restarts = [event for event in case.list_events("round_restarted") if "flagged" in event["reason"]]
    counts = Counter((event["stage_index"], event["step"], event["node_id"]) for event in restarts)
    assert set(counts.values()) == {1}
    assert findings.list_violations() == []
    late_ids = [flag.node_id for entry in log if isinstance(entry, entries.StepSaved) for flag in entry.late_flags]
    assert late_ids and case.sum_credit(late_ids) == 0
    assert findings.coverage["steps with late flags"] == sum(bool(getattr(item, "late_flags", ())) for item in log)
