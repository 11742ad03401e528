"""A restore takes the run's keys, weights and key generations from the backup's log."""

import math
import shutil

from swarmpipe.operations.keys import write_new_key
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.transport.certificates import Credentials
from tests.cli.commands import get_error, run_command
from tests.ledger.paying_lab import SETTINGS, PayingLab


def test_no_retirement_in_the_log_applies_to_the_keys_of_a_restored_lab(lab):
    lab.append_entry(entries.KeysRetired(FIRST_COORDINATOR_ID, generation := 1 << 50))
    for _ in range(2):
        lab.restore_backup(lab.write_backup())
        lab.save_step()
        assert Credentials.load(lab.coordinator_directory).peer.generation >= generation
    write_new_key(lab.coordinator_directory, "coordinator-0", lab.root / "key")
    first_generation = LabDirectory.open(lab.coordinator_directory).description.first_key_generation
    assert Credentials.load(lab.root / "key").peer.generation > first_generation >= generation


def test_restore_opens_no_initial_weights(tmp_path, small_dataset, monkeypatch):
    monkeypatch.setitem(SETTINGS, "initial_weights", str(tmp_path / "deleted"))
    with PayingLab(tmp_path, small_dataset) as lab:
        lab.save_step()
        lab.run_path.write_text(lab.run_path.read_text() + '\ninitial_weights = "./deleted"')
        assert "the weights of step 1" in lab.restore_backup(lab.write_backup())


def test_infinite_value_is_refused_in_a_file_and_restored_from_a_log(lab):
    lab.append_entry(entries.SettingsChanged({"total_seconds": math.inf}))
    lab.run_path.write_text(lab.run_path.read_text() + "\ntotal_seconds = inf")
    assert "total_seconds=inf must be finite" in get_error("init", lab.run_path)
    lab.restore_backup(lab.write_backup())
    assert LabDirectory.open(lab.coordinator_directory) and lab.state.config.optimizer.total_seconds == math.inf


def test_run_that_is_paused_at_total_steps_is_restored(lab):
    lab.append_entry(entries.PauseChanged(True))
    lab.append_entry(entries.SettingsChanged({"total_steps": 5, "warmup_steps": 1}))
    lab.restore_backup(lab.write_backup())
    assert lab.state.rollback.step == 5 and lab.state.is_paused


def test_export_of_a_skipped_step_is_refused(lab):
    lab.restore_backup(lab.write_backup())
    lab.save_step()
    shutil.rmtree(lab.directory / "admin")
    message = get_error("export", lab.directory, "--step", 6, "--output-directory", lab.root / "model")
    assert message == f"step 6 was skipped by a restore; the next saved step is {lab.state.step}"
    assert "step 5" in run_command("export", lab.directory, "--step", 5, "--output-directory", lab.root / "model")
