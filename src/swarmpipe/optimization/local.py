"""The stateless local optimizer: local weights are a pure function of a saved step and submitted updates."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from swarmpipe.compression.norms import compute_rms, measure_rms, sum_row_squares
from swarmpipe.compression.tiles import Term, decode_magnitudes, encode_tile, sum_tiles
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.tile_threads import map_tiles
from swarmpipe.optimization.schedule import get_local_rate
from swarmpipe.runtime.arrays import Floats, Payload, Sums

OFFSET_TERM_WEIGHT = 2.0  # for any hop count, since gradient delay, and not noise, limits the local step
MAX_OFFSET_RMS = 8.0  # of a tile, for each unit of its terms' weights; a true term has unit RMS in each matrix
MAX_BLOCK_OFFSET_RMS = 3.0  # the rows of a block are more even than those of a vocabulary


def get_update_weight(hop_count: int) -> float:
    """Return the weight of a unit-RMS update; the sum of hop_count noisy gradients has about this relative norm."""
    return math.sqrt(hop_count)


def encode_local_update(layout: StageLayout, accumulator: Sums) -> Iterator[bytes]:
    """Yield one payload a tile: `accumulator` at unit RMS per matrix, quantized to config.update_bits.

    Raises FloatingPointError before the first payload if `accumulator` is not finite.
    """
    scales, bits = compute_matrix_scales(layout, accumulator), layout.config.optimizer.update_bits
    yield from map_tiles(
        lambda tile: encode_tile(get_tile_rows(accumulator, tile), bits, scales[tile.matrix_index]), layout.tiles
    )


def get_tile_rows(accumulator: Sums, tile: Tile) -> Sums:
    """The accumulator may be on a GPU."""
    return np.asarray(accumulator[tile.start : tile.stop]).reshape(tile.row_count, tile.column_count)


def compute_matrix_scales(layout: StageLayout, accumulator: Sums) -> dict[int, float]:
    """Return by matrix index the factor that gives it unit RMS. Raises FloatingPointError if one is not finite."""
    tiles, square_sums = layout.tiles, defaultdict[int, list[float]](list)
    tile_sums = map_tiles(lambda tile: sum_row_squares(get_tile_rows(accumulator, tile)), tiles)
    for tile, sums in zip(tiles, tile_sums, strict=True):
        square_sums[tile.matrix_index] += sums
    return {index: _get_scale(sums, layout.matrices[index].column_count) for index, sums in square_sums.items()}


def _get_scale(square_sums: Sequence[float], column_count: int) -> float:
    rms = compute_rms(square_sums, column_count)
    if not math.isfinite(rms):
        raise FloatingPointError(f"the gradient of a matrix of shape={len(square_sums), column_count} is not finite")
    return 1 / rms if rms else 0.0


def sum_updates(config: RunConfig, tile: Tile, payloads: Sequence[Payload], hop_counts: Sequence[int]) -> Floats:
    """Return the weighted sum of one tile of several local updates."""
    terms = [Term(payload, get_update_weight(count)) for payload, count in zip(payloads, hop_counts, strict=True)]
    return sum_tiles((tile.row_count, tile.column_count), None, terms, config.optimizer.update_bits)


def encode_offset(config: RunConfig, tile: Tile, payload: Payload) -> bytes:
    """Return one tile of an update's offset, the coarse copy that local weights subtract and checks download."""
    return combine_updates(config, tile, [payload])


def combine_updates(config: RunConfig, tile: Tile, payloads: Sequence[Payload]) -> bytes:
    """Quantize the sum of one tile of local updates to offset_bits.

    It is clipped, or one forged update that escapes sampling would justify any local weights.
    """
    terms, bits = [Term(payload, OFFSET_TERM_WEIGHT) for payload in payloads], config.optimizer.offset_bits
    values = sum_tiles((tile.row_count, tile.column_count), None, terms, config.optimizer.update_bits)
    payload = encode_tile(values, bits)
    rms, max_rms = measure_offset_rms(tile, payload, bits), get_max_offset_rms(tile, len(terms))
    return payload if rms <= max_rms else encode_tile(values, bits, max_rms / rms)


def measure_offset_rms(tile: Tile, payload: Payload, bits: int) -> float:
    return measure_rms(decode_magnitudes(payload, tile.row_count, tile.column_count, bits))


def get_max_offset_rms(tile: Tile, term_count: int) -> float:
    return (MAX_BLOCK_OFFSET_RMS if tile.kind == "block" else MAX_OFFSET_RMS) * OFFSET_TERM_WEIGHT * term_count


def compute_local_tile(
    config: RunConfig,
    tile: Tile,
    saved: Floats,
    offset_payloads: Sequence[Payload],
    rate_factor: float,
) -> Floats:
    """Return the flat local weights of `tile`, as a new array: `saved` minus the local rate times the offsets."""
    terms = [Term(payload, -get_local_rate(config, tile, rate_factor)) for payload in offset_payloads]
    return sum_tiles((tile.row_count, tile.column_count), saved, terms, config.optimizer.offset_bits).reshape(-1)
