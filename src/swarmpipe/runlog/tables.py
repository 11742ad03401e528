"""The mapping for those parts of a run's state that grow with every node or account ever admitted."""

from collections.abc import Iterator, KeysView, MutableMapping
from typing import TYPE_CHECKING, Any, TypeVar

from swarmpipe.protocol.encoding import decode, encode

K = TypeVar("K", int, str, bytes)
V = TypeVar("V")


class Table(MutableMapping[K, V]):
    """Holds the values that are not in use as encoded rows, which the garbage collector and a snapshot both skip.

    A value that was obtained by key may be mutated until the next flush_rows. To scan a table, use read_value.
    """

    def __init__(self, value_type: Any = None, rows: dict[K, bytes] | None = None) -> None:
        self._value_type = value_type
        self._rows: dict[K, bytes] = {} if rows is None else rows  # Every key; a value that was never flushed has b"".
        self._values: dict[K, V] = {}
        self._deleted_rows: list[tuple[K, bytes, bytes]] = []

    def __getitem__(self, key: K) -> V:
        if key not in self._values:
            self._values[key] = self.read_value(key)
        return self._values[key]

    if not TYPE_CHECKING:  # It has the overloads of Mapping.get, and is several times as fast.

        def get(self, key, default=None):
            if (value := self._values.get(key)) is not None:
                return value
            return self[key] if key in self._rows else default

    def __setitem__(self, key: K, value: V) -> None:
        self._values[key] = value
        self._rows.setdefault(key, b"")

    def __delitem__(self, key: K) -> None:
        self._deleted_rows.append((key, self._rows.pop(key), b""))
        self._values.pop(key, None)

    def __contains__(self, key: object) -> bool:
        return key in self._rows

    def __iter__(self) -> Iterator[K]:
        return iter(self._rows)

    def __reversed__(self) -> Iterator[K]:
        return reversed(self._rows)

    def __len__(self) -> int:
        return len(self._rows)

    def keys(self) -> KeysView[K]:
        return self._rows.keys()

    def read_value(self, key: K) -> V:
        """Return a value without keeping it decoded. The caller must not mutate it."""
        return self._values[key] if key in self._values else decode(self._rows[key], self._value_type)

    def flush_rows(self, value_type: Any) -> list[tuple[K, bytes, bytes]]:
        """Return (key, previous row, row) of each change since the last call, where b"" stands for no row.

        value_type is the declared V. The class of a value would not tell the type of a list's items.
        """
        self._value_type = value_type
        changes, self._deleted_rows = self._deleted_rows, []
        for key, value in list(self._values.items()):
            if (row := encode(value)) == self._rows[key]:
                del self._values[key]
            else:
                changes.append((key, self._rows[key], row))
                self._rows[key] = row
        return changes
