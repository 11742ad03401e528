"""The check of local weights from before 0.6.0, which open checks and stored evidence can still name.

They have one offset, the quantized sum of their updates. Some of its tiles are compared with those updates.
"""

import hashlib
import math
import random
from collections.abc import Sequence

from swarmpipe.model.layout import StageLayout
from swarmpipe.optimization.local import OFFSET_TERM_WEIGHT, combine_updates, measure_offset_rms
from swarmpipe.protocol.blobs import Chunk
from swarmpipe.protocol.work import Admission, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.sums import fetch_update_tiles
from swarmpipe.verification.task_context import TaskContext

OFFSET_TILE_COUNT = 32
COMPARED_TILE_SHARE = 1 / 8  # of a smaller stage
PARAMETERS_PER_HASH_BLOCK = 1 << 16


def select_offset_tiles(layout: StageLayout, offset_root: bytes, offset: Sequence[Chunk]) -> list[int]:
    """Return the indices of the tiles whose terms exist for an offset whose admissions lack keeps_all_tiles."""
    indices = list(range(len(layout.tiles)))
    if len(indices) <= OFFSET_TILE_COUNT:
        return indices
    block_count = 1 << max(1, (layout.parameter_count // PARAMETERS_PER_HASH_BLOCK).bit_length() - 1)
    seed = hashlib.scrypt(offset_root, salt=b"offset tiles", n=block_count, r=8, p=1, maxmem=1 << 30)
    return _draw_tiles(layout, offset, indices, OFFSET_TILE_COUNT, seed)


async def check_summed_offset(
    context: TaskContext, root: bytes, offset: Sequence[Chunk], admissions: list[Admission], headers: list[UpdateHeader]
) -> None:
    layout = context.layout

    def select_compared_tiles() -> list[int]:
        count = min(OFFSET_TILE_COUNT, math.ceil(COMPARED_TILE_SHARE * len(layout.tiles)))
        if any(admission.keeps_all_tiles for admission in admissions):
            return _draw_tiles(layout, offset, list(range(len(offset))), count, context.seed, OFFSET_TERM_WEIGHT)
        return _draw_tiles(layout, offset, select_offset_tiles(layout, root, offset), count, context.seed)

    indices = await context.replayer.compute(select_compared_tiles)
    terms = await gather_in_order(fetch_update_tiles(context, header, indices) for header in headers)

    def compare_tiles() -> None:
        for index, *payloads in zip(indices, *terms, strict=True):
            if combine_updates(context.config, layout.tiles[index], payloads) != bytes(offset[index]):
                raise ProtocolError(f"tile {index} of the offset {root.hex()[:16]} differs from its replay")

    await context.replayer.compute(compare_tiles)


def _draw_tiles(
    layout: StageLayout, offset: Sequence[Chunk], indices: list[int], count: int, seed: bytes, min_rms: float = 0.0
) -> list[int]:
    """Draw count of indices by their squared norm, so that a large forgery cannot hide in few tiles.

    Each tile counts with at least min_rms, or one that is forged to zero would never be drawn.
    """
    generator = random.Random(seed)

    def draw_priority(index: int) -> float:
        rms = measure_offset_rms(tile := layout.tiles[index], offset[index], layout.config.optimizer.offset_bits)
        rms = max(rms, min_rms)
        return rms * rms * tile.size / generator.expovariate(1.0)

    return sorted(sorted(indices, key=draw_priority)[-count:])
