"""The outer optimizer's state for one tile, and its compact serialization."""

import io
import math
import struct
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.tiles import MIN_COLUMN_COUNT, decode_tile, encode_tile, get_tile_size
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

STATE_VERSION = 3
HEADER = struct.Struct("<HHI")  # version, reserved, step_count
MOMENT_BITS = 8
RESIDUAL_BITS = 4
MAX_SKETCH_RANK = 32
# Keeps squares and their sums finite in fp32. The outer optimizer applies much tighter bounds before it uses a state.
MAX_STATE_MAGNITUDE = 1e12
MAX_BACKUP_FRACTION = 1 / 8  # of a replica's upload for averaging


@dataclass
class TileState:
    step_count: int
    momentum: Floats
    residual: Floats
    input_sketch: Floats  # A preconditioner's state. It has rows only in a block tile.
    output_sketch: Floats  # It has rows only in a thin band. On whole matrices it cost a short run 0.04 nats.
    gradient_rms: Floats  # Adam's denominators: one for each token or each gain, and none in a block tile.


def get_state_size(tile: Tile) -> int:
    """Return the serialized size in bytes, which is 1.5 for each parameter and 1 for each value of a sketch."""
    return HEADER.size + sum(get_tile_size(*item) for item in _list_formats(tile)) + 4 * _count_denominators(tile)


def get_backup_steps(layout: StageLayout, replica_count: int) -> int:
    """Return the mean steps between the transfers of a state to a new auditor. 20b needs 1 from 45 replicas on."""
    state_bytes = sum(map(get_state_size, layout.tiles)) / replica_count
    return layout.config.membership.state_backup_steps or math.ceil(
        state_bytes / (MAX_BACKUP_FRACTION * _get_round_size(layout))
    )


def _get_round_size(layout: StageLayout) -> float:
    return (
        layout.parameter_count
        * (layout.config.optimizer.contribution_bits + layout.config.optimizer.published_bits)
        / 8
    )


def encode_state(state: TileState) -> bytes:
    parts = [
        HEADER.pack(STATE_VERSION, 0, min(state.step_count, 2**32 - 1)),
        encode_tile(state.momentum, MOMENT_BITS),
        encode_tile(state.residual, RESIDUAL_BITS),
        encode_tile(state.input_sketch, MOMENT_BITS),
        encode_tile(state.output_sketch, MOMENT_BITS),
        state.gradient_rms.astype("<f4").tobytes(),
    ]
    return b"".join(parts)


def decode_state(tile: Tile, payload: Payload | None) -> TileState:
    """Parse `payload`, where None is the zero state. Raises ProtocolError if it is malformed."""
    if payload is None:
        payload = HEADER.pack(STATE_VERSION, 0, 0).ljust(get_state_size(tile), b"\0")
    if len(payload) != get_state_size(tile):
        raise ProtocolError(f"state of tile {tile.index} has {len(payload)} bytes; expected {get_state_size(tile)}")
    reader = io.BytesIO(payload)
    version, _, step_count = HEADER.unpack(reader.read(HEADER.size))
    if version != STATE_VERSION:
        raise ProtocolError(f"state of tile {tile.index} has version={version}; expected {STATE_VERSION}")
    arrays = [decode_tile(reader.read(get_tile_size(*item)), *item) for item in _list_formats(tile)]
    arrays.append(np.frombuffer(reader.read(), "<f4")[:, None])
    if not all(np.abs(values).max(initial=0) <= MAX_STATE_MAGNITUDE for values in arrays):
        raise ProtocolError(f"state of tile {tile.index} has a non-finite value or one above {MAX_STATE_MAGNITUDE}")
    return TileState(step_count, *arrays)


def get_sketch_shape(length: int) -> tuple[int, int]:
    column_count = length + -length % MIN_COLUMN_COUNT
    return min(MAX_SKETCH_RANK, column_count // 2), column_count


def _list_formats(tile: Tile) -> list[tuple[int, int, int]]:
    """Return the row count, column count and bits of the momentum, the residual and the sketches."""
    formats = [(tile.row_count, tile.column_count, bits) for bits in (MOMENT_BITS, RESIDUAL_BITS)]
    is_thin_band = tile.kind == "block" and 4 * tile.row_count <= tile.column_count
    for length, is_used in ((tile.column_count, tile.kind == "block"), (tile.row_count, is_thin_band)):
        rank, column_count = get_sketch_shape(length)
        formats.append((rank if is_used else 0, column_count, MOMENT_BITS))
    return formats


def _count_denominators(tile: Tile) -> int:
    return {"block": 0, "gain": tile.size}.get(tile.kind, tile.row_count)
