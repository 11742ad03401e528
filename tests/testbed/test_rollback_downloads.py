"""Which workers download the weights of a rollback, and what an interrupted download leaves on disk."""

import dataclasses
import errno

import pytest

from swarmpipe.coordinator.supervisor import rollback
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.runlog.entries import RollbackRequested
from swarmpipe.worker.process import Worker
from tests.testbed.copy_cases import start_copy_case


def test_workers_that_only_answer_audits_take_no_part_in_a_rollback(tmp_path, monkeypatch):
    def run_audit_only(worker):
        worker.settings = dataclasses.replace(worker.settings, is_audit_only=True)
        return run(worker)

    monkeypatch.setattr(rollback, "SEED_COUNT", 3)
    with start_copy_case(tmp_path, 6) as case:
        case.wait_for_steps(14)  # The workers have deleted step 0.
        run, machines = Worker.run, case.list_workers(0)[:3]
        case.remove_machines(machines)
        monkeypatch.setattr(Worker, "run", run_audit_only)
        case.restart_machines(machines)
        case.wait_for_steps(2)
        stored_counts = [machine.event_counts["step_stored"] for machine in machines]
        case.operate_run(RollbackRequested(0))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback in its first round", 5.0)
    assert [machine.event_counts["step_stored"] for machine in machines] == stored_counts


def test_partial_download_of_an_earlier_process_is_deleted(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(1)
        machine = case.world.workers[0]
        (path := machine.worker.replica.saver.checkpoints.directory / f"rollback-{bytes(32).hex()}").touch()
        case.remove_machines([machine])
        case.restart_machines([machine])
        case.wait_for_steps(4)
    assert not path.exists()


def test_stage_whose_third_host_only_answers_audits_is_refilled_for_a_rollback(tmp_path, monkeypatch):
    def run_audit_only(worker):
        worker.settings = dataclasses.replace(worker.settings, is_audit_only=True)
        return run(worker)

    with start_copy_case(tmp_path, 5, rebalance_after_s=0.0) as case:
        case.wait_for_steps(3)
        run, machines = Worker.run, case.list_workers(0)[:3]
        case.remove_machines(machines[:1])
        monkeypatch.setattr(Worker, "run", run_audit_only)
        case.restart_machines(machines[:1])
        case.wait_for_steps(2)
        case.remove_machines(machines[1:])
        case.operate_run(RollbackRequested(0))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 120.0)
        assert sum(node.stage_index == 0 for node in case.state.nodes.values()) > 5


def fail_writes(monkeypatch, method_name, machines):
    """The disks of machines are full for this method of Checkpoints, for as long as they stay in that list."""
    method = getattr(Checkpoints, method_name)

    def write_unless_full(checkpoints, *arguments):
        if any(checkpoints.directory.is_relative_to(machine.directory) for machine in machines):
            raise OSError(errno.ENOSPC, "No space left on device")
        return method(checkpoints, *arguments)

    monkeypatch.setattr(Checkpoints, method_name, write_unless_full)


@pytest.mark.parametrize("remedy", ["free_space", "other_seed", "new_worker"])
def test_rollback_does_not_wait_for_its_timeout_after_a_failed_write(tmp_path, monkeypatch, remedy):
    monkeypatch.setattr(rollback, "SEED_COUNT", 3)
    monkeypatch.setattr(rollback, "SLOW_LINK_RATE", 10.0)  # The timeout then has hours, like that of a large stage.
    with start_copy_case(tmp_path, [3 if remedy == "free_space" else 6, 3]) as case:
        workers = case.list_workers(0)
        case.remove_machines(absent := workers[3:] * (remedy == "new_worker"))
        case.wait_for_steps(14)  # The workers have deleted step 0.
        fail_writes(monkeypatch, "put_candidate", full_machines := workers[: 3 if remedy == "other_seed" else 1])
        case.operate_run(RollbackRequested(0))
        case.advance_time(5.0)
        assert remedy == "other_seed" or not case.state.rollbacks
        case.restart_machines(absent)
        if remedy == "free_space":
            full_machines.clear()
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 20.0)
        full_machines.clear()
