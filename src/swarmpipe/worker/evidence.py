"""Keeps the blobs that an audit of this node's recent work can ask for."""

import asyncio
import contextlib
import threading
import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.errors import ProtocolError
from swarmpipe.protocol.audit_messages import ReceiptCase, RetainEvidence
from swarmpipe.protocol.blobs import Blob, Chunk
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES as MAX_SMALL_BLOB_BYTES
from swarmpipe.storage.spill import collect_blob
from swarmpipe.worker.work_items import Hop, LocalUpdate

UPDATE_STEPS = 8  # the tensors of a resolved update, unless the supervisor releases them earlier
UNRESOLVED_STEPS = 20
TILE_STEPS = 5  # an update's own tiles, an aggregate, and a pass that entered no update
UNPINNED_STEPS = 3  # a new supervisor may reopen an audit that it did not know of at first
MAX_ITEM_COUNT = 4096  # of each kind; it bounds the store while no step is saved
MAX_HEAP_BYTES = 256 << 20  # of the small blobs of updates, and again of aggregates
MAX_LARGE_TENSOR_BYTES = 1_800_000_000  # on the heap; holds all tensors of a 20b replica at 150 tokens/s


@dataclass
class Bundle:
    """The evidence of one update. terms are the tiles of the updates that its offsets sum."""

    step: int
    sequence: int
    blobs: list[Blob]  # the header first
    terms: list[Blob]
    heap_bytes: int


@dataclass
class Pin:
    blobs: list[Blob]
    file_root: bytes = b""
    unpinned_step: int | None = None


