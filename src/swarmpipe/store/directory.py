"""One copy of the store: a file for each object, and an index of the changes. Every method blocks."""

import contextlib
import errno
import os
import secrets
import shutil
import sqlite3
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.storage.database import Database, Schema
from swarmpipe.storage.files import create_directory, delete_file, sync_directory, write_durably
from swarmpipe.store.base import compute_checksum, extract_data, is_valid_key
from swarmpipe.store.messages import PAGE_KEY_COUNT, Cursor, ObjectCopy, is_present

STORE_DIRECTORY_NAME = "store"
OBJECTS_DIRECTORY_NAME = "objects"
INDEX_FILE_NAME = "index.sqlite"
LOCK_COUNT = 256
RESERVE_PREFIXES = ("log/", "records/", "generations/", "successors/", "missing/")  # whose keys may use the reserve
RESERVE_FRACTION = 1 / 8  # of the disk
MAX_RESERVE_BYTES = 256 << 20  # A step of `20b` adds a few MB to the log, the archive and the index.
_STATEMENTS = (
    "CREATE TABLE IF NOT EXISTS changes (sequence INTEGER PRIMARY KEY, tag INTEGER, key TEXT, version INTEGER)",
    "CREATE TABLE IF NOT EXISTS present (key TEXT PRIMARY KEY) WITHOUT ROWID",  # Listings skip the deleted keys.
    "CREATE INDEX IF NOT EXISTS versions ON changes (key, version)",
    "CREATE TABLE IF NOT EXISTS cursors (node_id INTEGER PRIMARY KEY, sequence INTEGER, tag INTEGER)",
)
_INSERT_CHANGE = "INSERT INTO changes VALUES (NULL, ?, ?, ?)"
_INSERT_KEY = "INSERT OR IGNORE INTO present VALUES (?)"
_DELETE_KEY = "DELETE FROM present WHERE key = ?"
_SELECT_VERSION = "SELECT COALESCE(MAX(version), 0) FROM changes WHERE key = ?"
_COMPLETE_ID = -1  # The table of cursors has this row while the directory is complete.


class ObjectDirectory:
    """Usable from any thread. I/O failures raise OSError. A missing or corrupt index is rebuilt from the files.

    A directory is complete if it has every change that its node has ever acknowledged, as far as anyone knows.
    """

    def __init__(self, path: Path, *, read_only: bool = False, index_directory: Path | None = None) -> None:
        self.path = path
        self.damaged_keys: set[str] = set()  # that reads have found, for a later repair
        self._locks = [threading.RLock() for _ in range(LOCK_COUNT)]
        self._tree_lock, self._open_paths = threading.Lock(), set[Path]()  # No deletion removes a directory of these.
        schema = Schema("store index", int.from_bytes(b"SWPS"), 1, _STATEMENTS, self._index_files)
        self._index = Database((index_directory or path) / INDEX_FILE_NAME, schema, read_only=read_only)
        if not (read_only or index_directory):
            create_directory(path / OBJECTS_DIRECTORY_NAME)
        self.is_complete = self.get_cursor(_COMPLETE_ID) != Cursor()

    def get_object_path(self, key: str) -> Path:
        return self.path / OBJECTS_DIRECTORY_NAME / key

    def get_versions(self, keys: Iterable[str]) -> list[int]:
        with self._index.begin_read() as connection:
            return [connection.execute(_SELECT_VERSION, (key,)).fetchone()[0] for key in keys]

    def read_object(self, key: str, max_bytes: float) -> ObjectCopy:
        if not is_present(version := self.get_versions([key])[0]):
            return ObjectCopy(version)
        with contextlib.suppress(OSError), self.get_object_path(key).open("rb") as file:
            if (byte_count := os.fstat(file.fileno()).st_size - DIGEST_SIZE) > max_bytes:
                return ObjectCopy(version, byte_count)
            if (data := extract_data(key, file.read())) is not None:
                return ObjectCopy(version, byte_count, data)
        with self._locks[hash(key) % LOCK_COUNT]:
            if self.get_versions([key]) == [version]:  # Otherwise it was deleted meanwhile.
                self.damaged_keys.add(key)
        return ObjectCopy(version)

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
            if not is_present(version):
                self._delete_file(path)  # first, because a full disk needs the space for the index
            elif data is not None and stored.data is None:
                self._check_reserve(key, len(data))
                self._write_file(path, [data, compute_checksum(key, data)])
            if version > stored.version and is_recorded:
                self.record_changes([(key, version)])
            (self.damaged_keys.add if is_present(version) and data is None else self.damaged_keys.discard)(key)
            return version

    def record_changes(self, changes: Iterable[tuple[str, int]]) -> None:
        with self._index.begin_write() as connection:
            for key, version in changes:
                if version > connection.execute(_SELECT_VERSION, (key,)).fetchone()[0]:
                    connection.execute(_INSERT_CHANGE, (_create_tag(), key, version))
                    connection.execute(_INSERT_KEY if is_present(version) else _DELETE_KEY, (key,))

    def list_keys(self, prefix: str, start_after: str) -> list[str]:
        query, end = "SELECT key FROM present WHERE key > ? AND key < ? ORDER BY key LIMIT ?", prefix + "\x7f"
        with self._index.begin_read() as connection:
            return [key for (key,) in connection.execute(query, (max(prefix, start_after), end, PAGE_KEY_COUNT))]

    def list_changes(self, cursor: Cursor) -> tuple[list[tuple[str, int]], Cursor]:
        """Return the keys that changed after cursor, with their latest versions, and the cursor of the last."""
        query = "SELECT sequence, tag, key FROM changes WHERE sequence > ? ORDER BY sequence LIMIT ?"
        with self._index.begin_read() as connection:
            rows = connection.execute(query, (cursor.sequence, PAGE_KEY_COUNT)).fetchall()
        keys = [row[2] for row in rows]
        return list(zip(keys, self.get_versions(keys), strict=True)), Cursor(*rows[-1][:2]) if rows else cursor

    def contains_cursor(self, cursor: Cursor) -> bool:
        with self._index.begin_read() as connection:
            row = connection.execute("SELECT 1 FROM changes WHERE sequence = ? AND tag = ?", cursor).fetchone()
        return row is not None or cursor == Cursor()

    def get_cursor(self, node_id: int) -> Cursor:
        with self._index.begin_read() as connection:
            row = connection.execute("SELECT sequence, tag FROM cursors WHERE node_id = ?", (node_id,)).fetchone()
        return Cursor(*row or ())

    def save_cursor(self, node_id: int, cursor: Cursor, durable: bool = False) -> None:
        with self._index.begin_write(durable=durable) as connection:
            connection.execute("INSERT OR REPLACE INTO cursors VALUES (?, ?, ?)", (node_id, *cursor))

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

    def _index_files(self, connection: sqlite3.Connection) -> None:
        connection.executemany(_INSERT_CHANGE, ((_create_tag(), key, 1) for key in self._iterate_file_keys()))
        connection.execute("INSERT INTO present SELECT key FROM changes ORDER BY key")

    def _iterate_file_keys(self) -> Iterator[str]:
        for parent, _, names in os.walk(root := self.path / OBJECTS_DIRECTORY_NAME):
            prefix = "".join(f"{part}/" for part in Path(parent).relative_to(root).parts)
            yield from filter(is_valid_key, (prefix + name for name in sorted(names)))


def _create_tag() -> int:
    return int.from_bytes(secrets.token_bytes(7))
