"""How many tiles of an offset a check compares with their terms."""

import math

from swarmpipe.model.layout import StageLayout

OFFSET_TILE_COUNT = 32  # All terms of an offset of `20b` would be gigabytes; journal/verification-chain.md.
COMPARED_TILE_SHARE = 1 / 8  # of a smaller stage, whose terms would otherwise be most of a check's downloads


def count_compared_tiles(layout: StageLayout) -> int:
    return min(OFFSET_TILE_COUNT, math.ceil(COMPARED_TILE_SHARE * len(layout.tiles)))
