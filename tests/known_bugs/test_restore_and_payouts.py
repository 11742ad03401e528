"""Open bugs of a restore."""

import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.operations import backup
from swarmpipe.operations.former_lab import REPLACED_MARKER_NAME
from swarmpipe.runlog.entries import InviteCreated, InviteRecord
from tests.compatibility.archives import extract_archive
from tests.ledger.paying_lab import PayingLab


@pytest.fixture
def lab(tmp_path):
    with PayingLab(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as lab:
        lab.save_work()
        yield lab


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K6: a restore loses the flags that its log lacks")
def test_flag_after_the_backup_survives_the_loss_of_every_later_log(lab):
    path = lab.write_backup()
    lab.flag_node(100)
    shutil.rmtree(lab.coordinator_directory)
    lab.restore_backup(path)
    assert 100 in lab.state.flags


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K6: the skipped step numbers depend on a clock")
def test_restore_with_a_clock_that_is_behind_reuses_no_step_number(lab, monkeypatch):
    path, unix_time = lab.write_backup(), lab.state.last_saved.unix_time
    for _ in range(5):
        lab.save_step()
    lost_step = lab.state.step
    shutil.rmtree(lab.coordinator_directory)
    monkeypatch.setattr(backup, "time", SimpleNamespace(time=lambda: unix_time))
    lab.restore_backup(path)
    assert lab.state.next_step > lost_step


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="operator-6: an unreachable coordinator is not marked")
def test_old_coordinator_that_was_off_on_another_machine_does_not_start_after_a_restore(lab):
    path = lab.write_backup()
    directory = shutil.move(lab.coordinator_directory, lab.root / "other-machine")
    lab.restore_backup(path)
    assert (directory / REPLACED_MARKER_NAME).exists()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="lab-8, X4: no copy of the later entries exists")
@pytest.mark.parametrize(
    "get_value",
    [lambda state: len(state.invites), lambda state: state.ledger.get_credit(100).final],
    ids=["invite", "credit"],
)
def test_invite_and_final_credit_survive_the_loss_of_every_later_log(lab, get_value):
    path = lab.write_backup()
    lab.append_entry(InviteCreated(InviteRecord(bytes(32), "ada", 4)))
    for _ in range(5):
        lab.save_step()
    expected = get_value(lab.state)
    shutil.rmtree(lab.coordinator_directory)
    lab.restore_backup(path)
    assert get_value(lab.state) == expected


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="X5: an invite names only the old addresses")
def test_invites_stay_valid_if_every_coordinator_has_a_new_address(lab):
    path = lab.write_backup()
    lab.run_path.write_text(lab.run_path.read_text().replace(f":{lab.port}", f":{lab.port + 8}"))
    assert "stay valid" in lab.restore_backup(path)
