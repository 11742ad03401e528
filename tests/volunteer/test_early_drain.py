"""A drain applies to a worker whose process has started, although it has not locked its directory yet."""

import shlex
import subprocess
import sys

import pytest

from swarmpipe.volunteer.state_files import VolunteerFiles

WORKER_PROGRAM = """
import asyncio, pathlib, sys
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.runner import VolunteerRunner
from swarmpipe.worker.settings import WorkerSettings
runner = VolunteerRunner(WorkerSettings(directory=pathlib.Path(sys.argv[1]), invite=None), Limits(is_dedicated=True))
runner._check_admission = lambda: sys.exit(7)
input("started\\n")
asyncio.run(runner.run())
"""


@pytest.mark.parametrize("is_worker_first", [True, False])
def test_drain_applies_only_to_an_earlier_process(tmp_path, is_worker_first):
    VolunteerFiles(tmp_path).create_directory()
    drain_command = [sys.executable, "-m", "swarmpipe", "volunteer", "drain", "--directory", tmp_path]
    if not is_worker_first:
        subprocess.run(drain_command, check=True)
    command = [sys.executable, "-c", WORKER_PROGRAM, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        assert worker.stdout.readline() == b"started\n"
        if is_worker_first:
            subprocess.run(drain_command, check=True)
        worker.communicate(b"\n")
    assert worker.returncode == (0 if is_worker_first else 7)


def test_worker_that_replaces_the_shell_after_a_drain_works(tmp_path):
    VolunteerFiles(tmp_path).create_directory()
    drain_command = shlex.join([sys.executable, "-m", "swarmpipe", "volunteer", "drain", "--directory", str(tmp_path)])
    worker_command = shlex.join([sys.executable, "-c", WORKER_PROGRAM, str(tmp_path)])
    assert (
        subprocess.run(
            ["sh", "-c", f"sleep 0.1; {drain_command} && exec {worker_command}"], input=b"\n", check=False
        ).returncode
        == 7
    )
