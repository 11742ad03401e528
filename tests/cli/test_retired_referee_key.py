"""Commands that issue keys, and a referee with a retired key, after `admin retire-keys`."""

import shutil

import pytest

from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def test_outdated_directory_issues_no_retired_key(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        initial_copy = shutil.copytree(run.lab / "coordinator-0", tmp_path / "initial")
        issue_key = "admin", "new-key", initial_copy, "--node=admin", "--output-directory"
        address = f"--address=127.0.0.1:{run.port + 14}"
        error = get_error(
            "admin", "add-supervisor", initial_copy, "--index=0", address, "--output-directory", tmp_path / "no"
        )
        assert "coordinators must run" in error and not (tmp_path / "no").exists()
        run.start_without_referee("coordinator-0")
        for name in ("first", "second", "third"):
            run_command(*issue_key, tmp_path / name)
            run_command("admin", "retire-keys", tmp_path / name, "--node=admin")
        assert "is retired" in get_error("invite", "list", tmp_path / "second")
        assert [path.name for path in sorted((initial_copy / "authority").iterdir())] == [
            "authority.key",
            "authority.pem",
        ]


def test_referee_logs_that_its_key_is_retired(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        retired_directory = shutil.copytree(run.lab / "referee", tmp_path / "retired")
        run.start_without_referee("coordinator-0")
        options = "--node=referee", "--output-directory", tmp_path / "key"
        run_command("admin", "new-key", run.lab / "coordinator-0", *options)
        shutil.copytree(tmp_path / "key", run.lab / "referee", dirs_exist_ok=True)
        run.start_lab("referee")
        run.wait_until(lambda: capture_command("admin", "retire-keys", run.lab, "--node=referee")[0] == 0)
        run.stop_process("referee")
        run.start_command("retired", "referee", retired_directory)
        run.wait_until(lambda: "is retired" in run.read_log("retired"))
        run.check_logs()
