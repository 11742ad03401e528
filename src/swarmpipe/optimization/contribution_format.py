"""The size and validity of a contribution: a quantized tile, or its principal components and a Cholesky factor."""

from swarmpipe.compression.components import decode_components, get_components_size
from swarmpipe.compression.factors import decode_factor, get_factor_size
from swarmpipe.compression.tiles import decode_tile, get_tile_size
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.runtime.arrays import Floats, Payload

MIN_UNWHITENED_BITS = 4


def is_whitened(config: RunConfig, tile: Tile) -> bool:
    return config.optimizer.whiten_contributions and tile.kind == "block" and tile.row_count <= tile.column_count


def get_contribution_bits(config: RunConfig, tile: Tile) -> int:
    """Two bits for the tiles that are never whitened, such as those of the vocabulary, cost 0.02 nats."""
    if config.optimizer.whiten_contributions and not is_whitened(config, tile):
        return max(MIN_UNWHITENED_BITS, config.optimizer.contribution_bits)
    return config.optimizer.contribution_bits


def get_code_size(config: RunConfig, tile: Tile) -> int:
    """Return the bytes before the factor."""
    get_size = get_components_size if is_whitened(config, tile) else get_tile_size
    return get_size(tile.row_count, tile.column_count, get_contribution_bits(config, tile))


def get_tile_contribution_size(config: RunConfig, tile: Tile) -> int:
    factor_size = get_factor_size(tile.row_count) if is_whitened(config, tile) else 0
    return get_code_size(config, tile) + factor_size


def get_contribution_size(layout: StageLayout) -> int:
    """Return the bytes of one replica's contributions to all tiles."""
    return sum(get_tile_contribution_size(layout.config, tile) for tile in layout.tiles)


def parse_contribution(config: RunConfig, tile: Tile, payload: Payload) -> tuple[Floats, Floats | None]:
    """Return the decoded rows and any factor. Raises ProtocolError if payload is malformed."""
    shape, bits = (tile.row_count, tile.column_count), get_contribution_bits(config, tile)
    if not is_whitened(config, tile):
        return decode_tile(payload, *shape, bits), None
    view, code_size = memoryview(payload), get_code_size(config, tile)
    return decode_components(view[:code_size], *shape, bits), decode_factor(view[code_size:], tile.row_count)
