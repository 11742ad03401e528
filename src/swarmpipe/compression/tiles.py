"""Quantizer for weight-update tiles: uniform mid-rise levels with one float32 scale a row."""

import numpy as np

from swarmpipe.arrays import Floats, Payload
from swarmpipe.errors import ProtocolError

_STEP_PER_RMS = {1: 1.596, 2: 0.9957, 4: 0.3352, 8: 0.0308}


def get_tile_size(row_count: int, column_count: int, bits: int) -> int:
    return row_count * (4 + column_count * bits // 8)


def encode_tile(values: Floats, bits: int) -> bytes:
    if not np.isfinite(values).all():
        raise FloatingPointError("tile contains a non-finite value")
    exact = values.astype(np.float64)
    squares = (exact * exact).sum(1, keepdims=True)
    step = np.sqrt(squares / values.shape[1]) * _STEP_PER_RMS[bits] + 1e-300
    codes = np.clip(np.floor(exact / step) + 2 ** (bits - 1), 0, 2**bits - 1)
    scales = squares / ((exact * (codes - (2**bits - 1) / 2)).sum(1, keepdims=True) + 1e-300)
    planes = codes.astype(np.uint8).reshape(len(values), 8 // bits, -1)
    packed = np.bitwise_or.reduce(planes << np.arange(0, 8, bits, dtype=np.uint8)[:, None], axis=1)
    return bytes(scales.astype("<f4").tobytes() + packed.tobytes())


def decode_tile(payload: Payload, row_count: int, column_count: int, bits: int) -> Floats:
    if len(payload) != get_tile_size(row_count, column_count, bits):
        raise ProtocolError(f"tile payload has the wrong size {len(payload)}")
    scales = np.frombuffer(payload, "<f4", row_count)
    if not (np.abs(scales) <= 2.0**60).all():
        raise ProtocolError("tile payload has an invalid scale")
    packed = np.frombuffer(payload, np.uint8, offset=4 * row_count).reshape(row_count, 1, -1)
    codes = (packed >> np.arange(0, 8, bits, dtype=np.uint8)[:, None]) & (2**bits - 1)
    levels = codes.reshape(row_count, column_count).astype(np.float32) - np.float32((2**bits - 1) / 2)
    return levels * scales[:, None]


def add_tile(target: Floats, payload: Payload, bits: int, factor: float) -> None:
    target += decode_tile(payload, target.shape[0], target.shape[1], bits) * np.float32(factor)
