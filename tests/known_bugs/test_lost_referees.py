"""A lab that has no working referee for a stage until the operator restores it or replaces a run.json."""

from types import SimpleNamespace

import pytest

from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, REFEREE_IDS, Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.access import follow_access_list
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.transport.access import AccessControl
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="upgrade-keeps-former-retirement")
def test_existing_referee_ignores_a_retirement_before_a_restore_by_0_4_0(lab):
    """Like that restore, init issues keys of generation 0. The archive ends before RunRestored."""
    lab.append_entry(entries.KeysRetired(FIRST_COORDINATOR_ID, 5))
    access, description = AccessControl(), LabDirectory.open(lab.directory / "referee").description
    replica = SimpleNamespace(state=lab.state, listeners=[])
    follow_access_list(replica, SimpleNamespace(set_access_list=access.update_list), description.restored_step)
    assert not access.find_retirement(LabDirectory.open(lab.coordinator_directory).credentials.peer)
