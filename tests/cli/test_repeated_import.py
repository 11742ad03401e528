"""`invite import` against a real coordinator: a repetition creates nothing twice, and loses no invite."""

import csv
from unittest.mock import Mock

import pytest

from swarmpipe.operations import invite_import
from swarmpipe.operations.client import AdminClient
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import lock_directory
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


@pytest.fixture
def run(tmp_path, dataset, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("referee", "coordinator-0")
        run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        yield run


def import_table(run, rows, output_name, *options):
    """Return the id of each written invite, by account."""
    (run.directory / "table.csv").write_text(f"account,max_nodes\n{rows}\n")
    run_command("invite", "import", run.lab, "table.csv", "--output", output_name, *options)
    records = csv.DictReader((run.directory / output_name).read_text("utf-8-sig").splitlines())
    return {row["account"]: hash_bytes(parse_invite(row["invite"]).token).hex()[:12] for row in records}


def list_invite_ids(run):
    return [line.split()[0] for line in run_command("invite", "list", run.lab).splitlines()[1:]]


def test_repeated_import_invites_only_new_accounts_and_higher_limits(run):
    assert list(import_table(run, "Ada,2\nbob,2\nzoë,2", "1.csv")) == ["Ada", "bob", "zoë"]
    assert import_table(run, "ADA,2\nbob\u200b,1\nzoe\u0308,2", "2.csv") == {}
    run_command("invite", "revoke", run.lab, "--account", " ZOË")
    assert list(import_table(run, "ada,2\nbob,3\nZoë,9\neve,2", "3.csv")) == ["bob", "eve"]
    assert list(import_table(run, "ada,2\nZoë,9", "4.csv", "--include-revoked")) == ["Zoë"]
    assert len(list_invite_ids(run)) == 6


def test_interrupted_import_delivers_its_invites_when_it_is_repeated(run, monkeypatch):
    async def commit_and_fail(client, entry):
        await commit_entry(client, entry)
        raise UserError("the connection was lost")

    commit_entry, rows = AdminClient.commit_entry, "ada,2\nbob,2\neve,2"
    (run.directory / "table.csv").write_text(f"account,max_nodes\n{rows}\n")
    with monkeypatch.context() as patch:
        patch.setattr(invite_import, "ENTRY_INVITE_COUNT", 2)
        patch.setattr(AdminClient, "commit_entry", commit_and_fail)
        assert "was lost" in get_error("invite", "import", run.lab, "table.csv", "--output", "invites.csv")
    assert len(list_invite_ids(run)) == 2 and not (run.directory / "invites.csv").exists()
    monkeypatch.setattr(invite_import, "sync_file", sync_file := Mock(wraps=invite_import.sync_file))
    assert list(import_table(run, rows, "invites.csv").values()) == list_invite_ids(run)
    assert len(list_invite_ids(run)) == 3 and sync_file.call_args.args[0].name == "invites.csv"


def test_import_is_refused_if_another_machine_has_just_invited_an_account(run, monkeypatch):
    async def fetch_no_usages(client):
        return []

    assert list(import_table(run, "Ada,2", "1.csv")) == ["Ada"]
    (run.directory / "table.csv").write_text("account,max_nodes\nADA,2\nbob,2\n")
    with monkeypatch.context() as patch:
        patch.setattr(invite_import, "fetch_usages", fetch_no_usages)  # the answer before the other import's entry
        error = get_error("invite", "import", run.lab, "table.csv", "--output", "2.csv")
    assert "has just invited account='Ada'" in error and len(list_invite_ids(run)) == 1
    assert import_table(run, "ADA,2\nbob,2", "2.csv") == {"bob": list_invite_ids(run)[1]}


def test_import_writes_nothing_during_another_import(run):
    (run.directory / "table.csv").write_text("account\nada\n")
    with lock_directory(run.lab / "admin" / invite_import.LOCK_DIRECTORY_NAME):
        assert "in use by another process" in get_error("invite", "import", run.lab, "table.csv", "--output", "1.csv")
    assert not list_invite_ids(run) and not list(run.directory.glob("1.csv*"))
