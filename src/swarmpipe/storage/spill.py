"""Builds blobs of any size in bounded memory."""

import tempfile
from collections.abc import Iterable
from itertools import chain
from pathlib import Path

from swarmpipe.protocol.blobs import Blob, Chunk, hash_bytes
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES, MappedChunks


def collect_blob(chunks: Iterable[Chunk], spill_directory: Path) -> Blob:
    """Return a Blob with a copy of chunks; above MAX_HEAP_BYTES it maps an unlinked file in spill_directory.

    Raises OSError if the disk is full.
    """
    remaining_chunks = iter(chunks)
    buffered_chunks: list[bytes] = []
    byte_count = 0
    for chunk in remaining_chunks:
        buffered_chunks.append(bytes(chunk))
        byte_count += len(chunk)
        if byte_count > MAX_HEAP_BYTES:
            return _spill_chunks(chain(buffered_chunks, remaining_chunks), spill_directory)
    return Blob(buffered_chunks)


def _spill_chunks(chunks: Iterable[Chunk], spill_directory: Path) -> Blob:
    spill_directory.mkdir(parents=True, exist_ok=True)
    chunk_sizes, digests = [], []
    with tempfile.TemporaryFile(dir=spill_directory) as file:
        for chunk in chunks:
            chunk_sizes.append(file.write(chunk))
            digests.append(hash_bytes(chunk))
        file.flush()
        return Blob(MappedChunks(file.fileno(), 0, chunk_sizes), b"".join(digests))
