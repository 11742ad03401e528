"""Open bugs in which two situations that need different results give a process the same input."""

import subprocess
import sys

import pytest

from swarmpipe.volunteer.state_files import VolunteerFiles
from tests.volunteer.test_early_drain import WORKER_PROGRAM


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="join-4: a drain before the import equals an earlier one")
def test_drain_applies_to_a_process_that_has_not_imported_the_package(tmp_path):
    VolunteerFiles(tmp_path).create_directory()
    command = [sys.executable, "-c", 'input("spawned\\n")' + WORKER_PROGRAM, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        worker.stdout.readline()
        subprocess.run([sys.executable, "-m", "swarmpipe", "volunteer", "drain", "--directory", tmp_path], check=True)
        worker.communicate(b"\n\n")
    assert worker.returncode == 0
