"""The tiles of one stage's next step, and their weight roots, which are computed while the other tiles arrive."""

import asyncio
import contextlib
from collections.abc import Sequence

from swarmpipe.optimization.published import compute_saved_tile, validate_published_tile
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.saved_weights import view_bytes
from swarmpipe.runtime.errors import ProtocolError, UnavailableError


class CandidateTiles:
    """It holds the latest payload of each tile, of any round or revision of the step."""

    def __init__(self, stage: StageCopy, step: int, learning_rate: float) -> None:
        self.step = step
        self.learning_rate = learning_rate
        self.payloads: dict[int, bytes] = {}  # by tile index
        self._stage = stage
        self._digests: dict[int, bytes] = {}  # of payloads
        self._roots: dict[int, tuple[bytes, bytes]] = {}  # by tile index: a payload, and the tile's root after it
        self._new_payloads: dict[int, bytes] = {}  # since the latest prepare_roots
        self._lock = asyncio.Lock()  # Each stage takes one thread.

    def add_tile(self, tile_index: int, payload: bytes) -> None:
        self.payloads[tile_index], self._digests[tile_index] = payload, hash_bytes(payload)
        self._new_payloads[tile_index] = payload

    def get_update_root(self) -> bytes:
        """Return the root of the held payloads, or b"" while one is missing."""
        tiles = self._stage.layout.tiles
        is_complete = len(self._digests) == len(tiles)
        return hash_bytes(b"".join(self._digests[tile.index] for tile in tiles)) if is_complete else b""

    def index_payloads(self) -> dict[bytes, bytes]:
        """Return the held payloads by digest."""
        return {digest: self.payloads[index] for index, digest in self._digests.items()}

    async def prepare_roots(self) -> None:
        """compute_roots repeats a computation that fails here, and reports its error."""
        with contextlib.suppress(ProtocolError, UnavailableError):
            async with self._lock:
                if self._new_payloads and self._stage.step == self.step - 1:
                    payloads, self._new_payloads = self._new_payloads, {}
                    await asyncio.to_thread(list, map(self._compute_root, payloads, payloads.values()))

    async def compute_roots(self, payloads: Sequence[bytes]) -> bytes:
        """Return the joined tile roots. Raises ProtocolError for a tile that replicas refuse."""
        await self._stage.wait_for_step(self.step - 1)
        async with self._lock:
            return await asyncio.to_thread(b"".join, map(self._compute_root, range(len(payloads)), payloads))

    def _compute_root(self, tile_index: int, payload: bytes) -> bytes:
        known_payload, root = self._roots.get(tile_index, (None, b""))
        if known_payload != payload:
            config, tile = self._stage.layout.config, self._stage.layout.tiles[tile_index]
            validate_published_tile(config, tile, payload)
            parent = self._stage.saved.read_tile(tile, self.step - 1)
            root = hash_weight_tile(
                view_bytes(compute_saved_tile(config, tile, parent, [(payload, self.learning_rate)]))
            )
            self._roots[tile_index] = payload, root
        return root
