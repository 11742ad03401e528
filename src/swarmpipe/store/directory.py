"""One copy of the store: a file for each object, and an index of the changes. Every method blocks."""

import contextlib
import errno
import heapq
import itertools
import os
import shutil
import sqlite3
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.storage.database import CorruptRowError, Database
from swarmpipe.storage.files import create_directory, delete_file, sync_directory, write_durably
from swarmpipe.store import index
from swarmpipe.store.base import MAX_STORED_BYTES, compute_checksum, extract_data, is_valid_key
from swarmpipe.store.messages import PAGE_KEY_COUNT, Cursor, ObjectCopy, is_present

STORE_DIRECTORY_NAME = "store"
OBJECTS_DIRECTORY_NAME = "objects"
INDEX_FILE_NAME = "index.sqlite"
LOCK_COUNT = 256
_MARKER_PREFIX, _SUCCESSOR_PREFIX = "generations/", "successors/"
RESERVE_PREFIXES = ("log/", "records/", _MARKER_PREFIX, _SUCCESSOR_PREFIX, "missing/")  # whose keys may use the reserve
RESERVE_FRACTION = 1 / 8  # of the disk
MAX_RESERVE_BYTES = 256 << 20  # A step of `20b` adds a few MB to the log, the archive and the index.
_DAMAGE_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EIO)
_COMPLETE_ID = -1  # The table of cursors has this row while the directory is complete.


