"""The tiles that an audit of a local update reads. They follow from its seed, so the supervisor can name them."""

import math
import random

from swarmpipe.model.layout import StageLayout, list_screened_tiles
from swarmpipe.protocol.blobs import hash_bytes

COMPARED_TILE_SHARE = 0.25
MAX_COMPARED_TILES = 16
LARGE_STAGE_MATRIX_COUNT = 2  # a tile's scale depends on its whole matrix, whose gradient the replay must hold


def select_compared_tiles(layout: StageLayout, seed: bytes) -> list[int]:
    """Return the indices of the update's tiles that are compared with the replay. They include the witness tile."""
    tiles = layout.tiles
    sample_size = min(MAX_COMPARED_TILES, math.ceil(COMPARED_TILE_SHARE * len(tiles)))
    sampled_tiles = random.Random(seed + b"tiles").sample(tiles, sample_size)
    if layout.is_large:
        matrix_indices = {tile.matrix_index for tile in sampled_tiles[:LARGE_STAGE_MATRIX_COUNT]}
        candidates = [tile for tile in tiles if tile.matrix_index in matrix_indices]
        sampled_tiles = random.Random(seed + b"rows").sample(candidates, min(sample_size, len(candidates)))
    return sorted({tile.index for tile in (*sampled_tiles, list_screened_tiles(layout)[-1])})


def select_offset_tile(layout: StageLayout, seed: bytes) -> int:
    """Return the index of the tile at which offsets are compared with the sum of their updates."""
    return int.from_bytes(hash_bytes(seed + b"offset tile")[:8], "little") % len(layout.tiles)


def list_audited_tiles(layout: StageLayout, seed: bytes) -> list[int]:
    return sorted({*select_compared_tiles(layout, seed), select_offset_tile(layout, seed)})
