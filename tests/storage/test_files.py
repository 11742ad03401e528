import errno
import mmap
import os
import stat

import pytest

from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import (
    delete_directory,
    delete_file,
    lock_directory,
    open_shared,
    sync_file,
    write_atomically,
    write_durably,
)
from tests.storage.support import limit_file_size


@pytest.mark.parametrize("write", [write_durably, write_atomically])
def test_failed_write_keeps_the_old_content_and_leaves_no_file(tmp_path, write):
    path = tmp_path / "file"
    write(path, [b"o", memoryview(b"ld")], private=True)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    with limit_file_size(1 << 20), pytest.raises(OSError):
        write(path, [bytes(1000)] * 2000)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"old"


def test_durable_write_syncs_the_file_before_the_rename_and_the_directory_after_it(tmp_path, monkeypatch):
    path = tmp_path / "file"
    events = []

    def record_fsync(descriptor):
        status = os.fstat(descriptor)
        events.append(("directory" if stat.S_ISDIR(status.st_mode) else status.st_size, path.exists()))

    monkeypatch.setattr(os, "fsync", record_fsync)
    write_durably(path, [b"data"])
    assert events == [(4, False), ("directory", True)]


def test_full_disk_reported_by_fsync_leaves_no_file(tmp_path, monkeypatch):
    def fail_fsync(_descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", fail_fsync)
    with pytest.raises(OSError, match="No space"):
        write_durably(tmp_path / "file", [b"data"])
    assert list(tmp_path.iterdir()) == []


def test_directory_lock_is_exclusive_until_closed(tmp_path):
    directory = tmp_path / "parent" / "node"
    with lock_directory(directory), pytest.raises(UserError, match="in use by another process"):
        lock_directory(directory)
    lock_directory(directory).close()
    with pytest.raises(UserError, match="Cannot use directory"):
        lock_directory(directory / ".lock")


@pytest.mark.parametrize(
    "remove", [delete_file, lambda path: write_durably(path, [b"new"]), lambda path: delete_directory(path.parent)]
)
def test_mapping_outlives_the_name_of_its_file(tmp_path, remove):
    path = tmp_path / "file"
    write_atomically(path, [b"old"])
    with open_shared(path) as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
        sync_file(path)
        remove(path)
        assert mapping[:] == b"old"
        assert not path.exists() or path.read_bytes() == b"new"
    assert set(tmp_path.glob("*")) <= {path}
