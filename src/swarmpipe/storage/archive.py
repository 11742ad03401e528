"""A coordinator's local copy of the whole log and of the blobs that it names."""

import sqlite3
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.storage.database import Database, Schema

_SCHEMA = Schema(
    name="archive",
    application_id=int.from_bytes(b"SWPA"),
    version=1,
    statements=[
        "CREATE TABLE IF NOT EXISTS entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS blobs (digest BLOB PRIMARY KEY, data BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS snapshot (id INTEGER PRIMARY KEY, entry_count INTEGER, digest BLOB, data BLOB)",
    ],
)
# The first snapshot creates these tables. Like the snapshot, they are derived from the log.
_SNAPSHOT_STATEMENTS = (
    "CREATE TABLE IF NOT EXISTS index_rows (kind TEXT, entry_index INT, data BLOB, PRIMARY KEY (kind, entry_index))",
    "CREATE TABLE IF NOT EXISTS table_rows (table_index INTEGER, key, data BLOB, PRIMARY KEY (table_index, key))",
)

TableRow = tuple[int, Any, bytes]  # A table's index, an int, str or bytes key, and the data. No data deletes the row.
IndexRow = tuple[str, int, bytes]  # a kind, the index of an entry, and data derived from the log up to that entry


class Snapshot(NamedTuple):
    entry_count: int
    data: bytes
    tables: dict[int, dict[Any, bytes]]  # The rows of each table, in the order of their insertion.


class Archive:
    """Usable from any thread. Each write is atomic, and durable on return; a full disk raises OSError."""

    def __init__(self, path: Path, *, read_only: bool = False) -> None:
        self.is_read_only = read_only
        self._database = Database(path, _SCHEMA, read_only=read_only)

    def count_entries(self) -> int:
        with self._database.begin_read() as connection:
            return _count_entries(connection)

    def append_entries(self, start: int, entries: Sequence[bytes]) -> None:
        """Store entries from index start. They may overlap stored entries, but must not differ or leave a gap."""
        with self._database.begin_write() as connection:
            entry_count = _count_entries(connection)
            if not 0 <= start <= entry_count:
                raise ValueError(f"Cannot append at start={start} to an archive with entry_count={entry_count}")
            stored_entries = _read_entries(connection, start, len(entries))
            for index, (stored_entry, entry) in enumerate(zip(stored_entries, entries, strict=False), start):
                if stored_entry != entry:
                    raise ValueError(f"Entry {index} differs from the archived entry")
            new_rows = enumerate(entries[len(stored_entries) :], entry_count)
            connection.executemany("INSERT INTO entries VALUES (?, ?)", new_rows)

    def read_entries(self, start: int, limit: int) -> list[bytes]:
        with self._database.begin_read() as connection:
            return _read_entries(connection, start, limit)

    def put_blobs(self, blobs: Sequence[bytes]) -> None:
        """Store each blob under hash_bytes(blob), replacing a corrupt copy."""
        rows = [(hash_bytes(blob), blob) for blob in blobs]
        with self._database.begin_write() as connection:
            connection.executemany(
                "INSERT INTO blobs VALUES (?, ?) "
                "ON CONFLICT (digest) DO UPDATE SET data = excluded.data WHERE data != excluded.data",
                rows,
            )

    def get_blob(self, digest: bytes) -> bytes | None:
        """Return the blob, or None if it is missing or corrupt."""
        with self._database.begin_read() as connection:
            row = connection.execute("SELECT data FROM blobs WHERE digest = ?", (digest,)).fetchone()
        return row[0] if row is not None and hash_bytes(row[0]) == digest else None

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
        row = (entry_count, hash_bytes(data), data)
        with self._database.begin_write() as connection:
            connection.execute("INSERT OR REPLACE INTO snapshot VALUES (0, ?, ?, ?)", row)
            for statement in _SNAPSHOT_STATEMENTS:
                connection.execute(statement)
            if not is_incremental:
                connection.execute("DELETE FROM table_rows")
            connection.executemany("INSERT OR REPLACE INTO index_rows VALUES (?, ?, ?)", index_rows)
            deleted_keys = (row[:2] for row in table_rows if not row[2])
            connection.executemany("DELETE FROM table_rows WHERE table_index = ? AND key = ?", deleted_keys)
            connection.executemany(
                "INSERT INTO table_rows VALUES (?, ?, ?) "
                "ON CONFLICT (table_index, key) DO UPDATE SET data = excluded.data",
                (row for row in table_rows if row[2]),
            )

    def read_index_rows(self, kind: str, start: int, stop: int) -> list[bytes]:
        """Return the data of this kind for the entries from start to stop, in order."""
        condition = "entry_index >= ? AND entry_index < ? ORDER BY entry_index"
        return [data for _, data in self._query_index(condition, (kind, start, stop))]

    def find_index_row(self, kind: str, stop: int) -> tuple[int, bytes] | None:
        """Return (entry_index, data) of the last row of this kind before stop."""
        return next(iter(self._query_index("entry_index < ? ORDER BY entry_index DESC LIMIT 1", (kind, stop))), None)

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
        tables: defaultdict[int, dict[Any, bytes]] = defaultdict(dict)
        with self._database.begin_read() as connection:
            row = connection.execute("SELECT entry_count, digest, data FROM snapshot").fetchone()
            if row is None or hash_bytes(row[2]) != row[1] or not _has_table(connection, "table_rows"):
                return None
            for index, key, data in connection.execute("SELECT table_index, key, data FROM table_rows ORDER BY rowid"):
                tables[index][key] = data
        return Snapshot(row[0], row[2], tables)

    def close(self) -> None:
        self._database.close()

    def _query_index(self, condition: str, parameters: Sequence[object]) -> list[tuple[int, bytes]]:
        with self._database.begin_read() as connection:
            if not _has_table(connection, "index_rows"):
                return []
            query = f"SELECT entry_index, data FROM index_rows WHERE kind = ? AND {condition}"
            return connection.execute(query, parameters).fetchall()


def _has_table(connection: sqlite3.Connection, name: str) -> bool:
    return bool(connection.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchone())


def _count_entries(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT COALESCE(MAX(entry_index) + 1, 0) FROM entries").fetchone()[0])


def _read_entries(connection: sqlite3.Connection, start: int, limit: int) -> list[bytes]:
    query = "SELECT data FROM entries WHERE entry_index >= ? AND entry_index < ? ORDER BY entry_index"
    return [data for (data,) in connection.execute(query, (start, start + limit))]
