"""The admin directory keeps a copy of each command for a restore."""

import asyncio

import pytest

from swarmpipe.operations import client
from swarmpipe.runlog.replica import load_state
from swarmpipe.storage.archive import Archive
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.compatibility.archives import extract_archive


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as deployment:
        deployment.start_without_referee("coordinator-0")
        yield deployment


def test_log_of_the_admin_directory_has_every_acknowledged_command(deployment):
    deployment.create_invite("ada")
    deployment.create_invite("bob")
    run_command("invite", "revoke", deployment.lab, "--account", "ada")
    state = load_state(Archive(deployment.lab / "admin/log-cache.sqlite", read_only=True))
    assert (len(state.invites), len(state.revoked_invite_ids)) == (2, 1)


def test_damaged_cache_does_not_withhold_a_committed_invite(deployment):
    (deployment.lab / "admin/log-cache.sqlite").write_bytes(b"damaged" * 1000)
    assert deployment.create_invite("ada").startswith("swarmpipe1-")


def test_invite_is_printed_before_the_download_of_the_log(deployment, monkeypatch):
    async def update_log_cache(*_):
        print("download started")

    monkeypatch.setattr(client, "update_log_cache", update_log_cache)
    invite, last_line = deployment.create_invite("ada").splitlines()
    assert invite.startswith("swarmpipe1-") and last_line == "download started"


def test_imported_invites_survive_an_interrupted_download_of_the_log(deployment, monkeypatch, tmp_path):
    async def update_log_cache(*_):
        raise asyncio.CancelledError

    deployment.create_invite("ada")
    monkeypatch.setattr(client, "update_log_cache", update_log_cache)
    input_path, output_path = tmp_path / "accounts.csv", tmp_path / "invites.csv"
    input_path.write_text("account\nbob\neve\n")
    with pytest.raises(asyncio.CancelledError):
        run_command("invite", "import", deployment.lab, input_path, "--output", output_path)
    assert output_path.read_text().count("swarmpipe1-") == 2
