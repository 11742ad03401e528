"""Downloads the weights of one step into a sparse file, whose verified tiles a later attempt reuses."""

import asyncio
from collections.abc import Callable, Sequence
from pathlib import Path

from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.blobs import Blob, get_digest
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.download import MAX_SOURCE_COUNT, Download, Source
from swarmpipe.storage.computed_chunks import ComputedChunks
from swarmpipe.storage.files import delete_file, open_shared
from swarmpipe.transport.endpoint import Endpoint


class SnapshotDownload:
    """path is named PURPOSE-ROOT. The files of other roots with the same purpose are deleted."""

    def __init__(
        self,
        endpoint: Endpoint,
        sources: Sequence[Source],
        layout: StageLayout,
        root: bytes,
        path: Path,
        source_count: int = MAX_SOURCE_COUNT,
    ) -> None:
        self.path = path
        self._tiles = layout.tiles
        tile_sizes = [4 * tile.size for tile in self._tiles]
        self._source_count = source_count
        self._download = Download(endpoint, sources, root, tile_sizes, is_weights=True)

    async def fetch_snapshot(self, report_fraction: Callable[[float], None] = lambda fraction: None) -> Blob:
        """Return a view of the file at path, which the caller deletes."""
        await self._download.fetch_digests(MAX_SOURCE_COUNT)  # which also dials the first sources at once
        missing = await asyncio.to_thread(self._find_missing_tiles)

        async def store_tile(index: int, chunk: bytes) -> None:
            await asyncio.to_thread(self._write_tile, index, chunk)
            missing.discard(index)
            report_fraction(1 - len(missing) / len(self._tiles))

        await self._download.fetch_chunks(missing, store_tile, self._source_count)
        return Blob(ComputedChunks(len(self._tiles), self._read_tile), self._download.digests)

    def _find_missing_tiles(self) -> set[int]:
        self.path.parent.mkdir(parents=True, exist_ok=True)
        for other_path in set(self.path.parent.glob(f"{self.path.name.partition('-')[0]}-*")) - {self.path}:
            delete_file(other_path)
        self.path.touch()
        return {
            index
            for index in range(len(self._tiles))
            if hash_weight_tile(self._read_tile(index)) != get_digest(self._download.digests, index)
        }

    def _read_tile(self, index: int) -> bytes:
        with open_shared(self.path) as file:
            file.seek(4 * self._tiles[index].start)
            return file.read(4 * self._tiles[index].size)

    def _write_tile(self, index: int, chunk: bytes) -> None:
        with self.path.open("r+b") as file:
            file.seek(4 * self._tiles[index].start)
            file.write(chunk)
