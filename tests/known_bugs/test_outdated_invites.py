"""The log does not record which addresses an invite has."""

import contextlib

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.runlog import entries
from tests.cli.stored_lab import StoredLab, read_state
from tests.cli.test_restore_messages import restore_twice


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a restore compares only the previous lab's addresses")
def test_invite_is_outdated_once_two_restores_have_replaced_all_of_its_addresses(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack, coordinator_count=3)).save_work()
        lab.append_entry(entries.InviteCreated(entries.InviteRecord(b"invite", "ada", 1, False)))
        lab.back_up()
        restore_twice(lab)
        assert b"invite" in read_state(tmp_path / "new/coordinator-0").outdated_invite_ids
