"""Open bugs of a restore whose latest weights or log entries have no surviving copy."""

import shutil

import pytest

from swarmpipe.runlog.entries import TrainingEnded
from tests.cli.commands import capture_command
from tests.compatibility.archives import extract_archive
from tests.ledger.paying_lab import PayingLab
from tests.ledger.test_restored_payouts import pay_after_escrow
from tests.ledger.test_restored_weights import TrainingLab


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="ops-5: the ended run's last step has no copy")
def test_run_that_is_restored_during_the_settlement_without_its_last_step_has_a_backup(tmp_path):
    with TrainingLab(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as lab:
        for _ in range(2):
            lab.save_step()
        backup_path = lab.write_backup()
        lab.save_step()
        lab.append_entry(TrainingEnded())
        shutil.rmtree(lab.directory / "referee")
        lab.restore_backup(backup_path, "--log", lab.coordinator_directory)
        lab.finish_run()
        shutil.rmtree(lab.directory / "admin")
        exit_status, _, errors = capture_command(
            "admin", "backup", lab.directory, "--output-directory", tmp_path / "final"
        )
    assert exit_status == 0, errors


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="lab-1: an old image of the only log passes as --log")
def test_restore_with_an_old_image_of_the_log_pays_no_credit_twice(tmp_path):
    with PayingLab(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as lab:
        lab.save_work(hop_count=2)
        backup_path = lab.write_backup()
        lab.save_step()
        image = {path: path.read_bytes() for path in lab.coordinator_directory.glob("archive.sqlite*")}
        pay_after_escrow(lab)
        lab.archive.close()
        for path, content in image.items():
            path.write_bytes(content)
        lab.restore_backup(backup_path, "--log", lab.coordinator_directory)
        pay_after_escrow(lab)
    assert lab.payouts[100] == 2
