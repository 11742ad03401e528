"""Keeps large blobs within a memory budget, by moving chunks to unlinked files."""

import contextlib
import itertools
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from swarmpipe.protocol.blobs import Blob, Chunk, hash_chunks
from swarmpipe.runtime.machine import release_free_memory
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES, MappedChunks

NEGLIGIBLE_SHARE = 0.001  # A smaller reservation takes effect at the next spill_excess.
BATCH_BYTES = 4 * MAX_HEAP_BYTES  # of the small blobs that share a file, since each mapping costs a descriptor


class BudgetedChunks(list[Chunk]):
    """Chunks of type bytes are on the heap. The others are views of files."""

    def __init__(self, chunks: Iterable[Chunk], is_long_lived: bool) -> None:
        super().__init__(chunks)
        self.is_long_lived = is_long_lived
        self.heap_bytes = sum(len(chunk) for chunk in self if type(chunk) is bytes)
        self.parts: list[MappedChunks] = []

    def spill_tail(self, min_bytes: int, directory: Path) -> None:
        """Move min_bytes, or all that remain, off the heap. Other threads may read meanwhile. Raises OSError."""
        indices, byte_count = [], 0
        for index in reversed(range(len(self))):
            if byte_count < min_bytes and type(self[index]) is bytes:
                indices.append(index)
                byte_count += len(self[index])
        indices.reverse()
        self.parts.append(part := _write_chunks((self[index] for index in indices), directory))
        for index, chunk in zip(indices, part, strict=True):
            self[index] = chunk
        self.heap_bytes -= byte_count


class ChunkRange(Sequence[Chunk]):
    """A view of consecutive chunks of a BudgetedChunks, which follows them into a file."""

    def __init__(self, chunks: BudgetedChunks, indices: range) -> None:
        self._chunks = chunks
        self._indices = indices

    def __len__(self) -> int:
        return len(self._indices)

    def __getitem__(self, index: int | slice) -> Any:
        if isinstance(index, slice):
            return [self._chunks[position] for position in self._indices[index]]
        return self._chunks[self._indices[index]]


