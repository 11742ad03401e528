"""Open bugs of a restore."""

import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.operations import backup
from swarmpipe.operations.former_lab import REPLACED_MARKER_NAME
from tests.compatibility.archives import extract_archive
from tests.ledger.paying_lab import PayingLab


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
