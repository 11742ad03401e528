"""Copies from the store the stage records and the rows of the ledger's index that an archive lacks."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Mapping
from typing import TypeVar

from swarmpipe.protocol.encoding import decode
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import StepSaved
from swarmpipe.runlog.ledger_index import INDEX_KINDS
from swarmpipe.runlog.state_format import RECORDS_KIND, Row, fetch_parts
from swarmpipe.runlog.stored_log import fetch_records
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive, DamagedArchiveError, MissingBlobError, PendingRange
from swarmpipe.store.base import LostObjectError, Store

T = TypeVar("T")

ENTRY_BATCH_SIZE = 256
RECORD_BATCH_SIZE = 48  # A record has up to 1 MB, and their transaction delays the next append to the archive.
RETRY_DELAY_S = 60.0


async def copy_records(
    store: Store, archive: Archive, digests: Collection[bytes], known: Mapping[bytes, bytes] = {}
) -> None:
    """Archive those of these stage records that archive lacks. known has encoded records by digest."""
    blobs = [known[digest] for digest in digests if digest in known]
    if unknown := [digest for digest in digests if digest not in known]:
        missing = await archive.run_in_thread(lambda: [key for key in unknown if archive.get_blob(key) is None])
        blobs += await fetch_records(store, missing)
    if blobs:
        await archive.run_in_thread(archive.put_blobs, blobs)
    archive.missing_digests.difference_update(digests)


async def read_with_records(store: Store, archive: Archive, read: Callable[..., T], *arguments: object) -> T:
    """Return read(archive, *arguments). If that lacks stage records, copy them from store and repeat it."""
    try:
        return await archive.run_in_thread(read, archive, *arguments)
    except MissingBlobError as error:
        if archive.is_read_only:
            raise
        await copy_records(store, archive, error.digests)
    return await archive.run_in_thread(read, archive, *arguments)


async def copy_entry_records(store: Store, archive: Archive, indices: range) -> None:
    """Archive the stage records that the entries with these indices name."""
    for start in indices[::ENTRY_BATCH_SIZE]:
        batch = await archive.run_in_thread(archive.read_entries, start, min(ENTRY_BATCH_SIZE, indices.stop - start))
        saves = [entry for entry in map(decode_entry, batch) if isinstance(entry, StepSaved)]
        digests = [digest for entry in saves for digest in entry.record_digests]
        for offset in range(0, len(digests), RECORD_BATCH_SIZE):
            await copy_records(store, archive, digests[offset : offset + RECORD_BATCH_SIZE])


async def copy_pending_records(store: Store, archive: Archive) -> None:
    """Prepare archive for a replay from entry 0. It reads no pending range, since one may be damaged."""
    if await archive.run_in_thread(archive.has_pending_ranges):
        await copy_entry_records(store, archive, range(archive.count_entries()))


async def copy_index_rows(
    store: Store, archive: Archive, kind: str, start: int, stop: int, is_last_only: bool = False
) -> None:
    """Copy the pending rows that Archive.query_index needs for these arguments. Raises DamagedArchiveError."""
    for item in await archive.run_in_thread(archive.list_pending_ranges, kind, start, stop, is_last_only):
        await _copy_range(store, archive, item)


async def copy_pending_history(store: Store, archive: Archive) -> None:
    """Return once archive has no pending range. The index precedes the records, and later ranges precede earlier.

    After a restore within a bucket, this is the first read of the earlier records, so it sets archive.pending_loss.
    """
    while await archive.run_in_thread(archive.has_pending_ranges):
        for kinds in (INDEX_KINDS, [RECORDS_KIND]):
            ranges: list[PendingRange] = []
            with contextlib.suppress(UnavailableError):
                for kind in kinds:
                    ranges += await archive.run_in_thread(archive.list_pending_ranges, kind)
            for item in sorted(ranges, key=lambda item: -item.stop):
                try:
                    await _copy_range(store, archive, item)
                except (UnavailableError, OSError) as error:
                    if isinstance(error, LostObjectError):
                        archive.pending_loss = str(error)
        if await archive.run_in_thread(archive.has_pending_ranges):
            await asyncio.sleep(RETRY_DELAY_S)
    archive.pending_loss = ""


async def _copy_range(store: Store, archive: Archive, item: PendingRange) -> None:
    rows: list[Row] = []
    if item.kind == RECORDS_KIND:
        await copy_entry_records(store, archive, range(item.start, item.stop))
    else:
        try:
            rows = decode(await fetch_parts(store, decode(item.data, list[str])), list[Row])
        except LostObjectError as error:  # A replay of the log replaces these rows.
            archive.has_damaged_index = True
            raise DamagedArchiveError(archive.path, f"the ledger's index at entry {item.start}") from error
    await archive.run_in_thread(archive.complete_pending_range, item, rows)
