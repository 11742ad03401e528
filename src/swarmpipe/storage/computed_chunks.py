"""Chunk lists that occupy neither memory nor disk."""

from collections.abc import Callable, Sequence
from typing import Any

from swarmpipe.protocol.blobs import Chunk


class ComputedChunks(Sequence[Chunk]):
    """Each access calls compute_chunk, which must return the same bytes for an index every time."""

    def __init__(self, chunk_count: int, compute_chunk: Callable[[int], Chunk]) -> None:
        self._indices = range(chunk_count)
        self._compute_chunk = compute_chunk

    def __len__(self) -> int:
        return len(self._indices)

    def __getitem__(self, index: int | slice) -> Any:
        if isinstance(index, slice):
            return list(map(self._compute_chunk, self._indices[index]))
        return self._compute_chunk(self._indices[index])
