"""`admin backup` of a stopped lab, and what the log makes of a running one."""

import asyncio
import contextlib
import os
import shutil

import pytest
from safetensors.numpy import load_file

from swarmpipe.dashboard.alerts import _iterate_backup_alerts
from swarmpipe.operations import backup
from swarmpipe.replication.stored_steps import StepFile
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runlog.state import PIN_STEPS
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.blobs import put_file
from tests.cli.commands import get_error, run_command
from tests.cli.stored_lab import StoredLab, read_state, use_store
from tests.ledger.run_log import RunLog


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).save_work()
        yield lab


def list_steps(location):
    return sorted({int(key.split("/")[2]) for key in use_store(location, lambda store: store.list_keys("steps/"))})


def delete_step(lab, step):
    async def delete_keys(store):
        for key in await store.list_keys("steps/"):
            if int(key.split("/")[2]) == step:
                await store.delete(key)

    use_store(lab.coordinators[0], delete_keys)


def test_repeated_backup_writes_only_new_objects(lab):
    def read_inodes():
        return {path: path.stat().st_ino for path in lab.backup.glob("store/objects/[lrs]*/**/*") if path.is_file()}

    assert "step 1" in lab.back_up()
    earlier_inodes = read_inodes()
    lab.save_work()
    assert "step 2" in lab.back_up()
    assert earlier_inodes.items() < read_inodes().items()
    assert run_command("ledger", "export", lab.backup) == run_command("ledger", "export", lab.coordinators[0])
    run_command("export", lab.backup, "--output-directory", lab.root / "model")
    assert (load_file(lab.root / "model/model-00002-of-00002.safetensors")["lm_head.weight"] == 2).all()
    assert not [path for path in lab.backup.rglob("*") if path.suffix in (".key", ".secret")]


def test_backup_deletes_only_what_the_log_has_released(lab):
    lab.save_work()
    lab.save_work()
    lab.back_up()
    lab.append_entry(entries.ObjectsReleased([[(0, 0), (2, 2), (3, 3)]] * 2, []))
    delete_step(lab, 1)
    delete_step(lab, 2)  # a loss
    lab.back_up()
    assert list_steps(lab.backup) == [0, 2, 3]


def test_released_snapshot_stays_while_it_replaces_a_lost_one(lab):
    async def put_updates(store):
        for stage_index in range(2):
            (summary,) = read_summaries(lab.archive, stage_index, range(2, 3))
            await put_file(store, StepFile.for_update(stage_index, summary).name, [b"update"])

    lab.back_up()
    lab.save_work()
    lab.save_work()
    lab.append_entry(entries.ObjectsReleased([[(2, 2), (3, 3)]] * 2, []))
    lab.write_stores()
    for step in range(3):
        delete_step(lab, step)
    use_store(lab.coordinators[0], put_updates)
    assert "Warning" not in lab.back_up()
    assert list_steps(lab.backup) == [1, 2, 3]


@pytest.mark.parametrize("name", ["copy_log", "put_manifest"])
def test_interrupted_backup_leaves_the_previous_one(lab, monkeypatch, name):
    async def fail(*_):
        raise UnavailableError("interrupted")

    lab.back_up()
    lab.save_work()
    lab.write_stores()
    with monkeypatch.context() as patch:
        patch.setattr(backup, name, fail)
        assert "interrupted" in get_error("admin", "backup", lab.lab, "--output-directory", lab.backup)
    image = shutil.copytree(lab.lab, lab.root / "image")
    run_command(*lab.get_restore_command("--outdated", "--yes"))
    assert read_state(lab.root / "new").step == 1
    assert "step 2" in run_command("admin", "backup", image, "--output-directory", lab.backup)


def test_release_during_the_copy_fails_the_backup(lab, monkeypatch):
    async def copy_objects(*arguments):
        lab.append_entry(entries.ObjectsReleased([[(1, 1)]] * 2, []))
        await asyncio.to_thread(lab.write_stores)
        return await original(*arguments)

    lab.write_stores()
    original = backup.copy_objects
    monkeypatch.setattr(backup, "copy_objects", copy_objects)
    assert "released objects" in get_error("admin", "backup", lab.lab, "--output-directory", lab.backup)
    assert "has not finished" in get_error(*lab.get_restore_command("--yes"))


def test_backup_without_the_latest_step_fails(lab):
    lab.write_stores()
    for path in lab.coordinators[0].glob("store/objects/steps/001/0000000001/*/*"):
        path.write_bytes(b"")
    assert "no intact copy" in get_error("admin", "backup", lab.lab, "--output-directory", lab.backup)


def test_other_content_at_the_destination_is_refused(lab):
    def get_backup_error(source, destination):
        return get_error("admin", "backup", source, "--output-directory", destination)

    lab.write_stores()
    earlier = shutil.copytree(lab.coordinators[0], lab.root / "earlier")
    lab.save_work()
    lab.back_up()
    assert "of later or other steps" in get_backup_error(earlier, lab.backup)
    assert "neither empty nor a backup" in get_backup_error(lab.lab, earlier)
    assert "neither empty nor a backup" in get_backup_error(lab.lab, lab.root)
    assert "s3://BUCKET/PREFIX" in get_backup_error(lab.lab, "gs://bucket/prefix")
    assert read_state(lab.backup).step == 2 and not os.path.exists("gs:")


def test_backup_without_write_access_opens_unchanged(lab, monkeypatch):
    lab.back_up()
    paths = set(lab.backup.rglob("*"))
    monkeypatch.setattr(os, "access", lambda path, mode: False)  # permissions do not restrict root
    assert "step 1" in run_command("export", lab.backup, "--output-directory", lab.root / "model")
    assert set(lab.backup.rglob("*")) == paths


def test_pin_ends_with_its_backup_or_expires(tmp_path):
    log = RunLog(tmp_path, ["a"])
    for backup_id in (b"killed", b"finished"):
        log.append_entry(entries.BackupStarted(backup_id))
    log.append_entry(entries.BackupFinished(b"finished", 0, 0.0, 1.0))
    assert log.state.backups.is_pinned(PIN_STEPS - 1) and not log.state.backups.is_pinned(PIN_STEPS)
    log.append_entry(entries.BackupFinished(b"killed", 0, 0.0, 1.0))
    assert not log.state.backups.is_pinned(0)


def test_alert_names_the_training_time_that_no_backup_has(tmp_path):
    def list_summaries():
        return [alert.summary for alert in _iterate_backup_alerts(log.state)]

    log = RunLog(tmp_path, ["a"])  # It saves one step a day.
    log.save_step()
    log.save_step()
    assert list_summaries() == []
    log.save_step()
    assert list_summaries()[0].startswith("No backup has")
    log.append_entry(entries.BackupFinished(b"", 3, log.state.last_saved.unix_time, 3600.0))
    assert list_summaries() == []
    log.save_step()
    assert list_summaries()[0].startswith("The latest backup has step 3")
