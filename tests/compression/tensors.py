"""Inputs and measures for the tests of both tensor formats."""

import numpy as np


def create_gaussian(width=256, seed=0):
    return np.random.default_rng(seed).standard_normal((64, width), np.float32)


def create_irregular(seed):
    """Return heavy-tailed values of a random width, with uneven rows, outlier channels, a mean and some zero rows."""
    generator = np.random.default_rng(seed)
    width = 16 * generator.integers(1, 40)
    values = generator.standard_t(2, (64, width)) + generator.normal(0, 3, width) * generator.integers(2)
    values *= generator.lognormal(0, generator.uniform(0, 3), (64, 1)) * generator.lognormal(0, 1, width)
    values[generator.integers(64, size=seed % 3)] = 0
    return (values * 10 ** generator.uniform(-15, 3)).astype(np.float32)


def measure_snr(exact, decoded):
    return 20 * np.log10(np.linalg.norm(exact.astype(float)) / np.linalg.norm(decoded.astype(float) - exact))
