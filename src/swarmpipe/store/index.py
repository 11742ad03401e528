"""The tables of a store directory's index. A read verifies the rows that it uses, and raises CorruptRowError.

`changes` has a checksum in each row. `versions` and `present` repeat its keys, and are compared with it. A damaged key
misleads a binary search only as far as its own row, so a search also verifies the rows on both sides of its result.
"""

import itertools
import secrets
import zlib
from collections.abc import Generator, Iterable, Sequence
from sqlite3 import Connection
from typing import Any

from swarmpipe.storage.database import CorruptRowError, Schema
from swarmpipe.store.messages import PAGE_KEY_COUNT, Cursor, is_present

SCHEMA = Schema(
    name="store index",
    application_id=int.from_bytes(b"SWPS"),
    version=2,
    statements=(
        "CREATE TABLE IF NOT EXISTS changes (sequence INTEGER PRIMARY KEY, tag INTEGER, key TEXT, version INTEGER)",
        "CREATE TABLE IF NOT EXISTS present (key TEXT PRIMARY KEY) WITHOUT ROWID",  # Listings skip the deleted keys.
        "CREATE INDEX IF NOT EXISTS versions ON changes (key, version)",
        "CREATE TABLE IF NOT EXISTS cursors (node_id INTEGER PRIMARY KEY, sequence INTEGER, tag INTEGER)",
        "ALTER TABLE changes ADD COLUMN checksum INTEGER",  # NULL in the rows of version 1
        "ALTER TABLE cursors ADD COLUMN checksum INTEGER",
    ),
)
_SELECT_VERSIONS = (
    "SELECT latest.key, latest.version, changes.* FROM changes AS latest INDEXED BY versions "
    "LEFT JOIN changes ON changes.sequence = latest.sequence WHERE latest.key"
)
_SELECT_PREVIOUS = f"{_SELECT_VERSIONS} <= ? ORDER BY latest.key DESC, latest.version DESC LIMIT 1"
_SELECT_NEXT = f"{_SELECT_VERSIONS} > ? ORDER BY latest.key, latest.version LIMIT 1"
_SELECT_PRESENT = "SELECT key, (SELECT MAX(version) FROM changes WHERE key = present.key) FROM present WHERE key"


def read_version(connection: Connection, key: str) -> int:
    for query in (_SELECT_PREVIOUS, _SELECT_NEXT):
        for found_key, version, *row in connection.execute(query, (key,)).fetchall():
            if _verify_row(row, 4)[2:] != [found_key, version]:
                raise CorruptRowError(f"the tables differ at key={found_key!r}")
            if found_key == key:
                return int(version)
    return 0


def insert_changes(connection: Connection, changes: Iterable[tuple[str, int]]) -> None:
    """Skip each change that does not raise the version of its key."""
    (sequence,) = connection.execute("SELECT COALESCE(MAX(sequence), 0) FROM changes").fetchone()
    for key, version in changes:
        if version > read_version(connection, key):
            row = [sequence := sequence + 1, int.from_bytes(secrets.token_bytes(7)), key, version]
            connection.execute("INSERT INTO changes VALUES (?, ?, ?, ?, ?)", (*row, _compute_checksum(row)))
            if is_present(version):
                connection.execute("INSERT OR IGNORE INTO present VALUES (?)", (key,))
            else:
                connection.execute("DELETE FROM present WHERE key = ?", (key,))


def iterate_keys(connection: Connection, start_after: str = "") -> Generator[str, None, None]:
    """Yield the present keys above start_after, in ascending order."""
    earlier_rows = connection.execute(f"{_SELECT_PRESENT} <= ? ORDER BY key DESC LIMIT 2", (start_after,)).fetchall()
    later_rows, previous_key = connection.execute(f"{_SELECT_PRESENT} > ? ORDER BY key", (start_after,)), ""
    try:
        for key, version in itertools.chain(reversed(earlier_rows), later_rows):
            if not (isinstance(key, str) and key > previous_key and isinstance(version, int) and is_present(version)):
                raise CorruptRowError(f"the tables differ at {key=}")
            if (previous_key := key) > start_after:
                yield key
    finally:
        later_rows.close()


def read_changes(connection: Connection, sequence: int, limit: int = PAGE_KEY_COUNT) -> list[tuple[Cursor, str, int]]:
    """Return the cursor of each change after sequence, its key, and the latest version of that key."""
    query = "SELECT * FROM changes WHERE sequence > ? ORDER BY sequence LIMIT ?"
    rows = [_verify_row(row, 4) for row in connection.execute(query, (sequence, limit)).fetchall()]
    if [row[0] for row in rows] != list(range(sequence + 1, sequence + 1 + len(rows))):
        raise CorruptRowError(f"a change after {sequence=} is missing")
    changes = []
    for row_sequence, tag, key, version in rows:
        if (latest_version := read_version(connection, key)) < version:
            raise CorruptRowError(f"the tables differ at {key=}")
        changes.append((Cursor(row_sequence, tag), key, latest_version))
    return changes


def read_cursors(connection: Connection) -> dict[int, Cursor]:
    rows = [_verify_row(row, 3) for row in connection.execute("SELECT * FROM cursors").fetchall()]
    return {row[0]: Cursor(*row[1:]) for row in rows}


def write_cursor(connection: Connection, node_id: int, cursor: Cursor) -> None:
    row = [node_id, *cursor]
    connection.execute("INSERT OR REPLACE INTO cursors VALUES (?, ?, ?, ?)", (*row, _compute_checksum(row)))


def _verify_row(row: Sequence[Any], column_count: int) -> list[Any]:
    """Return the values before the checksum. An index of version 1 that is opened for reading lacks that column."""
    values, checksums = list(row[:column_count]), list(row[column_count:])
    if checksums not in ([], [None], [_compute_checksum(values)]) or None in values:
        raise CorruptRowError(f"the row {values} does not match its checksum")
    return values


def _compute_checksum(values: Sequence[object]) -> int:
    return zlib.crc32(" ".join(map(str, values)).encode())
