"""Attributes the loss of paths to the nodes on them, and scores nodes against their peers."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

RIDGE = 4.0  # in paths: the prior that a node has no effect
SWEEP_COUNT = 8
MIN_PATH_COUNT = 32
MAD_TO_DEVIATION = 1.4826
MAX_EFFECT_DEVIATIONS = 30.0

Doubles = NDArray[np.float64]


def estimate_deviation(values: Doubles) -> float:
    """Return a standard deviation that a minority of outliers cannot inflate."""
    return max(MAD_TO_DEVIATION * float(np.median(np.abs(values - np.median(values)))), 1e-9)


def center_groups(values: Doubles, groups: Sequence[int]) -> Doubles:
    """Subtract from each value the median of its group."""
    keys, centered = np.asarray(groups), values.copy()
    for key in np.unique(keys):
        centered[keys == key] -= np.median(values[keys == key])
    return centered


def regress_path_effects(paths: NDArray[np.int64], effects: Doubles, weights: Doubles) -> dict[int, float]:
    """Return a z-score for each node in paths[n, stage_count], from effects ~ sum of the nodes' effects.

    The ridge regression is solved by backfitting, one stage at a time, in O(n) a sweep. Unlike the mean loss of a
    node's paths, it does not blame the nodes that are wired to a harmful one. weights are inverse variances.
    """
    if len(effects) < MIN_PATH_COUNT:
        return {}
    limit = MAX_EFFECT_DEVIATIONS / np.sqrt(weights)
    residuals = np.clip(effects, -limit, limit)
    columns = [np.unique(column, return_inverse=True) for column in paths.T]
    precisions = [np.bincount(indices, weights) + RIDGE * np.median(weights) for _, indices in columns]
    coefficients = [np.zeros(len(node_ids)) for node_ids, _ in columns]
    for _ in range(SWEEP_COUNT):
        for (_, indices), precision, values in zip(columns, precisions, coefficients, strict=True):
            residuals += values[indices]
            residuals -= np.average(residuals - values[indices], weights=weights)
            values[:] = np.bincount(indices, weights * residuals) / precision
            residuals -= values[indices]
    noise = estimate_deviation(residuals * np.sqrt(weights))
    return {
        int(node_id): float(score)
        for (node_ids, _), precision, values in zip(columns, precisions, coefficients, strict=True)
        for node_id, score in zip(node_ids, (values - np.median(values)) * np.sqrt(precision) / noise, strict=True)
    }


def score_shortfalls(samples: Sequence[tuple[int, float]]) -> dict[int, float]:
    """Return a z-score for each node from (node id, how far one of its updates fell short of its peers')."""
    if not samples:
        return {}
    node_ids, indices = np.unique([node_id for node_id, _ in samples], return_inverse=True)
    values = np.array([value for _, value in samples])
    scores = np.bincount(indices, values) / np.sqrt(np.bincount(indices) + 1) / max(float(values.std()), 1e-9)
    return dict(zip(node_ids.tolist(), scores.tolist(), strict=True))