class HeapBudget:
    """Lets large blobs stay on the heap, up to max_bytes in all, which spares the disk. Thread-safe."""

    def __init__(self, max_bytes: int, spill_directory: Path) -> None:
        self.max_bytes = max_bytes
        self.unspillable_bytes = 0  # of max_bytes, the most that training needs at once, even beside a replay
        # This gets the free bytes after each spill_excess, and releases the part of a cache that exceeds them.
        self.shrink_cache: Callable[[int], None] = lambda max_bytes: None
        self._directory = spill_directory
        self._lock = threading.RLock()
        self._indices = itertools.count()
        self._holders: weakref.WeakValueDictionary[int, BudgetedChunks] = weakref.WeakValueDictionary()
        self._reservations: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()

    def create_blob(self, chunks: Iterable[Chunk], is_long_lived: bool = False) -> Blob:
        """Return a copy of chunks on the heap. It may exceed the budget until the next spill_excess."""
        copies, hashed_copies = itertools.tee(map(bytes, chunks))
        digests = hash_chunks(hashed_copies)  # Other threads can compute the later chunks meanwhile.
        return self.add_blob(Blob(list(copies), digests), is_long_lived)

    def add_blob(self, blob: Blob, is_long_lived: bool = False) -> Blob:
        """Count blob against the budget if it is large, and return it."""
        if blob.byte_count > MAX_HEAP_BYTES:
            with self._lock:
                blob.chunks = self._holders[next(self._indices)] = BudgetedChunks(blob.chunks, is_long_lived)
        return blob

    def add_batch(self, blobs: Iterable[Blob]) -> None:
        """Count blobs against the budget like one blob, until the last of them is freed. Blocking."""
        chunk_lists = {blob: blob.chunks for blob in blobs if not isinstance(blob.chunks, BudgetedChunks | ChunkRange)}
        heap_chunks = map(_copy_heap_view, itertools.chain.from_iterable(chunk_lists.values()))
        holder, stop = BudgetedChunks(heap_chunks, is_long_lived=False), 0
        if holder.heap_bytes > MAX_HEAP_BYTES:
            for blob, chunks in chunk_lists.items():
                blob.chunks = ChunkRange(holder, range(stop, stop := stop + len(chunks)))
            del chunk_lists, chunks  # They would keep the spilled chunks on the heap.
            with self._lock:
                self._holders[next(self._indices)] = holder
            self.spill_excess()

    def reserve_bytes(self, owner: object, byte_count: int) -> None:
        """Count other memory against the budget until owner is freed. Blocking."""
        with self._lock:
            self._reservations[owner] = byte_count
            if byte_count < NEGLIGIBLE_SHARE * self.max_bytes:
                return
            reserved_bytes = sum(self._reservations.values())
        self.spill_excess()
        # Large arrays are mapped, so they cannot reuse the free heap blocks that evicted traces leave.
        if reserved_bytes > max(MAX_HEAP_BYTES, self.count_free_bytes() / 2):
            release_free_memory()

    def release_bytes(self, owner: object) -> None:
        """End the reservation of owner, without waiting for a spill."""
        if owner in self._reservations:
            self._reservations[owner] = 0

    def count_free_bytes(self) -> int:
        """The result is negative while the budget is exceeded."""
        with self._lock:
            blob_bytes = sum(holder.heap_bytes for holder in self._holders.values()) if self._holders else 0
            return self.max_bytes - blob_bytes - sum(self._reservations.values())

    def spill_excess(self, needed_bytes: int = 0) -> None:
        """Leave needed_bytes of the budget free, unless the disk is full. Blocking.

        The blobs that will stay longest go first, since that frees the most memory for each written byte.
        """
        with self._lock, contextlib.suppress(OSError):
            holders = sorted(self._holders.values(), key=lambda holder: holder.is_long_lived)[::-1]
            excess_bytes = needed_bytes - self.count_free_bytes()
            self.shrink_cache(max(0, -excess_bytes))
            for holder in holders:
                if excess_bytes > 0 and (heap_bytes := holder.heap_bytes):
                    holder.spill_tail(max(excess_bytes, MAX_HEAP_BYTES), self._directory)
                    excess_bytes -= heap_bytes - holder.heap_bytes
                    release_free_memory()
                for part in holder.parts:
                    part.release_pages()


def collect_blob(chunks: Iterable[Chunk], spill_directory: Path, budget: HeapBudget | None = None) -> Blob:
    """Return a Blob with a copy of chunks. Above MAX_HEAP_BYTES and without budget, it maps an unlinked file.

    That raises OSError if spill_directory's disk is full.
    """
    if budget:
        if isinstance((blob := budget.create_blob(chunks)).chunks, BudgetedChunks):
            budget.spill_excess()
        return blob
    remaining_chunks = iter(chunks)
    buffered_chunks, byte_count = list[bytes](), 0
    for chunk in remaining_chunks:
        buffered_chunks.append(bytes(chunk))
        if (byte_count := byte_count + len(chunk)) > MAX_HEAP_BYTES:
            return Blob(_write_chunks(itertools.chain(buffered_chunks, remaining_chunks), spill_directory))
    return Blob(buffered_chunks)


def _copy_heap_view(chunk: Chunk) -> Chunk:
    """A small file is read as views of bytes, which BudgetedChunks would neither count nor spill."""
    return bytes(chunk) if isinstance(chunk, memoryview) and isinstance(chunk.obj, bytes) else chunk


def _write_chunks(chunks: Iterable[Chunk], spill_directory: Path) -> MappedChunks:
    spill_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryFile(dir=spill_directory) as file:
        chunk_sizes = list(map(file.write, chunks))
        file.flush()
        return MappedChunks(file.fileno(), 0, chunk_sizes)
