"""Starts an archive from the latest stored state that the store's log names, instead of replaying the log up to it."""

import asyncio
import contextlib
import functools
import sys
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from typing import Any

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import StateStored
from swarmpipe.runlog.snapshot import SnapshotCodec, hash_schema
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_format import (
    ENTRIES_KIND,
    RECORDS_KIND,
    STATE_MANIFEST_PREFIX,
    HistoryChunk,
    Row,
    StateManifest,
    fetch_parts,
    fetch_state_manifest,
    parse_state_key,
)
from swarmpipe.runlog.stored_log import fetch_entries
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive, PendingRange, Snapshot, TableRow
from swarmpipe.store.base import LostObjectError, Store
from swarmpipe.store.messages import MAX_TRANSFER_COUNT

SEARCH_ENTRY_COUNT = 32  # in each read of the search for StateStored
_UNUSABLE_ERRORS = (LostObjectError, DivergedLogError, ProtocolError)  # Any other may be temporary, so it propagates.


async def load_stored_state(
    store: Store, archive: Archive, stop_count: int | None = None, first_entries: Sequence[bytes] = ()
) -> bool:
    """Advance archive to the latest usable stored state after its end. Return False, and leave it, if there is none.

    A state is usable if one of the store's first stop_count entries names it, if this release has its schema, and if
    its log starts with first_entries. The ledger's index and the records of the skipped entries become pending.
    """
    async for manifest, snapshot, _ in _iterate_states(
        store, range(archive.count_entries() + 1, sys.maxsize), stop_count
    ):
        with contextlib.suppress(*_UNUSABLE_ERRORS):
            entries = await _fetch_log(store, manifest)
            if all(first == second for first, second in zip(first_entries, entries, strict=False)):
                ranges = list(map(_create_pending_range, manifest.history))
                await archive.run_in_thread(archive.install_snapshot, entries, snapshot, ranges)
                return True
    return False


async def fetch_earlier_state(store: Store, archive: Archive, max_entry_count: int) -> RunState | None:
    """Return the latest usable state of the log of archive that has at most max_entry_count entries."""
    async for manifest, _, state in _iterate_states(store, range(max_entry_count + 1), archive.count_entries()):
        if archive.contains_position(manifest.position):
            return state
    return None


async def _iterate_states(
    store: Store, entry_counts: range, stop_count: int | None
) -> AsyncIterator[tuple[StateManifest, Snapshot, RunState]]:
    """Yield the intact states that the log names, from the latest to the earliest."""
    candidates = sorted(filter(None, map(parse_state_key, await store.list_keys(STATE_MANIFEST_PREFIX))), reverse=True)
    for entry_count, digest in [item for item in candidates if item[0] in entry_counts]:
        try:
            manifest = await fetch_state_manifest(store, entry_count, digest)
            if not await _is_logged(store, StateStored(entry_count, digest, hash_schema()), manifest, stop_count):
                continue
            snapshot = await _fetch_snapshot(store, manifest)
        except _UNUSABLE_ERRORS:
            continue
        if state := await asyncio.to_thread(SnapshotCodec().decode_state, snapshot):
            yield manifest, snapshot, state


def _create_pending_range(chunk: HistoryChunk) -> PendingRange:
    kind = RECORDS_KIND if chunk.kind == ENTRIES_KIND else chunk.kind
    return PendingRange(kind, chunk.start, chunk.stop, encode(chunk.keys))


async def _is_logged(store: Store, expected: StateStored, manifest: StateManifest, stop_count: int | None) -> bool:
    """The keys of the entries after manifest.position chain from its digest, so this proves that position too."""
    position = manifest.position
    while stop_count is None or position.entry_count < stop_count:
        limit = min(SEARCH_ENTRY_COUNT, stop_count - position.entry_count) if stop_count else SEARCH_ENTRY_COUNT
        if not (entries := await fetch_entries(store, position, limit)):
            break
        for entry in map(decode_entry, entries):
            if isinstance(entry, StateStored) and entry.entry_count >= expected.entry_count:
                return entry == expected
        position = functools.reduce(LogPosition.add_entry, entries, position)
    return False


async def _fetch_snapshot(store: Store, manifest: StateManifest) -> Snapshot:
    tables: defaultdict[int, dict[Any, bytes]] = defaultdict(dict)
    for start in range(0, len(manifest.table_keys), MAX_TRANSFER_COUNT):
        key_groups = manifest.table_keys[start : start + MAX_TRANSFER_COUNT]
        for data in await map_concurrently(functools.partial(fetch_parts, store), key_groups):
            for table_index, key, row in decode(data, list[TableRow]):
                tables[table_index][key] = row
            await asyncio.sleep(0)
    return Snapshot(manifest.position.entry_count, await fetch_parts(store, manifest.state_keys), tables)


async def _fetch_log(store: Store, manifest: StateManifest) -> list[bytes]:
    """Return the entries before manifest.position. Those of a lost chunk come from the log's own objects."""

    async def fetch_chunk(chunk: HistoryChunk) -> list[bytes]:
        with contextlib.suppress(LostObjectError):
            return [data for _, data in decode(await fetch_parts(store, chunk.keys), list[Row])]
        return []

    chunks = [chunk for chunk in manifest.history if chunk.kind == ENTRIES_KIND]
    entries, position = list[bytes](), LogPosition()
    for chunk, batch in zip(chunks, await map_concurrently(fetch_chunk, chunks, MAX_TRANSFER_COUNT), strict=True):
        while batch := batch or await _fetch_entries_before(store, position, chunk.stop):
            position = await asyncio.to_thread(functools.reduce, LogPosition.add_entry, batch, position)
            entries += batch
            batch = []
    if position != manifest.position:
        raise DivergedLogError(f"the {position.entry_count} entries of a stored state do not match its position")
    return entries


async def _fetch_entries_before(store: Store, position: LogPosition, stop: int) -> list[bytes]:
    return await fetch_entries(store, position, stop - position.entry_count) if position.entry_count < stop else []
