"""Open bugs of a restore and of payout dates."""

import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.operations import backup
from swarmpipe.operations.former_lab import REPLACED_MARKER_NAME
from swarmpipe.runlog import entries
from tests.cli.commands import run_command
from tests.compatibility.archives import extract_archive
from tests.ledger.paying_lab import PayingLab
from tests.ledger.run_log import START_TIME, RunLog


@pytest.fixture
def lab(tmp_path):
    with PayingLab(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as lab:
        lab.save_work()
        yield lab


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K6: a restore loses the flags that its log lacks")
def test_flag_after_the_backup_survives_the_loss_of_every_later_log(lab):
    path = lab.write_backup()
    lab.flag_node(100)
    shutil.rmtree(lab.coordinator_directory)
    lab.restore_backup(path)
    assert 100 in lab.state.flags


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K6: the skipped step numbers depend on a clock")
def test_restore_with_a_clock_that_is_behind_reuses_no_step_number(lab, monkeypatch):
    path, unix_time = lab.write_backup(), lab.state.last_saved.unix_time
    for _ in range(5):
        lab.save_step()
    lost_step = lab.state.step
    shutil.rmtree(lab.coordinator_directory)
    monkeypatch.setattr(backup, "time", SimpleNamespace(time=lambda: unix_time))
    lab.restore_backup(path)
    assert lab.state.next_step > lost_step


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="operator-6: an unreachable coordinator is not marked")
def test_old_coordinator_that_was_off_on_another_machine_does_not_start_after_a_restore(lab):
    path = lab.write_backup()
    directory = shutil.move(lab.coordinator_directory, lab.root / "other-machine")
    lab.restore_backup(path)
    assert (directory / REPLACED_MARKER_NAME).exists()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="core-4: skipped step numbers end penalties")
def test_penalty_outlasts_a_restore(lab):
    penalty = entries.Penalty(100, "proven", ("wire",), 0, lab.state.step + 16, 104)
    lab.append_entry(entries.AuditsRecorded(0, entries.AuditOutcomes(penalties=[penalty]), False))
    lab.restore_backup(lab.write_backup(), "--log", lab.directory)
    lab.save_step()
    assert lab.state.penalties.is_barred(100, "a", "wire", lab.state.step)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K31: an export from a directory cannot log its date")
def test_date_that_was_exported_from_a_directory_keeps_its_step_after_the_clock_is_corrected(tmp_path):
    log, command = RunLog(tmp_path, ["ada", "bob"], audit_rate=0.0), ["ledger", "export", tmp_path]
    for step in range(1, 4):
        log.save_step(log.create_work(100, [1]), unix_time=START_TIME + (step + 60 * (step == 3)) * 86400)
    expected = run_command(*command, "--before", "2026-02-01")
    while log.state.step < 50:
        log.save_step(log.create_work(100, [1]))
    assert run_command(*command, "--before", "2026-02-01") == expected
