"""Open bugs of the store's repair, and of the verification of a backup."""

import contextlib
import errno

import pytest

from swarmpipe.operations import backup
from swarmpipe.runlog.entries import SettingsChanged
from swarmpipe.runtime.errors import UserError
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.messages import Cursor
from swarmpipe.testbed.simulation.nodes import operate_run
from tests.cli.conftest import dataset  # noqa: F401
from tests.cli.test_backup_faults import lab  # noqa: F401
from tests.known_bugs.marks import mark_open, require_setup
from tests.store.test_damaged_directories import create_directory, edit_index, open_directory
from tests.testbed.copy_cases import flip_last_bit, start_copy_case
from tests.testbed.test_store_repair import NO_AUDITS, directories, is_intact  # noqa: F401


@pytest.mark.known_bug
@mark_open("no referee or worker keeps an update for more than two snapshot intervals")
def test_lone_store_repairs_an_old_update_without_a_backup(tmp_path, directories):  # noqa: F811
    with start_copy_case(tmp_path, snapshot_steps=4, **NO_AUDITS) as case:
        case.wait_for_steps(20)
        case.pause_run()
        keys = directories[0].list_keys("steps/000/0000000002/update", "")
        require_setup(keys, "the update of step 2")
        flip_last_bit(directories[0].get_object_path(keys[0]))
        directories[0].read_object(keys[0], 1 << 30)  # like the scrub
        case.advance_time(30.0)
    assert is_intact(directories[0], keys[0])


@mark_open("each repetition reads one of SHARD_COUNT shards")
def test_large_backup_repairs_all_damage_to_an_older_step_at_once(lab, monkeypatch):  # noqa: F811
    monkeypatch.setattr(backup, "MAX_UNSHARDED_OBJECT_COUNT", 0)
    lab.back_up()
    paths = list(lab.backup.glob("store/objects/steps/*/0000000000/*/*"))
    require_setup(paths, "the files of step 0")
    for path in paths:
        path.write_bytes(b"")
    assert lab.back_up().count("Repaired") == len(paths)


@pytest.mark.known_bug
@mark_open("a release needs a log entry, and the reserve for that is only free space")
def test_store_frees_itself_after_another_program_has_filled_its_disk(tmp_path, directories, monkeypatch):  # noqa: F811
    def refuse_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    with start_copy_case(tmp_path, retained_steps=64, **NO_AUDITS) as case:
        case.wait_for_steps(40)
        case.pause_run()
        keys = set(directories[0].list_keys("steps/", ""))
        monkeypatch.setattr(ObjectDirectory, "_write_file", refuse_write)
        case.world.scheduler.environment.create_task(operate_run(case.world, SettingsChanged({"retained_steps": 16})))
        case.advance_time(60.0)
        released_keys = keys.difference(directories[0].list_keys("steps/", ""))
    assert released_keys


@mark_open("only an opening rebuilds the index")
def test_index_that_is_damaged_while_it_is_open_ends_no_process(tmp_path):
    create_directory(tmp_path)
    changes = []
    with open_directory(tmp_path) as directory, contextlib.suppress(UserError):
        edit_index(tmp_path, "UPDATE changes SET version = 2 WHERE sequence = 1")
        changes, _ = directory.list_changes(Cursor())
    assert changes
