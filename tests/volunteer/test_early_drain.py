"""A drain applies to a worker whose process has started, although it has not locked its directory yet."""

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
