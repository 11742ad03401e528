"""What a restore, and the lab that it has replaced, tell the operator."""

import contextlib
import re
import shutil

import pytest

from swarmpipe.operations import restore
from swarmpipe.protocol.contact import PORTAL_ID, REFEREE_IDS, Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.stored_log import FencedError, check_generation
from swarmpipe.runtime.errors import UnavailableError
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.stored_lab import StoredLab, use_store
from tests.cli.test_restore import is_fenced
from tests.dashboard.synthetic_run import SyntheticRun


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack, coordinator_count=3)).save_work()
        lab.back_up()
        yield lab


def replace_hosts(lab, *indices):
    """Give these coordinators of the run file another loopback address."""
    text = lab.path.read_text()
    addresses = re.findall(r"127\.0\.0\.\d:\d+", text[text.index("\ncoordinators") :])
    for index in indices:
        text = text.replace(addresses[index], addresses[index].replace(".1:", ".2:"))
    lab.path.write_text(text)


def restore_twice(lab):
    """Each restore keeps an address of the previous lab, but the last lab has none of the first one's."""
    replace_hosts(lab, 1, 2)
    assert "earlier restore" not in run_command(*lab.get_restore_command(name="second"))
    replace_hosts(lab, 0)
    return run_command(*lab.get_restore_command("--yes", source=lab.root / "second"))


def test_alert_of_a_replaced_lab_does_not_promise_that_training_resumes(lab):
    run_command(*lab.get_restore_command())
    with pytest.raises(FencedError) as error:
        use_store(lab.coordinators[0], lambda store: check_generation(store, 0))
    (run := SyntheticRun(lab.root / "synthetic", 2, 3)).save_steps(2)
    run.observed["log_error"] = str(error.value)
    (alert,) = run.get_status().alerts
    assert "use the restored lab" in alert.action and "resumes" not in alert.action


def test_restore_names_the_commands_that_create_the_added_processes_again(lab):
    lab.append_entry(entries.RefereeAdded(Contact(REFEREE_IDS[1], "127.0.0.1", 1)))
    lab.append_entry(entries.KeysRetired(PORTAL_ID, 1))
    lab.write_stores()
    output = run_command(*lab.get_restore_command())
    assert "repeat `swarmpipe admin add-referee` and `swarmpipe admin add-portal`." in output


def test_second_restore_says_which_invites_have_no_address_of_the_new_lab(lab):
    assert "An invite from before an earlier restore needs replacing" in restore_twice(lab)


def test_restore_that_fails_after_its_fence_says_that_the_old_lab_has_stopped(lab, monkeypatch):
    async def copy_log(*_):
        raise UnavailableError("No space left on device")

    monkeypatch.setattr(restore, "copy_log", copy_log)
    exit_status, output, _ = capture_command(*lab.get_restore_command())
    assert exit_status and is_fenced(lab.coordinators[0]) and "The old lab may be fenced already" in output


def test_lossy_restore_asks_before_it_fences_an_unproven_store(lab):
    copy = shutil.copytree(lab.lab, lab.root / "copy")
    assert f"ends for good any lab that uses {copy}" in get_error(*lab.get_restore_command(source=copy))
