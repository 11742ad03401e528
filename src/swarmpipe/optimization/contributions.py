"""What a replica sends to the aggregator of a tile: the weighted sum of its admitted updates.

A gradient has a few large singular values, which set the level of white quantization noise. The outer optimizer then
amplifies the small ones, noise included. Whitening before quantization gives every direction the same SNR. It is not
inverted, since the outer optimizer discards the singular values anyway. journal/averaging-bits.md has the results.

Audits compare bytes, so this uses only native products and exactly rounded elementwise operations.
"""

import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import Tile, get_contribution_bits
from swarmpipe.optimization.local import sum_updates
from swarmpipe.runtime.arrays import Floats, Payload

WHITENING_RIDGE = 0.01  # of the mean eigenvalue, so that rounding errors and empty directions stay small
# The first polynomial raises small singular values fastest, and the second converges to 1.
WHITENING_COEFFICIENTS = ((3.4445, -4.775, 2.0315),) * 4 + ((1.875, -1.25, 0.375),) * 2
MIN_WHITENED_RMS = 1e-20


def encode_contribution(config: RunConfig, tile: Tile, payloads: Sequence[Payload], hop_counts: Sequence[int]) -> bytes:
    """payloads are one tile of several local updates. Raises ProtocolError if one is malformed."""
    values = sum_updates(config, tile, payloads, hop_counts)
    if config.whiten_contributions and config.outer_optimizer == "muon" and tile.kind == "block":
        values = whiten_matrix(values)
    return encode_tile(values, get_contribution_bits(config, tile))


def decode_contribution(config: RunConfig, tile: Tile, payload: Payload) -> Floats:
    """Raises ProtocolError if payload is malformed."""
    return decode_tile(payload, tile.row_count, tile.column_count, get_contribution_bits(config, tile))


def whiten_matrix(values: Floats) -> Floats:
    """Multiply the shorter side by (Gram matrix + ridge)^-1/2, and keep the RMS.

    Only two products involve the longer side, so a 20b tile costs a fifth of orthogonalize_matrix.
    """
    rms = measure_rms(values)
    if not MIN_WHITENED_RMS < rms < math.inf:
        return values
    multiply = create_operations("fp32", "cpu").multiply
    is_tall = values.shape[0] > values.shape[1]
    matrix = values * np.float32(1 / (rms * math.sqrt(values.size * (1 + WHITENING_RIDGE))))
    identity = np.eye(min(values.shape), dtype=np.float32)
    gram = multiply(matrix.T, matrix) if is_tall else multiply(matrix, matrix.T)
    gram += np.float32(WHITENING_RIDGE / len(identity)) * identity
    transform = identity
    for linear, cubic, quintic in WHITENING_COEFFICIENTS:
        polynomial = multiply(gram, quintic * gram + cubic * identity) + linear * identity
        transform = multiply(transform, polynomial)
        gram = multiply(polynomial, multiply(gram, polynomial))
    result: Floats = multiply(matrix, transform) if is_tall else multiply(transform, matrix)
    result *= np.float32(rms / measure_rms(result))
    return result
