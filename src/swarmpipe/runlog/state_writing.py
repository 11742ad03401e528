"""Puts an archive's snapshot in the store, and deletes the stored states that the log has replaced."""

import contextlib
from collections.abc import Iterator

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.entries import StateStored
from swarmpipe.runlog.history_copy import copy_index_rows
from swarmpipe.runlog.ledger_index import INDEX_KINDS
from swarmpipe.runlog.snapshot import SnapshotCodec, hash_schema
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_format import (
    ENTRIES_KIND,
    STATE_MANIFEST_PREFIX,
    STATE_PREFIX,
    HistoryChunk,
    Row,
    StateManifest,
    fetch_parts,
    fetch_state_manifest,
    get_state_key,
    parse_state_key,
    put_parts,
)
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive, DamagedArchiveError, Snapshot, TableRow
from swarmpipe.store.base import LostObjectError, Store

STATE_INTERVAL_STEPS = 128  # A new process replays about this many at most, at 0.2 s each with 4,000 workers.
MILESTONE_ENTRY_COUNT = 4096  # One state of each such range is kept, from which an export replays its period.
CHUNK_BYTES = 4 << 20  # The row that exceeds this is the last of its chunk.


def is_state_due(state: RunState) -> bool:
    """This release cannot use a state with another schema, so that counts as none."""
    steps = [step for step, entry in state.stored_states if entry.schema == hash_schema()]
    return state.step >= max(steps, default=0) + STATE_INTERVAL_STEPS and not state.has_training_ended


async def put_state(store: Store, archive: Archive) -> StateStored:
    """Store the latest snapshot of archive. Nobody uses it before the log has the returned entry."""
    snapshot = await archive.run_in_thread(archive.load_snapshot)
    state = await archive.run_in_thread(SnapshotCodec().decode_state, snapshot) if snapshot else None
    if snapshot is None or state is None or archive.has_damaged_index:
        raise DamagedArchiveError(archive.path, "the state's snapshot and the ledger's index")
    entry_count, table_keys, table_chunks = snapshot.entry_count, [], _encode_tables(snapshot)
    while data := await archive.run_in_thread(next, table_chunks, b""):
        table_keys.append(await put_parts(store, entry_count, data))
    manifest = StateManifest(
        await archive.run_in_thread(archive.read_position, entry_count),
        await put_parts(store, entry_count, snapshot.data),
        table_keys,
        await _put_history(store, archive, state),
    )
    digest = hash_bytes(data := encode(manifest))
    await store.put(get_state_key(STATE_MANIFEST_PREFIX, entry_count, digest), data)
    return StateStored(entry_count, digest, hash_schema())


async def delete_replaced_states(store: Store, state: RunState) -> None:
    """Keep state.stored_states, the milestones, and every later object, whose state may be about to be logged."""
    if not (entries := [entry for _, entry in state.stored_states]):
        return
    kept_keys = {get_state_key(STATE_MANIFEST_PREFIX, entry.entry_count, entry.digest) for entry in entries}
    for manifest in await _fetch_manifests(store, entries):
        kept_keys.update(manifest.list_keys())
    counts = {key: parsed[0] for key in await store.list_keys(STATE_PREFIX) if (parsed := parse_state_key(key))}
    state_counts = sorted(
        (count for key, count in counts.items() if key.startswith(STATE_MANIFEST_PREFIX)), reverse=True
    )
    milestones = {count // MILESTONE_ENTRY_COUNT: count for count in state_counts if count >= MILESTONE_ENTRY_COUNT}
    old_counts = {count for count in counts.values() if count < entries[-1].entry_count}.difference(milestones.values())
    await map_concurrently(store.delete, [key for key in counts if counts[key] in old_counts and key not in kept_keys])


async def delete_unlogged_states(store: Store, state: RunState, max_entry_count: int) -> None:
    """Delete what failed calls of put_state have left. Another leader's state has more than max_entry_count entries."""
    keys = await store.list_keys(STATE_PREFIX)
    counts = range(max((entry.entry_count for _, entry in state.stored_states), default=0) + 1, max_entry_count + 1)
    await map_concurrently(store.delete, [key for key in keys if (item := parse_state_key(key)) and item[0] in counts])


async def _fetch_manifests(store: Store, entries: list[StateStored]) -> list[StateManifest]:
    """Omit the lost ones."""
    manifests = []
    for entry in entries:
        with contextlib.suppress(LostObjectError, ProtocolError):
            manifests.append(await fetch_state_manifest(store, entry.entry_count, entry.digest))
    return manifests


def _encode_tables(snapshot: Snapshot) -> Iterator[bytes]:
    rows, byte_count = list[TableRow](), 0
    for table_index, table in snapshot.tables.items():
        for key, data in table.items():
            rows.append((table_index, key, data))
            if (byte_count := byte_count + len(data) + 32) >= CHUNK_BYTES:  # A key has about 32 bytes at most.
                yield encode(rows)
                rows, byte_count = [], 0
    yield encode(rows)


async def _put_history(store: Store, archive: Archive, state: RunState) -> list[HistoryChunk]:
    """Return the chunks before state. Each kind shares the previous manifest's, up to the first lost one."""
    manifests = await _fetch_manifests(store, [entry for _, entry in state.stored_states])
    stop, history = state.entry_count, []
    for kind in (ENTRIES_KIND, *INDEX_KINDS):
        start = 0
        for chunk in [item for manifest in manifests[-1:] for item in manifest.history if item.kind == kind]:
            if not (chunk.is_full and await _is_intact(store, chunk)):
                break
            history.append(chunk)
            start = chunk.stop
        await copy_index_rows(store, archive, kind, start, stop)
        while rows := await archive.run_in_thread(_read_rows, archive, kind, start, stop):
            keys, start = await put_parts(store, stop, data := encode(rows)), rows[-1][0] + 1
            history.append(HistoryChunk(kind, rows[0][0], start, keys, is_full=len(data) > CHUNK_BYTES))
    return history


async def _is_intact(store: Store, chunk: HistoryChunk) -> bool:
    with contextlib.suppress(LostObjectError):
        return bool(await fetch_parts(store, chunk.keys))
    return False


def _read_rows(archive: Archive, kind: str, start: int, stop: int) -> list[Row]:
    if kind == ENTRIES_KIND:
        return list(enumerate(archive.read_entries(start, stop - start, CHUNK_BYTES), start))
    return archive.query_index(kind, start, stop, max_bytes=CHUNK_BYTES)
