"""The entries that `admin backup` logs in a running lab."""

import asyncio
import contextlib
import threading

import pytest

from swarmpipe.operations import backup
from swarmpipe.operations.backup_pin import BackupPin
from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog.entries import BackupAborted, BackupFinished, BackupStarted
from swarmpipe.runtime.errors import UnavailableError, UserError
from tests.cli.stored_lab import StoredLab


class RecordingRun:
    """A LiveRun and its client."""

    def __init__(self):
        self.entries, self.is_renewed = [], threading.Event()

    def execute(self, operation):
        return asyncio.run(operation(self))

    async def query(self, *_):
        return 0

    async def commit_entry(self, entry):
        self.entries.append(entry)
        if len(self.entries) > 2:
            self.is_renewed.set()


@pytest.fixture
def lab(tmp_path, dataset, monkeypatch):
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).write_stores()
        lab.live, lab.location = RecordingRun(), locate_run(str(lab.coordinators[0]))
        monkeypatch.setattr(backup, "BackupPin", lambda _: BackupPin(lab.live))
        yield lab


def test_successful_backup_ends_its_pin(lab):
    backup.back_up_run(lab.location, str(lab.backup), print)
    assert [type(lab.live.entries[index]) for index in (0, -1)] == [BackupStarted, BackupFinished]


@pytest.mark.parametrize("error", [UnavailableError("the disk is full"), KeyboardInterrupt()])
def test_failed_backup_ends_its_pin(lab, monkeypatch, error):
    def raise_error(*_):
        raise error

    monkeypatch.setattr(backup, "_copy_store", raise_error)
    with pytest.raises(type(error)):
        backup.back_up_run(lab.location, str(lab.backup), print)
    assert isinstance(lab.live.entries[-1], BackupAborted)
    for entry in lab.live.entries:
        lab.append_entry(entry)
    assert not lab.state.backups.is_pinned(lab.state.step) and lab.state.backups.latest is None


def test_refused_backup_logs_nothing(lab, dataset):
    (root := lab.root / "other").mkdir()
    with contextlib.ExitStack() as stack:
        (other := StoredLab(root, dataset, stack)).save_work()
        other.back_up()
    lab.live.entries.clear()  # those of the other run
    with pytest.raises(UserError, match="another run"):
        backup.back_up_run(lab.location, str(other.backup), print)
    assert not lab.live.entries


def test_pin_is_renewed_while_its_holder_blocks():
    with BackupPin(live := RecordingRun()).hold(step_interval_s=0.001):
        assert live.is_renewed.wait(60)
    assert set(map(type, live.entries[:-1])) == {BackupStarted} and isinstance(live.entries[-1], BackupAborted)
