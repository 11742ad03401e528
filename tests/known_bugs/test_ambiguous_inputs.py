"""Open bugs in which two situations that need different results give a process the same input."""

import subprocess
import sys

import pytest

from swarmpipe.volunteer.state_files import VolunteerFiles
from tests.referee.test_subjects import has_first_upload_progress
from tests.verification.audit_harness import Harness
from tests.volunteer.test_early_drain import WORKER_PROGRAM


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K27: a subject's first refusal equals a false report")
def test_audit_is_unpaid_after_its_subject_has_refused_one_auditor():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.report("withheld")
    harness.report_all("passed")
    assert [bool(result.audit_amount) for result in harness.list_results()] == [False]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="join-4: a drain before the import equals an earlier one")
def test_drain_applies_to_a_process_that_has_not_imported_the_package(tmp_path):
    VolunteerFiles(tmp_path).create_directory()
    command = [sys.executable, "-c", 'input("spawned\\n")' + WORKER_PROGRAM, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        worker.stdout.readline()
        subprocess.run([sys.executable, "-m", "swarmpipe", "volunteer", "drain", "--directory", tmp_path], check=True)
        worker.communicate(b"\n\n")
    assert worker.returncode == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="checks-5: a downlink under 20 kB/s equals slow uplinks")
def test_subjects_that_saturate_a_referee_downlink_of_18_kilobytes_a_second_make_progress(tmp_path, monkeypatch):
    assert has_first_upload_progress(tmp_path, monkeypatch, [3000] * 6)
