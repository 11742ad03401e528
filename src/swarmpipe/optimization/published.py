"""Validation and application of published updates, with identical results on every CPU."""

import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.compression.tiles import BLOCK_SIZE, MIN_COLUMN_COUNT, Term, decode_magnitudes, sum_tiles
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile, get_published_bits
from swarmpipe.optimization.schedule import get_outer_rate_ratio
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

# The public bound on a published tile, before the learning rate. An orthogonalized update has an RMS of 1.
MAX_PUBLISHED_RMS = 3.0
MAX_ROW_RATIO = 2  # One row may exceed that bound by this factor, so a forger cannot spend all of it on one token.
FIXED_POINT_SCALE = 16
# Up to 0.6.0, a CPU with AVX-512 summed with this block size. Only a step's root tells whether such a CPU saved it.
WIDE_BLOCK_SIZE = 16
NEGATIVE_ZERO_BITS = 1 << 31


def measure_published_rms(config: RunConfig, tile: Tile, payload: Payload) -> float:
    """Return the RMS of `payload`, or that of its largest row over MAX_ROW_RATIO if that is more.

    It is computed in fixed point, because sums of integers below 2**53 are exact in any order.
    """
    values = decode_magnitudes(payload, tile.row_count, tile.column_count, get_published_bits(config, tile))
    integers = np.rint(np.multiply(values, FIXED_POINT_SCALE, dtype=np.float64))
    row_sums = np.einsum("ij,ij->i", integers, integers)
    return math.sqrt(max(row_sums.mean(), row_sums.max() / MAX_ROW_RATIO**2) / values.shape[1]) / FIXED_POINT_SCALE


def validate_published_tile(config: RunConfig, tile: Tile, payload: Payload) -> None:
    """Raise ProtocolError if `payload` is malformed or exceeds MAX_PUBLISHED_RMS. An empty payload is valid."""
    if not len(payload):
        return
    rms = measure_published_rms(config, tile, payload)
    if not rms <= MAX_PUBLISHED_RMS:
        raise ProtocolError(f"published tile {tile.index} has rms={rms:.3g}, exceeding the bound {MAX_PUBLISHED_RMS}")


def apply_published_tile(config: RunConfig, tile: Tile, values: Floats, payload: Payload, learning_rate: float) -> None:
    """Apply one update to the flat `values` in place."""
    values[:] = compute_saved_tile(config, tile, values, [(payload, learning_rate)])


def compute_saved_tile(
    config: RunConfig, tile: Tile, base: Floats, updates: Sequence[tuple[Payload, float]], wide_update_count: int = 0
) -> Floats:
    """Return a new flat array: base after updates, each of which is a payload and its learning rate.

    An update is subtracted, and the values then decay. An empty payload does neither. The first wide_update_count
    updates are summed with WIDE_BLOCK_SIZE.
    """
    shape, bits = (tile.row_count, tile.column_count), get_published_bits(config, tile)
    if wide_update_count:
        base = sum_tiles(shape, base, _list_terms(config, tile, updates[:wide_update_count]), bits, WIDE_BLOCK_SIZE)
    return sum_tiles(shape, base, _list_terms(config, tile, updates[wide_update_count:]), bits).reshape(-1)


def depends_on_block_size(config: RunConfig, tile: Tile, base: Payload) -> bool:
    """Return whether wide_update_count can change the bits of compute_saved_tile. It never changes its values."""
    if get_published_bits(config, tile) >= 1 or tile.column_count // MIN_COLUMN_COUNT % WIDE_BLOCK_SIZE < BLOCK_SIZE:
        return False
    return bool((np.frombuffer(base, np.uint32) == NEGATIVE_ZERO_BITS).any())


def _list_terms(config: RunConfig, tile: Tile, updates: Sequence[tuple[Payload, float]]) -> list[Term]:
    ratio = get_outer_rate_ratio(config, tile)
    return [
        Term(payload, -(learning_rate * ratio), 1 / (1 + learning_rate * config.optimizer.weight_decay))
        for payload, learning_rate in updates
        if len(payload)
    ]
