"""Faults of both forms of the store, under training load."""

import json
import math

import pytest

from tests.cli.commands import run_command
from tests.faults.swarm import run_swarm

pytestmark = pytest.mark.swarm

IN_FLIGHT_S = 1.0  # A step that the store had when an outage began is announced within this time.


def watch_outages(event_indices, reasons, is_done):
    """Return a condition for run_swarm that also collects the reasons that `status` gives during these events."""

    def poll_status(swarm):
        for index in event_indices:
            start_time, end_time = swarm.find_fault_period(index)
            if start_time < end_time == math.inf:
                status = json.loads(run_command("status", swarm.directory, "--json"))
                reasons.setdefault(index, set()).update(status["pause_reasons"], map(str, status["alerts"]))
        return is_done(swarm)

    return poll_status


def assert_nothing_saved(swarm, event_index):
    start_time, end_time = swarm.find_fault_period(event_index)
    assert swarm.find_records("step_saved", start_time + IN_FLIGHT_S, end_time) == []


def test_saving_needs_a_majority_of_the_directories_and_survives_the_loss_of_any_one(tmp_path):
    events = [
        {"at_step": 2, "action": "restart_empty", "target": "store", "count": 1},
        {"at_step": 7, "action": "restart", "target": "store", "count": 2, "duration_s": 8},
        {"at_step": 10, "action": "pause", "target": "store", "count": 2, "duration_s": 12},
        {"at_step": 13, "action": "fill_disk", "target": "store", "count": 1, "duration_s": 8},
        {"at_step": 24, "action": "kill", "target": "leader"},
        {"at_step": 27, "action": "restart", "target": "leader", "duration_s": 1},
    ]

    def is_done(swarm):
        start_time = swarm.find_fault_period(5)[1]
        return any(swarm.has_saved_work(start_time, f"coordinator-{index}") for index in range(3))

    swarm = run_swarm(tmp_path, [3, 3], events, watch_outages([1, 2, 3], reasons := {}, is_done), coordinator_count=3)
    for index, reason in ((1, "the store needs 2 of its 3 machines"), (2, "the store has not answered")):
        assert_nothing_saved(swarm, index)
        assert any(reason in text for text in reasons[index]), reasons
    assert any("no full copy of the store" in text and "No space left" in text for text in reasons[3]), reasons
    assert swarm.find_records("step_saved", swarm.find_fault_period(3)[0] + IN_FLIGHT_S, swarm.find_fault_period(3)[1])
    (name,) = swarm.list_targets(0)
    assert any((swarm.directory / "lab" / name / "store/objects/log/0000000").glob("0000000000-*"))


def test_run_on_a_bucket_outlasts_its_faults_and_the_loss_of_every_other_disk(tmp_path):
    events = [
        {"at_step": 2, "action": "pause", "target": "store", "duration_s": 12},
        {"at_step": 5, "action": "fill_disk", "target": "store", "duration_s": 8},
        {"at_step": 8, "phase": "committed", "action": "restart", "target": "store", "duration_s": 6},
        {"at_step": 12, "phase": "step_saved", "action": "restart_empty", "target": "all"},
    ]

    def is_done(swarm):
        return swarm.has_saved_work(swarm.find_fault_period(3)[1])

    swarm = run_swarm(tmp_path, [3, 3], events, watch_outages([0, 1, 2], reasons := {}, is_done), store="s3")
    for index, reason in enumerate(["the store has not answered", "No space left", "the store s3://swarmpipe/run"]):
        assert_nothing_saved(swarm, index)
        assert any(reason in text for text in reasons[index]), reasons
    start_time = swarm.find_fault_period(3)[1]
    saved_step = swarm.find_records("step_saved", before=start_time, source="coordinator-0")[-1]["step"]
    assert swarm.find_records("caught_up", start_time, source="coordinator-0")[0]["step"] == saved_step
    run_command("export", swarm.directory, "--output-directory", tmp_path / "model")
