"""Prints the noise that the production codec leaves in a sum of contributions, with and without error feedback.

The tile is one of `20b`. Its gradients are independent, and the deviation of column i is 1 / sqrt(i). The noise is
relative to the sum's power, after both are scaled by the inverse fourth root of the columns' covariance, as the outer
optimizer does. journal/contribution-feedback.md has the results.
"""

import numpy as np

from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.contributions import decode_contribution, quantize_contribution

STEP_COUNTS = (1, 8, 64)
RESIDUAL_BITS = 4


def measure_noise(bit_ratio: float, has_feedback: bool) -> list[float]:
    """Return the relative noise power after each of STEP_COUNTS, at bit_ratio times the preset's contribution_bits."""
    config = create_config({"model": "20b", "stage_count": 24})
    tile = create_layout(config, 1).tiles[0]
    shape, generator = (tile.row_count, tile.column_count), np.random.default_rng(0)
    deviations = np.arange(1, tile.column_count + 1, dtype=np.float32) ** -0.5
    exact_sum, decoded_sum, residual = np.zeros((3, *shape), np.float32)
    powers = []
    for step in range(1, max(STEP_COUNTS) + 1):
        gradient = generator.standard_normal(shape, np.float32) * deviations
        target = gradient + residual
        decoded = decode_contribution(config, tile, quantize_contribution(config, tile, target, bit_ratio))
        if has_feedback:
            residual = decode_tile(encode_tile(target - decoded, RESIDUAL_BITS), *shape, RESIDUAL_BITS)
        exact_sum += gradient
        decoded_sum += decoded
        if step in STEP_COUNTS:
            powers.append(
                float(np.sum((decoded_sum - exact_sum) ** 2 / deviations) / np.sum(exact_sum**2 / deviations))
            )
    return powers


def main() -> None:
    for bit_ratio in (1, 0.5, 0.25):
        for has_feedback in (False, True):
            powers = ", ".join(f"{power:.3f}" for power in measure_noise(bit_ratio, has_feedback))
            print(f"{bit_ratio=} {has_feedback=}: noise power {powers} after {STEP_COUNTS} steps")


if __name__ == "__main__":
    main()
