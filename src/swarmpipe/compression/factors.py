"""The Cholesky factor U of a Gram matrix U^T U, with the same bits on every CPU.

A payload is one little-endian float32 scale a row, of at most 1, then the rows of the upper triangle as int8 codes.
"""

import numpy as np

from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError


def get_factor_size(row_count: int) -> int:
    return 4 * row_count + row_count * (row_count + 1) // 2


def encode_factor(gram: Floats) -> bytes:
    """Overwrites gram. Raises FloatingPointError unless it is positive definite, with a diagonal below 127**2."""
    payload = bytearray(get_factor_size(len(gram)))
    get_kernels().encode_factor(gram, payload)
    return bytes(payload)


def decode_factor(payload: Payload, row_count: int) -> Floats:
    """Raises ProtocolError if payload has the wrong size or an invalid scale."""
    if len(payload) != (expected_size := get_factor_size(row_count)):
        raise ProtocolError(f"factor payload has size={len(payload)}; expected {expected_size}")
    factor = np.empty((row_count, row_count), np.float32)
    try:
        get_kernels().decode_factor(factor, payload)
    except FloatingPointError as error:
        raise ProtocolError("factor payload has a scale that is not finite or exceeds 1") from error
    return factor


def invert_factor(factor: Floats) -> Floats:
    """factor is decoded from a result of encode_factor, whose diagonal has no zero."""
    inverse = np.empty_like(factor)
    get_kernels().invert_factor(factor, inverse)
    return inverse


def find_principal_axes(factor: Floats) -> Floats:
    """Return orthonormal rows that are close to the eigenvectors of the Gram matrix, for any decoded factor."""
    axes = np.empty_like(factor)
    get_kernels().find_principal_axes(factor, axes)
    return axes
