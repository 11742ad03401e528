"""A directory of content-addressed blobs, one file a blob, named by the hexadecimal root.

File layout, little-endian: magic, version (uint32), chunk count (uint32), chunk sizes (uint64 each), chunk digests,
then the chunks.
"""

import contextlib
import errno
import os
import struct
import threading
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import BinaryIO

from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, hash_bytes, hash_chunks
from swarmpipe.storage import files
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES, MappedChunks, split_buffer

FORMAT_VERSION = 1
_MAGIC = b"SWPBLOB\n"
_HEADER = struct.Struct("<8sII")
_TABLE_BYTES_PER_CHUNK = 8 + DIGEST_SIZE
_FILE_PATTERN = "[0-9a-f]" * (2 * DIGEST_SIZE) + ".blob"
_TEMPORARY_FILE_PATTERN = f".{_FILE_PATTERN}.*{files.TEMPORARY_SUFFIX}"
_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


@contextlib.contextmanager
def suppress_read_errors() -> Iterator[None]:
    """An unreadable file counts as missing. A lack of descriptors or memory says nothing about the file."""
    try:
        yield
    except OSError as error:
        if error.errno in _RESOURCE_ERRNOS:
            raise


class BlobDirectory:
    """Usable from any thread. One process writes; others may read. Returned blobs outlive their files."""

    def __init__(self, directory: Path) -> None:
        files.create_directory(directory)
        self.directory = directory
        self._cleanup_lock = threading.Lock()
        self._is_clean = False

    def put(self, blob: Blob, *, durable: bool = True, chunk_sizes: Iterable[int] | None = None) -> None:
        """Store blob, or raise OSError. A durable put always writes, since an existing file may be unsynced.

        With chunk_sizes, computed chunks are computed only once.
        """
        files.create_directory(self.directory)
        self._remove_temporary_files()
        if not durable and self.contains(blob.root):
            return  # Replacing a synced file with an unsynced one would lose it in a power cut.
        table = encode_table(list(chunk_sizes or map(len, blob.chunks)), blob.digests)
        write = files.write_durably if durable else files.write_atomically
        write(self.get_path(blob.root), chain([table], blob.chunks))

    def get(self, root: bytes) -> Blob | None:
        """Return the blob, or None if its file is missing, unreadable or truncated. Chunks are not hashed."""
        with suppress_read_errors(), files.open_shared(self.get_path(root)) as file:
            if table := read_table(file, root):
                return _read_blob(file, *table)
        return None

    def get_verified(self, root: bytes) -> Blob | None:
        """Return the blob after hashing every chunk. A corrupt file is deleted, unless its version is unknown."""
        path = self.get_path(root)
        with suppress_read_errors(), files.open_shared(path) as file:
            if table := read_table(file, root):
                (chunk_sizes, digests), offset = table, file.tell()
                if hash_chunks(map(file.read, chunk_sizes)) == digests:  # A mapping turns a read error into SIGBUS.
                    file.seek(offset)
                    return _read_blob(file, chunk_sizes, digests)
            is_replaced = not os.path.samestat(path.stat(), os.fstat(file.fileno()))  # by a concurrent put
            if not is_replaced and not _has_unknown_version(file):
                files.delete_file(path)
        return None

    def contains(self, root: bytes) -> bool:
        """Return whether get would succeed."""
        return self.get_byte_count(root) is not None

    def get_byte_count(self, root: bytes) -> int | None:
        """Return the total size of the blob's chunks, or None if get would fail."""
        with suppress_read_errors(), files.open_shared(self.get_path(root)) as file:
            if table := read_table(file, root):
                return sum(table[0])
        return None

    def list_roots(self) -> list[bytes]:
        """Return the roots of all files, without validating them."""
        return sorted(bytes.fromhex(path.stem) for path in self.directory.glob(_FILE_PATTERN))

    def get_path(self, root: bytes) -> Path:
        # Peers choose the roots that they request; an oversized one must not raise ENAMETOOLONG.
        return self.directory / f"{root[: DIGEST_SIZE + 1].hex()}.blob"

    def _remove_temporary_files(self) -> None:
        """Delete the partial writes of a crashed process, once, before this object's first modification."""
        with self._cleanup_lock:
            if not self._is_clean:
                for path in self.directory.glob(_TEMPORARY_FILE_PATTERN):
                    path.unlink(missing_ok=True)
                self._is_clean = True


def _has_unknown_version(file: BinaryIO) -> bool:
    """Such a file is damaged, or a later release wrote it."""
    file.seek(0)
    magic, version, _ = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size, b"\0"))
    return bool(magic == _MAGIC and version > FORMAT_VERSION)


def _read_blob(file: BinaryIO, chunk_sizes: tuple[int, ...], digests: bytes) -> Blob:
    if sum(chunk_sizes) > MAX_HEAP_BYTES:
        return Blob(MappedChunks(file.fileno(), file.tell(), chunk_sizes), digests)
    return Blob(split_buffer(file.read(), 0, chunk_sizes), digests)


def encode_table(chunk_sizes: Sequence[int], digests: bytes) -> bytes:
    """Return the bytes of a file that precede its chunks."""
    header = _HEADER.pack(_MAGIC, FORMAT_VERSION, len(chunk_sizes))
    return header + struct.pack(f"<{len(chunk_sizes)}Q", *chunk_sizes) + digests


def read_table(file: BinaryIO, root: bytes) -> tuple[tuple[int, ...], bytes] | None:
    """Return the chunk sizes and digests, or None unless they match root and the file size.

    No hash covers the version, so an unknown one counts as damage.
    """
    file_size = os.fstat(file.fileno()).st_size
    if file_size < _HEADER.size:
        return None
    magic, version, chunk_count = _HEADER.unpack(file.read(_HEADER.size))
    if magic != _MAGIC or version != FORMAT_VERSION:
        return None
    data_size = file_size - _HEADER.size - chunk_count * _TABLE_BYTES_PER_CHUNK
    if data_size < 0:
        return None
    chunk_sizes = struct.unpack(f"<{chunk_count}Q", file.read(8 * chunk_count))
    digests = file.read(DIGEST_SIZE * chunk_count)
    return (chunk_sizes, digests) if sum(chunk_sizes) == data_size and hash_bytes(digests) == root else None


def delete_blob_files(directory: Path) -> None:
    """Delete the blobs under directory, and each directory that is then empty. Any other file may be the user's."""
    for pattern in (_FILE_PATTERN, _TEMPORARY_FILE_PATTERN, ".*.deleted"):  # Windows' delete_file can leave the last.
        for path in list(directory.rglob(pattern)):
            with contextlib.suppress(OSError):
                files.delete_file(path)
    for parent, _, _ in os.walk(directory, topdown=False):
        with contextlib.suppress(OSError):
            Path(parent).rmdir()
