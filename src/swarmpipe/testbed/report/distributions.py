"""Percentiles and ratios as report.json states them."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable, Mapping


def describe_histogram(counts: Mapping[float, float]) -> dict[str, float] | None:
    """Return nearest-rank percentiles of {value: count}, or None without values."""
    if not counts:
        return None
    values = sorted(counts)
    ranks = list(itertools.accumulate(counts[value] for value in values))
    shares = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}
    percentiles = {key: round(values[bisect.bisect_left(ranks, share * ranks[-1])], 3) for key, share in shares.items()}
    return percentiles | {"count": ranks[-1]}


def describe_values(values: Iterable[float]) -> dict[str, float] | None:
    return describe_histogram(Counter(values))


def compute_fraction(part: float, total: float) -> float:
    return round(part / total, 6) if total else 0.0
