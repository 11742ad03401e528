"""Keeps the blobs that an audit of this node's recent work can ask for."""

import asyncio
import contextlib
import errno
import shutil
import threading
import time
import weakref
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.model.layout import StageLayout, list_screened_tiles
from swarmpipe.protocol.audit_messages import ReceiptTask, RetainEvidence
from swarmpipe.protocol.blobs import Blob, Chunk, merge_partial_blobs
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.storage.spill import HeapBudget, collect_blob
from swarmpipe.worker.audit.evidence_files import (
    EvidenceFiles,
    Record,
    create_record,
    pack_blobs,
    trim_record,
    unpack_blobs,
)
from swarmpipe.worker.audit.round_evidence import RoundEvidence
from swarmpipe.worker.work_items import Hop, LocalUpdate, LocalWeights

UPDATE_STEPS = 8  # the tensors of a resolved update, unless the supervisor releases them earlier
UNRESOLVED_STEPS = 20
HOP_STEPS = 5  # a pass that entered no update
UNPINNED_STEPS = 3  # a new supervisor may reopen an audit that it did not know of at first
SAMPLE_WAIT_S = 5.0  # without an answer by then, the connection may have lost the notice of a sample
MAX_CACHED_UPDATE_BYTES = 32 << 20
MAX_ITEM_COUNT = 4096  # of each kind; it bounds the store while no step is saved
MAX_HEAP_BYTES = 256 << 20  # of the small blobs of updates, and again of aggregates


@dataclass
class Bundle:
    """The evidence of one update, kept in memory for screens and their disputes."""

    step: int
    sequence: int
    blobs: list[Blob]
    heap_bytes: int


@dataclass
class Pin:
    blobs: list[Blob]
    unpinned_step: int | None = None