class ObjectDirectory:
    """Usable from any thread. I/O failures raise OSError. A missing or corrupt index is rebuilt from the files.

    Opening it compares the index with the names of the files. damaged_keys then has each key whose file is missing.

    A directory is complete if it has every change that its node has ever acknowledged, as far as anyone knows.
    """

    def __init__(self, path: Path, *, read_only: bool = False, index_directory: Path | None = None) -> None:
        self.path = path
        self.damaged_keys: set[str] = set()  # for a later repair
        self._locks = [threading.RLock() for _ in range(LOCK_COUNT)]
        self._tree_lock, self._open_paths = threading.Lock(), set[Path]()  # No deletion removes a directory of these.
        self._cursors: dict[int, Cursor] = {}
        self._unindexed_keys: list[str] = []
        schema = index.SCHEMA._replace(
            fill=self._index_files, verify=self._compare_with_files, reads_earlier_versions=True
        )
        self._index = Database((index_directory or path) / INDEX_FILE_NAME, schema, read_only=read_only)
        if not (read_only or index_directory):
            create_directory(path / OBJECTS_DIRECTORY_NAME)
        if self._unindexed_keys and not read_only:
            with contextlib.suppress(OSError):  # A full disk must still open. The next opening repeats this.
                self.record_changes((key, 1) for key in self._select_acknowledged(self._unindexed_keys))
        self.is_complete = self.get_cursor(_COMPLETE_ID) != Cursor()

    def get_object_path(self, key: str) -> Path:
        return self.path / OBJECTS_DIRECTORY_NAME / key

    def get_versions(self, keys: Iterable[str]) -> list[int]:
        with self._index.begin_read() as connection:
            return [index.read_version(connection, key) for key in keys]

    def read_object(self, key: str, max_bytes: float) -> ObjectCopy:
        if not is_present(version := self.get_versions([key])[0]):
            return ObjectCopy(version)
        read_error = ""
        try:
            with self.get_object_path(key).open("rb") as file:
                if max_bytes < (byte_count := os.fstat(file.fileno()).st_size - DIGEST_SIZE) <= MAX_STORED_BYTES:
                    return ObjectCopy(version, byte_count)
                if byte_count <= MAX_STORED_BYTES and (data := extract_data(key, file.read())) is not None:
                    self.damaged_keys.discard(key)  # A read error can be transient.
                    return ObjectCopy(version, byte_count, data)
        except OSError as error:  # Raising it would let one unreadable file block the refill of a peer.
            read_error = "" if error.errno in _DAMAGE_ERRNOS else str(error)
        with self._locks[hash(key) % LOCK_COUNT]:
            if self.get_versions([key]) == [version]:  # Otherwise it was deleted meanwhile.
                self.damaged_keys.add(key)
        return ObjectCopy(version, read_error=read_error)

    def write_object(self, key: str, version: int, data: bytes | None, is_recorded: bool = True) -> int:
        """Raise the key's version durably, or replace a damaged file. Return the resulting version.

        A present version without data records an object of which no intact copy was found. Without is_recorded,
        only the file changes, and the caller passes several versions to record_changes at once.
        """
        path = self.get_object_path(key)
        with self._locks[hash(key) % LOCK_COUNT]:
            stored = self.read_object(key, len(data or b""))
            if version < stored.version:
                return stored.version
            is_new_file = not os.path.exists(path)
            if not is_present(version):
                self._delete_file(path)  # first, because a full disk needs the space for the index
            elif data is not None and stored.data is None:
                self._check_reserve(key, len(data))
                self._write_file(path, [data, compute_checksum(key, data)])
            if version > stored.version and is_recorded:
                try:
                    self.record_changes([(key, version)])
                except OSError:
                    if is_new_file:  # A later opening would index it, long after the put has failed.
                        self._delete_file(path)
                    raise
            (self.damaged_keys.add if is_present(version) and data is None else self.damaged_keys.discard)(key)
            return version

    def record_changes(self, changes: Iterable[tuple[str, int]]) -> None:
        with self._index.begin_write() as connection:
            index.insert_changes(connection, changes)

    def list_keys(self, prefix: str, start_after: str) -> list[str]:
        with self._index.begin_read() as connection:
            keys = index.iterate_keys(connection, max(prefix, start_after))
            with contextlib.closing(keys):
                page = itertools.islice(keys, PAGE_KEY_COUNT)
                return list(itertools.takewhile(lambda key: key.startswith(prefix), page))

    def list_changes(self, cursor: Cursor) -> tuple[list[tuple[str, int]], Cursor]:
        """Return the keys that changed after cursor, with their latest versions, and the cursor of the last."""
        with self._index.begin_read() as connection:
            rows = index.read_changes(connection, cursor.sequence)
        return [(key, version) for _, key, version in rows], rows[-1][0] if rows else cursor

    def contains_cursor(self, cursor: Cursor) -> bool:
        if cursor.sequence <= 0:
            return cursor == Cursor()
        with self._index.begin_read() as connection:
            return any(row[0] == cursor for row in index.read_changes(connection, cursor.sequence - 1, 1))

    def get_cursor(self, node_id: int) -> Cursor:
        return self._cursors.get(node_id, Cursor())

    def save_cursor(self, node_id: int, cursor: Cursor, durable: bool = False) -> None:
        """If the write fails, get_cursor still returns cursor until the directory is closed."""
        self._cursors[node_id] = cursor
        with self._index.begin_write(durable=durable) as connection:
            index.write_cursor(connection, node_id, self._cursors[node_id])

    def set_complete(self, is_complete: bool) -> None:
        self.is_complete &= is_complete  # even if the write fails
        self.save_cursor(_COMPLETE_ID, Cursor(int(is_complete)), durable=True)
        self.is_complete = is_complete

    def close(self) -> None:
        self._index.close()

    def _check_reserve(self, key: str, byte_count: int) -> None:
        """Only a log entry can release objects, so no other object may take the disk's last space."""
        if not key.startswith(RESERVE_PREFIXES):
            usage = shutil.disk_usage(self.path)
            if usage.free - byte_count < min(MAX_RESERVE_BYTES, usage.total * RESERVE_FRACTION):
                raise OSError(errno.ENOSPC, f"{os.strerror(errno.ENOSPC)}, except the reserve for the log")

    def _write_file(self, path: Path, chunks: list[bytes]) -> None:
        with self._tree_lock:
            create_directory(path.parent)
            self._open_paths.add(path)
        try:
            write_durably(path, chunks)
        finally:
            with self._tree_lock:
                self._open_paths.discard(path)

    def _delete_file(self, path: Path) -> None:
        """Also remove the directories that become empty, below the first level."""
        delete_file(path)
        with contextlib.suppress(FileNotFoundError):
            sync_directory(path.parent)
        with self._tree_lock, contextlib.suppress(OSError):
            busy_paths = {other.parent for other in self._open_paths}
            for parent in path.parents[: len(path.parents) - len(self.path.parents) - 3]:
                if parent not in busy_paths:
                    parent.rmdir()

    def _select_acknowledged(self, unindexed_keys: list[str]) -> list[str]:
        """Return the intact files, except a further marker without the record that follows each successful fence.

        Its put has failed or was killed, so the lab may have gone on, and no other lab exists.
        """
        has_marker = bool(self.list_keys(_MARKER_PREFIX, ""))

        def is_failed_fence(key: str) -> bool:
            is_further_marker = has_marker and key.startswith(_MARKER_PREFIX)
            return (
                is_further_marker and not self.get_object_path(key.replace(_MARKER_PREFIX, _SUCCESSOR_PREFIX)).exists()
            )

        return [key for key in unindexed_keys if not is_failed_fence(key) and self._is_intact(key)]

    def _is_intact(self, key: str) -> bool:
        with contextlib.suppress(OSError), self.get_object_path(key).open("rb") as file:
            return extract_data(key, file.read(MAX_STORED_BYTES + DIGEST_SIZE)) is not None
        return False

    def _index_files(self, connection: sqlite3.Connection) -> None:
        """An unreadable directory raises OSError, because an index without its files would deny that they exist."""
        keys = _iterate_file_keys(self.path / OBJECTS_DIRECTORY_NAME, "", FileNotFoundError)
        index.insert_changes(connection, ((key, 1) for key in keys))

    def _compare_with_files(self, connection: sqlite3.Connection) -> None:
        self._cursors, self._unindexed_keys = index.read_cursors(connection), []
        self.damaged_keys.clear()
        file_keys = _iterate_file_keys(self.path / OBJECTS_DIRECTORY_NAME, "", OSError)
        with contextlib.closing(index.iterate_keys(connection)) as listed_keys:
            names = heapq.merge(((key, "file") for key in file_keys), ((key, "row") for key in listed_keys))
            for key, group in itertools.groupby(names, lambda name: name[0]):
                sources, version = [source for _, source in group], index.read_version(connection, key)
                if is_present(version) != ("row" in sources):
                    raise CorruptRowError(f"the tables differ at {key=}")
                if "file" not in sources:
                    self.damaged_keys.add(key)
                elif version == 0:
                    self._unindexed_keys.append(key)


def _iterate_file_keys(root: Path, prefix: str, ignored_error: type[OSError]) -> Iterator[str]:
    """Yield the keys under prefix in ascending order. A directory that raises ignored_error counts as empty."""
    names: list[str] = []
    with contextlib.suppress(ignored_error), os.scandir(root / prefix) as entries:
        names = sorted(prefix + item.name + "/" * item.is_dir() for item in entries if is_valid_key(prefix + item.name))
    for name in names:
        yield from _iterate_file_keys(root, name, ignored_error) if name.endswith("/") else [name]
