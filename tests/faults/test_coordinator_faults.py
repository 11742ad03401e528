from typing import get_args

import pytest

from swarmpipe.testbed.scenario import Phase
from tests.faults.swarm import run_swarm

pytestmark = pytest.mark.swarm

COORDINATOR_NAMES = [f"coordinator-{index}" for index in range(3)]


def test_leader_is_replaced_when_killed_in_a_commit_frozen_or_out_of_disk(tmp_path):
    """Each fault ends before the next begins, because at_step waits for the step that follows a failover."""
    events = [
        {"at_step": 2, "phase": "committed", "action": "restart_empty", "target": "leader", "duration_s": 6},
        {"at_step": 10, "action": "pause", "target": "leader", "duration_s": 7},
        {"at_step": 17, "action": "fill_disk", "target": "leader", "duration_s": 11},
    ]

    def is_done(swarm):
        return all(swarm.has_saved_work(swarm.find_fault_period(2)[1], name) for name in COORDINATOR_NAMES)

    swarm = run_swarm(tmp_path, [3, 3], events, is_done, coordinator_count=3)
    for index in range(len(events)):
        election = swarm.find_records("leader_elected", swarm.find_fault_period(index)[0])[0]
        assert [election["source"]] != swarm.list_targets(index)
    (wiped_name,) = swarm.list_targets(0)
    wipe_time, start_time = swarm.find_fault_period(0)
    caught_up = swarm.find_records("caught_up", wipe_time, source=wiped_name)[0]
    assert caught_up["step"] >= swarm.find_records("step_saved", before=start_time)[-1]["step"]
    assert swarm.find_records("round_started", wipe_time, caught_up["time"], source=wiped_name) == []


def test_power_cut_at_each_phase_resumes_from_the_latest_saved_step(tmp_path):
    phases = [phase for phase in get_args(Phase) if phase != "operation_committed"]  # those of a step
    events = [
        {"at_step": 3 + index, "phase": phase, "action": "power_cut", "target": "all"}
        for index, phase in enumerate(phases)
    ]

    def is_done(swarm):
        return swarm.has_saved_work(max(swarm.find_fault_period(index)[1] for index in range(len(events))))

    # A restarted supervisor waits one heartbeat timeout for its workers, which is most of this test's time.
    swarm = run_swarm(tmp_path, [3, 3], events, is_done, run={"snapshot_steps": 2, "heartbeat_timeout_s": 3})
    assert {record["phase"] for record in swarm.find_records("phase_reached")} == set(phases)
    for index, phase in enumerate(phases):
        start_time = swarm.find_fault_period(index)[1]
        announced_step, proposed_step = (
            max(record["step"] for record in swarm.find_records(event, before=start_time))
            for event in ("step_saved", "step_proposed")
        )
        resumed_step = swarm.find_records("caught_up", start_time)[0]["step"]
        assert announced_step <= resumed_step <= proposed_step, phase
        if phase == "committed":
            assert resumed_step == proposed_step
        if phase == "records_stored":
            assert resumed_step == proposed_step - 1


def test_minority_with_the_leader_and_most_workers_saves_nothing(tmp_path):
    events = [{"at_step": 3, "action": "partition", "count": 8, "coordinator_count": 1, "duration_s": 14}]

    def is_done(swarm):
        end_time = swarm.find_fault_period(0)[1]
        return all(swarm.has_saved_work(end_time, name) for name in COORDINATOR_NAMES) and (
            len({record["source"] for record in swarm.find_records("backward", end_time)}) == 14
        )

    swarm = run_swarm(tmp_path, [7, 7], events, is_done, coordinator_count=3)
    *worker_names, leader_name = swarm.list_targets(0)
    stage_indices = [swarm.find_records("planned", name=name)[0]["stage_index"] for name in worker_names]
    assert stage_indices.count(0) == 4, "both sides must have enough replicas of each stage to save"
    start_time, end_time = swarm.find_fault_period(0)
    election = swarm.find_records("leader_elected", start_time)[0]
    majority_saves = swarm.find_records("step_saved", election["time"], end_time, source=election["source"])
    assert election["source"] != leader_name and majority_saves
    assert swarm.find_records("step_saved", election["time"], end_time, source=leader_name) == []
    last_step = swarm.find_records("step_proposed", before=start_time)[-1]["step"] + 1
    for name in worker_names:
        assert swarm.find_records("step_applied", before=end_time, source=name)[-1]["step"] <= last_step
