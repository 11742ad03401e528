import contextlib
import errno
import os
import stat

import pytest

from swarmpipe.storage.files import (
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


@pytest.mark.parametrize("code", [errno.EINVAL, errno.EIO])
def test_only_a_directory_that_cannot_be_synced_is_no_error(tmp_path, monkeypatch, code):
    def sync_descriptor(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(code, os.strerror(code))

    monkeypatch.setattr(os, "fsync", sync_descriptor)
    with pytest.raises(OSError) if code == errno.EIO else contextlib.nullcontext():
        write_durably(tmp_path / "file", [b"content"])
    assert (tmp_path / "file").read_bytes() == b"content"
