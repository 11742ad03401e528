"""The store has each step before its commit, and referees keep only caches. The oracle checks every commit."""

import itertools
import shutil

import pytest

from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.referee.stages import CACHE_DIRECTORY_NAME
from swarmpipe.referee.storage import StageCache
from swarmpipe.replication import joiner_budget
from swarmpipe.runlog.entries import RefereeRemoved, RollbackRequested
from swarmpipe.testbed.scenario import Event
from swarmpipe.testbed.simulation.nodes import operate_run
from tests.testbed.copy_cases import flip_last_bit, start_copy_case


def wipe_machines(case, machines):
    case.remove_machines(machines)
    for machine in machines:
        machine.wipe_disk()
    case.restart_machines(machines)


def list_cached_stages(machine):
    return sorted(int(path.name[6:]) for path in (machine.directory / CACHE_DIRECTORY_NAME).glob("stage-*"))


def get_rejection(case, entry):
    task = case.world.scheduler.environment.create_task(operate_run(case.world, entry))
    case.wait_until(task.done, lambda: type(entry).__name__)
    return task.result()


@pytest.mark.parametrize("step", [0, 3, 4, 5])
@pytest.mark.parametrize("phase", ["round_prepared", "StepSaved committed"])
def test_new_workers_resume_after_every_worker_and_referee_is_wiped(tmp_path, phase, step):
    with start_copy_case(tmp_path, referee_count=2) as case:
        case.wait_for_steps(step)
        machines = [*case.world.workers, *case.world.referees]
        case.world.phase_actions[phase] = lambda _: case.remove_machines(machines)
        case.wait_until(lambda: machines[0].has_departed, lambda: phase)
        case.advance_time(30.0)
        summaries, start_time = [stage.history[-1] for stage in case.state.stages], case.get_unix_time()
        wipe_machines(case, machines)
        case.wait_for_steps(2)
        events = [event for event in case.list_events("step_applied") if event["time"] > start_time]
        for index, summary in enumerate(summaries):
            roots = [e["weights_root"] for e in events if (e["stage_index"], e["step"]) == (index, summary.step)]
            assert roots == [summary.weights_root.hex()] * 3


@pytest.mark.parametrize("fault", ["crash", "silence", "full_disk"])
def test_saving_waits_for_a_referee_and_resumes_by_itself(tmp_path, fault):
    with start_copy_case(tmp_path) as case:
        world, (referee,) = case.world, case.world.referees
        case.wait_for_steps(2)
        if fault == "full_disk":
            remove_fault = case.faults.set_condition(referee, Event(action="fill_disk"))
        else:
            world.kill_machine(referee, is_silent=fault == "silence")
        case.advance_time(3.0)
        step = case.state.step
        case.advance_time(120.0)
        assert case.state.step == step and not case.list_events("round_restarted")
        remove_fault() if fault == "full_disk" else world.start_machine(referee)
        case.wait_until(lambda: case.state.step > step, lambda: "a step", 10.0)
        case.wait_for_steps(4)
        assert not case.list_events("offense_recorded")


@pytest.mark.parametrize("fault", ["crash", "silence", "full_disk", "wipe"])
def test_any_referee_takes_over_and_returns_the_stage_afterwards(tmp_path, fault):
    with start_copy_case(tmp_path, referee_count=2) as case:
        world, (first, second) = case.world, case.world.referees
        case.wait_for_steps(10)
        assert (list_cached_stages(first), list_cached_stages(second)) == ([0], [1])
        if fault == "full_disk":
            remove_fault = case.faults.set_condition(first, Event(action="fill_disk"))
        else:
            world.kill_machine(first, is_silent=fault == "silence")
        case.wait_for_steps(8)
        if fault == "wipe":
            first.wipe_disk()
        remove_fault() if fault == "full_disk" else world.start_machine(first)
        case.wait_for_steps(16)
        assert (list_cached_stages(first), list_cached_stages(second)) == ([0], [1])
        times = case.oracle.save_times[10:]
        assert max(later - earlier for earlier, later in itertools.pairwise(times)) < 8.0


