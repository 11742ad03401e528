"""A worker's audit evidence on disk: one file for each bundle."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from swarmpipe.protocol.blobs import Blob, hash_chunks
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage import files
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES

RECORDS_DIRECTORY_NAME = "records"


class BundleKey(msgspec.Struct, frozen=True, array_like=True):
    evidence_id: bytes
    step: int  # This is the oldest saved step that the statement names.
    stage_index: int | None = None  # It is set if a replay needs the saved weights of this stage.


@dataclass(eq=False)
class Bundle:
    """Everything that the check of one statement can request."""

    key: BundleKey
    blobs: list[Blob]
    last_step: int  # After this step, the bundle is released unless the supervisor lists it.
    needs_sync: bool = False  # The bundle belongs on disk.
    is_checked: bool = False
    is_synced: bool = False
    has_failed_sync: bool = False
    path: Path | None = None

    @property
    def byte_count(self) -> int:
        return sum(blob.byte_count for blob in self.blobs)


class FileIndex(msgspec.Struct, frozen=True, array_like=True):
    """The first chunk of a file. The chunks of all blobs follow it."""

    key: BundleKey
    blobs: list[tuple[bytes, int]]  # These are the digests and the chunk count of each blob.


def has_stored_bundles(directory: Path) -> bool:
    """Return whether an earlier process has left evidence, without which no audit can be answered."""
    return any((directory / RECORDS_DIRECTORY_NAME).glob("*.blob"))


class EvidenceFiles:
    """Every method blocks, and may run in any thread."""

    def __init__(self, directory: Path) -> None:
        self._files = BlobDirectory(directory / RECORDS_DIRECTORY_NAME)

    def write_bundle(self, bundle: Bundle, durable: bool = False) -> None:
        """Raises OSError."""
        blobs = bundle.blobs
        index = encode(FileIndex(bundle.key, [(blob.digests, len(blob.chunks)) for blob in blobs]))
        digests = [blob.digests if all(map(len, blob.chunks)) else hash_chunks(blob.chunks) for blob in blobs]
        chunks = [index, *(chunk for blob in blobs for chunk in blob.chunks)]
        packed = Blob(chunks, hash_chunks([index]) + b"".join(digests))
        self._files.put(packed, durable=durable)
        bundle.path = self._files.get_path(packed.root)

    def sync_bundle(self, bundle: Bundle) -> None:
        """Make bundle survive a power cut, or raise OSError. The first sync of a written one succeeds on a full disk.

        A failed fsync can discard the data, and a second one would then succeed, so a retry writes a new file.
        """
        try:
            if bundle.path and not bundle.has_failed_sync:
                files.sync_file(bundle.path)
            else:
                self.write_bundle(bundle, durable=True)
        except OSError:
            bundle.has_failed_sync = True
            raise
        assert bundle.path is not None
        bundle.is_synced, bundle.has_failed_sync = True, False
        # A check can stay open for days, so a large bundle moves off the heap.
        if bundle.byte_count > MAX_HEAP_BYTES and (stored := self._files.get(bytes.fromhex(bundle.path.stem))):
            for blob, copy in zip(bundle.blobs, _unpack_blobs(stored), strict=True):
                blob.chunks = copy.chunks

    def load_bundles(self, register: Callable[[Blob], Blob]) -> Iterator[Bundle]:
        """Yield the intact bundles of earlier processes, and delete the other files."""
        for packed in filter(None, map(self._files.get_verified, self._files.list_roots())):
            path = self._files.get_path(packed.root)
            try:
                key = decode(packed.chunks[0], FileIndex).key
            except ProtocolError:
                files.delete_file(path)
            else:
                yield Bundle(key, list(map(register, _unpack_blobs(packed))), -1, True, is_checked=True, path=path)


def _unpack_blobs(packed: Blob) -> Iterator[Blob]:
    start = 1
    for digests, chunk_count in decode(packed.chunks[0], FileIndex).blobs:
        yield Blob(tuple(packed.chunks[start : start + chunk_count]), digests)
        start += chunk_count
