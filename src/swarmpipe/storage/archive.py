"""A process's cache of the store's log and of the blobs that it names."""

import asyncio
import math
import sqlite3
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.database import CorruptRowError, Database, Schema

Result = TypeVar("Result")

THREAD_COUNT = 4
VERIFY_ENTRY_COUNT = 256  # in each transaction of find_damaged_index
_PENDING_PREFIX = "pending/"  # of the kind of the index row that stands for a PendingRange
_PENDING_CONDITION = f"kind GLOB '{_PENDING_PREFIX}*'"
_INDEX_SIZE = 8  # in bytes, of PendingRange.stop at the start of that row
PENDING_REMEDY = "it has not copied all earlier records from the store yet, so give the lab or a backup as RUN"
_REMEDY = "it is only a cache, so stop its process and move the file away with its -wal file"
# A damaged header can give a value any type.
_ENTRIES_QUERY = (
    "SELECT entry_index, CAST(COALESCE(data, '') AS BLOB) FROM entries "
    "WHERE entry_index >= ? AND entry_index < ? ORDER BY entry_index"
)


def _verify_index_keys(connection: sqlite3.Connection) -> None:
    """A damaged primary key would hide a row of the ledger's index from the query that verifies its digest."""
    query = (
        "SELECT COUNT(*) = TOTAL(EXISTS(SELECT 1 FROM index_rows AS found WHERE found.kind = stored.kind "
        "AND found.entry_index = stored.entry_index AND +found.rowid = stored.rowid)) "
        "FROM index_rows AS stored NOT INDEXED"
    )
    if _has_table(connection, "index_rows") and not connection.execute(query).fetchone()[0]:
        raise CorruptRowError("a key of the ledger's index differs from its row")


_SCHEMA = Schema(
    name="archive",
    application_id=int.from_bytes(b"SWPA"),
    version=2,
    statements=[
        "CREATE TABLE IF NOT EXISTS entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS digests (entry_index INTEGER PRIMARY KEY, digest BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS blobs (digest BLOB PRIMARY KEY, data BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS snapshot (id INTEGER PRIMARY KEY, entry_count INTEGER, digest BLOB, data BLOB)",
    ],
    verify=_verify_index_keys,
)
# The first snapshot creates these tables. Like the snapshot, they are derived from the log.
_SNAPSHOT_STATEMENTS = (
    "CREATE TABLE IF NOT EXISTS index_rows "
    "(kind TEXT, entry_index INT, digest BLOB, data BLOB, PRIMARY KEY (kind, entry_index))",
    "CREATE TABLE IF NOT EXISTS table_rows (table_index INTEGER, key, data BLOB, PRIMARY KEY (table_index, key))",
)

TableRow = tuple[int, Any, bytes]  # A table's index, an int, str or bytes key, and the data. No data deletes the row.
IndexRow = tuple[str, int, bytes]  # a kind, the index of an entry, and data derived from the log up to that entry


class Snapshot(NamedTuple):
    entry_count: int
    data: bytes
    tables: dict[int, dict[Any, bytes]]  # The rows of each table, in the order of their insertion.


class PendingRange(NamedTuple):
    """Data of the entries from start to stop that is still only in the store, since install_snapshot skipped them."""

    kind: str
    start: int
    stop: int
    data: bytes  # locates it


class DamagedArchiveError(UnavailableError, UserError):
    """A row does not match its hash. A command ends, while a process refuses one request and fetches the row again."""

    def __init__(self, path: Path, description: str, remedy: str = _REMEDY) -> None:
        super().__init__(f"{path} lacks an intact copy of {description}; {remedy}")


class MissingBlobError(DamagedArchiveError):
    def __init__(self, path: Path, digests: list[bytes], remedy: str) -> None:
        super().__init__(path, f"stage record {digests[0].hex()[:16]}", remedy)
        self.digests = digests


