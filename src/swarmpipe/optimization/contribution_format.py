"""The size and validity of a contribution: a quantized tile, or its principal components and a Cholesky factor.

A replica with a thin uplink sends tiles with a half, a quarter or an eighth of the bits. A payload's size identifies
its bits; journal/thin-uplinks.md.
"""

import math
from collections.abc import Iterable

from swarmpipe.compression.components import (
    MIN_COMPONENT_BITS,
    decode_components,
    get_components_size,
    validate_components,
)
from swarmpipe.compression.factors import decode_factor, get_factor_size
from swarmpipe.compression.tiles import MIN_TILE_BITS, decode_tile, get_tile_size
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

MIN_UNWHITENED_BITS = 4
BIT_RATIOS: tuple[float, ...] = (1, 1 / 2, 1 / 4, 1 / 8)  # of a tile's bits to its full bits
FIXED_SIZE_SHARE = 0.05  # of a full contribution of 20b: its factors, scales and statements


def is_whitened(config: RunConfig, tile: Tile) -> bool:
    return config.optimizer.whiten_contributions and tile.kind == "block" and tile.row_count <= tile.column_count


def get_contribution_bits(config: RunConfig, tile: Tile, bit_ratio: float = 1) -> float:
    """Two bits for all replicas' tiles that are never whitened, such as those of the vocabulary, cost 0.02 nats."""
    bits: float = config.optimizer.contribution_bits
    if is_whitened(config, tile):
        return max(MIN_COMPONENT_BITS, bit_ratio * bits)
    bits = max(MIN_UNWHITENED_BITS, bits) if config.optimizer.whiten_contributions else bits
    return max(MIN_TILE_BITS, bit_ratio * bits)


def get_code_size(config: RunConfig, tile: Tile, bit_ratio: float = 1) -> int:
    """Return the bytes before the factor."""
    get_size = get_components_size if is_whitened(config, tile) else get_tile_size
    return get_size(tile.row_count, tile.column_count, get_contribution_bits(config, tile, bit_ratio))


def get_tile_contribution_size(config: RunConfig, tile: Tile, bit_ratio: float = 1) -> int:
    factor_size = get_factor_size(tile.row_count) if is_whitened(config, tile) else 0
    return get_code_size(config, tile, bit_ratio) + factor_size


def get_contribution_size(layout: StageLayout) -> int:
    """Return the bytes of one replica's contributions to all tiles, with the full bits."""
    return sum(get_tile_contribution_size(layout.config, tile) for tile in layout.tiles)


def get_size_ratio(bit_ratio: float) -> float:
    """Return the approximate share of a full contribution's bytes at this mean ratio of bits."""
    return FIXED_SIZE_SHARE + (1 - FIXED_SIZE_SHARE) * bit_ratio


def get_mean_bit_ratio(size_ratio: float) -> float:
    """Return the inverse of get_size_ratio, within the range of BIT_RATIOS."""
    return min(1.0, max(BIT_RATIOS[-1], (size_ratio - FIXED_SIZE_SHARE) / (1 - FIXED_SIZE_SHARE)))


def distribute_bits(tiles: Iterable[Tile], mean_bit_ratio: float) -> dict[int, float]:
    """Return by tile index one of the two BIT_RATIOS around mean_bit_ratio, which their weighted mean never exceeds."""
    lower_ratio = max(BIT_RATIOS[-1], 2.0 ** math.floor(math.log2(mean_bit_ratio)))
    bit_ratios, spare_size = {}, 0.0
    for tile in tiles:
        spare_size += (mean_bit_ratio / lower_ratio - 1) * tile.size
        is_doubled = spare_size >= tile.size
        spare_size -= is_doubled * tile.size
        bit_ratios[tile.index] = lower_ratio * (1 + is_doubled)
    return bit_ratios


def find_bit_ratio(config: RunConfig, tile: Tile, payload_size: int) -> float:
    """Raises ProtocolError if no contribution to tile has payload_size."""
    for bit_ratio in BIT_RATIOS:
        if get_tile_contribution_size(config, tile, bit_ratio) == payload_size:
            return bit_ratio
    sizes = [get_tile_contribution_size(config, tile, bit_ratio) for bit_ratio in BIT_RATIOS]
    raise ProtocolError(f"the contribution to tile {tile.index} has size={payload_size}; expected one of {sizes}")


def parse_contribution(config: RunConfig, tile: Tile, payload: Payload) -> tuple[Floats, Floats | None]:
    """Return the decoded rows and any factor. Raises ProtocolError if payload is malformed."""
    codes, bits, factor = _split_contribution(config, tile, payload)
    decode_rows = decode_tile if factor is None else decode_components
    return decode_rows(codes, tile.row_count, tile.column_count, bits), factor


def validate_contribution_payload(config: RunConfig, tile: Tile, payload: Payload) -> None:
    """Raise what parse_contribution would, without entropy decoding, which takes 2 to 5 ms for a tile of 20b."""
    codes, bits, factor = _split_contribution(config, tile, payload)
    validate_rows = decode_tile if factor is None else validate_components
    validate_rows(codes, tile.row_count, tile.column_count, bits)


def _split_contribution(config: RunConfig, tile: Tile, payload: Payload) -> tuple[Payload, float, Floats | None]:
    """Return the codes of the rows, their bits, and any decoded factor."""
    bit_ratio = find_bit_ratio(config, tile, len(payload))
    bits = get_contribution_bits(config, tile, bit_ratio)
    if not is_whitened(config, tile):
        return payload, bits, None
    view, code_size = memoryview(payload), get_code_size(config, tile, bit_ratio)
    return view[:code_size], bits, decode_factor(view[code_size:], tile.row_count)
