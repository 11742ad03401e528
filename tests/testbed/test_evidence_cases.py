"""A worker takes and submits only the work whose evidence it can keep."""

import errno

from swarmpipe.storage import files
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from swarmpipe.worker import replica
from swarmpipe.worker.pipeline import driver, trainer
from tests.testbed.honest_cases import start_honest_case


def test_update_whose_evidence_failed_to_sync_is_not_submitted(tmp_path, monkeypatch):
    def fail_on_machine(function):
        def call_function(path, *arguments, **options):
            if path.is_relative_to(machine.directory / "evidence"):
                raise OSError(errno.EIO, "Input/output error")
            return function(path, *arguments, **options)

        return call_function

    with start_honest_case(tmp_path, {"audit_rate": 1.0}) as case:
        world, machine = case.world, case.world.workers[0]
        case.wait_until(lambda: case.get_credit(machine).pending, lambda: "pending credit")
        with monkeypatch.context() as patch:
            for name in ("sync_file", "write_durably"):
                patch.setattr(files, name, fail_on_machine(getattr(files, name)))
            case.advance_time(0.5)
            update_count = machine.event_counts["update_lodged"]
            case.wait_for_steps(5)
        assert machine.event_counts["update_lodged"] == update_count
        case.wait_until(lambda: machine.event_counts["update_lodged"] > update_count, lambda: "an update")
        world.kill_machine(machine, is_silent=True)
        drop_unsynced_writes(machine.directory)
        world.start_machine(machine)
        case.wait_for_steps(10)
    assert case.list_losses() == []


def test_replica_with_a_full_update_takes_no_hop_that_it_would_drop(tmp_path, monkeypatch):
    for module in (driver, trainer):
        monkeypatch.setattr(module, "MAX_UPDATE_HOPS", 2)
    with start_honest_case(tmp_path, {"local_steps": 1, "step_interval_s": 4.0}) as case:
        case.wait_for_steps(5)
    assert max(len(event["batch_ids"]) for event in case.list_events("update_lodged")) == 2
    assert "too_many_unsaved" not in {event["reason"] for event in case.list_events("hop_dropped")}


def test_replica_with_too_much_evidence_slows_down_but_steps_continue(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "MAX_BUNDLE_COUNT", 0)
    with start_honest_case(tmp_path, {"audit_rate": 1e-9, "screening": False}) as case:
        case.wait_for_steps(3)
        hop_count = sum(machine.event_counts["backward"] for machine in case.world.workers)
        assert 0 < hop_count < len(case.world.workers) * case.world.scheduler.now / 2
    assert case.list_losses() == []