class Archive:
    """Usable from any thread. Each write is atomic, and durable on return; a full disk raises OSError.

    Each read verifies its rows. has_damaged_entry, has_damaged_index and missing_digests record the failures.
    """

    def __init__(self, path: Path, *, read_only: bool = False) -> None:
        self.path = path
        self.is_read_only = read_only
        self.has_damaged_entry = False
        self.has_damaged_index = False
        self.missing_digests: set[bytes] = set()
        self.pending_loss = ""  # why the latest copy of the pending records found one of them lost in the store
        self._is_closed = False
        self._pin: tuple[Snapshot | None, int] | None = None  # with the entry count
        self._database = Database(path, _SCHEMA, read_only=read_only)
        self._executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix="archive")

    @classmethod
    def open_pinned(cls, path: Path) -> "Archive":
        """Open path for reading. The result does not change while another process appends to the file.

        It holds no transaction, which would keep that process from checkpointing its -wal file.
        """
        archive = cls(path, read_only=True)
        archive._pin = archive.load_snapshot(), archive.count_entries()
        return archive

    async def run_in_thread(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Call a function that uses this archive. Blocked reads of a dataset can fill the default executor.

        A task that outlives the archive, as at the shutdown of its process, gets UnavailableError.
        """
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)
        except (RuntimeError, sqlite3.ProgrammingError) as error:
            if self._is_closed:
                raise UnavailableError(f"{self.path} is closed") from error
            raise

    def count_entries(self) -> int:
        with self._database.begin_read() as connection:
            return self._count_entries(connection)

    def read_position(self, entry_count: int | None = None) -> LogPosition:
        """Return the position after entry_count entries, or after the last one if there are fewer."""
        with self._database.begin_read() as connection:
            return self._read_position(connection, entry_count)

    def contains_position(self, position: LogPosition) -> bool:
        """Return whether this archive starts with the history of position."""
        return self.read_position(position.entry_count) == position

    def append_entries(self, start: int, entries: Sequence[bytes]) -> None:
        """Store entries from index start. They may overlap stored entries, but must not differ or leave a gap."""
        with self._database.begin_write() as connection:
            self._append_entries(connection, start, entries)

    def read_entries(self, start: int, limit: int, max_bytes: float = math.inf) -> list[bytes]:
        """Return at most limit entries from start. The entry that exceeds max_bytes in total is the last."""
        entries = []
        with self._database.begin_read() as connection:
            for entry in self._iterate_entries(connection, start, start + limit):
                entries.append(entry)
                if (max_bytes := max_bytes - len(entry)) < 0:
                    break
        return entries

    def find_damaged_index(self) -> int | None:
        """Verify every entry, and return the index of the first that does not match its digest."""
        index = 0
        try:
            for start in range(0, self.count_entries(), VERIFY_ENTRY_COUNT):
                with self._database.begin_read() as connection:
                    for _ in self._iterate_entries(connection, start, start + VERIFY_ENTRY_COUNT):
                        index += 1
        except DamagedArchiveError:
            return index
        self.has_damaged_entry = False
        return None

    def repair_entries(self, start: int, entries: Sequence[bytes]) -> int:
        """Rewrite entries from start, while each matches the stored entry or the stored digest. Return their count."""
        with self._database.begin_write() as connection:
            position = self._read_position(connection, start)
            for index, entry in enumerate(entries, start):
                position = position.add_entry(entry)
                stored_rows = connection.execute(_ENTRIES_QUERY, (index, index + 1)).fetchall()
                if stored_rows != [(index, entry)] and _read_digest(connection, index + 1) != position.digest:
                    return index - start
                connection.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (index, entry))
                _write_digest(connection, position)
        return len(entries)

    def put_blobs(self, blobs: Sequence[bytes]) -> None:
        """Store each blob under hash_bytes(blob), replacing a corrupt copy."""
        rows = [(hash_bytes(blob), blob) for blob in blobs]
        with self._database.begin_write() as connection:
            connection.executemany(
                "INSERT INTO blobs VALUES (?, ?) "
                "ON CONFLICT (digest) DO UPDATE SET data = excluded.data WHERE data != excluded.data",
                rows,
            )
        self.missing_digests -= {digest for digest, _ in rows}

    def get_blob(self, digest: bytes) -> bytes | None:
        """Return the blob, or None if it is missing or corrupt."""
        with self._database.begin_read() as connection:
            query = "SELECT CAST(COALESCE(data, '') AS BLOB) FROM blobs WHERE digest = ?"
            row = connection.execute(query, (digest,)).fetchone()
        if row is not None and hash_bytes(row[0]) != digest:
            self.missing_digests.add(digest)
            return None
        return None if row is None else row[0]

    def require_blob(self, digest: bytes) -> bytes:
        """Return a blob that an archived entry names."""
        return self.require_blobs([digest])[0]

    def require_blobs(self, digests: Sequence[bytes]) -> list[bytes]:
        """Raises MissingBlobError with all of those that are missing."""
        blobs = list(map(self.get_blob, digests))
        if missing := [digest for digest, blob in zip(digests, blobs, strict=True) if blob is None]:
            self.missing_digests.update(missing)
            raise MissingBlobError(self.path, missing, PENDING_REMEDY if self.has_pending_ranges() else _REMEDY)
        return [blob for blob in blobs if blob is not None]

    def save_snapshot(
        self,
        entry_count: int,
        data: bytes,
        index_rows: Sequence[IndexRow] = (),
        table_rows: Sequence[TableRow] = (),
        is_incremental: bool = False,
    ) -> None:
        """Replace the snapshot with data, the state after the first entry_count entries, and add index_rows.

        If is_incremental, table_rows are the changes since the previous snapshot. Otherwise they replace all rows.
        """
        with self._database.begin_write() as connection:
            _write_snapshot(connection, entry_count, data, is_incremental)
            _insert_index_rows(connection, index_rows)
            deleted_keys = (row[:2] for row in table_rows if not row[2])
            connection.executemany("DELETE FROM table_rows WHERE table_index = ? AND key = ?", deleted_keys)
            _insert_table_rows(connection, (row for row in table_rows if row[2]))

    def install_snapshot(self, entries: Sequence[bytes], snapshot: Snapshot, ranges: Sequence[PendingRange]) -> None:
        """Append entries from index 0, and replace the snapshot and the pending ranges with those after them."""
        with self._database.begin_write() as connection:
            self._append_entries(connection, 0, entries)
            _write_snapshot(connection, snapshot.entry_count, snapshot.data, is_incremental=False)
            _insert_table_rows(connection, ((i, *row) for i, rows in snapshot.tables.items() for row in rows.items()))
            connection.execute(f"DELETE FROM index_rows WHERE {_PENDING_CONDITION}")
            pending_rows = [
                (_PENDING_PREFIX + kind, start, stop.to_bytes(_INDEX_SIZE) + data) for kind, start, stop, data in ranges
            ]
            _insert_index_rows(connection, pending_rows)

    def has_pending_ranges(self) -> bool:
        with self._database.begin_read() as connection:
            query = f"SELECT 1 FROM index_rows WHERE {_PENDING_CONDITION} LIMIT 1"
            return _has_table(connection, "index_rows") and bool(connection.execute(query).fetchone())

    def list_pending_ranges(
        self, kind: str, start: int = 0, stop: int = sys.maxsize, is_last_only: bool = False
    ) -> list[PendingRange]:
        """Return those that could change the result of query_index with the same arguments."""
        with self._database.begin_read() as connection:
            return self._list_pending_ranges(connection, kind, start, stop, is_last_only)

    def complete_pending_range(self, item: PendingRange, rows: Sequence[tuple[int, bytes]]) -> None:
        """Replace item with its index rows."""
        with self._database.begin_write() as connection:
            _insert_index_rows(connection, [(item.kind, *row) for row in rows])
            query = "DELETE FROM index_rows WHERE kind = ? AND entry_index = ?"
            connection.execute(query, (_PENDING_PREFIX + item.kind, item.start))

    def delete_pending_ranges(self) -> None:
        """The caller has archived every record, and rebuilt the whole index."""
        if self.has_pending_ranges():
            with self._database.begin_write() as connection:
                connection.execute(f"DELETE FROM index_rows WHERE {_PENDING_CONDITION}")

    def replace_index_rows(self, kinds: Sequence[str], start: int, stop: int, rows: Sequence[IndexRow]) -> None:
        """Replace the rows of these kinds for the entries from start to stop."""
        query = "DELETE FROM index_rows WHERE kind = ? AND entry_index >= ? AND entry_index < ?"
        with self._database.begin_write() as connection:
            connection.executemany(query, [(kind, start, stop) for kind in kinds])
            _insert_index_rows(connection, rows)

    def read_index_rows(self, kind: str, start: int, stop: int) -> list[bytes]:
        """Return the data of this kind for the entries from start to stop, in order."""
        return [data for _, data in self.query_index(kind, start, stop)]

    def find_index_row(self, kind: str, stop: int) -> tuple[int, bytes] | None:
        """Return (entry_index, data) of the last row of this kind before stop."""
        return next(iter(self.query_index(kind, 0, stop, is_last_only=True)), None)

    def query_index(
        self, kind: str, start: int, stop: int, is_last_only: bool = False, max_bytes: float = math.inf
    ) -> list[tuple[int, bytes]]:
        """Return (entry_index, data) of the rows from start to stop. The row that exceeds max_bytes is the last."""
        rows = []
        with self._database.begin_read() as connection:
            if ranges := self._list_pending_ranges(connection, kind, start, stop, is_last_only):
                raise DamagedArchiveError(self.path, f"the ledger's index at entry {ranges[0].start}")
            for index, data in self._iterate_index_rows(connection, kind, start, stop, is_last_only):
                rows.append((index, data))
                if (max_bytes := max_bytes - len(data)) < 0:
                    break
        return rows

    def measure_index_rows(self, after_kind: str) -> int:
        """Return the bytes of the index rows that follow the last row of after_kind."""
        query = (
            "SELECT TOTAL(LENGTH(data)) FROM index_rows "
            "WHERE rowid > (SELECT COALESCE(MAX(rowid), 0) FROM index_rows WHERE kind = ?)"
        )
        with self._database.begin_read() as connection:
            has_rows = _has_table(connection, "index_rows")
            return int(connection.execute(query, (after_kind,)).fetchone()[0]) if has_rows else 0

    def load_snapshot(self) -> Snapshot | None:
        """Return None if the snapshot is missing or its data is corrupt."""
        if self._pin:
            return (
                pinned._replace(tables={i: dict(rows) for i, rows in pinned.tables.items()})
                if (pinned := self._pin[0])
                else None
            )
        tables: defaultdict[int, dict[Any, bytes]] = defaultdict(dict)
        with self._database.begin_read() as connection:
            row = connection.execute("SELECT entry_count, digest, data FROM snapshot").fetchone()
            if row is None or hash_bytes(row[2]) != row[1] or not _has_table(connection, "table_rows"):
                return None
            for index, key, data in connection.execute("SELECT table_index, key, data FROM table_rows ORDER BY rowid"):
                tables[index][key] = data
        return Snapshot(row[0], row[2], tables)

    def copy_file(self, path: Path) -> None:
        with self._database.begin_read() as connection, closing(sqlite3.connect(path)) as target:
            connection.backup(target)

    def close(self) -> None:
        self._is_closed = True
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._database.close()

    def _append_entries(self, connection: sqlite3.Connection, start: int, entries: Sequence[bytes]) -> None:
        position = self._read_position(connection, None)
        if not 0 <= start <= position.entry_count:
            raise ValueError(f"Cannot append at {start=} to an archive with entry_count={position.entry_count}")
        stored_entries = list(self._iterate_entries(connection, start, start + len(entries)))
        for index, (stored_entry, entry) in enumerate(zip(stored_entries, entries, strict=False), start):
            if stored_entry != entry:
                raise DivergedLogError(f"Entry {index} differs from the entry in {self.path}")
        for entry in entries[len(stored_entries) :]:
            connection.execute("INSERT INTO entries VALUES (?, ?)", (position.entry_count, entry))
            _write_digest(connection, position := position.add_entry(entry))

    def _iterate_index_rows(
        self, connection: sqlite3.Connection, kind: str, start: int, stop: int, is_last_only: bool = False
    ) -> Iterator[tuple[int, bytes]]:
        query = (
            "SELECT entry_index, digest, CAST(COALESCE(data, '') AS BLOB) FROM index_rows WHERE kind = ? "
            f"AND entry_index >= ? AND entry_index < ? ORDER BY entry_index {'DESC LIMIT 1' * is_last_only}"
        )
        has_rows = _has_table(connection, "index_rows")
        for index, digest, data in connection.execute(query, (kind, start, stop)) if has_rows else ():
            if digest != _hash_index_row(kind, index, data):
                self.has_damaged_index = True
                raise DamagedArchiveError(self.path, f"the ledger's index at entry {index}")
            yield index, data

    def _list_pending_ranges(
        self, connection: sqlite3.Connection, kind: str, start: int, stop: int, is_last_only: bool
    ) -> list[PendingRange]:
        ranges = [
            PendingRange(kind, index, int.from_bytes(data[:_INDEX_SIZE]), data[_INDEX_SIZE:])
            for index, data in self._iterate_index_rows(connection, _PENDING_PREFIX + kind, 0, stop, is_last_only)
        ]
        if ranges and is_last_only:
            start = max([start, *(row[0] for row in self._iterate_index_rows(connection, kind, start, stop, True))])
        return [item for item in ranges if max(start, item.start) < min(stop, item.stop)]

    def _count_entries(self, connection: sqlite3.Connection) -> int:
        if self._pin:
            return self._pin[1]
        return max(_count_rows(connection, "entries"), _count_rows(connection, "digests"))

    def _read_position(self, connection: sqlite3.Connection, entry_count: int | None) -> LogPosition:
        stored_count = self._count_entries(connection)
        stop = stored_count if entry_count is None else min(entry_count, stored_count)
        start = max(0, stop - 1)
        position = LogPosition(start, _read_digest(connection, start))
        for entry in self._iterate_entries(connection, start, stop):
            position = position.add_entry(entry)
        return position

    def _iterate_entries(self, connection: sqlite3.Connection, start: int, stop: int) -> Iterator[bytes]:
        if start >= (stop := min(stop, self._count_entries(connection))):
            return
        position = LogPosition(start, _read_digest(connection, start))
        for index, entry in connection.execute(_ENTRIES_QUERY, (start, stop)):
            digest = position.add_entry(entry).digest
            if index != position.entry_count or digest != _read_digest(connection, index + 1):
                break
            position = LogPosition(index + 1, digest)
            yield entry
        if position.entry_count < stop:
            self.has_damaged_entry = True
            raise DamagedArchiveError(self.path, f"log entry {position.entry_count}")


def _has_table(connection: sqlite3.Connection, name: str) -> bool:
    return bool(connection.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchone())


def _count_rows(connection: sqlite3.Connection, table_name: str) -> int:
    return int(connection.execute(f"SELECT COALESCE(MAX(entry_index) + 1, 0) FROM {table_name}").fetchone()[0])


def _read_digest(connection: sqlite3.Connection, entry_count: int) -> bytes:
    """Return the stored digest of the position after entry_count entries, or b"" if it is missing."""
    if entry_count == 0:
        return LogPosition().digest
    query = "SELECT CAST(COALESCE(digest, '') AS BLOB) FROM digests WHERE entry_index = ?"
    row = connection.execute(query, (entry_count - 1,)).fetchone()
    return b"" if row is None else bytes(row[0])


def _write_digest(connection: sqlite3.Connection, position: LogPosition) -> None:
    connection.execute("INSERT OR REPLACE INTO digests VALUES (? - 1, ?)", position)


def _write_snapshot(connection: sqlite3.Connection, entry_count: int, data: bytes, is_incremental: bool) -> None:
    connection.execute("INSERT OR REPLACE INTO snapshot VALUES (0, ?, ?, ?)", (entry_count, hash_bytes(data), data))
    for statement in _SNAPSHOT_STATEMENTS:
        connection.execute(statement)
    if not is_incremental:
        connection.execute("DELETE FROM table_rows")


def _insert_table_rows(connection: sqlite3.Connection, rows: Iterable[TableRow]) -> None:
    query = "INSERT INTO table_rows VALUES (?, ?, ?) ON CONFLICT (table_index, key) DO UPDATE SET data = excluded.data"
    connection.executemany(query, rows)


def _insert_index_rows(connection: sqlite3.Connection, rows: Sequence[IndexRow]) -> None:
    values = ((*row[:2], _hash_index_row(*row), row[2]) for row in rows)
    connection.executemany("INSERT OR REPLACE INTO index_rows VALUES (?, ?, ?, ?)", values)


def _hash_index_row(kind: str, entry_index: int, data: bytes) -> bytes:
    return hash_bytes(f"{kind} {entry_index} ".encode() + hash_bytes(data))
