"""No credit is payable in two labs, and no step number has two contents."""

import asyncio
import shutil
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.ledger.unverified import list_unverified_rows
from swarmpipe.operations import former_lab
from swarmpipe.operations.former_lab import check_not_replaced
from swarmpipe.operations.lab_processes import run_coordinator
from swarmpipe.replication.retention import list_contestable_flags
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import lock_directory
from swarmpipe.transport.certificates import list_fingerprints
from swarmpipe.transport.endpoint import Endpoint
from tests.cli.commands import get_error, run_command
from tests.ledger.paying_lab import NODE_IDS
from tests.ledger.run_log import complete_check

EARNED_CREDIT = dict.fromkeys(NODE_IDS, 4)


def pay_after_escrow(lab):
    for _ in range(4):
        lab.save_step()
    lab.compensate_all()
    lab.save_step()
    assert lab.pay_period(lab.state.step)


def lose_lab(lab):
    shutil.rmtree(lab.coordinator_directory)


def test_backup_below_the_origin_is_no_surviving_log(lab):
    backup = lab.write_backup(lab.directory / "backups/first")
    pay_after_escrow(lab)
    lose_lab(lab)
    assert "holds no log that continues" in get_error(*lab.get_restore_command(backup, "--log", lab.directory))
    assert "credit is void" in lab.restore_backup(backup)
    pay_after_escrow(lab)
    assert lab.payouts == EARNED_CREDIT
    assert [(row.unverified, row.uncertain) for row in list_unverified_rows(lab.state)] == [(2, 2)] * 4


def test_later_backup_below_the_origin_supplies_its_flags(lab):
    backup = lab.write_backup(lab.directory / "backups/first")
    lab.flag_node(100)
    lab.write_backup(lab.directory / "backups/second")
    lose_lab(lab)
    assert "credit is void" in lab.restore_backup(backup) and list(lab.state.flags) == [100]


def test_outdated_log_in_the_origin_covers_no_payout(lab):
    backup, first_directory = lab.write_backup(), lab.directory
    shutil.copytree(lab.coordinator_directory, lab.root / "outdated")
    pay_after_escrow(lab)
    lose_lab(lab)
    shutil.move(lab.root / "outdated", first_directory / "coordinator-0")
    lab.restore_backup(backup)
    pay_after_escrow(lab)
    assert lab.payouts == EARNED_CREDIT


def test_second_restore_needs_the_log_of_the_first(lab):
    backup, other_backup, first_directory = lab.write_backup(), lab.write_backup(), lab.directory
    lab.restore_backup(backup, "--log", first_directory)
    pay_after_escrow(lab)
    for path in (backup, other_backup):
        assert f"already restored to {lab.directory}" in get_error(
            *lab.get_restore_command(path, "--log", first_directory)
        )
    lab.restore_backup(backup, "--log", lab.directory)
    pay_after_escrow(lab)
    restored_step = lab.state.restored_step
    assert "also restored to" in lab.restore_backup(backup)
    assert lab.state.restored_step > restored_step
    pay_after_escrow(lab)
    assert lab.payouts == EARNED_CREDIT


def test_skipped_step_numbers_shorten_no_escrow_or_suspension(lab):
    lab.flag_node(100)
    lab.save_step()
    lab.restore_backup(lab.write_backup(), "--log", lab.directory)
    lab.save_step()
    assert lab.get_amounts(101) == (2, 2, 0) and lab.state.is_suspended(100) and list_contestable_flags(lab.state)
    lab.save_step()
    assert lab.get_amounts(101) == (4, 0, 0) and not lab.state.is_suspended(100)


def test_overturn_in_each_lab_pays_once(lab):
    lab.flag_node(100)
    backup = lab.write_backup()
    lab.overturn_flag(100)
    pay_after_escrow(lab)
    lose_lab(lab)
    lab.restore_backup(backup)
    lab.overturn_flag(100)
    pay_after_escrow(lab)
    assert lab.payouts == EARNED_CREDIT and list_unverified_rows(lab.state)[0].uncertain == 2


