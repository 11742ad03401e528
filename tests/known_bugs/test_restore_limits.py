"""Open bugs of a restore, and of the payout after it."""

import contextlib
import shutil
import sqlite3

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.store.original import mark_original
from tests.cli.commands import capture_command
from tests.cli.stored_lab import StoredLab
from tests.ledger.paying_lab import read_csv
from tests.ledger.test_payout_branches import Branches
from tests.verification import test_evidence_store as evidence
from tests.verification.test_evidence_store import swarm  # noqa: F401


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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="neither the lab nor the machine has a record of it")
@pytest.mark.parametrize("is_restored", [False, True])
def test_payout_that_another_lab_has_made_from_another_machine_is_not_repeated(tmp_path, monkeypatch, is_restored):
    branches = Branches(tmp_path, monkeypatch)
    branches.restore_lab(branches.first, is_complete=False).pay_budget("100", "--last-payout=none")
    branches.replace_machine()
    lab = branches.restore_lab(branches.first, is_complete=False) if is_restored else branches.first
    command = branches.select_lab(lab).get_payout_command("100", *["--last-payout=none"] * is_restored)
    assert capture_command(*command)[0] or not any(int(row["credit"]) for row in read_csv(command[-1]))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a worker keeps evidence only for the latest backup")
def test_worker_can_answer_the_open_check_of_an_earlier_backup(swarm):  # noqa: F811
    task, store = evidence.pass_check_after_backup(swarm), evidence.get_store(swarm)
    store.backup_steps = [100]
    evidence.apply_retention(store, 101, resolved_sequence=1)
    assert swarm.verify(task).outcome == "passed"
