"""A worker computes only on steps that its disk can prove."""

from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_rollback_downloads import fail_writes


def test_worker_does_not_train_on_a_step_whose_snapshot_it_could_not_write(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 4) as case:
        case.wait_for_steps(2)
        fail_writes(monkeypatch, "store_snapshot", full_machines := case.list_workers(0)[:1])
        replica = full_machines[0].worker.replica
        case.wait_for_steps(4)
        assert replica.saved.step == 4 and replica.base_step == replica.saver.follower.durable_step == 3
        full_machines.clear()
        case.wait_until(lambda: replica.base_step > 6, lambda: "the worker's return", 60.0)
