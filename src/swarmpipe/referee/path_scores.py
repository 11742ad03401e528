"""Attributes high losses to the nodes on their paths. journal/pathway-scoring.md has the calibration."""

from collections.abc import Sequence
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

ALARM_SCORE = 4.0
MAX_ALARM_COUNT = 32
MIN_GROUP_SIZE = 8
HONEST_SHIFT = 0.1  # in standard deviations: what local steps and staleness may add to an honest node's losses
OUTLIER_DEVIATIONS = 4.0
MAD_TO_DEVIATION = 1.4826
QUANTILE_COUNT = 4096
NORMAL_QUANTILES = np.array([NormalDist().inv_cdf((index + 0.5) / QUANTILE_COUNT) for index in range(QUANTILE_COUNT)])

Doubles = NDArray[np.float64]
Integers = NDArray[np.int64]


def score_paths(paths: Integers, losses: Doubles, groups: Integers, first_groups: Sequence[int]) -> dict[int, float]:
    """Return a z-score for each node in paths[n, stage_count]. Losses are compared within their group only.

    A score is the largest over the windows that start at first_groups. Data is assigned to paths at random, so the
    scores of honest nodes do not depend on how losses are distributed. The paths of a node that reaches ALARM_SCORE
    are removed before the others are scored, since they say nothing about its neighbours.
    """
    node_ids, indices = np.unique(paths, return_inverse=True)
    indices, scores, alarms = indices.reshape(paths.shape), np.zeros(len(node_ids)), dict[int, float]()
    while len(indices) and len(alarms) < MAX_ALARM_COUNT:
        ranks, is_outlier = _standardize_losses(losses, groups)
        windows = [groups >= first_group for first_group in first_groups]
        scores = np.max([_score_window(indices[w], ranks[w], is_outlier[w], len(node_ids)) for w in windows], axis=0)
        if scores[index := scores.argmax()] < ALARM_SCORE:
            break
        alarms[int(node_ids[index])] = float(scores[index])
        is_kept = (indices != index).all(axis=1)
        indices, losses, groups = indices[is_kept], losses[is_kept], groups[is_kept]
    capped_scores = np.minimum(scores, np.nextafter(ALARM_SCORE, 0))  # beyond the last removal, nothing is attributed
    return dict(zip(node_ids.tolist(), capped_scores.tolist(), strict=True)) | alarms


def _standardize_losses(losses: Doubles, groups: Integers) -> tuple[Doubles, NDArray[np.bool_]]:
    """Return the normal quantile of each loss's rank in its group, and whether it is far above the group's median."""
    ranks, is_outlier = np.zeros(len(losses)), np.zeros(len(losses), bool)
    for key in np.unique(groups):
        if len(values := losses[is_member := groups == key]) >= MIN_GROUP_SIZE:
            ordered = np.sort(values)
            midranks = (ordered.searchsorted(values, "left") + ordered.searchsorted(values, "right")) / 2
            ranks[is_member] = NORMAL_QUANTILES[(midranks / len(values) * QUANTILE_COUNT).astype(int)]
            centered = values - np.median(values)
            is_outlier[is_member] = centered > OUTLIER_DEVIATIONS * MAD_TO_DEVIATION * np.median(np.abs(centered))
    return ranks, is_outlier


def _score_window(indices: Integers, ranks: Doubles, is_outlier: NDArray[np.bool_], node_count: int) -> Doubles:
    """The mean rank finds a node that raises every loss, and its share of the outliers one that cheats rarely."""
    counts = np.bincount(indices.ravel(), minlength=node_count)
    sums = np.bincount(indices.ravel(), np.repeat(ranks - HONEST_SHIFT, indices.shape[1]), node_count)
    scores: Doubles = sums / np.sqrt(np.maximum(counts, 1))
    if outlier_count := int(is_outlier.sum()):
        outlier_counts = np.bincount(indices[is_outlier].ravel(), minlength=node_count)
        expected, actual = np.clip([counts / len(indices), outlier_counts / outlier_count], 1e-9, 1 - 1e-9)
        divergences = actual * np.log(actual / expected) + (1 - actual) * np.log((1 - actual) / (1 - expected))
        outlier_scores = np.sqrt(2 * outlier_count * np.maximum(divergences, 0))  # the binomial likelihood ratio
        scores = np.where(actual > expected, np.maximum(scores, outlier_scores), scores)
    return scores
