"""Entropy-coded quantizer for activations and their gradients. `bits` sets the noise, and the data set the size.

1. A Hadamard rotation, seeded by the data, spreads outlier channels and makes each row nearly Gaussian.
2. Each row is predicted as a sparse weighted sum of the earlier rows in its group of context_rows.
3. The residual is rounded to uniform steps with subtractive dither, which never clips and has no bias.
4. A table-based ANS coder takes the integers to their entropy.

Independent Gaussian rows take about `bits` bits a value, at an SNR of 6.02 * bits - 1.53 dB. Similar rows and uneven
gradient rows take fewer. Every result is bit-identical on every CPU. native/tensor_format.h defines the byte layout,
and journal/row-prediction.md gives the gain of each step.
"""

import math
from array import array
from collections.abc import Sequence

import numpy as np

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.native.kernels import SETTINGS, get_kernels
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.buffer_pool import POOL
from swarmpipe.runtime.errors import ProtocolError

GAUSSIAN_RANGE = math.sqrt(2 * math.pi * math.e)  # a step of this many deviations / 2**bits has an entropy of bits
_MAX_HEADER_SIZE = 16_000  # of a chunk, with every reference at its longest
_MAX_BYTES_PER_VALUE = 3
_MIN_THREAD_VALUES = 1 << 15  # of a context, for each thread that works on it


def get_noise_power(bits: float) -> float:
    """Return the variance of the noise, relative to that of a row's deviation."""
    return _get_step_ratio(bits) * _get_step_ratio(bits) / 12


def estimate_size(row_count: int, width: int, bits: float) -> int:
    """Return the approximate size in bytes of independent Gaussian rows."""
    return row_count // ACTIVATION_CHUNK_ROWS * 54 + math.ceil(row_count * width * (bits + 0.05) / 8)


def encode_rows(rows: Floats, bits: float, is_gradient: bool, context_rows: int) -> list[bytes]:
    """Encode contiguous rows[row_count, width]. Raises FloatingPointError if a value is non-finite or above 2**40."""
    max_chunk_size = _MAX_HEADER_SIZE + ACTIVATION_CHUNK_ROWS * rows.shape[1] * _MAX_BYTES_PER_VALUE
    sizes = array("q", [max_chunk_size]) * (len(rows) // ACTIVATION_CHUNK_ROWS)
    payload = POOL.allocate_array((len(sizes) * max_chunk_size,), np.uint8).data
    thread_count = _count_threads(context_rows, rows.shape[1])
    get_kernels().encode_tensor(rows, payload, sizes, context_rows, thread_count, _get_step_ratio(bits), is_gradient)
    return [payload[index * max_chunk_size :][:size].tobytes() for index, size in enumerate(sizes)]


def decode_rows(chunks: Sequence[Payload], width: int, context_rows: int) -> Floats:
    """Return [row_count, width]. Raises ProtocolError if a chunk is malformed."""
    rows = POOL.allocate_floats(len(chunks) * ACTIVATION_CHUNK_ROWS, width)
    sizes, thread_count = array("q", map(len, chunks)), _count_threads(context_rows, width)
    try:
        get_kernels().decode_tensor(rows, b"".join(chunks), sizes, context_rows, thread_count, 0, False)
    except FloatingPointError as error:
        raise ProtocolError("a tensor chunk has an invalid header, or a size that its codes do not match") from error
    return rows


def _get_step_ratio(bits: float) -> float:
    return float(GAUSSIAN_RANGE / 2**bits)


def _count_threads(context_rows: int, width: int) -> int:
    return min(SETTINGS.thread_count, context_rows * width // _MIN_THREAD_VALUES)
