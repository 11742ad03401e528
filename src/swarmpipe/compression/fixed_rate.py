"""Fixed-rate quantizer for activations and their gradients, at an average of 3 to 8 bits a value.

Each chunk of ACTIVATION_CHUNK_ROWS rows is encoded alone, to a fixed size:

1. A Hadamard rotation, seeded by the data, spreads outlier channels and makes each row nearly Gaussian.
2. A weighted mean of the rows is sent once and subtracted.
3. Each residual's scale is its largest magnitude, so nothing clips. Levels are denser near zero.
4. Rows share the chunk's bits according to their scales. The decoder derives the same allocation from the scales.
5. A gain for each row makes it unbiased. Without this gain and the varying seed, 4-bit gradients diverge.

Every result is bit-identical on every CPU. native/activation_codec.h defines the byte layout, and
journal/quantizer-kernels.md gives the gain of each step.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.native import quantizers
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

_HEADER_SIZE = 4 + 3 * ACTIVATION_CHUNK_ROWS  # the seed, the center's scale, and each row's scale and gain


def get_encoded_size(row_count: int, width: int, bits: int) -> int:
    """Return the total size in bytes of the chunks of row_count rows, a multiple of ACTIVATION_CHUNK_ROWS."""
    return row_count // ACTIVATION_CHUNK_ROWS * _HEADER_SIZE + row_count * width * bits // 8


def encode_rows(rows: Floats, bits: int) -> list[bytes]:
    """Encode contiguous rows. Raises FloatingPointError if a value is non-finite or a scale exceeds 2**40."""
    payload = bytearray(get_encoded_size(len(rows), rows.shape[1], bits))
    quantizers.encode_activations(rows, payload, bits)
    joined, chunk_size = bytes(payload), get_encoded_size(ACTIVATION_CHUNK_ROWS, rows.shape[1], bits)
    return [joined[start : start + chunk_size] for start in range(0, len(joined), chunk_size)]


def decode_rows(chunks: Sequence[Payload], width: int, bits: int) -> Floats:
    """Return [rows, width]. Raises ProtocolError if a chunk has the wrong size or an invalid scale."""
    with _join_chunks(chunks, width, bits) as payload:
        values = np.empty((len(chunks) * ACTIVATION_CHUNK_ROWS, width), np.float32)
        quantizers.decode_activations(values, payload, bits)
    return values


def measure_excess(chunks: Sequence[Payload], exact: Floats, bits: int) -> Floats:
    """Return each row's L2 distance from `exact` to the quantization cells that chunks name.

    A scale, gain or center that `exact` does not justify adds to the distance.
    """
    excesses = np.empty(len(exact), np.float32)
    with _join_chunks(chunks, exact.shape[1], bits) as payload:
        quantizers.measure_excess(exact, payload, excesses, bits)
    return excesses


@contextmanager
def _join_chunks(chunks: Sequence[Payload], width: int, bits: int) -> Iterator[bytes]:
    """Yield the concatenated chunks, and report a wrong size or a kernel's invalid scale as ProtocolError."""
    expected_size = get_encoded_size(ACTIVATION_CHUNK_ROWS, width, bits)
    sizes = set(map(len, chunks))
    if sizes != {expected_size}:
        raise ProtocolError(f"activation chunks have sizes={sorted(sizes)[:4]}; expected {expected_size}")
    try:
        yield b"".join(chunks)
    except FloatingPointError as error:
        raise ProtocolError("an activation chunk has a scale that is negative, not finite or above 2**40") from error