@pytest.mark.parametrize("damage", ["deleted", "flipped"])
def test_running_referee_replaces_its_cache_for_new_workers(tmp_path, damage):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(5)
        case.remove_machines(case.world.workers)
        case.advance_time(5.0)
        directory = case.world.referees[0].directory / CACHE_DIRECTORY_NAME
        for path in directory.rglob("*.blob"):
            flip_last_bit(path)
        if damage == "deleted":
            shutil.rmtree(directory)
        wipe_machines(case, case.world.workers)
        case.wait_for_steps(2)


def test_steps_are_saved_and_new_workers_join_although_no_worker_reaches_a_referee(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.faults.cut_links(case.world.workers, case.world.referees)
        case.wait_for_steps(3)
        wipe_machines(case, case.world.workers)
        case.wait_until(lambda: case.state.step > 5, lambda: "further steps", 120.0)


@pytest.mark.parametrize("cut_count", [1, 2])
def test_steps_are_saved_while_the_referee_reaches_any_coordinator(tmp_path, cut_count):
    with start_copy_case(tmp_path, coordinator_count=3) as case:
        case.faults.cut_links(case.world.coordinators[:cut_count], case.world.referees)
        case.wait_for_steps(4)


def test_removed_referee_gets_no_request_and_the_last_one_stays(tmp_path):
    with start_copy_case(tmp_path, referee_count=2) as case:
        first, second = case.world.referees
        case.operate_run(RefereeRemoved(REFEREE_IDS[0]))
        assert "no referee with that index" in get_rejection(case, RefereeRemoved(REFEREE_IDS[0]))
        assert "add another one first" in get_rejection(case, RefereeRemoved(REFEREE_IDS[1]))
        case.wait_for_steps(12)
        assert (list_cached_stages(first), list_cached_stages(second)) == ([], [0, 1])
        case.remove_machines([first, second])
        case.restart_machines([first])
        case.wait_for_steps(2)


def test_rollback_reads_a_retained_step_from_the_store_and_refuses_a_released_one(tmp_path):
    with start_copy_case(tmp_path, retained_steps=16, audit_rate=0.0, probation_audit_rate=0.0) as case:
        case.wait_for_steps(42)
        assert case.oracle.entry_counts["ObjectsReleased"]
        retained = [step for first, last in case.state.stages[0].segments for step in range(first, last + 1)]
        assert "is not retained" in get_rejection(case, RollbackRequested(min(set(range(20)).difference(retained))))
        wipe_machines(case, case.world.referees)
        case.operate_run(RollbackRequested(27))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 30.0)
        wipe_machines(case, [*case.world.workers, *case.world.referees])
        case.wait_for_steps(2)


@pytest.mark.parametrize("few_replica_count", [3, 32])
def test_joiner_downloads_from_the_lab_only_if_its_stage_has_few_replicas(tmp_path, monkeypatch, few_replica_count):
    serve_worker, served_bytes = StageCache._serve_worker, []

    async def count_bytes(cache, node_id, request):
        reply = await serve_worker(cache, node_id, request)
        served_bytes.append(sum(map(len, reply.chunks)))
        return reply

    monkeypatch.setattr(StageCache, "_serve_worker", count_bytes)
    monkeypatch.setattr(joiner_budget, "FEW_REPLICA_COUNT", few_replica_count)
    with start_copy_case(tmp_path, 5) as case:
        case.wait_for_steps(6)
        served_bytes.clear()
        machine = case.world.workers[0]
        applied_count = machine.event_counts["step_applied"]
        wipe_machines(case, [machine])
        case.wait_until(lambda: machine.event_counts["step_applied"] > applied_count, lambda: "the download")
    assert bool(sum(served_bytes)) == (few_replica_count > 5)
