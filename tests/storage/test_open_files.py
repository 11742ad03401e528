"""What Windows does differently. This module also runs there."""

import mmap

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
