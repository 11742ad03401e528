"""A worker's audit evidence on disk: one record for each update.

The tiles of an update are a file of their own, because the offsets of later updates sum them. A small stage recomputes
its offsets. A large stage stores them like tiles, and of the updates only the tiles that the supervisor has named.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.optimization.local import combine_updates
from swarmpipe.protocol.blobs import Blob, Chunk, hash_bytes, hash_chunks
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage import files
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.computed_chunks import ComputedChunks
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES
from swarmpipe.worker.work_items import Hop, LocalUpdate, LocalWeights

FORMAT_VERSION = 1


class StoredOffset(msgspec.Struct, frozen=True, array_like=True):
    digests: bytes
    tiles_roots: list[bytes]  # of the updates that it sums
    hop_counts: list[int]


class RecordIndex(msgspec.Struct, frozen=True, array_like=True):
    """The first chunk of a record's file. The output of pack_blobs follows it."""

    format_version: int
    config: RunConfig
    stage_index: int
    tiles_roots: list[bytes]
    offsets: list[StoredOffset]


@dataclass
class Record:
    """Everything that an audit of one update can request."""

    sequence: int  # -1 if an earlier process wrote it
    blobs: list[Blob]  # the header first
    tiles: dict[bytes, Blob] = field(default_factory=dict)  # by root, the blobs with files of their own
    update_roots: Collection[bytes] = ()  # among tiles: its own, and those that its offsets sum
    index: RecordIndex | None = None  # until it is written
    path: Path | None = None  # once it is written
    is_synced: bool = False
    creation_time: float = field(default_factory=lambda: time.monotonic())


def create_record(
    layout: StageLayout, update: LocalUpdate, hops: Sequence[Hop], committed: Sequence[LocalWeights]
) -> Record:
    """committed are the weights that the header lists."""
    weights = [*(item for hop in hops for item in hop.list_weights()), *committed]
    tiles = {term.tiles.root: term.tiles for item in weights for term in item.updates}
    tiles[update.tiles.root] = update.tiles
    update_roots = set(tiles)
    if layout.is_large:
        tiles.update((item.offset.root, item.offset) for item in weights if item.offset)
    offsets = {
        item.offset.root: StoredOffset(
            item.offset.digests,
            [term.tiles.root for term in item.updates],
            [len(term.header.batch_ids) for term in item.updates],
        )
        for item in weights
        if item.offset and not layout.is_large
    }
    index = RecordIndex(FORMAT_VERSION, layout.config, layout.stage_index, list(tiles), list(offsets.values()))
    blobs = [update.header_blob, update.tiles, update.hop_records]
    blobs += [blob for hop in hops for blob in hop.list_blobs()]
    blobs += [blob for item in committed for blob in item.list_blobs()]
    return Record(
        update.header.sequence, list({blob.root: blob for blob in blobs}.values()), tiles, update_roots, index
    )


def trim_record(record: Record, tile_indices: Collection[int]) -> list[Blob]:
    """Replace the updates of an unwritten record by partial blobs with only tile_indices, and return those."""
    assert record.index is not None
    partial = {root: record.tiles[root].select_chunks(tile_indices) for root in record.update_roots}
    record.blobs[:] = [partial.get(blob.root, blob) for blob in record.blobs]
    record.tiles = {root: blob for root, blob in record.tiles.items() if root not in partial}
    record.update_roots, record.index = (), msgspec.structs.replace(record.index, tiles_roots=list(record.tiles))
    return list(partial.values())


