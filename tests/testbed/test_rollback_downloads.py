"""Which workers download the weights of a rollback, and what an interrupted download leaves on disk."""

import dataclasses

from swarmpipe.coordinator.supervisor import rollback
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
