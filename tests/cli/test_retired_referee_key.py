"""Commands that issue keys, and a referee with a retired key, after `admin retire-keys`."""

import shutil

import pytest

from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def test_copy_without_the_log_issues_no_key_for_a_running_lab(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        initial_copy = shutil.copytree(run.lab / "coordinator-0", tmp_path / "initial")
        run.start_without_referee("coordinator-0")
        output_directory = tmp_path / "output"
        for command, *options in [
            ("add-referee", "--index=0", f"--address=127.0.0.1:{run.port + 12}"),
            ("add-supervisor", "--index=0", f"--address=127.0.0.1:{run.port + 14}"),
            ("replace-coordinator", "--index=1"),
            ("new-key", "--node=referee"),
        ]:
            error = get_error("admin", command, initial_copy, *options, "--output-directory", output_directory)
            assert "has no archive.sqlite" in error and not output_directory.exists()


def test_referee_logs_that_its_key_is_retired(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        retired_directory = shutil.copytree(run.lab / "referee", tmp_path / "retired")
        options = "--node=referee", "--output-directory", tmp_path / "key"
        run_command("admin", "new-key", run.lab / "coordinator-0", *options)
        shutil.copytree(tmp_path / "key", run.lab / "referee", dirs_exist_ok=True)
        run.start_lab("coordinator-0", "referee")
        run.wait_for_status(bool)
        run_command("admin", "retire-keys", run.lab, "--node=referee")
        run.stop_process("referee")
        run.start_command("retired", "referee", retired_directory)
        run.wait_until(lambda: "is retired" in run.read_log("retired"))
        run.check_logs()
