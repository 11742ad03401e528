"""The objects of a stored state: a snapshot, with the entries and the ledger's index before it.

StateStored has the hash of a manifest, and each key in a manifest ends with the hash of its object. The log therefore
determines every byte that is read here. journal/stored-state.md has the design.
"""

import re
from collections.abc import Sequence

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.store.base import MAX_OBJECT_BYTES, DamagedObjectError, Store, require_object

STATE_PREFIX = "states/"
STATE_MANIFEST_PREFIX = f"{STATE_PREFIX}manifests/"
STATE_PART_PREFIX = f"{STATE_PREFIX}parts/"
ENTRIES_KIND = "entries"
RECORDS_KIND = "records"
_KEY_PATTERN = re.compile(rf"{STATE_PREFIX}(?:manifests|parts)/(\d{{10}})-([0-9a-f]{{64}})")

Row = tuple[int, bytes]  # the index of an entry, and that entry or a row of the ledger's index


class HistoryChunk(msgspec.Struct, frozen=True, array_like=True):
    """An encoded list[Row] of one kind. Later manifests share the chunk if is_full, and otherwise replace it."""

    kind: str  # ENTRIES_KIND, or a kind of the ledger's index
    start: int  # the index of the first row
    stop: int  # follows that of the last row
    keys: list[str]
    is_full: bool


class StateManifest(msgspec.Struct, frozen=True):
    position: LogPosition
    state_keys: list[str]  # of Snapshot.data
    table_keys: list[list[str]]  # of each encoded list[TableRow]
    history: list[HistoryChunk]  # ascending within each kind

    def list_keys(self) -> list[str]:
        groups = [self.state_keys, *self.table_keys, *(chunk.keys for chunk in self.history)]
        return [key for keys in groups for key in keys]


def get_state_key(prefix: str, entry_count: int, digest: bytes) -> str:
    """entry_count is that of the snapshot for which the object was first stored."""
    return f"{prefix}{entry_count:010}-{digest.hex()}"


def parse_state_key(key: str) -> tuple[int, bytes] | None:
    """Return the entry count and the digest, or None for the key of another object."""
    return (int(match[1]), bytes.fromhex(match[2])) if (match := _KEY_PATTERN.fullmatch(key)) else None


async def put_parts(store: Store, entry_count: int, data: bytes) -> list[str]:
    keys = []
    for offset in range(0, len(data), MAX_OBJECT_BYTES):
        part = data[offset : offset + MAX_OBJECT_BYTES]
        keys.append(get_state_key(STATE_PART_PREFIX, entry_count, hash_bytes(part)))
        await store.put(keys[-1], part)
    return keys


async def fetch_parts(store: Store, keys: Sequence[str]) -> bytes:
    """Return the concatenated objects. Raises LostObjectError."""
    parts = []
    for key in keys:
        parts.append(await require_object(store, key))
        if not key.endswith(hash_bytes(parts[-1]).hex()):
            raise DamagedObjectError(f"the content of {key} does not have the hash in its key")
    return b"".join(parts)


async def fetch_state_manifest(store: Store, entry_count: int, digest: bytes) -> StateManifest:
    """Raises LostObjectError, or ProtocolError for another format."""
    return decode(await fetch_parts(store, [get_state_key(STATE_MANIFEST_PREFIX, entry_count, digest)]), StateManifest)
