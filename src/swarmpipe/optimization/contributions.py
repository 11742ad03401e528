"""What a replica sends to the aggregator of a tile: the weighted sum of its admitted updates.

A gradient has a few large singular values, which set the noise of a plain quantizer. The outer optimizer then amplifies
the small ones, noise included. With whiten_contributions, a tile is rotated to its principal components, which take
bits according to their norms. The aggregator computes the same rotation from the Cholesky factor that follows them.
journal/contribution-coding.md has the results.
"""

import contextlib
import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.compression.components import encode_components
from swarmpipe.compression.factors import decode_factor, encode_factor, find_principal_axes
from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import LEAST_SQUARES_SCALES, encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import get_contribution_bits, is_whitened, parse_contribution
from swarmpipe.optimization.local import sum_updates
from swarmpipe.optimization.matrices import multiply_matrices
from swarmpipe.runtime.arrays import Floats, Payload

GRAM_RIDGE = 0.01  # of the mean eigenvalue, so that a Gram matrix is positive definite
MIN_FACTORED_RMS = 1e-15  # the squares of smaller values are inexact


def encode_contribution(
    config: RunConfig, tile: Tile, payloads: Sequence[Payload], hop_counts: Sequence[int], bit_ratio: float = 1
) -> bytes:
    """payloads are one tile of several local updates. Raises ProtocolError if one is malformed."""
    return quantize_contribution(config, tile, sum_updates(config, tile, payloads, hop_counts), bit_ratio)


def quantize_contribution(config: RunConfig, tile: Tile, values: Floats, bit_ratio: float = 1) -> bytes:
    """bit_ratio is one of BIT_RATIOS. With least-squares scales, a noisier contribution has less weight in the sum."""
    bits = get_contribution_bits(config, tile, bit_ratio)
    if not is_whitened(config, tile):
        factor = LEAST_SQUARES_SCALES[bits] / LEAST_SQUARES_SCALES[get_contribution_bits(config, tile)]
        return encode_tile(values, bits, factor)
    factor_payload = encode_gram_factor(values)
    axes = find_principal_axes(decode_factor(factor_payload, tile.row_count))
    return encode_components(multiply_matrices(axes, values), bits) + factor_payload


def decode_contribution(config: RunConfig, tile: Tile, payload: Payload) -> Floats:
    """Raises ProtocolError if payload is malformed."""
    values, factor = parse_contribution(config, tile, payload)
    return values if factor is None else multiply_matrices(find_principal_axes(factor).T, values)


def encode_gram_factor(values: Floats) -> bytes:
    """Return the Cholesky factor of values @ values.T, scaled to a mean eigenvalue of 1."""
    rms, identity = measure_rms(values), np.eye(len(values), dtype=np.float32)
    if MIN_FACTORED_RMS < rms < math.inf:
        rows = values * np.float32(1 / (rms * math.sqrt(values.shape[1])))
        with contextlib.suppress(FloatingPointError):  # rounding errors exceeded the ridge; any factor is valid
            return encode_factor(multiply_matrices(rows, rows.T) + np.float32(GRAM_RIDGE) * identity)
    return encode_factor(identity)
