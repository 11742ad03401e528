"""Builds blobs of any size in bounded memory."""

import contextlib
import tempfile
import threading
import weakref
from collections.abc import Iterable
from itertools import chain
from pathlib import Path

from swarmpipe.protocol.blobs import Blob, Chunk, hash_bytes
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES, MappedChunks


class BudgetedChunks(list[bytes]):
    """Chunks on the heap that count against a HeapBudget until they are freed."""

    byte_count = 0


class HeapBudget:
    """Lets large blobs stay on the heap, up to max_bytes in all, which spares the disk. Thread-safe."""

    def __init__(self, max_bytes: int) -> None:
        self.max_bytes = max_bytes
        self._lock = threading.Lock()
        self._holders: weakref.WeakValueDictionary[int, BudgetedChunks] = weakref.WeakValueDictionary()
        self._evictable: list[weakref.ref[Blob]] = []  # oldest first

    def mark_evictable(self, blob: Blob) -> None:
        """Let a blob that stays for long yield to others: writing it frees the most memory for each written byte."""
        with self._lock:
            self._evictable = [item for item in self._evictable if item()] + [weakref.ref(blob)]

    def evict_blob(self, spill_directory: Path) -> bool:
        """Move the newest evictable blob to an unlinked file. Return False if there is none, or the disk is full."""
        with self._lock:
            blobs = [blob for item in self._evictable if (blob := item()) and isinstance(blob.chunks, BudgetedChunks)]
        if blobs:
            with contextlib.suppress(OSError):
                blobs[-1].chunks = _spill_chunks(blobs[-1].chunks, spill_directory).chunks
                return True
        return False

    def reserve(self, chunks: BudgetedChunks, byte_count: int) -> bool:
        """Return whether chunks may grow to byte_count bytes."""
        with self._lock:
            used_bytes = sum(holder.byte_count for holder in self._holders.values())
            if used_bytes - chunks.byte_count + byte_count > self.max_bytes:
                return False
            chunks.byte_count, self._holders[id(chunks)] = byte_count, chunks
            return True


def collect_blob(
    chunks: Iterable[Chunk], spill_directory: Path, budget: HeapBudget | None = None, is_evictable: bool = False
) -> Blob:
    """Return a Blob with a copy of chunks. Above MAX_HEAP_BYTES and budget, it maps an unlinked file.

    Raises OSError if spill_directory's disk is full.
    """
    remaining_chunks = iter(chunks)
    buffered_chunks, digests, byte_count = BudgetedChunks(), [], 0
    for chunk in remaining_chunks:
        buffered_chunks.append(bytes(chunk))
        byte_count += len(chunk)
        while byte_count > MAX_HEAP_BYTES and not (budget and budget.reserve(buffered_chunks, byte_count)):
            if is_evictable or not (budget and budget.evict_blob(spill_directory)):
                return _spill_chunks(chain(buffered_chunks, remaining_chunks), spill_directory)
        digests.append(hash_bytes(chunk))
    blob = Blob(buffered_chunks if buffered_chunks.byte_count else list(buffered_chunks), b"".join(digests))
    if is_evictable and budget and buffered_chunks.byte_count:
        budget.mark_evictable(blob)
    return blob


def _spill_chunks(chunks: Iterable[Chunk], spill_directory: Path) -> Blob:
    spill_directory.mkdir(parents=True, exist_ok=True)
    chunk_sizes, digests = [], []
    with tempfile.TemporaryFile(dir=spill_directory) as file:
        for chunk in chunks:
            chunk_sizes.append(file.write(chunk))
            digests.append(hash_bytes(chunk))
        file.flush()
        return Blob(MappedChunks(file.fileno(), 0, chunk_sizes), b"".join(digests))
