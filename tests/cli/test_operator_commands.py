"""The operator's commands on a lab with failed processes, and after a restore."""

import asyncio
import json
import signal
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.client import AdminClient
from tests.cli.commands import run_command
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