class EvidenceStore:
    """register, register_tensor and get are thread-safe; the other methods belong to the event loop.

    The index is weak, so a blob is served for as long as anything holds it.
    """

    def __init__(self, directory: Path) -> None:
        self._files = BlobDirectory(directory)
        self._lock = threading.Lock()
        self._index: weakref.WeakValueDictionary[bytes, Blob] = weakref.WeakValueDictionary()
        self._large_tensor_sizes: weakref.WeakKeyDictionary[Blob, int] = weakref.WeakKeyDictionary()
        self._step = 0
        self._hops: dict[int, tuple[int, Hop]] = {}  # by id(hop), with the step
        self._bundles: dict[bytes, Bundle] = {}  # by update id
        self._tiles: deque[tuple[int, list[Blob]]] = deque(maxlen=MAX_ITEM_COUNT)
        self._pins: dict[bytes, Pin] = {}
        self._unwritten: dict[bytes, tuple[Bundle, int]] = {}  # with the index of the offset tile
        for root in self._files.list_roots():
            if packed := self._files.get_verified(root):
                with contextlib.suppress(ProtocolError):
                    blobs = list(map(self.register, unpack_blobs(packed)))
                    self._pins[blobs[0].root] = Pin(blobs, root)

    @property
    def pinned_count(self) -> int:
        return sum(pin.unpinned_step is None for pin in self._pins.values())

    def register(self, blob: Blob) -> Blob:
        """Index blob and return it, or the equal blob that is already indexed. The caller must keep the result."""
        with self._lock:
            indexed = self._index.setdefault(blob.root, blob)
            # A term that was read from disk has only its audited tiles, and an equal blob may have the others.
            if type(indexed.chunks) is tuple and not all(map(len, indexed.chunks)):
                indexed.chunks = tuple(max(pair, key=len) for pair in zip(indexed.chunks, blob.chunks, strict=True))
            return indexed

    def register_tensor(self, chunks: Sequence[bytes]) -> Blob:
        """Index an activation or a gradient. A large one is written to disk only beyond MAX_LARGE_TENSOR_BYTES."""
        byte_count = sum(map(len, chunks))
        with self._lock:
            free_bytes = MAX_LARGE_TENSOR_BYTES - sum(self._large_tensor_sizes.values())
        if not MAX_SMALL_BLOB_BYTES < byte_count <= free_bytes:
            return self.register(collect_blob(chunks, self._files.directory))
        blob = Blob(tuple(chunks))
        with self._lock:
            self._large_tensor_sizes[blob] = byte_count
        return self.register(blob)

    def get(self, root: bytes) -> Blob | None:
        with self._lock:
            return self._index.get(root)

    def retain_hop(self, hop: Hop) -> None:
        self._hops[id(hop)] = (self._step, hop)
        if len(self._hops) > MAX_ITEM_COUNT:
            del self._hops[next(iter(self._hops))]

    def get_latest_pass(self) -> ReceiptCase | None:
        hop = next((hop for _, hop in reversed(self._hops.values())), None)
        if hop is None or hop.forward is None:
            return None
        return ReceiptCase(hop.forward.signed_receipt.signer_id, hop.forward.signed_receipt, hop.tokens)

    def retain_update(self, update: LocalUpdate, hops: list[Hop]) -> None:
        passes = [result for hop in hops for result in (hop.forward, hop.backward) if result]
        terms = {term.tiles.root: term.tiles for result in passes for term in result.weights.updates}
        blobs = [update.header_blob, update.tiles, update.hop_records]
        blobs += {blob.root: blob for hop in hops for blob in hop.list_blobs() if blob.root not in terms}.values()
        heap_bytes = sum(blob.byte_count for blob in list_spillable(blobs))
        bundle = Bundle(self._step, update.header.sequence, blobs, list(terms.values()), heap_bytes)
        self._bundles[update.update_id] = bundle
        self._tiles.append((self._step, [update.header_blob, update.tiles]))
        for hop in hops:
            self._hops.pop(id(hop), None)

    def retain_aggregate(self, statement: Signed, blobs: list[Blob]) -> None:
        self._tiles.append((self._step, blobs))

    def apply_retention(self, message: RetainEvidence) -> None:
        """Pin the audited updates until a later message omits them. flush writes them to disk."""
        offset_tile_indices = message.offset_tile_indices
        for update_id, pin in self._pins.items():
            if update_id in offset_tile_indices:
                pin.unpinned_step = None
            elif pin.unpinned_step is None:
                pin.unpinned_step = self._step
        for update_id in offset_tile_indices.keys() - self._pins.keys():
            if bundle := self._bundles.get(update_id):
                self._pins[update_id] = Pin(bundle.blobs + bundle.terms)
                self._unwritten[update_id] = (bundle, offset_tile_indices[update_id])
        self._bundles = {
            update_id: bundle
            for update_id, bundle in self._bundles.items()
            if bundle.sequence >= message.first_sequence
        }

    def advance(self, step: int, resolved_sequence: int) -> None:
        self._step = step
        self._hops = {key: item for key, item in self._hops.items() if item[0] + TILE_STEPS > step}
        self._bundles = {
            update_id: bundle
            for update_id, bundle in self._bundles.items()
            if bundle.step + (UPDATE_STEPS if bundle.sequence <= resolved_sequence else UNRESOLVED_STEPS) > step
        }
        while self._tiles and self._tiles[0][0] + TILE_STEPS <= step:
            self._tiles.popleft()
        for update_id, pin in list(self._pins.items()):
            if pin.unpinned_step is not None and pin.unpinned_step + UNPINNED_STEPS <= step:
                self._files.get_path(self._pins.pop(update_id).file_root).unlink(missing_ok=True)

    async def flush(self) -> None:
        """Write new pins durably, and move old bundles off the heap. On a full disk both stay in memory."""
        with contextlib.suppress(OSError):
            for update_id, (bundle, tile_index) in list(self._unwritten.items()):
                if pin := self._pins.get(update_id):
                    pin.file_root = await asyncio.to_thread(self._write_bundle, bundle, tile_index)
                del self._unwritten[update_id]
            excess_bytes = sum(bundle.heap_bytes for bundle in self._bundles.values()) - MAX_HEAP_BYTES
            for bundle in list(self._bundles.values()):
                if excess_bytes > 0 and bundle.heap_bytes:
                    await asyncio.to_thread(self._spill_blobs, bundle.blobs)
                    excess_bytes, bundle.heap_bytes = excess_bytes - bundle.heap_bytes, 0
            tile_blobs = list_spillable({blob for _, blobs in self._tiles for blob in blobs})
            if sum(blob.byte_count for blob in tile_blobs) > MAX_HEAP_BYTES:
                await asyncio.to_thread(self._spill_blobs, tile_blobs)

    def _write_bundle(self, bundle: Bundle, tile_index: int) -> bytes:
        terms = [
            Blob([chunk if index == tile_index else b"" for index, chunk in enumerate(term.chunks)], term.digests)
            for term in bundle.terms
        ]
        packed = Blob(list(pack_blobs(bundle.blobs + terms)))
        self._files.put(packed)
        return packed.root

    def _spill_blobs(self, blobs: Iterable[Blob]) -> None:
        """Replace the chunks of blobs, in place, by equal ones in an unlinked file."""
        resident = list_spillable(blobs)
        spilled = collect_blob(pack_blobs(resident), self._files.directory)
        for blob, copy in zip(resident, unpack_blobs(spilled), strict=True):
            blob.chunks = copy.chunks


def list_spillable(blobs: Iterable[Blob]) -> list[Blob]:
    """Return the blobs on the heap, except large tensors. Mapped chunks are a subclass of list."""
    return [blob for blob in blobs if type(blob.chunks) is list]


def pack_blobs(blobs: Sequence[Blob]) -> Iterator[Chunk]:
    """Yield an index of the blobs' digests, then all their chunks."""
    yield encode([(blob.digests, len(blob.chunks)) for blob in blobs])
    for blob in blobs:
        yield from blob.chunks


def unpack_blobs(packed: Blob) -> Iterator[Blob]:
    start = 1
    for digests, chunk_count in decode(packed.chunks[0], list[tuple[bytes, int]]):
        yield Blob(tuple(packed.chunks[index] for index in range(start, start + chunk_count)), digests)
        start += chunk_count
