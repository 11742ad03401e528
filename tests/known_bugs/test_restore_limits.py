"""Open bugs of a restore, and of the payout after it."""

import contextlib
import shutil
import sqlite3

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.store.original import mark_original
from tests.cli.commands import capture_command, run_command
from tests.cli.stored_lab import StoredLab, read_state
from tests.ledger.run_log import create_restore
from tests.ledger.test_payouts import create_paid_lab


@pytest.fixture
def lab(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).save_work()
        lab.write_stores()
        yield lab


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the directory equals that of a lab that stopped then")
def test_directory_that_the_lab_has_left_for_a_copy_is_not_restored_as_the_latest(lab):
    lab.coordinators = [shutil.copytree(lab.coordinators[0], lab.root / "machine")]
    mark_original(lab.coordinators[0] / "store")
    lab.save_work()
    lab.write_stores()
    assert "with every entry" not in capture_command(*lab.get_restore_command(source=lab.lab))[1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the marker needs the index, which has one writer")
def test_restore_fences_a_directory_that_a_frozen_process_locks(lab):
    with contextlib.closing(sqlite3.connect(lab.coordinators[0] / "store/index.sqlite")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        assert "The old lab is fenced" in capture_command(*lab.get_restore_command(source=lab.lab))[1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the file records the lost payout")
def test_last_payout_none_pays_nothing_twice(tmp_path, monkeypatch):
    paid = create_paid_lab(tmp_path / "lost", monkeypatch, "ab", [1, 1]).pay_budget()
    lab = create_paid_lab(tmp_path / "restored", monkeypatch, "ab", [1, 1])
    lab.append_entry(create_restore(is_complete=False))
    assert lab.pay_budget("100", "--last-payout=none") != paid


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the restored backup records the lab that has paid")
def test_restore_asks_for_the_last_payout_after_a_lossy_restore_of_another_backup(lab):
    lab.back_up()
    other_backup = shutil.copytree(lab.backup, lab.root / "other-backup")
    unreachable = lab.lab.rename(lab.root / "unreachable")
    run_command(*lab.get_restore_command("--yes", source=other_backup, name="paying"))
    unreachable.rename(lab.lab)
    run_command(*lab.get_restore_command("--yes"))
    assert read_state(lab.root / "new/coordinator-0").ledger.payouts.has_lost_history
