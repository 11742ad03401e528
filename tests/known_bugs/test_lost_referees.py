"""A lab that has no working referee for a stage until the operator restores it or replaces a run.json."""

import pytest

from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.runlog import entries
from tests.cli.commands import capture_command
from tests.compatibility.archives import extract_archive
from tests.ledger.paying_lab import PayingLab


@pytest.fixture
def lab(tmp_path, tmp_path_factory):
    with PayingLab(tmp_path, extract_archive("run-7d48098", tmp_path_factory.mktemp("stored")) / "dataset") as lab:
        yield lab


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="added-referee-leaves-stage-uncovered")
def test_lost_owners_of_a_stage_are_replaced_at_a_new_address(lab):
    lab.append_entry(entries.RefereeAdded(Contact(REFEREE_IDS[1], "127.0.0.1", lab.port + 5)))
    command = "admin", "add-referee", lab.coordinator_directory, f"--address=127.0.0.1:{lab.port + 6}"
    options = "--output-directory", lab.root / "referee"
    assert any(capture_command(*command, f"--index={index}", *options)[0] == 0 for index in range(3))
