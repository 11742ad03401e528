"""Quantizer for weight-update tiles: uniform mid-rise levels with one scale a row.

bits is 1, 2, 4 or 8, or 0.5, which keeps only the sign of the largest of every 8 values. column_count is a multiple of
16. Every result is bit-identical on every CPU. native/tile_codec.h defines the byte layout.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats, Payload, Sums
from swarmpipe.runtime.buffer_pool import POOL
from swarmpipe.runtime.errors import ProtocolError

MIN_COLUMN_COUNT = 16
MIN_TILE_BITS = 0.5
BLOCK_SIZE = 8  # in bytes of codes; see sum_tiles
# encode_tile preserves the projection onto its input. By bits, this factor gives the least squared error instead.
LEAST_SQUARES_SCALES = {0.5: 0.396, 1: 0.637, 2: 0.883, 4: 0.99, 8: 1.0}
STEPS_PER_RMS = {1: 1.596, 2: 0.9957, 4: 0.3352}  # by bits, as in native/tile_codec.h
INVALID_SCALE_MESSAGE = "tile payload has a scale that is not finite or exceeds 2**60"


class Term(NamedTuple):
    payload: Payload
    factor: float
    decay: float = 1.0


def get_tile_size(row_count: int, column_count: int, bits: float) -> int:
    return row_count * (4 + int(column_count * bits) // 8)


def encode_tile(values: Sums, bits: float, factor: float = 1.0) -> bytes:
    """Quantize each row x of factor * values to q with <x, q> = <x, x>.

    Raises FloatingPointError if a value is non-finite or huge.
    """
    rows = np.ascontiguousarray(values, np.uint16 if values.dtype == np.uint16 else np.float32)
    payload = bytearray(get_tile_size(values.shape[0], values.shape[1], bits))
    get_kernels().encode_tile(rows, payload, bits, factor)
    return bytes(payload)


def decode_tile(payload: Payload, row_count: int, column_count: int, bits: float) -> Floats:
    """Raises ProtocolError if payload has the wrong size, or a scale that is non-finite or above 2**60."""
    values = np.empty((row_count, column_count), np.float32)
    _decode_into(values, payload, bits, 1.0, accumulate=False)
    return values


def add_tile(target: Floats, payload: Payload, bits: float, factor: float) -> None:
    """Compute target += float32(factor) * decode_tile(payload). A ProtocolError leaves target unchanged."""
    _decode_into(target, payload, bits, factor, accumulate=True)


def sum_tiles(
    shape: tuple[int, int], base: Floats | None, terms: Sequence[Term], bits: float, block_size: int = BLOCK_SIZE
) -> Floats:
    """Return a new array: base, or zero, after add_tile and a multiplication by the decay for each term in turn.

    It has the bits of those operations, in one pass over memory, except that with half a bit, block_size decides the
    signs of zeros, as native/tile_codec.h defines. Raises ProtocolError like decode_tile.
    """
    if not terms:
        return np.zeros(shape, np.float32) if base is None else base.reshape(shape).copy()
    for payload in (payloads := [term.payload for term in terms]):
        _validate_size(payload, *shape, bits)
    values = POOL.allocate_floats(*shape)
    factors = np.array([(term.factor, term.decay) for term in terms], np.float32)
    try:
        rows = values[:0] if base is None else base.reshape(shape)
        get_kernels().sum_tiles(values, rows, factors, bits, block_size, *payloads)
    except FloatingPointError as error:
        raise ProtocolError(INVALID_SCALE_MESSAGE) from error
    return values


def decode_magnitudes(payload: Payload, row_count: int, column_count: int, bits: float) -> Floats:
    """Return values whose magnitudes have the tile's distribution. With 1 bit or less, 16 columns of a row do."""
    if bits <= 1:
        _validate_size(payload, row_count, column_count, bits)
        column_count = MIN_COLUMN_COUNT
        payload = payload[: get_tile_size(row_count, column_count, bits)]
    return decode_tile(payload, row_count, column_count, bits)


def _validate_size(payload: Payload, row_count: int, column_count: int, bits: float) -> None:
    if len(payload) != (expected_size := get_tile_size(row_count, column_count, bits)):
        raise ProtocolError(f"tile payload has size={len(payload)}; expected {expected_size}")


def _decode_into(target: Floats, payload: Payload, bits: float, factor: float, *, accumulate: bool) -> None:
    _validate_size(payload, target.shape[0], target.shape[1], bits)
    try:
        get_kernels().decode_tile(target, payload, bits, factor, accumulate)
    except FloatingPointError as error:
        raise ProtocolError(INVALID_SCALE_MESSAGE) from error
