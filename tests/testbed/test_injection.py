import errno
import time

import pytest

from swarmpipe.runtime.events import EVENTS_FILE_NAME, EventLog
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import write_atomically, write_durably
from swarmpipe.testbed.history import get_true_time, iterate_records
from swarmpipe.testbed.node.conditions import Conditions, Fault
from swarmpipe.testbed.node.injection import Injector, drop_unsynced_writes
from swarmpipe.testbed.scenario import Event


@pytest.fixture
def injector(tmp_path):
    injector = Injector(tmp_path, "worker-0000")
    with injector.install_hooks():
        yield injector


def test_power_cut_drops_exactly_the_unsynced_files(tmp_path, injector):
    write_durably(tmp_path / "synced", [b"1"])
    write_atomically(tmp_path / "unsynced", [b"2"])
    write_atomically(tmp_path / "synced_later", [b"3"])
    write_durably(tmp_path / "synced_later", [b"4"])
    assert drop_unsynced_writes(tmp_path) == 1
    contents = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    assert contents == {"synced": b"1", "unsynced": b"", "synced_later": b"4"}


def test_full_disk_fails_files_and_databases_until_it_ends(tmp_path, injector):
    archive = Archive(tmp_path / "archive.sqlite")
    injector.apply_conditions(Conditions(faults={0: Fault(Event(action="fill_disk"), {"worker-0000"})}))
    for write in (lambda: write_durably(tmp_path / "file", [b"1"]), lambda: archive.put_blobs([b"1"])):
        with pytest.raises(OSError) as caught:
            write()
        assert caught.value.errno == errno.ENOSPC
    injector.apply_conditions(Conditions(faults={0: Fault(Event(action="fill_disk"), {"worker-0001"})}))
    write_durably(tmp_path / "file", [b"1"])
    assert (tmp_path / "file").read_bytes() == b"1"
    archive.close()


def test_clock_skew_spares_event_times(tmp_path, injector):
    injector.apply_conditions(Conditions(faults={0: Fault(Event(action="clock_skew", offset_s=1e6), {"worker-0000"})}))
    start_time = get_true_time()
    EventLog(tmp_path).emit("started")
    assert time.time() >= start_time + 1e6
    assert start_time <= next(iterate_records(tmp_path / EVENTS_FILE_NAME))["time"] <= get_true_time()
