"""Failures of the lab at the end of a run, which must neither cost nor buy pay. The checker judges each."""

import asyncio
from unittest import mock

from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.referee import verdicts
from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.worker.replica import Replica
from tests.testbed.trust_cases import start_case, suspend_checks


def wait_for_entry(case, name):
    case.wait_until(lambda: case.oracle.entry_counts[name], lambda: name)


def test_outage_during_the_settlement_voids_no_credit(tmp_path):
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without faults.
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        lab = world.coordinators + world.referees
        world.network.partitions += [Partition(lab, world.workers), Partition(world.workers, lab)]
        world.scheduler.run_until(world.scheduler.now + 95)
        world.network.partitions.clear()
        wait_for_entry(case, "RunFinished")
    assert check_run(tmp_path) == []
    assert not any(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes)


def end_training_with_open_checks(case, monkeypatch):
    """From then on, the referee gets every check."""
    case.oracle.listeners.remove(case.boundary.check_entry)
    case.wait_for_steps(1)
    with suspend_checks():
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        case.wait_until(lambda: case.state.is_step_evaluated, lambda: "the last evaluation")
    monkeypatch.setattr("swarmpipe.coordinator.audit.check_table.select_peer", lambda *_: 0)
    assert case.state.ledger.audited_ids


def delay_evidence(monkeypatch, get_delay_s):
    """get_delay_s receives the subject's node id."""
    handle_fetch = Replica.handle_fetch

    async def handle_slowly(replica, connection, request):
        if request.is_bulk and connection.peer.role == "referee" and replica.evidence.get(request.root):
            await asyncio.sleep(get_delay_s(replica.context.node_id))
        return await handle_fetch(replica, connection, request)

    monkeypatch.setattr(Replica, "handle_fetch", handle_slowly)


def count_unpaid_credit(case):
    return sum(credit.void + credit.held for credit in map(case.state.ledger.get_credit, case.state.nodes))


def list_audited_ids(case):
    return sorted({check.opened.node_id for check in case.state.ledger.iterate_open_checks()})


def test_referee_that_is_cut_off_after_the_last_step_voids_no_credit(tmp_path, monkeypatch):
    slow_ids = []
    delay_evidence(monkeypatch, lambda node_id: 5.0 * (node_id in slow_ids))
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        world = case.world
        end_training_with_open_checks(case, monkeypatch)
        slow_ids += list_audited_ids(case)[:1]
        case.wait_until(lambda: list_audited_ids(case) == slow_ids, lambda: "the other checks")
        world.network.partitions += [Partition(world.referees, world.workers), Partition(world.workers, world.referees)]
        slow_ids.clear()
        world.scheduler.run_until(world.scheduler.now + 95)
        world.network.partitions.clear()
        wait_for_entry(case, "RunFinished")
    assert count_unpaid_credit(case) == 0 and check_run(tmp_path) == []


def test_slow_upload_holds_no_replay_slot_and_is_paid_however_long_it_takes(tmp_path, monkeypatch):
    slow_ids = []
    delay_evidence(monkeypatch, lambda node_id: 14.0 * (node_id in slow_ids))
    monkeypatch.setattr(verdicts, "count_referee_replays", lambda _: 1)
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        end_training_with_open_checks(case, monkeypatch)
        slow_ids += list_audited_ids(case)[:1]
        start_time = case.world.scheduler.now
        case.wait_until(lambda: list_audited_ids(case) == slow_ids, lambda: "the other checks", 10.0)
        case.wait_until(lambda: case.state.phase == "finished" and not list_audited_ids(case), lambda: "the end", 600.0)
        assert case.world.scheduler.now > start_time + 75
    assert count_unpaid_credit(case) == 0 and check_run(tmp_path) == []


def test_dispute_survives_a_restart_of_the_lab_and_a_long_absence_of_the_referee_at_the_finish(tmp_path):
    with start_case(tmp_path, "zero_update", {"probation_audit_rate": 0.02}, start_s=5.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)
        with mock.patch.object(verdicts.VerdictService, "verify_assignment", return_value=Verdict("deferred")):
            case.wait_for_steps(8)
            case.operate_run(FinishRequested())
            wait_for_entry(case, "TrainingEnded")
            for machine in world.coordinators + world.referees:
                world.kill_machine(machine, is_silent=False)
        world.start_machine(*world.coordinators)
        world.scheduler.run_until(world.scheduler.now + 120)
        assert case.state.phase == "settling"
        world.start_machine(*world.referees)
        wait_for_entry(case, "RunFinished")
    assert list(case.state.flags) == case.list_cheater_ids() and check_run(tmp_path) == []
    assert case.sum_credit(case.list_cheater_ids()) == 0
