"""A date that was exported while the lab was stopped reaches the log."""

import signal
from contextlib import closing

import pytest

from swarmpipe.runlog.replica import load_state
from swarmpipe.storage.archive import Archive
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def read_logged_steps(directory):
    with closing(Archive(directory / "archive.sqlite", read_only=True)) as archive:
        return list(load_state(archive).period_ends.date_steps.values())


def test_coordinator_logs_a_date_that_was_exported_from_its_directory(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_status(lambda status: status["step"] >= 0)
        run.stop_process("coordinator-0", signal.SIGKILL)
        run_command("ledger", "export", run.lab / "coordinator-0", "--before", "2020-01-01")
        run.start_lab("coordinator-0")
        run.wait_until(lambda: read_logged_steps(run.lab / "referee") == [0])
        run.check_logs()