class EvidenceFiles:
    """Blocking, and usable from any thread. register indexes a blob and returns the instance to keep."""

    def __init__(self, directory: Path, register: Callable[[Blob], Blob]) -> None:
        self._directory = directory
        self._records = BlobDirectory(directory / "records")
        self._tiles = BlobDirectory(directory / "tiles")
        self._register = register
        self._lock = threading.Lock()  # a deletion must not take the tiles that a concurrent write relies on
        self._stored_roots = set(self._tiles.list_roots())
        self._roots_by_record: dict[Path, list[bytes]] = {}
        self._latest_roots: list[bytes] = []  # of the latest record; the next one names most of them again

    def write_record(self, record: Record) -> None:
        """Write record without syncing it. Raises OSError."""
        if (index := record.index) is None:
            return
        separate_roots = record.tiles.keys() | {hash_bytes(offset.digests) for offset in index.offsets}
        inline_blobs = [blob for blob in record.blobs if blob.root not in separate_roots]
        chunks = [encode(index), *pack_blobs(inline_blobs)]
        digests = [hash_chunks(chunks[:2])]
        digests += [blob.digests if all(map(len, blob.chunks)) else hash_chunks(blob.chunks) for blob in inline_blobs]
        packed = Blob(chunks, b"".join(digests))
        path = self._records.get_path(packed.root)
        with self._lock:
            for root in record.tiles.keys() - self._stored_roots:
                self._write_tiles(record.tiles[root])
            self._records.put(packed, durable=False)
            self._roots_by_record[path] = self._latest_roots = index.tiles_roots
        record.index, record.path = None, path
        if packed.byte_count > MAX_HEAP_BYTES and (stored := self._records.get(packed.root)):
            for blob, copy in zip(inline_blobs, unpack_blobs(stored, 1), strict=True):
                blob.chunks = copy.chunks  # an audit can stay open for days

    def load_records(self) -> list[Record]:
        """Return the intact records of earlier processes, and delete the others."""
        records, tiles = self._load_unversioned_records(), dict[bytes, Blob]()
        for root in self._records.list_roots():
            packed = self._records.get_verified(root)
            if packed and (record := self._read_record(packed, tiles)):
                records.append(record)
                self._roots_by_record[self._records.get_path(root)] = list(record.tiles)
            else:
                files.delete_file(self._records.get_path(root))
        self.delete_records([])  # tiles that no record names may be truncated
        return records

    def sync_record(self, record: Record) -> None:
        """Make record survive a power cut. If it is written, this allocates nothing and succeeds on a full disk."""
        self.write_record(record)
        assert record.path is not None
        for path in (*map(self._tiles.get_path, record.tiles), record.path):
            files.sync_file(path)
        record.is_synced = True

    def delete_records(self, records: Sequence[Record]) -> None:
        """Also delete the tiles that no other record names."""
        with self._lock:
            for path in filter(None, (record.path for record in records)):
                self._roots_by_record.pop(path, None)
                files.delete_file(path)
            for root in self._stored_roots.difference(self._latest_roots, *self._roots_by_record.values()):
                self._stored_roots.remove(root)
                files.delete_file(self._tiles.get_path(root))

    def _write_tiles(self, tiles: Blob) -> None:
        self._tiles.put(tiles, durable=False)
        self._stored_roots.add(tiles.root)
        if tiles.byte_count > MAX_HEAP_BYTES and (stored := self._tiles.get(tiles.root)):
            tiles.chunks = stored.chunks  # releases the spill file, which would be a second copy on disk

    def _read_record(self, packed: Blob, tiles: dict[bytes, Blob]) -> Record | None:
        """tiles caches the verified tiles by root."""
        path = self._records.get_path(packed.root)
        index = decode(packed.chunks[0], RecordIndex)
        files.check_format_version(path, index.format_version, FORMAT_VERSION)
        for root in set(index.tiles_roots) - tiles.keys():
            if (blob := self._tiles.get_verified(root)) is None:
                return None
            tiles[root] = self._register(blob)
        layout = create_layout(index.config, index.stage_index)
        blobs = [*unpack_blobs(packed, 1), *(_rebuild_offset(layout, offset, tiles) for offset in index.offsets)]
        blobs = [*map(self._register, blobs), *(tiles[root] for root in index.tiles_roots)]
        return Record(-1, blobs, {root: tiles[root] for root in index.tiles_roots}, path=path)

    def _load_unversioned_records(self) -> list[Record]:
        """Earlier releases wrote one synced file after each sample, with a single tile of each summed update."""
        directory, records = BlobDirectory(self._directory), []
        for packed in filter(None, map(directory.get_verified, directory.list_roots())):
            with contextlib.suppress(ProtocolError):
                blobs = list(map(self._register, unpack_blobs(packed)))
                records.append(Record(-1, blobs, path=directory.get_path(packed.root), is_synced=True))
        return records


def _rebuild_offset(layout: StageLayout, offset: StoredOffset, tiles: dict[bytes, Blob]) -> Blob:
    config, terms = layout.config, [tiles[root] for root in offset.tiles_roots]

    def compute_chunk(index: int) -> bytes:
        payloads = [term.chunks[index] for term in terms]
        return combine_updates(config, layout.tiles[index], payloads, offset.hop_counts, config.optimizer.offset_bits)

    return Blob(ComputedChunks(len(layout.tiles), compute_chunk), offset.digests)


def pack_blobs(blobs: Sequence[Blob]) -> Iterator[Chunk]:
    """Yield an index of the blobs' digests, then all their chunks."""
    yield encode([(blob.digests, len(blob.chunks)) for blob in blobs])
    for blob in blobs:
        yield from blob.chunks


def unpack_blobs(packed: Blob, start: int = 0) -> Iterator[Blob]:
    """start is the index of the first chunk that pack_blobs yielded."""
    for digests, chunk_count in decode(packed.chunks[start], list[tuple[bytes, int]]):
        yield Blob(tuple(packed.chunks[start + 1 + index] for index in range(chunk_count)), digests)
        start += chunk_count
