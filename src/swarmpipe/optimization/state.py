"""The outer optimizer's state for one tile, and its compact serialization."""

import math
import struct
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.tiles import decode_tile, encode_tile, get_tile_size
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

STATE_VERSION = 1
HEADER = struct.Struct("<HHI")  # version, reserved, step_count
MOMENTUM_BITS = 8
RESIDUAL_BITS = 4
# Keeps squares and their sums finite in fp32. The outer optimizer applies much tighter bounds before it uses a state.
MAX_STATE_MAGNITUDE = 1e12
MAX_BACKUP_FRACTION = 1 / 8  # of a replica's upload for averaging
MIN_BACKUP_RATE = 1 / 2  # in the same unit, for each step


@dataclass(kw_only=True)
class TileState:
    """Arrays have the shape of the tile. `gradient_rms` is Adam's denominator; block tiles have none."""

    step_count: int
    momentum: Floats
    residual: Floats
    gradient_rms: Floats | None


def get_state_size(tile: Tile) -> int:
    """Return the serialized size: 1.5 bytes a parameter for block tiles, 3.5 for the embedding and the head."""
    size = sum(get_tile_size(tile.row_count, tile.column_count, bits) for bits in (MOMENTUM_BITS, RESIDUAL_BITS))
    return HEADER.size + size + (0 if tile.kind == "block" else 2 * tile.size)


def get_backup_steps(layout: StageLayout, replica_count: int) -> int:
    """Return the steps between those backups that take precedence over activations. 20b needs 1 from 64 replicas on."""
    state_bytes = sum(map(get_state_size, layout.tiles)) / replica_count
    return layout.config.membership.state_backup_steps or math.ceil(
        state_bytes / (MAX_BACKUP_FRACTION * _get_round_size(layout))
    )


def get_transfer_steps(layout: StageLayout, state_bytes: int) -> int:
    """Return the steps within which a replica must have delivered backups of state_bytes."""
    return math.ceil(state_bytes / (MIN_BACKUP_RATE * _get_round_size(layout)))


def _get_round_size(layout: StageLayout) -> float:
    return (
        layout.parameter_count
        * (layout.config.optimizer.contribution_bits + layout.config.optimizer.published_bits)
        / 8
    )


def encode_state(state: TileState) -> bytes:
    parts = [
        HEADER.pack(STATE_VERSION, 0, min(state.step_count, 2**32 - 1)),
        encode_tile(state.momentum, MOMENTUM_BITS),
        encode_tile(state.residual, RESIDUAL_BITS),
    ]
    if state.gradient_rms is not None:
        bfloat16_bits = (state.gradient_rms.view(np.uint32) + 0x8000) >> 16
        parts.append(bfloat16_bits.astype("<u2").tobytes())
    return b"".join(parts)


def decode_state(tile: Tile, payload: Payload | None) -> TileState:
    """Parse `payload`, where None is the zero state. Raises ProtocolError if it is malformed."""
    shape = (tile.row_count, tile.column_count)
    if payload is None:
        return TileState(
            step_count=0,
            momentum=np.zeros(shape, np.float32),
            residual=np.zeros(shape, np.float32),
            gradient_rms=None if tile.kind == "block" else np.zeros(shape, np.float32),
        )
    if len(payload) != get_state_size(tile):
        raise ProtocolError(f"state of tile {tile.index} has {len(payload)} bytes; expected {get_state_size(tile)}")
    version, _, step_count = HEADER.unpack_from(payload)
    if version != STATE_VERSION:
        raise ProtocolError(f"state of tile {tile.index} has version={version}; expected {STATE_VERSION}")
    view = memoryview(payload)
    momentum_stop = HEADER.size + get_tile_size(*shape, MOMENTUM_BITS)
    residual_stop = momentum_stop + get_tile_size(*shape, RESIDUAL_BITS)
    state = TileState(
        step_count=step_count,
        momentum=decode_tile(view[HEADER.size : momentum_stop], *shape, MOMENTUM_BITS),
        residual=decode_tile(view[momentum_stop:residual_stop], *shape, RESIDUAL_BITS),
        gradient_rms=None,
    )
    if tile.kind != "block":
        bfloat16_bits = np.frombuffer(view[residual_stop:], "<u2").astype(np.uint32)
        state.gradient_rms = (bfloat16_bits << 16).view(np.float32).reshape(shape)
    for values in (state.momentum, state.residual, state.gradient_rms):
        if values is not None and not np.abs(values).max() <= MAX_STATE_MAGNITUDE:
            raise ProtocolError(f"state of tile {tile.index} has a non-finite value or one above {MAX_STATE_MAGNITUDE}")
    return state
