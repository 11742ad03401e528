"""Estimate the bits a value of tensor predictors that the production format does not use.

    python benchmarks/alternatives/tensor_predictors.py activations.npy
    python benchmarks/alternatives/tensor_predictors.py gradients.npy --gradient --bits 3

The file holds [..., width] floats. Rates are those of an ideal coder; journal/row-prediction.md has the results.
"""

import argparse

import numpy as np

from swarmpipe.compression.variable_rate import encode_rows, get_noise_power
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS

SCALAR_QUANTIZER_LOSS_BITS = 0.254
UPDATE_ROW_COUNT = 16


def compute_noise_variances(rows, bits, is_gradient):
    chunks = rows.reshape(-1, ACTIVATION_CHUNK_ROWS, rows.shape[1])
    if not is_gradient:
        return get_noise_power(bits) * np.square(chunks - np.median(chunks, 1, keepdims=True)).mean(2).ravel()
    squares = np.square(chunks).mean(2)
    return np.minimum(get_noise_power(bits) * squares.mean(1, keepdims=True), squares / 3).ravel() + 1e-40


def estimate_adaptive_rate(decoded, variances, context_rows, prior_row_count):
    """Code each row under the channel covariance of the decoded rows before it."""
    units, rates = decoded / np.sqrt(np.square(decoded).mean(1, keepdims=True)), []
    for start in range(0, len(decoded), UPDATE_ROW_COUNT):
        earlier, block = units[start - start % context_rows : start], slice(start, start + UPDATE_ROW_COUNT)
        factor = np.linalg.cholesky(prior_row_count * np.eye(decoded.shape[1]) + earlier.T @ earlier)
        squares = np.square(np.linalg.solve(factor, decoded[block].T)).mean(0)
        rates.append(np.log2(squares / variances[block]).mean() / 2 + np.log2(factor.diagonal()).mean())
    return np.mean(rates) + SCALAR_QUANTIZER_LOSS_BITS


def estimate_transform_gain(variances):
    """Return the bits a value that components with these variances save against equal ones."""
    return (np.log2(variances.mean()) - np.log2(variances).mean()) / 2


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("path")
    parser.add_argument("--gradient", action="store_true")
    parser.add_argument("--bits", type=float, default=4)
    arguments = parser.parse_args()
    values = np.load(arguments.path)
    rows = np.ascontiguousarray(values.reshape(-1, values.shape[-1]), np.float32)
    variances = compute_noise_variances(rows.astype(float), arguments.bits, arguments.gradient)
    decoded = rows + np.random.default_rng(0).standard_normal(rows.shape) * np.sqrt(variances)[:, None]
    for context_rows in (32, 128, 512):
        size = sum(map(len, encode_rows(rows, arguments.bits, arguments.gradient, context_rows)))
        adaptive = min(
            estimate_adaptive_rate(decoded, variances, context_rows, rows.shape[1] / share) for share in (4, 16)
        )
        print(f"{context_rows=} production={8 * size / rows.size:.2f} adaptive_covariance={adaptive:.2f}")
    units = (decoded - np.median(decoded, 0)) / np.sqrt(variances)[:, None]
    print(f"gain of channel variances={estimate_transform_gain(units.var(0)):.2f}")
    print(f"gain of an oracle transform={estimate_transform_gain(np.linalg.eigvalsh(units.T @ units)):.2f}")


if __name__ == "__main__":
    main()
