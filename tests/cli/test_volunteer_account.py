"""Bulk invites, a volunteer's ledger, appeals and the support bundle, against a real coordinator."""

import base64
import csv
import json
import shutil
import signal
import zipfile

import pytest

from swarmpipe.operations.client import LiveRun
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import FlagNode
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm

NODE_ID = 100


def import_invites(run):
    table_path, output_path = run.directory / "table.csv", run.directory / "invites.csv"
    table_path.write_text("account;max_nodes\n" + "".join(f"user-{index};2\n" for index in range(1500)))
    run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
    command = ["invite", "import", run.lab, table_path, "--output", output_path]
    assert "Wrote 1,500 invites" in run_command(*command)
    assert "exists" in get_error(*command)
    assert run_command("invite", "list", run.lab).count("0 of 2  active") == 1500
    assert output_path.stat().st_mode & 0o777 == 0o600
    return list(csv.DictReader(output_path.read_text("utf-8-sig").splitlines(), delimiter=";"))[-1]["invite"]


def flag_node(run):
    referee = LabDirectory.open(run.lab / "referee")
    message = FlagNode(Flag(NODE_ID, "wrong output", bytes(32)))
    LiveRun(referee, referee.description.coordinators).execute(lambda client: client.call(message, type(None)))


def check_support_bundle(directory, invite):
    (directory / "volunteer" / "errors.log").write_text(f"cannot use {invite}\n")
    run_command("volunteer", "support-bundle", "--directory", directory, "--output", directory / "bundle.zip")
    with zipfile.ZipFile(directory / "bundle.zip") as archive:
        texts = {name: archive.read(name).decode() for name in archive.namelist()}
    assert json.loads(texts["summary.json"])["node_id"] == NODE_ID
    assert json.loads(texts["settings.json"])["upload_mbps"] == 3
    assert "is flagged" in texts["progress.txt"] and "registered" in texts["events.jsonl"]
    seed = json.loads((directory / "identity.json").read_text())["seed"]
    for secret in (invite[-20:], seed, base64.b64decode(seed).hex(), "PRIVATE KEY"):
        assert secret not in "".join(texts.values())


def test_flagged_volunteer_reads_the_ledger_and_appeals(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run.start_without_referee("coordinator-0", "relay-0")
        invite, directory = import_invites(run), ["--directory", tmp_path / "worker"]
        run.start_worker("worker", invite)
        run.wait_for_progress("worker", "waiting for enough workers")
        assert f"node {NODE_ID} of account 'user-1499'" in run_command("volunteer", "ledger", *directory)
        flag_node(run)
        assert run.wait_for_exit("worker") == 1
        assert (tmp_path / "worker" / "events.jsonl").read_text().count("registered") == 1
        check_support_bundle(tmp_path / "worker", invite)

        assert "No appeal" in run_command("admin", "appeals", run.lab)
        for _ in range(2):
            assert "is in the run's log" in run_command("volunteer", "appeal", "New RAM.\x1b[2J", *directory)
        assert "still open" in get_error("volunteer", "appeal", "Again.", *directory)
        run.stop_process("coordinator-0", signal.SIGKILL)
        assert "no coordinator answered" in get_error("volunteer", "ledger", *directory)
        run.start_lab("coordinator-0", "referee")
        run.wait_for_status(lambda status: status["is_current"])
        assert "flag     wrong output\n  message  New RAM.\\x1b[2J" in run_command("admin", "appeals", run.lab)

        run_command("admin", "answer", run.lab, NODE_ID, "Run a memory test.")
        assert "no open appeal" in get_error("admin", "answer", run.lab, NODE_ID, "Other text.")
        output = run_command("volunteer", "ledger", *directory)
        assert "wrong output" in output and "answer: Run a memory test." in output
        (tmp_path / "laptop").mkdir()  # another machine needs only the worker's identity
        for name in ("identity.json", "node.key", "node.pem", "authority.pem"):
            shutil.copy(tmp_path / "worker" / name, tmp_path / "laptop")
        run_command("volunteer", "appeal", "It passed.", "--directory", tmp_path / "laptop")
        assert run.get_status()["flags"][0]["appeal"]["message"] == "It passed."
        assert "New RAM." in run_command("volunteer", "ledger", "--directory", tmp_path / "laptop")
        run_command("admin", "overturn", run.lab, NODE_ID)
        assert "answer: The flag was overturned" in run_command("volunteer", "ledger", *directory)
        assert "No appeal" in run_command("admin", "appeals", run.lab)
        assert "It passed." in run_command("admin", "appeals", run.lab, "--all")
        run.check_logs(invite)
