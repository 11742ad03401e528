"""What a replica sends to the aggregator of a tile: the weighted sum of its admitted updates.

A gradient has a few large singular values, which set the level of white quantization noise. The outer optimizer then
amplifies the small ones, noise included. A whitened contribution is quantized after division by the Cholesky factor
of its shorter side, and the aggregator multiplies by that factor. Every direction then has the same SNR.
journal/averaging-bits.md has the results.
"""

import contextlib
import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.compression.factors import decode_factor, encode_factor, invert_factor
from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import get_contribution_bits, is_whitened, parse_contribution
from swarmpipe.optimization.local import sum_updates
from swarmpipe.optimization.matrices import multiply_matrices
from swarmpipe.runtime.arrays import Floats, Payload

WHITENING_RIDGE = 0.01  # of the mean eigenvalue, so that empty directions are not amplified
MIN_WHITENED_RMS = 1e-15  # the squares of smaller values are inexact


def encode_contribution(config: RunConfig, tile: Tile, payloads: Sequence[Payload], hop_counts: Sequence[int]) -> bytes:
    """payloads are one tile of several local updates. Raises ProtocolError if one is malformed."""
    return quantize_contribution(config, tile, sum_updates(config, tile, payloads, hop_counts))


def quantize_contribution(config: RunConfig, tile: Tile, values: Floats) -> bytes:
    factor_payload = b""
    if is_whitened(config, tile):
        values, factor_payload = whiten_matrix(values)
    return encode_tile(values, get_contribution_bits(config, tile)) + factor_payload


def decode_contribution(config: RunConfig, tile: Tile, payload: Payload) -> Floats:
    """Raises ProtocolError if payload is malformed."""
    values, factor = parse_contribution(config, tile, payload)
    return values if factor is None else multiply_shorter_side(values, factor)


def whiten_matrix(values: Floats) -> tuple[Floats, bytes]:
    """Return the whitened values and the payload of the factor that restores them.

    They are divided by the factor as it is decoded, so its quantization adds no error.
    """
    rms, identity = measure_rms(values), np.eye(min(values.shape), dtype=np.float32)
    payload = encode_factor(identity.copy())
    if MIN_WHITENED_RMS < rms < math.inf:
        unit = values * np.float32(1 / (rms * math.sqrt(max(values.shape))))
        rows = unit.T if _is_tall(values) else unit
        gram = multiply_matrices(rows, rows.T) + np.float32(WHITENING_RIDGE) * identity
        with contextlib.suppress(FloatingPointError):  # rounding errors exceeded the ridge; any factor is valid
            payload = encode_factor(gram)
    return multiply_shorter_side(values, invert_factor(decode_factor(payload, len(identity)))), payload


def multiply_shorter_side(values: Floats, factor: Floats) -> Floats:
    return multiply_matrices(values, factor) if _is_tall(values) else multiply_matrices(factor.T, values)


def _is_tall(values: Floats) -> bool:
    return bool(values.shape[0] > values.shape[1])
