"""The state of one task while it is verified.

All data of a task is reached by hash from a statement that its subject signed. A ProtocolError therefore always means
that this statement is false.
"""

import asyncio
from collections.abc import Sequence

from blake3 import blake3

from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.protocol.blobs import Chunk
from swarmpipe.protocol.signing import S, Signed
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.materials import Materials
from swarmpipe.verification.screen_errors import Errors


class TaskContext:
    def __init__(self, materials: Materials, node_id: int, seed: bytes) -> None:
        self.materials = materials
        self.node_id = node_id
        self.layout = materials.layout
        self.config = materials.layout.config
        self.fetcher = materials.fetcher
        self.replayer = materials.replayer
        self.seed = seed
        self.errors: Errors = {}
        self.witness = blake3()
        self.card = materials.card
        self.has_used_card = False
        self.contributions: list[Signed] = []
        self.sources: list[Signed] = []

    def add_to_witness(self, values: Floats) -> None:
        """Hash an unquantized result. Adding zero removes the sign of a zero, which no quantized result fixes."""
        self.witness.update((values + 0).tobytes())

    def select_settings(self, version: int) -> None:
        """Replay the task under the settings that work of this version was computed with."""
        if self.materials.select_layout:
            self.layout = self.materials.select_layout(version)
            self.config = self.layout.config

    def verify_statement(self, signed: Signed, statement_type: type[S]) -> S:
        if signed.signer_id not in self.materials.public_keys:
            error_type = ProtocolError if self.materials.is_referee else UnavailableError  # An auditor has few keys.
            raise error_type(f"{statement_type.__name__} has the unknown signer {signed.signer_id}")
        return signed.verify(statement_type, self.materials.public_keys[signed.signer_id])

    def fetch_tiles(self, root: bytes, bits: float, indices: range | None = None) -> asyncio.Future[Sequence[Chunk]]:
        tiles = self.layout.tiles
        sizes = (get_tile_size(tiles[i].row_count, tiles[i].column_count, bits) for i in indices or range(len(tiles)))
        return self.fetcher.fetch_range(root, len(tiles), indices, max(sizes))
