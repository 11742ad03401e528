"""The stateless local optimizer: local weights are a pure function of a saved step and submitted updates."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import add_tile, encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.optimization.schedule import get_local_rate
from swarmpipe.runtime.arrays import Floats, Payload

# Gradient delay, not noise, limits the local step of a replica with more hops than this in each update.
MAX_WEIGHTED_HOP_COUNT = 4


def get_update_weight(hop_count: int) -> float:
    """Return the weight of a unit-RMS update; the sum of hop_count noisy gradients has about this relative norm."""
    return math.sqrt(min(hop_count, MAX_WEIGHTED_HOP_COUNT))


def encode_local_update(layout: StageLayout, accumulator: Floats) -> Iterator[bytes]:
    """Yield one payload a tile: `accumulator` at unit RMS per matrix, quantized to config.update_bits.

    Raises FloatingPointError before the first payload if `accumulator` is not finite.
    """
    gradients = [accumulator[item.start : item.stop].reshape(item.row_count, -1) for item in layout.matrices]
    scales = list(map(measure_update_scale, gradients))
    for tile in layout.tiles:
        values = accumulator[tile.start : tile.stop] * scales[tile.matrix_index]
        yield encode_tile(values.reshape(tile.row_count, tile.column_count), layout.config.update_bits)


def measure_update_scale(gradient: Floats) -> np.float32:
    """Return the factor that gives one matrix unit RMS. Raises FloatingPointError if its norm is not finite."""
    rms = measure_rms(gradient)
    if not math.isfinite(rms):
        raise FloatingPointError(f"the gradient of a matrix of shape={gradient.shape} is not finite")
    return np.float32(1 / rms if rms else 0)


def combine_updates(
    config: RunConfig, tile: Tile, payloads: Sequence[Payload], hop_counts: Sequence[int], bits: int
) -> bytes:
    """Quantize the weighted sum of one tile of several local updates, giving an offset or a contribution."""
    total = np.zeros((tile.row_count, tile.column_count), np.float32)
    for payload, hop_count in zip(payloads, hop_counts, strict=True):
        add_tile(total, payload, config.update_bits, get_update_weight(hop_count))
    return encode_tile(total, bits)


def compute_local_tile(
    config: RunConfig,
    tile: Tile,
    saved: Floats,
    offset_payload: Payload | None,
    rate_factor: float,
) -> Floats:
    """Return the flat local weights of `tile`, as a new array: `saved` minus the local rate times the offset."""
    values = np.array(saved, np.float32)
    if offset_payload is not None:
        rate = get_local_rate(config, tile, rate_factor)
        add_tile(values.reshape(tile.row_count, tile.column_count), offset_payload, config.offset_bits, -rate)
    return values
