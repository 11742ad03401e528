"""Blob files that can be damaged while they are in use. A read returns the bytes of the root, or fails."""

import os
import threading
import weakref
from collections.abc import Callable, Sequence
from itertools import accumulate
from pathlib import Path
from typing import BinaryIO

from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, Chunk, hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage import files
from swarmpipe.storage.blob_directory import BlobDirectory, read_table, suppress_read_errors
from swarmpipe.storage.computed_chunks import ComputedChunks
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES, split_buffer

ChunkHasher = Callable[[Chunk], bytes]
FileVersion = tuple[int, int, int, int]  # inode, size, modification time and change time

GROUP_CHUNK_COUNT = 8  # as many as a thread of model/tile_threads.py reads in a row
MAX_GROUP_BYTES = 2 << 20


class DamagedFileError(UnavailableError):
    """A chunk of an open blob is unreadable, or no longer matches its digest."""


def get_file_version(status: os.stat_result) -> FileVersion:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class CheckedBlobDirectory(BlobDirectory):
    """A damaged file counts as missing, and stays until a put replaces it, since a read error may be transient.

    A large blob is read chunk by chunk. A mapping would turn a read error into SIGBUS.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._check_results: dict[bytes, tuple[FileVersion, bool]] = {}  # by root: whether that version was intact
        self._passed_keys: set[tuple[bytes, bytes, bytes]] = set()  # of small blobs; see _verify_data

    def contains(self, root: bytes) -> bool:
        """Return whether the file's table is valid, and no read has found its chunks damaged."""
        return not self._is_known_damaged(root) and super().contains(root)

    def read_unverified(self, root: bytes) -> Blob | None:
        """Return the blob for a peer, which verifies it."""
        return None if self._is_known_damaged(root) else self._read_blob(root, None, trusts_cache=True)

    def read_verified(self, root: bytes, hash_chunk: ChunkHasher, trusts_cache: bool = True) -> Blob | None:
        """Return the blob if every chunk matches its digest. A later access to a chunk can raise DamagedFileError.

        trusts_cache skips the check of a large file that has not changed since it passed one.
        """
        return self._read_blob(root, hash_chunk, trusts_cache)

    def _is_known_damaged(self, root: bytes) -> bool:
        version, is_intact = self._check_results.get(root, (None, True))
        with suppress_read_errors():
            return not is_intact and version == get_file_version(self.get_path(root).stat())
        return True

    def _read_blob(self, root: bytes, hash_chunk: ChunkHasher | None, trusts_cache: bool) -> Blob | None:
        with suppress_read_errors():
            reader = _ChunkReader(files.open_shared(self.get_path(root)))
            version = reader.get_version()
            if (table := read_table(reader.file, root)) is None:
                return None
            chunk_sizes, digests = table
            offset = reader.file.tell()

            def record_damage() -> None:
                self._check_results[root] = reader.get_version(), False

            if sum(chunk_sizes) <= MAX_HEAP_BYTES:
                data = reader.read_range(offset, sum(chunk_sizes))
                blob = None if data is None else self._verify_data(data, chunk_sizes, digests, hash_chunk)
                self._check_results[root] = version, blob is not None
                return blob
            groups = _ChunkGroups(reader, offset, chunk_sizes, digests, hash_chunk, record_damage)
            if hash_chunk and not (trusts_cache and self._check_results.get(root) == (version, True)):
                try:
                    groups.verify_all()
                except DamagedFileError:
                    return None
                self._check_results[root] = version, True
            return Blob(ComputedChunks(len(chunk_sizes), groups.read_chunk), digests)
        return None

    def _verify_data(
        self, data: bytes, chunk_sizes: Sequence[int], digests: bytes, hash_chunk: ChunkHasher | None
    ) -> Blob | None:
        """A worker checks its files every few seconds. Data that has passed needs one hash, not one for each chunk."""
        view, offsets = memoryview(data), list(accumulate(chunk_sizes, initial=0))
        blob = Blob(ComputedChunks(len(chunk_sizes), lambda index: view[offsets[index] : offsets[index + 1]]), digests)
        if hash_chunk and (key := (blob.root, hash_bytes(encode(offsets)), hash_bytes(data))) not in self._passed_keys:
            if b"".join(map(hash_chunk, blob.chunks)) != digests:
                return None
            self._passed_keys.add(key)
        return blob


class _ChunkReader:
    """Thread-safe. It closes file when it is released, so its blob outlives the file's name."""

    def __init__(self, file: BinaryIO) -> None:
        self.file = file
        self._lock = threading.Lock()
        weakref.finalize(self, file.close)

    def get_version(self) -> FileVersion:
        return get_file_version(os.fstat(self.file.fileno()))

    def read_range(self, offset: int, byte_count: int) -> bytes | None:
        with self._lock, suppress_read_errors():
            self.file.seek(offset)
            return data if len(data := self.file.read(byte_count)) == byte_count else None
        return None


class _ChunkGroups:
    """Thread-safe. Reads and verifies several small chunks at once; journal/half-the-time.md.

    Every read and hash releases the interpreter lock, and a load of weights needs 50,000 chunks on several threads.
    """

    def __init__(
        self,
        reader: _ChunkReader,
        offset: int,
        chunk_sizes: Sequence[int],
        digests: bytes,
        hash_chunk: ChunkHasher | None,
        record_damage: Callable[[], None],
    ) -> None:
        self._reader, self._chunk_sizes, self._digests = reader, chunk_sizes, digests
        self._hash_chunk, self._record_damage = hash_chunk, record_damage
        self._offsets = list(accumulate(chunk_sizes, initial=offset))
        is_grouped = hash_chunk and GROUP_CHUNK_COUNT * max(chunk_sizes) <= MAX_GROUP_BYTES
        self._group_size = GROUP_CHUNK_COUNT if is_grouped else 1
        self._group_digests: dict[int, bytes] = {}  # by the first index of each group that has been verified
        self._unread = threading.local()  # `chunks` has the rest of the thread's last group, by index

    def read_chunk(self, index: int) -> Chunk:
        chunks: dict[int, Chunk] = getattr(self._unread, "chunks", {})
        if index not in chunks:
            first_index = index - index % self._group_size
            self._unread.chunks = chunks = dict(enumerate(self._read_group(first_index), first_index))
        return chunks.pop(index)

    def verify_all(self) -> None:
        for first_index in range(0, len(self._chunk_sizes), self._group_size):
            self._read_group(first_index)

    def _read_group(self, first_index: int) -> Sequence[Chunk]:
        sizes = self._chunk_sizes[first_index : first_index + self._group_size]
        if (data := self._reader.read_range(self._offsets[first_index], sum(sizes))) is not None:
            chunks: Sequence[Chunk] = split_buffer(data, 0, sizes) if len(sizes) > 1 else [data]
            group_digest = hash_bytes(data) if len(sizes) > 1 else None
            if not self._hash_chunk or group_digest == self._group_digests.get(first_index, b""):
                return chunks
            if self._digests.startswith(b"".join(map(self._hash_chunk, chunks)), DIGEST_SIZE * first_index):
                if group_digest:
                    self._group_digests[first_index] = group_digest
                return chunks
        self._record_damage()
        name = Path(str(self._reader.file.name)).name  # Peers get this error, and the directory may name its user.
        raise DamagedFileError(f"file {name} is damaged or unreadable from chunk {first_index} on")
