"""Snapshots of a run's state. Each rewrites the bounded part of the state, and only the changed rows of its tables."""

import functools
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, get_args, get_origin

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.tables import Table
from swarmpipe.storage.archive import Snapshot, TableRow


class SnapshotCodec:
    """Tables are numbered in the order of their fields. The encoded state has a checksum in the place of each."""

    def __init__(self) -> None:
        self._checksums: dict[int, int] = {}  # Of the latest snapshot, by table index.

    def encode_state(self, state: RunState) -> tuple[bytes, list[TableRow]]:
        """Return the state without its tables, and their rows that changed since the previous snapshot."""
        rows: list[TableRow] = []
        table_types = enumerate(_iterate_value_types(RunState))

        def encode_value(value: Table[Any, Any] | RunConfig) -> object:
            if isinstance(value, RunConfig):
                return value.get_values()
            index, value_type = next(table_types)
            changes = value.flush_rows(value_type)
            rows.extend((index, key, row) for key, _, row in changes)
            removed = _sum_checksums((key, previous_row) for key, previous_row, _ in changes if previous_row)
            added = _sum_checksums((key, row) for key, _, row in changes if row)
            self._checksums[index] = self._checksums.get(index, 0) - removed + added
            return self._checksums[index]

        return hash_schema() + msgspec.msgpack.encode(state, enc_hook=encode_value), rows

    def decode_state(self, snapshot: Snapshot) -> RunState | None:
        """Return None if a row is damaged, or if a release with other fields wrote the snapshot."""
        checksums: dict[int, int] = {}

        def decode_value(value_type: Any, value: Any) -> Table[Any, Any] | RunConfig:
            if value_type is RunConfig:
                return RunConfig(value)
            rows = snapshot.tables.get(index := len(checksums), {})
            checksums[index] = _sum_checksums(rows.items())
            if checksums[index] != value:
                raise ValueError(f"table {index} does not match its checksum")
            return Table(get_args(value_type)[1], rows)

        if not snapshot.data.startswith(hash_schema()):
            return None
        try:
            state = msgspec.msgpack.decode(
                snapshot.data.removeprefix(hash_schema()), type=RunState, dec_hook=decode_value
            )
        except msgspec.DecodeError:
            return None
        self._checksums = checksums
        return state


@functools.cache
def hash_schema() -> bytes:
    """Rows are decoded only when they are used, which would be too late to find that their fields have changed."""
    return hash_bytes(" ".join(_iterate_field_names(RunState)).encode())


def _iterate_field_names(value_type: Any) -> Iterator[str]:
    for argument in get_args(value_type):
        yield from _iterate_field_names(argument)
    for name in getattr(value_type, "__struct_fields__", ()):
        yield name
        yield from _iterate_field_names(value_type.__annotations__.get(name))


def _iterate_value_types(field_type: Any) -> Iterator[Any]:
    """Yield the declared value type of each table, in the order of the fields."""
    if get_origin(field_type) is Table:
        yield get_args(field_type)[1]
    for name in getattr(field_type, "__struct_fields__", ()):
        yield from _iterate_value_types(field_type.__annotations__.get(name))


def _sum_checksums(rows: Iterable[tuple[object, bytes]]) -> int:
    """A generator releases the GIL between rows, which map does not."""
    return sum(zlib.crc32(msgspec.msgpack.encode(row)) for row in rows)
