"""A worker's audit evidence on disk: one file for each bundle."""

import contextlib
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.blobs import Blob, hash_chunks
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage import files
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES

RECORDS_DIRECTORY_NAME = "records"
CHECK_STEPS_FILE_NAME = "check-steps"


class BundleKey(msgspec.Struct, frozen=True, array_like=True):
    evidence_id: bytes
    step: int  # This is the oldest saved step that the statement names.
    stage_index: int | None = None  # It is set if a replay needs the saved weights of this stage.
    tiles_root: bytes = b""  # It is set for an update.


class Recipe(msgspec.Struct, frozen=True, array_like=True):
    """What the replay of an update needs besides the blobs of its bundle."""

    config: RunConfig  # The run's settings can change before a check.
    histories: list[list[StepSummary]]  # for Checkpoints.rebuild_step, of each step that its passes name


@dataclass(eq=False)
class Bundle:
    """Everything that the check of one statement can request."""

    key: BundleKey
    blobs: list[Blob]
    last_step: int  # After this step, the bundle is released unless the supervisor lists it.
    needs_sync: bool = False  # The bundle belongs on disk.
    is_checked: bool = False
    check_end_step: float | None = None  # From this saved step on, it has no open check. None if it never had one.
    is_for_restore: bool = False  # It is kept only because a backup has its check open.
    is_synced: bool = False
    has_failed_sync: bool = False
    path: Path | None = None
    shared_paths: dict[bytes, Path] = field(default_factory=dict)  # By root, the other files that have its blobs.
    unstored_blob: Blob | None = None  # No check reads this member of blobs, so the file omits it.
    is_complete: bool = True  # False if an earlier process wrote it, and one of its shared blobs is in no file.
    recipe: bytes = b""  # If an update has this encoded Recipe, no file has its tiles.
    tiles: Blob | None = None  # of such an update, while a round, a screen or a check can read them
    needs_tiles: bool = False  # A contribution that sums this update is checked, or may be.

    def list_paths(self) -> list[Path]:
        return [self.path, *self.shared_paths.values()] if self.path else []

    def list_stored_blobs(self, shared_paths: dict[bytes, Path]) -> list[Blob]:
        """Return the blobs that belong in the bundle's own file."""
        return [blob for blob in self.blobs if blob is not self.unstored_blob and blob.root not in shared_paths]


class FileIndex(msgspec.Struct, frozen=True, array_like=True):
    """The first chunk of a file. The chunks of all blobs follow it."""

    key: BundleKey
    blobs: list[tuple[bytes, int]]  # These are the digests and the chunk count of each blob.
    last_step: int = -1  # of the bundle
    shared_roots: list[bytes] = []  # Other files have these blobs of the bundle.
    recipe: bytes = b""


def has_stored_bundles(directory: Path) -> bool:
    """Return whether an earlier process has left evidence, without which no audit can be answered."""
    return any((directory / RECORDS_DIRECTORY_NAME).glob("*.blob"))


