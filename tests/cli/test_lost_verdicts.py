"""A verdict that follows the log of a backup never reaches a lab that may have given its node id to another worker."""

import contextlib
import functools

import pytest

from swarmpipe.runlog.entries import Flag
from swarmpipe.verification.evidence_keys import put_verdict
from tests.cli.commands import run_command
from tests.cli.stored_lab import StoredLab, read_state, use_store
from tests.cli.test_restore import add_backup_and_later_step


@pytest.fixture
def lab(tmp_path, dataset):
    """Its backup has a verdict of another history, which an interrupted backup has left."""
    with contextlib.ExitStack() as stack:
        lab = add_backup_and_later_step(StoredLab(tmp_path, dataset, stack))
        add_verdict(lab, lab.backup)
        yield lab


def add_verdict(lab, location):
    flag = Flag(104, "", b"evidence", read_state(lab.backup).entry_count + 1)
    use_store(location, functools.partial(put_verdict, flag=flag))


def list_verdict_keys(location):
    return use_store(location, lambda store: store.list_keys("verdicts/"))


@pytest.mark.parametrize("is_in_store", [False, True])
def test_backup_keeps_a_later_verdict_only_if_the_store_has_it(lab, is_in_store):
    if is_in_store:
        add_verdict(lab, lab.coordinators[0])
    lab.back_up()
    assert len(list_verdict_keys(lab.backup)) == is_in_store


def test_restore_that_repairs_the_store_from_a_backup_omits_its_later_verdicts(lab):
    keys = use_store(lab.backup, lambda store: store.list_keys("steps/"))
    use_store(lab.coordinators[0], lambda store: store.delete(keys[0]))
    assert "with every entry" in run_command(*lab.get_restore_command())
    assert use_store(lab.root / "new", lambda store: store.get(keys[0])) and not list_verdict_keys(lab.root / "new")
