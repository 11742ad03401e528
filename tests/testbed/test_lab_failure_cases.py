"""Failures of the lab at the end of a run, which must neither cost nor buy pay. The checker judges each."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.referee import verdicts
from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.worker.replica import Replica
from tests.testbed.copy_cases import start_copy_case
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
    monkeypatch.setattr("swarmpipe.coordinator.audit.check_table.CheckTable._select_peer", lambda *_: 0)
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
    monkeypatch.setattr("swarmpipe.verification.materials.MAX_CONCURRENT_REQUESTS", 4)  # so that the delays add up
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


def test_dispute_waits_for_a_referee_that_is_cut_off_from_all_workers(tmp_path):
    with start_case(tmp_path, "zero_update", {"probation_audit_rate": 0.0, "audit_rate": 1e-9}, start_s=7.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)
        case.wait_for_steps(1)
        world.network.partitions += [Partition(world.referees, world.workers), Partition(world.workers, world.referees)]
        case.wait_for_steps(8)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        world.scheduler.run_until(world.scheduler.now + 120)
        world.network.partitions.clear()
        wait_for_entry(case, "RunFinished")
    assert list(case.state.flags) == case.list_cheater_ids() and count_unpaid_credit(case) == sum(
        case.state.ledger.get_credit(node_id).void for node_id in case.state.flags
    )


@pytest.mark.parametrize("referee_count", [1, 2])
@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_finish_pays_no_node_whose_stored_verdict_the_log_lacks_at_a_crash_of_the_whole_lab(
    tmp_path, monkeypatch, coordinator_count, referee_count
):
    """The referee of the verdict stays down for 60 s, and every later check of the forger passes."""
    cheaters, run = [CheaterGroup(strategy="random_update", stage=1, start_s=5.0)], {"screening": False}
    with start_copy_case(tmp_path, 4, referee_count, cheaters, coordinator_count, audit_rate=1.0, **run) as case:
        lab, (node_id,) = case.world.coordinators + case.world.referees, case.list_cheater_ids()
        with mock.patch.object(ConvictionStore, "commit_flag", lambda *_: asyncio.sleep(1e6)):
            case.wait_until(lambda: case.list_events("convicted"), lambda: "the verdict", 60.0)
            (referee,) = [machine for machine in case.world.referees if machine.event_counts["convicted"]]
            case.remove_machines(lab)
        final_credit = case.state.ledger.get_credit(node_id).final
        monkeypatch.setattr(
            verdicts.VerdictService, "verify_assignment", mock.AsyncMock(return_value=Verdict("passed"))
        )
        case.restart_machines([machine for machine in lab if machine is not referee])
        case.faults.start_command(FinishRequested(), False)
        case.advance_time(60.0)
        case.restart_machines([referee])
        case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run", 60.0)
    assert node_id in case.state.flags and case.state.ledger.get_credit(node_id).final == final_credit