@pytest.mark.parametrize("is_paid_by_old_lab", [False, True])
@pytest.mark.parametrize("is_decided_before_backup", [False, True])
def test_compensation_is_paid_at_most_once(lab, is_decided_before_backup, is_paid_by_old_lab):
    lab.save_step(checks=complete_check(101, 2, "unverified"))
    if is_decided_before_backup:
        lab.compensate_all()
    backup = lab.write_backup()
    pay_after_escrow(lab) if is_paid_by_old_lab else lab.pay_period(6)
    lose_lab(lab)
    lab.restore_backup(backup)
    pay_after_escrow(lab)
    assert lab.payouts[101] == (4 if is_decided_before_backup or is_paid_by_old_lab else 2)
    assert list_unverified_rows(lab.state)[1].uncertain == (0 if is_decided_before_backup else 2)


def patch_run_location(lab, monkeypatch):
    """Make `admin compensate` append its entries to the lab's archive, since no coordinator runs."""
    live = SimpleNamespace(execute=lambda commit: lab.append_entry(commit.keywords["entry"]))
    location = SimpleNamespace(require_live=lambda: live, open_archive=lambda: lab.archive)
    monkeypatch.setattr("swarmpipe.cli.ledger.get_run_location", lambda _: location)


@pytest.mark.parametrize("options", [("--all", "--skip-review"), ("--node", 101), ("--account", "b")])
def test_compensation_of_all_nodes_omits_those_that_need_a_review(lab, options, monkeypatch):
    opened, closed = complete_check(101, 2, "unverified")
    lab.save_step(checks=[*complete_check(100, 2, "unverified"), opened, replace(closed, needs_review=True)])
    patch_run_location(lab, monkeypatch)
    command = "admin", "compensate", lab.directory, "--reason", "outage"
    assert "1 nodes are flagged, or were disputed" in run_command(*command, "--all")
    assert [lab.state.ledger.get_balance(node_id).compensation for node_id in (100, 101)] == [2, 0]
    assert "Recorded 2 credits for 1 nodes" in run_command(*command, *options)
    assert lab.state.ledger.get_balance(101).compensation == 2


@pytest.mark.parametrize("outcome", ["unverified", "expired"])
def test_compensation_that_the_lost_lab_may_have_paid_needs_a_confirmation(lab, outcome, monkeypatch):
    lab.save_step(checks=complete_check(101, 2, outcome))
    lab.restore_backup(lab.write_backup())
    assert [(row.node_id, row.uncertain) for row in list_unverified_rows(lab.state)][1] == (101, 2)
    patch_run_location(lab, monkeypatch)
    command = "admin", "compensate", lab.directory, "--node", 101, "--reason", "appeal"
    assert "may have paid 2 credits" in get_error(*command)
    assert "Recorded 2 credits" in run_command(*command, "--include-uncertain")
    assert not any(row.uncertain for row in list_unverified_rows(lab.state) if row.node_id == 101)


@pytest.mark.parametrize("is_compensated", [False, True])
def test_date_that_the_lost_lab_may_have_placed_before_a_compensation_is_refused(lab, is_compensated):
    lab.save_step(checks=complete_check(101, 2, "unverified"))
    if is_compensated:
        lab.compensate_all()
    backup, date = lab.write_backup(), datetime.now(UTC).isoformat()
    lab.save_step()
    rows = lab.export_rows("--before", date)
    lose_lab(lab)
    lab.restore_backup(backup)
    lab.save_step()
    assert lab.export_rows("--before", date) == (None if is_compensated else rows)
    if is_compensated:
        assert "--from-step 7 includes them" in get_error(
            "ledger", "export", lab.coordinator_directory, "--since", date
        )
        assert sum(row["compensation"] for row in lab.export_rows("--from-step", 7)) == 2


@pytest.mark.parametrize("has_log", [False, True])
def test_settlement_is_restored_without_a_further_step(lab, has_log):
    lab.append_entry(entries.FinishRequested())
    lab.save_work()
    lab.append_entry(entries.TrainingEnded())
    lab.restore_backup(lab.write_backup(), *["--log", lab.directory] * has_log)
    assert lab.state.rollback is None
    lab.finish_run()
    lab.pay_finished_run()
    assert lab.payouts == lab.sum_owed_credit() == dict.fromkeys(NODE_IDS, 6 if has_log else 2)
    assert "the run finished" in get_error(*lab.get_restore_command(lab.write_backup()))


def test_restore_is_refused_while_a_coordinator_holds_its_directory(lab):
    command = lab.get_restore_command(lab.write_backup())
    with lock_directory(lab.coordinator_directory):
        assert "stop every coordinator" in get_error(*command)
    assert not command[-1].exists()


