"""Validation and application of published updates, with identical results on every CPU."""

import math

import numpy as np

from swarmpipe.compression.tiles import add_tile, decode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.schedule import get_tile_rate_ratio
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

# The public bound on a published tile, before the learning rate. An orthogonalized update has an RMS of 1.
MAX_PUBLISHED_RMS = 3.0
FIXED_POINT_SCALE = 16


def measure_published_rms(config: RunConfig, tile: Tile, payload: Payload) -> float:
    """Return the RMS of `payload` in fixed point. Sums of integers below 2**53 are exact in any order."""
    values = decode_tile(payload, tile.row_count, tile.column_count, config.published_bits).ravel()
    integers = np.rint(np.multiply(values, FIXED_POINT_SCALE, dtype=np.float64))
    return math.sqrt(float(np.einsum("i,i->", integers, integers)) / tile.size) / FIXED_POINT_SCALE


def validate_published_tile(config: RunConfig, tile: Tile, payload: Payload) -> None:
    """Raise ProtocolError if `payload` is malformed or exceeds MAX_PUBLISHED_RMS. An empty payload is valid."""
    if not len(payload):
        return
    rms = measure_published_rms(config, tile, payload)
    if not rms <= MAX_PUBLISHED_RMS:
        raise ProtocolError(f"published tile {tile.index} has rms={rms:.3g}, exceeding the bound {MAX_PUBLISHED_RMS}")


def apply_published_tile(config: RunConfig, tile: Tile, values: Floats, payload: Payload, learning_rate: float) -> None:
    """Subtract the published update from the flat `values` in place, then decay them. An empty payload does neither."""
    if not len(payload):
        return
    rate = learning_rate * get_tile_rate_ratio(config, tile)
    add_tile(values.reshape(tile.row_count, tile.column_count), payload, config.published_bits, -rate)
    if config.weight_decay:
        values *= np.float32(1 / (1 + learning_rate * config.weight_decay))
