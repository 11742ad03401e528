"""A directory that `admin replace-coordinator` has replaced is no part of the majority that a restore needs."""

import contextlib
import shutil

import pytest

from swarmpipe.operations.provisioning import KEY_EPOCH_SIZE, write_credentials
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.messages import Cursor
from swarmpipe.store.original import mark_original
from tests.cli.commands import get_error, run_command
from tests.cli.stored_lab import StoredLab


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack, coordinator_count=3)).save_work()
        lab.write_stores()
        yield lab


def create_replacement(lab, path):
    """Return a complete, original directory of coordinator 0, with a new key and another index."""
    coordinator = LabDirectory.open(lab.coordinators[0])
    shutil.copytree(coordinator.path, path, ignore=shutil.ignore_patterns("index.sqlite*"))
    write_credentials(coordinator, coordinator.credentials.peer.node_id, "coordinator", KEY_EPOCH_SIZE, path)
    with contextlib.closing(ObjectDirectory(path / "store")) as directory:
        directory.set_complete(True)
    mark_original(path / "store")
    return path


def copy_cursor(source, follower):
    """Record in follower that it has copied the first page of the changes of source."""
    with contextlib.closing(ObjectDirectory(source / "store")) as directory:
        _, cursor = directory.list_changes(Cursor())
    with contextlib.closing(ObjectDirectory(follower / "store")) as directory:
        directory.save_cursor(LabDirectory.open(source).credentials.peer.node_id, cursor)


def test_two_directories_of_one_coordinator_are_no_majority(lab):
    create_replacement(lab, lab.lab / "coordinator-0-new")
    shutil.rmtree(lab.coordinators[1]), shutil.rmtree(lab.coordinators[2])
    error = get_error(*lab.get_restore_command(source=lab.lab))
    assert "1 of its 3 directories" in error and f"{lab.coordinators[0] / 'store'} is incomplete or old" in error


def test_directory_whose_peer_has_followed_its_replacement_does_not_count(lab):
    copy_cursor(create_replacement(lab, lab.root / "replacement"), lab.coordinators[1])
    shutil.rmtree(lab.coordinators[2])
    assert "1 of its 3 directories" in get_error(*lab.get_restore_command(source=lab.lab))


def test_replacement_counts_beside_the_replaced_directory(lab):
    replacement = create_replacement(lab, lab.lab / "coordinator-0-new")
    copy_cursor(replacement, lab.coordinators[1]), copy_cursor(lab.coordinators[1], replacement)
    shutil.rmtree(lab.coordinators[2])
    output = run_command(*lab.get_restore_command(source=lab.lab))
    assert "with every entry" in output and "The old lab is fenced" in output


@pytest.mark.parametrize("old_name", ["coordinator-0.old", "coordinator-.old"])  # sorted after and before the copy
def test_copy_that_the_coordinator_has_moved_to_counts_beside_its_old_directory(lab, old_name):
    shutil.copytree(lab.coordinators[0].rename(lab.lab / old_name), moved := lab.coordinators[0])
    mark_original(moved / "store")
    with contextlib.closing(ObjectDirectory(moved / "store")) as directory:
        directory.write_object("later", 1, b"")
    copy_cursor(moved, lab.coordinators[1])
    shutil.rmtree(lab.coordinators[2])
    assert "with every entry" in run_command(*lab.get_restore_command(source=lab.lab))


def test_two_current_directories_with_one_key_are_no_majority(lab):
    mark_original(shutil.copytree(lab.coordinators[0], lab.lab / "coordinator-0-new") / "store")
    shutil.rmtree(lab.coordinators[1]), shutil.rmtree(lab.coordinators[2])
    assert "1 of its 3 directories" in get_error(*lab.get_restore_command(source=lab.lab))


def test_refusal_names_both_directories_that_contradict_each_other(lab):
    copy_cursor(create_replacement(lab, lab.root / "replacement"), lab.coordinators[1])
    with contextlib.closing(ObjectDirectory(lab.coordinators[0] / "store")) as directory:
        directory.save_cursor(LabDirectory.open(lab.coordinators[1]).credentials.peer.node_id, Cursor(1, 1))
    error = get_error(*lab.get_restore_command(source=lab.lab))
    assert f"{lab.coordinators[0] / 'store'} or {lab.coordinators[1] / 'store'} is incomplete or old" in error
