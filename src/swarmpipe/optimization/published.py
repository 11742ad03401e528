"""Validation and application of published updates, with identical results on every CPU."""

import math
from collections.abc import Iterable

import numpy as np

from swarmpipe.compression.tiles import Term, decode_magnitudes, sum_tiles
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile, get_published_bits
from swarmpipe.optimization.schedule import get_outer_rate_ratio
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

# The public bound on a published tile, before the learning rate. An orthogonalized update has an RMS of 1.
MAX_PUBLISHED_RMS = 3.0
MAX_ROW_RATIO = 2  # One row may exceed that bound by this factor, so a forger cannot spend all of it on one token.
FIXED_POINT_SCALE = 16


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


def compute_saved_tile(config: RunConfig, tile: Tile, base: Floats, updates: Iterable[tuple[Payload, float]]) -> Floats:
    """Return a new flat array: base after updates, each of which is a payload and its learning rate.

    An update is subtracted, and the values then decay. An empty payload does neither.
    """
    ratio = get_outer_rate_ratio(config, tile)
    terms = [
        Term(payload, -(learning_rate * ratio), 1 / (1 + learning_rate * config.optimizer.weight_decay))
        for payload, learning_rate in updates
        if len(payload)
    ]
    return sum_tiles((tile.row_count, tile.column_count), base, terms, get_published_bits(config, tile)).reshape(-1)
