"""Entropy-coded quantizer for activations and their gradients. `bits` sets the noise, and the data set the size.

1. A Hadamard rotation, seeded by the data, spreads outlier channels and makes each row nearly Gaussian.
2. Each row is predicted as a sparse weighted sum of the earlier rows in its group of context_rows.
3. The residual is rounded to uniform steps with subtractive dither, which never clips and has no bias.
4. A table-based ANS coder takes the integers to their entropy.

Independent Gaussian rows take about `bits` bits a value, at an SNR of 6.02 * bits - 1.53 dB. Similar rows and uneven
gradient rows take fewer. Every result is bit-identical on every CPU. native/predictive_codec.h defines the byte layout,
and journal/row-prediction.md gives the gain of each step.

context_rows=0 selects the format of 0.2.0, in native/variable_codec.h. Its chunks are independent: an activation row is
predicted from the chunk's center and one earlier row, and the integers take prefix codes.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.native import quantizers
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

GAUSSIAN_RANGE = math.sqrt(2 * math.pi * math.e)  # a step of this many deviations / 2**bits has an entropy of bits
_MAX_HEADER_SIZE = 80_000  # with every reference at its longest
_MAX_BYTES_PER_VALUE = 4


def get_noise_power(bits: float) -> float:
    """Return the variance of the noise, relative to that of a row's deviation."""
    return _get_step_ratio(bits) * _get_step_ratio(bits) / 12


def estimate_size(row_count: int, width: int, bits: float, context_rows: int) -> int:
    """Return the approximate size in bytes of independent Gaussian rows."""
    header_size, overhead_bits = (48, 0.05) if context_rows else (100, 0.15)
    return row_count // ACTIVATION_CHUNK_ROWS * header_size + math.ceil(row_count * width * (bits + overhead_bits) / 8)


def encode_rows(rows: Floats, bits: float, is_gradient: bool, context_rows: int = 0) -> list[bytes]:
    """Encode contiguous rows[row_count, width]. Raises FloatingPointError if a value is non-finite or above 2**40."""
    offsets = np.zeros(len(rows) // ACTIVATION_CHUNK_ROWS + 1, np.int64)
    payload = np.empty(len(offsets) * _MAX_HEADER_SIZE + rows.size * _MAX_BYTES_PER_VALUE, np.uint8).data
    quantizers.encode_variable(rows, payload, offsets, context_rows, _get_step_ratio(bits), is_gradient)
    return [payload[start:stop].tobytes() for start, stop in itertools.pairwise(offsets.tolist())]


def decode_rows(chunks: Sequence[Payload], width: int, context_rows: int = 0) -> Floats:
    """Return [row_count, width]. Raises ProtocolError if a chunk is malformed."""
    rows = np.empty((len(chunks) * ACTIVATION_CHUNK_ROWS, width), np.float32)
    with _join_chunks(chunks) as (payload, offsets):
        quantizers.decode_variable(rows, payload, offsets, context_rows)
    return rows


def measure_excess(
    chunks: Sequence[Payload], exact: Floats, bits: float, is_gradient: bool, context_rows: int = 0
) -> Floats:
    """Return each row's L2 distance from `exact` to cells that are no wider than `exact` and `bits` justify."""
    excesses = np.empty(len(exact), np.float32)
    with _join_chunks(chunks) as (payload, offsets):
        quantizers.measure_variable_excess(
            exact, payload, offsets, excesses, context_rows, _get_step_ratio(bits), is_gradient
        )
    return excesses


def _get_step_ratio(bits: float) -> float:
    return float(GAUSSIAN_RANGE / 2**bits)


@contextmanager
def _join_chunks(chunks: Sequence[Payload]) -> Iterator[tuple[bytes, NDArray[np.int64]]]:
    """Yield the concatenated chunks and their offsets, and report a kernel's rejection as ProtocolError."""
    try:
        yield b"".join(chunks), np.array([0, *itertools.accumulate(map(len, chunks))], np.int64)
    except FloatingPointError as error:
        raise ProtocolError("a tensor chunk has an invalid header, or a size that its codes do not match") from error
