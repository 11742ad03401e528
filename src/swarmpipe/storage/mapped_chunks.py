"""Chunk lists backed by a memory-mapped file."""

import mmap
import sys
from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from typing import Any, SupportsIndex

# Blobs up to this size stay on the heap. Each mapping costs a file descriptor, so small blobs are not mapped.
MAX_HEAP_BYTES = 8 << 20
MAX_RESIDENT_BYTES = 32 << 20


def split_buffer(buffer: bytes | mmap.mmap, offset: int, chunk_sizes: Iterable[int]) -> list[memoryview]:
    view = memoryview(buffer)
    return [view[start:stop] for start, stop in pairwise(accumulate(chunk_sizes, initial=offset))]


class MappedChunks(list[memoryview]):
    """Read-only views of consecutive chunks of a file, valid after the file is closed or unlinked.

    Each time MAX_RESIDENT_BYTES have been accessed, the pages leave the process's resident set. Views remain valid:
    the next access faults them in again from the page cache.
    """

    def __init__(self, descriptor: int, offset: int, chunk_sizes: Iterable[int]) -> None:
        self._mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ)
        if sys.platform != "win32":  # Otherwise Linux stops reading ahead once memory is short.
            self._mapping.madvise(mmap.MADV_SEQUENTIAL)
        self._accessed_byte_count = 0
        super().__init__(split_buffer(self._mapping, offset, chunk_sizes))

    def __getitem__(self, index: SupportsIndex | slice) -> Any:
        if isinstance(index, slice):
            return [self._record_access(chunk) for chunk in super().__getitem__(index)]
        return self._record_access(super().__getitem__(index))

    def __iter__(self) -> Iterator[memoryview]:
        return map(self._record_access, super().__iter__())

    def release_pages(self) -> None:
        if sys.platform != "win32":  # Windows has no madvise, and trims working sets by itself.
            self._mapping.madvise(mmap.MADV_DONTNEED)

    def _record_access(self, chunk: memoryview) -> memoryview:
        self._accessed_byte_count += len(chunk)
        if self._accessed_byte_count > MAX_RESIDENT_BYTES:
            self.release_pages()
            self._accessed_byte_count = len(chunk)
        return chunk
