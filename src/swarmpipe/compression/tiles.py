"""Quantizer for weight-update tiles: uniform mid-rise levels with one scale a row.

bits is 1, 2, 4 or 8, and column_count is a multiple of 16. Every result is bit-identical on every CPU.
native/tile_codec.h defines the byte layout.
"""

import numpy as np

from swarmpipe.native import quantizers
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError


def get_tile_size(row_count: int, column_count: int, bits: int) -> int:
    return row_count * (4 + column_count * bits // 8)


def encode_tile(values: Floats, bits: int) -> bytes:
    """Quantize each row x to q with <x, q> = <x, x>. Raises FloatingPointError if a value is non-finite or huge."""
    payload = bytearray(get_tile_size(values.shape[0], values.shape[1], bits))
    quantizers.encode_tile(np.ascontiguousarray(values, np.float32), payload, bits)
    return bytes(payload)


def decode_tile(payload: Payload, row_count: int, column_count: int, bits: int) -> Floats:
    """Raises ProtocolError if payload has the wrong size, or a scale that is non-finite or above 2**60."""
    values = np.empty((row_count, column_count), np.float32)
    _decode_into(values, payload, bits, 1.0, accumulate=False)
    return values


def add_tile(target: Floats, payload: Payload, bits: int, factor: float) -> None:
    """Compute target += float32(factor) * decode_tile(payload). A ProtocolError leaves target unchanged."""
    _decode_into(target, payload, bits, factor, accumulate=True)


def _decode_into(target: Floats, payload: Payload, bits: int, factor: float, *, accumulate: bool) -> None:
    expected_size = get_tile_size(target.shape[0], target.shape[1], bits)
    if len(payload) != expected_size:
        raise ProtocolError(f"tile payload has size={len(payload)}; expected {expected_size}")
    try:
        quantizers.decode_tile(target, payload, bits, factor, accumulate)
    except FloatingPointError as error:
        raise ProtocolError("tile payload has a scale that is not finite or exceeds 2**60") from error
