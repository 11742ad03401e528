"""Open bugs in which two situations that need different results give a process the same input."""

import json
import subprocess
import sys

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import create_mix
from swarmpipe.operations.messages import CheckDataset
from swarmpipe.operations.service import OperatorService
from swarmpipe.volunteer.state_files import VolunteerFiles
from tests.data.test_equivalent_inputs import read_documents
from tests.data.test_shared_documents import create_service, write_numbered_documents
from tests.volunteer.test_early_drain import WORKER_PROGRAM


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="edge-1: line endings in a text field are content")
def test_line_endings_in_a_text_field_do_not_change_the_document(tmp_path):
    (tmp_path / "a.jsonl").write_text(json.dumps({"text": "first\r\nsecond"}))
    assert read_documents(tmp_path) == ["first\nsecond"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="join-4: a drain before the import equals an earlier one")
def test_drain_applies_to_a_process_that_has_not_imported_the_package(tmp_path):
    VolunteerFiles(tmp_path).create_directory()
    command = [sys.executable, "-c", 'input("spawned\\n")' + WORKER_PROGRAM, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        worker.stdout.readline()
        subprocess.run([sys.executable, "-m", "swarmpipe", "volunteer", "drain", "--directory", tmp_path], check=True)
        worker.communicate(b"\n\n")
    assert worker.returncode == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="edge-6: a new dataset is compared with the first one")
def test_disjoint_dataset_is_accepted_while_the_first_one_is_unreadable(tmp_path):
    write_numbered_documents(first_path := tmp_path / "first", 0.04, range(4000))
    write_numbered_documents(second_path := tmp_path / "second", 0.04, range(4000, 8000))
    config = create_config({"model": "tiny", "stage_count": 2})
    records = create_mix(Dataset.open(str(first_path)), {str(first_path): 1.0, str(second_path): 1.0}, config)
    service = create_service(Dataset.open(str(first_path)), records[:1])
    first_path.rename(tmp_path / "unmounted")
    assert not OperatorService._check_dataset(service, CheckDataset(str(second_path), config)).rejection
