"""Failures of the lab at the end of a run, which must neither cost nor buy pay. The checker judges each."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.operations.runs import RunLocation
from swarmpipe.protocol.encoding import encode
from swarmpipe.referee import storage, subjects, verdicts
from swarmpipe.runlog.entries import FinishRequested, Flag
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.checker.settlement import examine_settlement
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.verification.evidence_directory import get_evidence_path, has_evidence
from swarmpipe.worker.replica import Replica
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.trust_cases import start_case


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


def test_dispute_survives_a_restart_of_the_lab_during_the_settlement(tmp_path):
    with start_case(tmp_path, "zero_update", {"probation_audit_rate": 0.02}, start_s=5.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)
        world.kill_machine(*world.referees, is_silent=False)
        case.wait_for_steps(8)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        world.kill_machine(*world.coordinators, is_silent=False)
        for machine in world.coordinators + world.referees:
            world.start_machine(machine)
        wait_for_entry(case, "RunFinished")
    assert check_run(tmp_path) == []
    assert case.sum_credit(case.list_cheater_ids()) == 0


def test_dispute_waits_for_a_referee_that_is_cut_off_from_all_workers(tmp_path):
    settings = {"probation_audit_rate": 0.0, "audit_rate": 1e-9}
    with start_case(tmp_path, "zero_update", settings, start_s=7.0) as case:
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
    assert list(case.state.flags) == case.list_cheater_ids() and not case.list_events("audit_unverified")


def end_training_with_open_checks(case, monkeypatch):
    """The referee copies the last step. From then on, it gets every check."""
    case.oracle.listeners.remove(case.boundary.check_entry)
    case.wait_for_steps(1)
    with mock.patch.object(CheckTable, "assign_checks"):
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        case.wait_until(lambda: case.state.is_step_evaluated, lambda: "the last evaluation")
    monkeypatch.setattr(CheckTable, "_needs_referee", lambda *_: True)
    assert case.state.ledger.audited_ids


def delay_evidence(monkeypatch, get_delay_s):
    """get_delay_s receives the subject's node id."""
    handle_fetch = Replica.handle_fetch

    async def handle_slowly(replica, connection, request):
        if request.is_bulk and connection.peer.role == "referee" and replica.evidence.get(request.root):
            await asyncio.sleep(get_delay_s(replica.context.node_id))
        return await handle_fetch(replica, connection, request)

    monkeypatch.setattr(Replica, "handle_fetch", handle_slowly)


def count_void_credit(case):
    return sum(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes)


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
    assert count_void_credit(case) == 0 and check_run(tmp_path) == []


def test_slow_upload_holds_no_replay_slot_and_outlasts_the_settlement_deadline(tmp_path, monkeypatch):
    slow_ids = []
    delay_evidence(monkeypatch, lambda node_id: 14.0 * (node_id in slow_ids))
    monkeypatch.setattr(verdicts, "MAX_REPLAYED_PARAMETERS", 1)
    monkeypatch.setattr(subjects, "MIN_UPLOAD_BYTES_PER_S", 1)  # The minimal model's evidence has a few kilobytes.
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        end_training_with_open_checks(case, monkeypatch)
        slow_ids += list_audited_ids(case)[:1]
        start_time = case.world.scheduler.now
        case.wait_until(lambda: list_audited_ids(case) == slow_ids, lambda: "the other checks", 10.0)
        case.wait_until(lambda: case.oracle.entry_counts["RunFinished"], lambda: "the end of the run", 600.0)
        assert case.world.scheduler.now > start_time + 75
    assert count_void_credit(case) == 0 and check_run(tmp_path) == []


def test_operator_can_end_a_settlement_without_any_worker(tmp_path, monkeypatch):
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        end_training_with_open_checks(case, monkeypatch)
        for machine in case.world.workers:
            case.world.kill_machine(machine, is_silent=False)
        audited_ids = list_audited_ids(case)
        case.operate_run(FinishRequested(is_forced=True))
        wait_for_entry(case, "RunFinished")
    assert list(filter(case.state.ledger.get_unverified_credit, case.state.nodes)) == audited_ids
    archive_path = case.world.coordinators[0].directory / ARCHIVE_FILE_NAME
    (warning,) = examine_settlement(RunLocation("lab", None, [archive_path], []), []).warnings
    assert f"credits of {len(audited_ids)} nodes" in warning