def get_error_beside_coordinator(directory, port, command):
    async def restore_beside_coordinator():
        endpoint = Endpoint(LabDirectory.open(directory).credentials)
        await endpoint.listen("127.0.0.1", port)
        try:
            return await asyncio.to_thread(get_error, *command)
        finally:
            await endpoint.close()

    return asyncio.run(restore_beside_coordinator())


def test_restore_is_refused_while_a_coordinator_answers_elsewhere(lab):
    command = lab.get_restore_command(lab.write_backup())
    directory = shutil.move(lab.coordinator_directory, lab.root / "other-machine")
    assert f"answers at 127.0.0.1:{lab.port}" in get_error_beside_coordinator(directory, lab.port, command)


def test_replaced_coordinator_does_not_start_until_the_new_directory_is_copied_over_it(lab):
    directory = lab.coordinator_directory
    lab.restore_backup(lab.write_backup())
    with pytest.raises(UserError, match="has replaced the lab"):
        check_not_replaced(LabDirectory.open(directory))
    shutil.copytree(lab.coordinator_directory, directory, dirs_exist_ok=True)
    check_not_replaced(LabDirectory.open(directory))


def test_penalty_outlasts_a_restore(lab):
    penalty = entries.Penalty(100, "proven", ("wire",), 0, lab.state.step + 16, 104)
    lab.append_entry(entries.AuditsRecorded(0, entries.AuditOutcomes(penalties=[penalty]), False))
    lab.restore_backup(lab.write_backup(), "--log", lab.directory)
    lab.save_step()
    assert lab.state.penalties.is_barred(100, "a", "wire", lab.state.step)
    for _ in range(14):
        lab.save_step()
    assert all(lab.state.penalties.is_barred(node_id, "a", "wire", lab.state.step) for node_id in (100, 104))
    lab.save_step()
    assert not any(lab.state.penalties.is_barred(node_id, "a", "wire", lab.state.step) for node_id in (100, 104))


@pytest.mark.parametrize("fault", ["damaged", "deleted", "empty"])
def test_older_copy_does_not_replace_the_coordinator_log_of_a_named_lab(lab, fault):
    backup = lab.write_backup()
    shutil.copy(backup / "archive.sqlite", lab.directory / "referee")
    pay_after_escrow(lab)
    lab.archive.close()
    for path in lab.coordinator_directory.glob("archive.sqlite*"):
        path.unlink()
    path = lab.coordinator_directory / "archive.sqlite"
    if fault == "empty":
        Archive(path).close()
    elif fault == "damaged":
        path.write_bytes(bytes(512))
    error = get_error(*lab.get_restore_command(backup, "--log", lab.directory))
    assert (
        f"{path} is missing, unreadable or older than the backup" in error
        and f"--log {lab.directory / 'referee'}" in error
    )
    lab.restore_backup(backup)
    pay_after_escrow(lab)
    assert lab.payouts == EARNED_CREDIT


def copy_log_to_admin(lab):
    lab.save_step()
    for path in lab.coordinator_directory.glob("archive.sqlite*"):
        shutil.copy(path, lab.directory / "admin" / path.name.replace("archive", "log-cache"))
    return lab.directory / "admin"


@pytest.mark.parametrize("has_key", [False, True])
def test_second_restore_keeps_the_invites_of_the_first_or_reports_their_loss(lab, has_key):
    lab.restore_backup(backup := lab.write_backup())
    admin_directory = copy_log_to_admin(lab)
    fingerprint = LabDirectory.open(lab.coordinator_directory).load_authority().fingerprint
    if not has_key:
        shutil.rmtree(lab.coordinator_directory)
    output = lab.restore_backup(backup, "--log", admin_directory)
    fingerprints = list_fingerprints(LabDirectory.open(lab.coordinator_directory).credentials.authority_pem)
    assert (fingerprint in fingerprints) == ("stay valid" in output) == has_key and len(fingerprints) == 2 + has_key


def test_second_restore_is_refused_while_the_first_answers_at_a_new_address(lab):
    backup, port = lab.write_backup(), lab.port + 8
    lab.run_path.write_text(lab.run_path.read_text().replace(f":{lab.port}", f":{port}"))
    lab.restore_backup(backup)
    command = lab.get_restore_command(backup, "--log", copy_log_to_admin(lab))
    assert f"answers at 127.0.0.1:{port}" in get_error_beside_coordinator(lab.coordinator_directory, port, command)