class EvidenceFiles:
    """Every method blocks, and may run in any thread.

    A file omits the blobs that a synced file already has, and is deleted once no bundle refers to it.
    """

    def __init__(self, directory: Path) -> None:
        self._files = BlobDirectory(directory / RECORDS_DIRECTORY_NAME)
        self._check_steps_path = directory / CHECK_STEPS_FILE_NAME
        self.check_steps: dict[bytes, float] = {}  # By evidence id, the values of Bundle.check_end_step in that file.
        self._lock = threading.Condition()
        self._reference_counts: Counter[Path] = Counter()
        self._synced_paths: dict[bytes, Path] = {}  # by the root of a whole blob in the file
        self._synced_roots: dict[Path, list[bytes]] = {}  # the inverse of _synced_paths
        self._syncing_roots: set[bytes] = set()  # of the blobs that a thread is writing, and that no synced file has

    def write_bundle(self, bundle: Bundle, durable: bool = False) -> None:
        """Raises OSError."""
        with self._lock:
            roots = (blob.root for blob in bundle.list_stored_blobs({}) if has_all_chunks(blob))
            shared_paths = {root: self._synced_paths[root] for root in roots if root in self._synced_paths}
            self._reference_counts.update(shared_paths.values())
        blobs = bundle.list_stored_blobs(shared_paths)
        table = [(blob.digests, len(blob.chunks)) for blob in blobs]
        index = encode(FileIndex(bundle.key, table, bundle.last_step, list(shared_paths), bundle.recipe))
        digests = [blob.digests if has_all_chunks(blob) else hash_chunks(blob.chunks) for blob in blobs]
        chunks = [index, *(chunk for blob in blobs for chunk in blob.chunks)]
        packed = Blob(chunks, hash_chunks([index]) + b"".join(digests))
        with self._lock:
            self._reference_counts[path := self._files.get_path(packed.root)] += 1
        unused_paths = [path, *shared_paths.values()]
        try:
            self._files.put(packed, durable=durable)
            with self._lock:
                unused_paths, bundle.shared_paths, bundle.path = bundle.list_paths(), shared_paths, path
        finally:
            self._release_paths(unused_paths)

    def write_check_steps(self, check_steps: dict[bytes, float]) -> None:
        """Raises OSError. Only a later restore of a backup needs the file, so it is not synced."""
        files.write_atomically(self._check_steps_path, [encode(check_steps)])
        self.check_steps = check_steps

    def release_bundle(self, bundle: Bundle) -> None:
        """Delete the files that only this bundle refers to."""
        with self._lock:
            paths, bundle.path = bundle.list_paths(), None
        self._release_paths(paths)

    def _release_paths(self, paths: Iterable[Path]) -> None:
        """Remove one reference to each file."""
        for path in paths:
            with self._lock, contextlib.suppress(OSError):
                self._reference_counts[path] -= 1
                if not self._reference_counts[path]:
                    del self._reference_counts[path]
                    for root in self._synced_roots.pop(path, ()):
                        del self._synced_paths[root]
                    files.delete_file(path)

    def sync_bundle(self, bundle: Bundle) -> None:
        """Make bundle survive a power cut, or raise OSError. The first sync of a written one succeeds on a full disk.

        A failed fsync can discard the data, and a second one would then succeed, so a retry writes a new file.
        """
        with self._reserve_blobs(bundle):
            self._sync_reserved_bundle(bundle)

    @contextlib.contextmanager
    def _reserve_blobs(self, bundle: Bundle) -> Iterator[None]:
        """Wait for the threads that are writing blobs of bundle, or each concurrent pass would store its weights."""
        is_written = bundle.path and not bundle.has_failed_sync
        roots = set() if is_written else {blob.root for blob in bundle.list_stored_blobs({})}
        with self._lock:
            self._lock.wait_for(lambda: self._syncing_roots.isdisjoint(roots))
            roots = {root for root in roots if root not in self._synced_paths}
            self._syncing_roots |= roots
        try:
            yield
        finally:
            with self._lock:
                self._syncing_roots -= roots
                self._lock.notify_all()

    def _sync_reserved_bundle(self, bundle: Bundle) -> None:
        try:
            if bundle.path and not bundle.has_failed_sync:
                files.sync_file(bundle.path)
            else:
                self.write_bundle(bundle, durable=True)
        except OSError:
            bundle.has_failed_sync = True
            raise
        bundle.is_synced, bundle.has_failed_sync = True, False
        with self._lock:
            if (path := bundle.path) is None:  # Another thread has released it.
                return
            blobs = bundle.list_stored_blobs(bundle.shared_paths)
            for blob in blobs:
                if blob.root not in self._synced_paths and has_all_chunks(blob):
                    self._synced_paths[blob.root] = path
                    self._synced_roots.setdefault(path, []).append(blob.root)
        # A check can stay open for days, so a large bundle moves off the heap.
        is_large = sum(blob.byte_count for blob in blobs) > MAX_HEAP_BYTES
        if is_large and (stored := self._files.get(bytes.fromhex(path.stem))):
            for blob, copy in zip(blobs, _unpack_blobs(stored), strict=True):
                blob.chunks = copy.chunks

    def load_bundles(self, register: Callable[[Blob], Blob]) -> list[Bundle]:
        """Return the bundles of earlier processes, the complete ones last, and delete the damaged files."""
        shared_roots: dict[Bundle, list[bytes]] = {}
        sources: dict[bytes, tuple[Blob, Path]] = {}  # by root
        with contextlib.suppress(OSError, ProtocolError):
            self.check_steps = decode(self._check_steps_path.read_bytes(), dict[bytes, float])
        for packed in filter(None, map(self._files.get_verified, self._files.list_roots())):
            path = self._files.get_path(packed.root)
            try:
                index = decode(packed.chunks[0], FileIndex)
            except ProtocolError:
                files.delete_file(path)
                continue
            blobs = list(map(register, _unpack_blobs(packed)))
            sources.update({blob.root: (blob, path) for blob in blobs if has_all_chunks(blob)})
            bundle = Bundle(index.key, blobs, index.last_step, needs_sync=True, is_checked=True, path=path)
            bundle.recipe, bundle.needs_tiles = index.recipe, True
            bundle.check_end_step = self.check_steps.get(index.key.evidence_id)
            shared_roots[bundle] = index.shared_roots
        for bundle, roots in shared_roots.items():
            for root in filter(sources.__contains__, roots):
                blob, bundle.shared_paths[root] = sources[root]
                bundle.blobs.append(blob)
            bundle.is_complete = len(bundle.shared_paths) == len(roots)
            self._reference_counts.update(bundle.list_paths())
        return sorted(shared_roots, key=lambda bundle: bundle.is_complete)


def has_all_chunks(blob: Blob) -> bool:
    """Return False for a result of Blob.select_chunks that omits a chunk."""
    return all(map(len, blob.chunks))


def _unpack_blobs(packed: Blob) -> Iterator[Blob]:
    start = 1
    for digests, chunk_count in decode(packed.chunks[0], FileIndex).blobs:
        yield Blob(tuple(packed.chunks[start : start + chunk_count]), digests)
        start += chunk_count