def test_operator_can_end_a_settlement_whose_last_step_no_referee_can_copy(tmp_path):
    with start_case(tmp_path, "zero_update", {"probation_audit_rate": 0.02}, probability=0.0) as case:
        case.oracle.listeners.remove(case.boundary.check_entry)
        case.wait_for_steps(4)
        case.world.kill_machine(*case.world.referees, is_silent=False)
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        case.wait_until(lambda: case.state.nodes.keys() - list_audited_ids(case), lambda: "a passed last update")
        for machine in case.world.workers:
            case.world.kill_machine(machine, is_silent=False)
        assert "that step only on the workers" in case.state.describe_stop()
        unaudited_ids = case.state.nodes.keys() - list_audited_ids(case)
        assert unaudited_ids
        case.operate_run(FinishRequested(is_forced=True))
        wait_for_entry(case, "RunFinished")
    credits = [case.state.ledger.get_credit(node_id) for node_id in unaudited_ids]
    assert any(credit.final for credit in credits) and not any(credit.pending or credit.void for credit in credits)


def store_flag(case, referee, node_id):
    flag = Flag(node_id, "its update differs from the replay", b"evidence", case.state.entry_count)
    (path := get_evidence_path(referee.directory, node_id)).parent.mkdir(exist_ok=True)
    path.with_suffix(".flag").write_bytes(encode(flag))


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_finish_waits_for_a_stored_flag_after_a_crash_of_the_whole_lab(tmp_path, monkeypatch, coordinator_count):
    """Three coordinators restart and settle without the referee. A single one needs it to confirm the log."""
    cheaters = [CheaterGroup(strategy="zero_update", stage=1, probability=0.0)]
    with start_copy_case(tmp_path, 4, 1, cheaters, coordinator_count, audit_rate=1.0) as case:
        world, (referee,), (node_id,) = case.world, case.world.referees, case.list_cheater_ids()
        case.oracle.listeners.append(case.boundary.check_entry)  # end_training_with_open_checks removes it.
        with monkeypatch.context() as patch:
            end_training_with_open_checks(case, patch)
        assert case.sum_credit([node_id])
        for machine in (referee, *world.coordinators):
            world.kill_machine(machine, is_silent=False)
        case.restart_machines(world.coordinators)
        store_flag(case, referee, node_id)
        if coordinator_count > 1:
            case.wait_until(lambda: len(case.state.settled_stages) == 2, lambda: "the audits of peers")
        case.advance_time(10)
        world.start_machine(referee)
        wait_for_entry(case, "RunFinished")
    assert case.sum_credit([node_id]) == 0


def test_finish_waits_for_a_referee_that_is_down_with_a_stored_flag(tmp_path, monkeypatch):
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        world, (referee,), (node_id,) = case.world, case.world.referees, case.list_cheater_ids()
        with monkeypatch.context() as patch:
            end_training_with_open_checks(case, patch)
        (coordinator,) = world.coordinators
        world.kill_machine(coordinator, is_silent=False)
        world.start_machine(coordinator)
        case.wait_until(lambda: coordinator.event_counts["caught_up"] == 2, lambda: "the referee's confirmation")
        world.kill_machine(referee, is_silent=False)
        store_flag(case, referee, node_id)
        case.wait_until(lambda: len(case.state.settled_stages) == 2, lambda: "the audits of peers")
        world.scheduler.run_until(world.scheduler.now + 10)
        world.start_machine(referee)
        wait_for_entry(case, "RunFinished")
    assert case.sum_credit([node_id]) == 0


def test_evidence_of_a_flag_that_the_log_lacks_is_not_pruned(tmp_path, monkeypatch):
    commit_flag, lost_flags = verdicts.VerdictService._commit_flag, []

    async def commit_all_but_first(service, flag):
        lost_flags.append(flag)
        if flag != lost_flags[0]:
            await commit_flag(service, flag)

    monkeypatch.setattr(verdicts.VerdictService, "_commit_flag", commit_all_but_first)
    monkeypatch.setattr(storage, "MAX_OLD_EVIDENCE_BYTES", 0)
    with start_case(tmp_path, "random_update", {"audit_rate": 1.0}, replica_count=5, count=2) as case:
        directory = case.world.referees[0].directory
        (old_path := get_evidence_path(directory, 999)).write_bytes(b"old")
        case.wait_for_flag()
        case.wait_until(lambda: not old_path.exists(), lambda: "the deletion of old evidence", 10.0)
    assert has_evidence(directory, lost_flags[0])