class EvidenceStore:
    """register, register_chunks, get and write_update are thread-safe; the other methods belong to the event loop.

    The index is weak, so a blob is served for as long as anything holds it. An update's record is kept until the
    supervisor clears it, and is synced at once if it is sampled; is_durable syncs every record before its submission.
    """

    def __init__(self, directory: Path, is_durable: bool = False) -> None:
        self._directory = directory
        self._files = EvidenceFiles(directory, self.register)
        self._is_durable = is_durable
        self._files_lock = asyncio.Lock()
        self._lock = threading.Lock()
        self._index: weakref.WeakValueDictionary[bytes, Blob] = weakref.WeakValueDictionary()
        self.heap_budget = HeapBudget(0, directory)  # each replica sets it for its stage
        self._partial_blobs: weakref.WeakSet[Blob] = weakref.WeakSet()  # of trimmed records
        self._audited_tiles: dict[bytes, list[int]] = {}  # by update id, until its record is trimmed
        self._step = -1
        self._resolved_sequence = -1
        self._clearances: dict[bytes, bytes] = {}  # by update id
        self._hops: dict[int, tuple[int, Hop]] = {}  # by id(hop), with the step
        self._bundles: dict[bytes, Bundle] = {}  # by update id, like the records and pins
        self._rounds = RoundEvidence(MAX_ITEM_COUNT, self.heap_budget)
        self._records: dict[bytes, Record] = {record.blobs[0].root: record for record in self._files.load_records()}
        self._pins = {update_id: Pin(record.blobs) for update_id, record in self._records.items()}

    @property
    def pinned_count(self) -> int:
        return sum(pin.unpinned_step is None for pin in self._pins.values())

    def list_pinned_steps(self, stage_index: int, step_span: int) -> set[int]:
        """Return the saved steps of a stage that an audit of a pinned update can need."""
        headers = (decode(pin.blobs[0].chunks[0], Signed).read(UpdateHeader) for pin in self._pins.values())
        versions = {header.version for header in headers if header.stage_index == stage_index}
        return {version + offset for version in versions for offset in range(step_span + 1)}

    def register(self, blob: Blob) -> Blob:
        """Index blob and return it, or the equal blob that is already indexed. The caller must keep the result."""
        with self._lock:
            indexed = self._index.setdefault(blob.root, blob)
            # A stored record may have only the audited tiles of an update, and an equal blob the others.
            if type(indexed.chunks) is tuple and not all(map(len, indexed.chunks)):
                indexed.chunks = merge_partial_blobs([indexed, blob]).chunks
            return indexed

    def register_chunks(self, chunks: Iterable[Chunk]) -> Blob:
        """Index a copy of chunks. A large one is written to disk only beyond heap_budget."""
        return self.register(collect_blob(chunks, self._directory, self.heap_budget))

    def get(self, root: bytes) -> Blob | None:
        with self._lock:
            if indexed := self._index.get(root):
                return indexed
            parts = [blob for blob in (*self._partial_blobs, *self._rounds.list_partial_blobs()) if blob.root == root]
        return merge_partial_blobs(parts) if parts else None

    def retain_hop(self, hop: Hop) -> None:
        self._hops[id(hop)] = (self._step, hop)
        if len(self._hops) > MAX_ITEM_COUNT:
            del self._hops[next(iter(self._hops))]

    def get_latest_pass(self) -> ReceiptTask | None:
        hop = next((hop for _, hop in reversed(self._hops.values())), None)
        if hop is None or hop.forward is None:
            return None
        return ReceiptTask(hop.forward.signed_receipt.signer_id, hop.forward.signed_receipt, hop.tokens)

    def write_update(
        self, layout: StageLayout, update: LocalUpdate, hops: Sequence[Hop], committed: Sequence[LocalWeights]
    ) -> None:
        """Keep the evidence of update until its sample is known. After an OSError, update must not be submitted.

        A small update's record goes to the page cache, which outlives a crash of this process, and is deleted before it
        reaches the disk. A large one would reach it, so it stays in memory, and only needs free space. Blocking.
        """
        record = create_record(layout, update, hops, committed)
        if self._is_durable:
            self._files.sync_record(record)
        elif update.tiles.byte_count <= MAX_CACHED_UPDATE_BYTES:
            self._files.write_record(record)
        else:
            unwritten = [other for other in (record, *self._records.copy().values()) if other.path is None]
            blobs = {blob for other in unwritten for blob in other.blobs}
            if (byte_count := sum(blob.byte_count for blob in blobs)) > shutil.disk_usage(self._directory).free:
                raise OSError(errno.ENOSPC, f"No space left on device for {byte_count} bytes of audit evidence")
        self._records[update.update_id] = record

    def get_clearance(self, update_id: bytes) -> bytes:
        """Return the supervisor's proof that it did not sample the update, or b"" if its evidence is still kept."""
        return self._clearances.get(update_id, b"")

    def retain_update(self, update: LocalUpdate, hops: list[Hop]) -> None:
        """Call after write_update, and before the update is submitted."""
        record = self._records[update.update_id]
        blobs, term_roots = record.blobs, set(record.update_roots) - {update.tiles.root}
        heap_bytes = sum(blob.byte_count for blob in list_spillable(blobs) if blob.root not in term_roots)
        self._bundles[update.update_id] = Bundle(self._step, update.header.sequence, blobs, heap_bytes)
        self._rounds.add_update(self._step, update)
        for hop in hops:
            self._hops.pop(id(hop), None)

    def retain_aggregate(self, round_step: int, tile_index: int, blobs: list[Blob]) -> None:
        self._rounds.add_aggregate(self._step, round_step, tile_index, blobs)

    def release_unchecked_tiles(
        self, layout: StageLayout, resolved_sequence: int, checked_indices: Iterable[int]
    ) -> None:
        """Call after advance, with the tiles that the supervisor was still checking when it announced that step."""
        screened_indices = {tile.index for tile in list_screened_tiles(layout)}
        self._rounds.release_tiles(self._step, resolved_sequence, set(checked_indices), screened_indices)

    def apply_retention(self, message: RetainEvidence) -> None:
        """Pin the audited updates until a later message omits them. sync_records makes them durable."""
        update_ids = set(message.update_ids)
        for update_id, pin in self._pins.items():
            if update_id in update_ids:
                pin.unpinned_step = None
            elif pin.unpinned_step is None:
                pin.unpinned_step = self._step
        for update_id in update_ids - self._pins.keys():
            if evidence := self._records.get(update_id) or self._bundles.get(update_id):
                self._pins[update_id] = Pin(evidence.blobs)
        self._resolved_sequence = max(self._resolved_sequence, message.resolved_sequence)
        for update_id, tile_indices in message.audited_tiles.items():
            record = self._records.get(update_id)
            if record and record.index and record.index.stage_index == message.stage_index:
                self._audited_tiles[update_id] = tile_indices
        self._rounds.pin_aggregates(message.inputs_roots)
        self._clearances.update(message.clearances)
        while len(self._clearances) > MAX_ITEM_COUNT:
            del self._clearances[next(iter(self._clearances))]
        self._bundles = {
            update_id: bundle
            for update_id, bundle in self._bundles.items()
            if bundle.sequence >= message.first_sequence
        }

    def advance(self, step: int, resolved_sequence: int) -> None:
        self._step = step
        self._hops = {key: item for key, item in self._hops.items() if item[0] + HOP_STEPS > step}
        self._bundles = {
            update_id: bundle
            for update_id, bundle in self._bundles.items()
            if bundle.step + (UPDATE_STEPS if bundle.sequence <= resolved_sequence else UNRESOLVED_STEPS) > step
        }
        self._rounds.advance(step, resolved_sequence)
        for update_id, pin in list(self._pins.items()):
            if pin.unpinned_step == -1:  # it was unpinned after a restart, before this process knew the step
                pin.unpinned_step = step
            elif pin.unpinned_step is not None and pin.unpinned_step + UNPINNED_STEPS <= step:
                del self._pins[update_id]

    def sync_unanswered_records(self) -> None:
        """Sync every record that may be sampled, before this process exits. Blocking."""
        if not self._files_lock.locked():
            self._trim_records()
        self._sync_records(self._list_unsynced_records(wait_s=0.0))

    async def sync_records(self) -> None:
        """Sync the pinned records, and those whose sample is overdue. After an OSError they are served from memory."""
        async with self._files_lock:
            self._trim_records()
            if records := self._list_unsynced_records(SAMPLE_WAIT_S):
                await asyncio.to_thread(self._sync_records, records)

    async def flush(self) -> None:
        """Sync what is due, delete the unsampled records, and move old bundles off the heap if the disk allows."""
        await self.sync_records()
        with contextlib.suppress(OSError):
            async with self._files_lock:
                if released_ids := [
                    key for key, record in self._records.copy().items() if self._is_released(key, record)
                ]:
                    await asyncio.to_thread(self._files.delete_records, list(map(self._records.pop, released_ids)))
            excess_bytes = sum(bundle.heap_bytes for bundle in self._bundles.values()) - MAX_HEAP_BYTES
            for bundle in list(self._bundles.values()):
                if excess_bytes > 0 and bundle.heap_bytes:
                    await asyncio.to_thread(self._spill_blobs, bundle.blobs)
                    excess_bytes, bundle.heap_bytes = excess_bytes - bundle.heap_bytes, 0
            tile_blobs = list_spillable(self._rounds.list_blobs())
            if sum(blob.byte_count for blob in tile_blobs) > MAX_HEAP_BYTES:
                await asyncio.to_thread(self._spill_blobs, tile_blobs)

    def _trim_records(self) -> None:
        """No thread may be writing a record."""
        while self._audited_tiles:
            update_id, tile_indices = self._audited_tiles.popitem()
            if (record := self._records.get(update_id)) and record.index:
                with self._lock:
                    self._partial_blobs.update(trim_record(record, set(tile_indices)))

    def _is_released(self, update_id: bytes, record: Record) -> bool:
        is_answered = update_id in self._clearances or record.sequence <= self._resolved_sequence
        return is_answered and update_id not in self._pins

    def _list_unsynced_records(self, wait_s: float) -> list[Record]:
        return [
            record
            for update_id, record in self._records.copy().items()
            if not (record.is_synced or self._is_released(update_id, record))
            and (update_id in self._pins or record.creation_time + wait_s <= time.monotonic())
        ]

    def _sync_records(self, records: Iterable[Record]) -> None:
        for record in records:
            with contextlib.suppress(OSError):
                self._files.sync_record(record)

    def _spill_blobs(self, blobs: Iterable[Blob]) -> None:
        """Replace the chunks of blobs, in place, by equal ones in an unlinked file."""
        resident = list_spillable(blobs)
        spilled = collect_blob(pack_blobs(resident), self._directory)
        for blob, copy in zip(resident, unpack_blobs(spilled), strict=True):
            blob.chunks = copy.chunks


def list_spillable(blobs: Iterable[Blob]) -> list[Blob]:
    """Return the blobs on the heap, except large ones. Mapped and budgeted chunks are subclasses of list."""
    return [blob for blob in blobs if type(blob.chunks) is list]