def test_restored_run_without_workers_is_settled_by_a_forced_finish(lab):
    lab.restore_backup(lab.write_backup(), "--log", lab.directory)
    assert "admin finish --force" in find_operator_rejection(lab.state, entries.FinishRequested(), False)
    request = entries.FinishRequested(is_forced=True)
    assert not find_operator_rejection(lab.state, request, False)
    lab.append_entry(request)
    for _ in range(2):
        lab.append_entry(Leader(lab.state, {}, 0.0).propose_entry(0.0, 0.0)[0])
    assert (lab.state.phase, lab.state.rollback) == ("finished", None)
    lab.pay_finished_run()
    assert lab.payouts == EARNED_CREDIT


@pytest.mark.parametrize("has_log", [False, True])
def test_restore_reports_the_loss_of_later_invites(lab, has_log):
    output = lab.restore_backup(backup := lab.write_backup(), *["--log", backup] * has_log)
    assert "Invites, admissions, flags and revocations that" in output


def test_date_after_the_last_step_is_refused_if_a_restored_lab_finished_without_a_step(lab):
    backup, date = lab.write_backup(), datetime.now(UTC).isoformat()
    lose_lab(lab)
    lab.restore_backup(backup)
    lab.append_entry(entries.CreditCompensated(EARNED_CREDIT, "restore", datetime.now(UTC).timestamp()))
    lab.finish_run()
    assert "--from-step 6 includes them" in get_error("ledger", "export", lab.coordinator_directory, "--since", date)
    assert sum(row["compensation"] for row in lab.export_rows("--from-step", 6)) == sum(EARNED_CREDIT.values())


def test_restore_refuses_to_lose_final_credit_that_another_log_has(lab):
    backup = lab.write_backup()
    for _ in range(4):
        lab.save_step()
    assert "or final credit that would be lost" in get_error(*lab.get_restore_command(backup, "--log", backup))
    lab.restore_backup(backup, "--log", backup, "--yes")


def test_restore_refuses_to_lose_a_revocation_that_another_log_has(lab):
    backup = lab.write_backup()
    lab.append_entry(entries.InviteRevoked(b"invite"))
    assert "revocations" in get_error(*lab.get_restore_command(backup, "--log", backup))


@pytest.mark.parametrize("is_running", [False, True])
def test_unmarked_coordinator_exits_once_the_restored_lab_answers(lab, monkeypatch, is_running):
    monkeypatch.setattr(former_lab, "SUCCESSOR_POLL_INTERVAL_S", 0.0)
    monkeypatch.setattr(former_lab, "PROBE_TIMEOUT_S", 60.0)
    backup = lab.write_backup()
    former = LabDirectory.open(shutil.copytree(lab.coordinator_directory, lab.root / "other-machine"))
    lab.restore_backup(backup)
    check_not_replaced(former)

    async def run_beside(credentials, coroutine):
        endpoint = Endpoint(credentials)
        await endpoint.listen("127.0.0.1", lab.port)
        try:
            await coroutine
        finally:
            await endpoint.close()

    asyncio.run(run_beside(former.credentials, former_lab.check_no_successor(former)))
    task = former_lab.watch_successors(former) if is_running else run_coordinator(former.path, None, None, None, None)
    with pytest.raises(UserError, match="the restored lab answers"):
        asyncio.run(run_beside(LabDirectory.open(lab.coordinator_directory).credentials, task))
    with pytest.raises(UserError, match="has replaced the lab"):
        check_not_replaced(former)


@pytest.mark.parametrize("entry", [entries.KeysRetired(1, 1), entries.LearningRateChanged(0.001)])
def test_restore_refuses_to_lose_a_command_that_only_the_admin_directory_has(lab, entry):
    backup = lab.write_backup()
    (backup / "origin").write_text(str(lab.coordinator_directory))  # as after `admin backup` of one node's directory
    lab.append_entry(entry)
    (admin_directory := lab.coordinator_directory.with_name("admin")).mkdir()
    for path in lab.coordinator_directory.glob("archive.sqlite*"):
        shutil.copy(path, admin_directory / path.name.replace("archive", "log-cache"))
    shutil.rmtree(lab.coordinator_directory)
    assert "log-cache.sqlite continues" in get_error(*lab.get_restore_command(backup, "--log", backup))
