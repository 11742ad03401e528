"""The operator's commands on a lab with failed processes, and after a restore."""

import asyncio
import csv
import json
import shutil
import signal
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.client import AdminClient
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment
from tests.dashboard.synthetic_run import COORDINATORS, SyntheticRun

ALERT_TIMEOUT_S = 20


@pytest.fixture
def run(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset, referee_count=2) as run:
        run.start_lab("coordinator-0", "referee", "referee-1")
        run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        yield run


def has_referee_alert(status):
    return any(alert["kind"] == "referee" for alert in status["alerts"])


@pytest.mark.swarm
def test_removal_of_a_referee_ends_its_alert(run):
    run.stop_process("referee-1", signal.SIGKILL)
    run.wait_for_status(has_referee_alert)
    run_command("admin", "remove-referee", run.lab, "--index=1")
    time.sleep(ALERT_TIMEOUT_S)
    assert not has_referee_alert(run.get_status())


def test_status_prefers_a_current_reply_to_that_of_a_coordinator_with_a_failed_disk(tmp_path, monkeypatch):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    outdated = replace(run.get_status(), is_current=False)
    run.save_steps(3)

    async def get_status(contact, *_):
        return outdated if contact == COORDINATORS[0] else run.get_status()

    client = AdminClient(Mock(call=get_status), COORDINATORS)
    location = Mock(live=Mock(execute=lambda operation: asyncio.run(operation(client))))
    monkeypatch.setattr("swarmpipe.cli.status.get_run_location", lambda _: location)
    assert json.loads(run_command("status", "lab:1", "--json"))["step"] == run.log.state.step


@pytest.mark.swarm
def test_import_replaces_the_invites_after_a_restore_to_new_addresses(run, tmp_path):
    (table := tmp_path / "volunteers.csv").write_text("account\nada\nbob\n")
    run_command("invite", "import", run.lab, table, "--output", tmp_path / "first.csv")
    run_command("admin", "backup", run.lab, "--output-directory", backup := tmp_path / "backup")
    run.kill_processes()
    run.path.write_text(run.path.read_text().replace(f':{run.port}"', f':{run.port + 4}"'))
    run_command("admin", "restore", backup, run.path, "--yes", "--output-directory", lab := tmp_path / "restored")
    run.lab = lab
    run.start_lab("coordinator-0", "referee", "referee-1")
    run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
    run_command("invite", "import", lab, table, "--output", path := tmp_path / "second.csv")
    assert [row["account"] for row in csv.DictReader(path.read_text("utf-8-sig").splitlines())] == ["ada", "bob"]


@pytest.mark.swarm
@pytest.mark.parametrize("has_authority", [False, True])
def test_import_after_a_restore_omits_only_what_the_operator_has_revoked(run, tmp_path, has_authority):
    def import_table(name):
        run_command("invite", "import", run.lab, table, "--output", tmp_path / name)
        return [row["account"] for row in csv.DictReader((tmp_path / name).read_text("utf-8-sig").splitlines())]

    (table := tmp_path / "volunteers.csv").write_text("account\nada\neve\nmallory\n")
    assert import_table("first.csv") == ["ada", "eve", "mallory"]
    run_command("invite", "revoke", run.lab, "--account=mallory")
    run.kill_processes()
    if has_authority:
        run.path.write_text(run.path.read_text().replace(f':{run.port}"', f':{run.port + 4}"'))
    else:
        shutil.rmtree(run.lab / "coordinator-0/authority")
    run_command("admin", "restore", run.lab, run.path, "--yes", "--output-directory", lab := tmp_path / "restored")
    run.lab = lab
    run.start_lab("coordinator-0", "referee", "referee-1")
    run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
    run_command("invite", "revoke", run.lab, "--account=eve")
    assert import_table("second.csv") == ["ada"]
    assert import_table("third.csv") == []


@pytest.mark.swarm
def test_removal_of_the_only_running_referee_is_refused(run):
    run.stop_process("referee-1", signal.SIGKILL)
    run.wait_for_status(has_referee_alert)
    assert capture_command("admin", "remove-referee", run.lab, "--index=0")[0] != 0
