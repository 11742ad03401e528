"""Unclipped quantizer for activations and their gradients."""

from collections.abc import Sequence

import numpy as np

from swarmpipe.arrays import Floats, Payload
from swarmpipe.config import ACTIVATION_CHUNK_ROWS
from swarmpipe.errors import ProtocolError


def get_encoded_size(row_count: int, width: int, bits: int) -> int:
    return row_count * (4 + width * bits // 8)


def encode_activations(values: Floats, bits: int) -> list[bytes]:
    if not np.isfinite(values).all():
        raise FloatingPointError("activations contain a non-finite value")
    rows = values.reshape(-1, values.shape[-1])
    steps = np.abs(rows).max(1, keepdims=True) / np.float32(2 ** (bits - 1))
    codes = np.clip(np.floor(rows / np.maximum(steps, 1e-37)) + 2 ** (bits - 1), 0, 2**bits - 1).astype(np.uint8)
    packed = np.packbits((codes[:, None] >> np.arange(bits, dtype=np.uint8)[:, None]) & 1).reshape(len(rows), -1)
    records = np.concatenate([steps.view(np.uint8), packed], axis=1)
    return [records[start : start + ACTIVATION_CHUNK_ROWS].tobytes() for start in range(0, len(rows), 32)]


def decode_activations(chunks: Sequence[Payload], width: int, bits: int) -> Floats:
    size = get_encoded_size(1, width, bits)
    if not chunks or any(len(chunk) != ACTIVATION_CHUNK_ROWS * size for chunk in chunks):
        raise ProtocolError("activation chunk has the wrong size")
    records = np.frombuffer(b"".join(chunks), np.uint8).reshape(-1, size)
    steps = records[:, :4].copy().view(np.float32)
    if not (np.abs(steps) <= 2.0**40).all():
        raise ProtocolError("activation chunk has an invalid scale")
    planes = np.unpackbits(records[:, 4:]).reshape(len(records), bits, width)
    codes = np.bitwise_or.reduce(planes << np.arange(bits, dtype=np.uint8)[:, None], axis=1)
    return np.asarray((codes - np.float32((2**bits - 1) / 2)) * steps, np.float32)


def measure_activation_excess(chunks: Sequence[Payload], exact: Floats, bits: int) -> Floats:
    rows = exact.reshape(-1, exact.shape[-1])
    errors = np.abs(decode_activations(chunks, rows.shape[1], bits) - rows)
    excess = np.maximum(errors - np.abs(rows).max(1, keepdims=True) * 1.001 / 2**bits, 0)
    return np.asarray(np.linalg.norm(excess, axis=1), np.float32)


def normalize_gradient(gradient: Floats) -> None:
    rms = np.sqrt(np.mean(np.square(gradient, dtype=np.float64)))
    if rms > 0:
        gradient /= rms
