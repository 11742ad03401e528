"""Entropy-coded quantizer for the principal components of a tile. `bits` sets the size, and the data set the noise.

A row of twice the norm takes 0.75 more bits a value, so the strongest rows do not set the noise of the whole tile.
column_count is a multiple of 16. Every result is bit-identical on every CPU. native/component_codec.h has the layout.
"""

import numpy as np

from swarmpipe.compression.tiles import INVALID_SCALE_MESSAGE, get_tile_size
from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

MIN_COMPONENT_BITS = 0.25


def get_components_size(row_count: int, column_count: int, bits: float) -> int:
    """Return the size of a tile of the same bits, plus the coder's four states."""
    return get_tile_size(row_count, column_count, bits) + 16


def encode_components(values: Floats, bits: float) -> bytes:
    """Raises FloatingPointError if a value is non-finite or huge."""
    payload = bytearray(get_components_size(values.shape[0], values.shape[1], bits))
    get_kernels().encode_components(values, payload)
    return bytes(payload)


def validate_components(payload: Payload, row_count: int, column_count: int, bits: float) -> None:
    """Raise ProtocolError if payload has the wrong size, or a scale that is non-finite or above 2**60.

    Any codes can be decoded, so they are not read.
    """
    if len(payload) != (expected_size := get_components_size(row_count, column_count, bits)):
        raise ProtocolError(f"components payload has size={len(payload)}; expected {expected_size}")
    if not np.abs(np.frombuffer(payload, "<f4", row_count)).max() <= 2**60:
        raise ProtocolError(INVALID_SCALE_MESSAGE)


def decode_components(payload: Payload, row_count: int, column_count: int, bits: float) -> Floats:
    """Raises ProtocolError like validate_components."""
    validate_components(payload, row_count, column_count, bits)
    values = np.empty((row_count, column_count), np.float32)
    get_kernels().decode_components(values, payload)
    return values
