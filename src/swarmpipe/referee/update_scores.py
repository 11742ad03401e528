"""Finds update tiles that are no weight gradient of their stage. journal/pathway-scoring.md has the calibration."""

from collections import deque
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from swarmpipe.runtime.arrays import Floats

MAX_COLUMN_COUNT = 128  # of a tile that the caller passes, since the cost is quadratic
MIN_TILE_COUNT = 3
MIN_MEDIAN_SIMILARITY = 0.5  # below it, the honest tiles have too little in common to recognize another
ALARM_RATIO = 0.1  # to the median similarity
HISTORY_SIZE = 12  # scored tiles of each node
MIN_DISSIMILAR_COUNT = 2  # a cheater's noise can dominate one tile of its honest successor


def measure_similarities(tiles: Mapping[int, Floats]) -> dict[int, float]:
    """Return, by node id, the cosine between its tile's column covariance and the sum of the other tiles'.

    The rows of a weight gradient are combinations of the layer's inputs, so honest tiles share a covariance even when
    they point in unrelated directions. Without its multiple of the identity, that of noise or of a published update
    is near zero.
    """
    covariances = []
    for tile in tiles.values():
        columns = tile.astype(np.float64)
        covariance = columns.T @ columns
        covariance -= np.eye(len(covariance)) * covariance.trace() / len(covariance)
        covariances.append(_normalize_values(covariance))
    total = sum(covariances)
    return {
        node_id: float(np.vdot(covariance, _normalize_values(total - covariance)))
        for node_id, covariance in zip(tiles, covariances, strict=True)
    }


def find_dissimilar_ids(similarities: Mapping[int, float]) -> set[int]:
    if len(similarities) < MIN_TILE_COUNT or (median := np.median([*similarities.values()])) < MIN_MEDIAN_SIMILARITY:
        return set()
    return {node_id for node_id, similarity in similarities.items() if similarity < ALARM_RATIO * median}


class UpdateHistory:
    def __init__(self) -> None:
        self._results: dict[int, deque[bool]] = {}  # of the nodes with a recent dissimilar tile

    def add_similarities(self, similarities: Mapping[int, float]) -> None:
        """similarities are those of one stage."""
        dissimilar_ids = find_dissimilar_ids(similarities)
        for node_id in similarities:
            results = self._results.setdefault(node_id, deque(maxlen=HISTORY_SIZE))
            results.append(node_id in dissimilar_ids)
            if not any(results):
                del self._results[node_id]

    def list_alarmed_ids(self) -> list[int]:
        return [node_id for node_id, results in self._results.items() if sum(results) >= MIN_DISSIMILAR_COUNT]


def _normalize_values(values: NDArray[np.float64]) -> NDArray[np.float64]:
    return values / max(float(np.linalg.norm(values)), 1e-30)
