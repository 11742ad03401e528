"""The formats and sizes of what proves a tile's sum, and the rule that chooses between its inputs and sketches."""

import math

from swarmpipe.compression.tiles import decode_tile, encode_tile, get_tile_size
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.state import get_backup_steps, get_state_size
from swarmpipe.runtime.arrays import Floats, Payload

ROW_COUNT, COLUMN_COUNT = 128, 4  # The norm of a dense tile's sketch has a standard deviation of 3%.
SKETCH_BYTES = 4 * ROW_COUNT * COLUMN_COUNT
SIGNED_SKETCH_BYTES = SKETCH_BYTES + 300
SUM_BITS = 8
SUM_BLOCK_SIZE = 32  # values that share a scale. With 64, outlier columns round a sum beyond its tolerance.
MIN_SAVED_BYTES = 1 << 20  # of one aggregator; an uplink carries this in the round trips that sketches add


def encode_sum(total: Floats) -> bytes:
    return encode_tile(total.reshape(_get_sum_shape(total.size)), SUM_BITS)


def decode_sum(tile: Tile, payload: Payload) -> Floats:
    """Raises ProtocolError if payload is malformed."""
    return decode_tile(payload, *_get_sum_shape(tile.size), SUM_BITS).reshape(tile.row_count, tile.column_count)


def get_sum_size(tile: Tile) -> int:
    return get_tile_size(*_get_sum_shape(tile.size), SUM_BITS)


def _get_sum_shape(value_count: int) -> tuple[int, int]:
    block_size = math.gcd(value_count, SUM_BLOCK_SIZE)
    return value_count // block_size, block_size


def count_proof_bytes(layout: StageLayout, contributor_count: int, is_sketched: bool) -> float:
    """Return what a stage's replicas upload to prove the sums of all tiles. An auditor has its own input."""
    ratio = layout.config.verification.emulated_size_ratio
    if not is_sketched:
        return ratio * max(0, contributor_count - 1) * get_contribution_size(layout)
    sketch_bytes = 2 * contributor_count * len(layout.tiles) * SIGNED_SKETCH_BYTES  # Each crosses two links.
    return ratio * sum(map(get_sum_size, layout.tiles)) + sketch_bytes


def prefers_sketches(layout: StageLayout, contributor_count: int) -> bool:
    """Return whether a round proves its sums with sketches instead of their inputs. 20b does from 6 contributors on."""
    input_bytes, sketch_bytes = (count_proof_bytes(layout, contributor_count, value) for value in (False, True))
    if layout.config.verification.emulated_size_ratio > 1:  # Wide tiles lack the overhead of the narrow ones here.
        input_bytes *= layout.parameter_count * layout.config.optimizer.contribution_bits / 8
        input_bytes /= get_contribution_size(layout)
    return input_bytes - sketch_bytes > MIN_SAVED_BYTES * min(contributor_count, len(layout.tiles))


def count_verification_bytes(layout: StageLayout, replica_count: int) -> float:
    """Return a replica's mean upload in one step for the replays of tiles: proofs, and states for new auditors."""
    proof_bytes = count_proof_bytes(layout, replica_count, prefers_sketches(layout, replica_count))
    state_bytes = sum(map(get_state_size, layout.tiles)) / get_backup_steps(layout, replica_count)
    return (proof_bytes + layout.config.verification.emulated_size_ratio * state_bytes) / replica_count
