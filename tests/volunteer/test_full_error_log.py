"""A service manager restarts a worker that exits with a failure, so its error log must not decide the exit status."""

import subprocess
import sys

import pytest

from tests.cli.commands import run_command
from tests.volunteer.test_autostart import INVITE, calls_path  # noqa: F401

SERVICE_SCRIPT = """
import logging, sys
from swarmpipe.cli import join, main
join.run_worker = lambda _: logging.getLogger("asyncio").error("Task exception was never retrieved")
sys.exit(main.main(["volunteer", "run"]))
"""


@pytest.mark.skipif(sys.platform != "linux", reason="needs /dev/full")
def test_service_that_has_logged_to_a_full_disk_exits_with_status_0(tmp_path):
    run_command("volunteer", "install", INVITE)
    (tmp_path / ".swarmpipe/volunteer/errors.log").symlink_to("/dev/full")
    assert subprocess.run([sys.executable, "-c", SERVICE_SCRIPT]).returncode == 0
