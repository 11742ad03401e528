"""Each aggregator's share of a stage's tiles. Supervisors apply this rule, and `plan` models it.

journal/spare-uplinks.md has the measurements.
"""

import bisect
import statistics
from collections.abc import Sequence

from swarmpipe.config.uplinks import Uplink
from swarmpipe.model.layout import StageLayout, get_published_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.state import get_backup_steps

MIN_LOAD_RATIO = 0.5  # of the mean load; an aggregator without tiles would change every replica's connections
MAX_LOAD_RATIO = 2.0  # of a typical load, since a rate is its replica's own report
MAX_LOAD_SHARE = 0.4  # of a stage; a round fails if it loses half of the parameters
DURATIONS = [index / 100 for index in range(400)]  # of a round, in contributions at the median spare rate


def get_duty_ratio(layout: StageLayout, replica_count: int) -> float | None:
    """Return a mean aggregator's upload in contributions, or None if the loads must not follow the hops.

    Those vary, so they count only if they overtake a round and every state moves in each step anyway.
    """
    if layout.config.pipeline.has_long_passes and get_backup_steps(layout, replica_count) == 1:
        return get_published_size(layout) / get_contribution_size(layout)
    return None


def list_load_shares(uplinks: Sequence[Uplink], duty_ratio: float | None) -> list[float]:
    """Return the share of the aggregator behind each uplink. The median rate must be finite."""
    if duty_ratio is not None:
        weights = _equalize_durations(uplinks, duty_ratio)
    else:
        max_rate = MAX_LOAD_RATIO * statistics.median_low(uplink.rate for uplink in uplinks)
        weights = [min(uplink.rate, max_rate) for uplink in uplinks]
    other_weight = sum(weights) - max(weights)
    max_weight = max(min(weights), other_weight * MAX_LOAD_SHARE / (1 - MAX_LOAD_SHARE))
    weights = [min(weight, max_weight) for weight in weights]
    total_weight = sum(weights)
    return [weight / total_weight for weight in weights]


def _equalize_durations(uplinks: Sequence[Uplink], duty_ratio: float) -> list[float]:
    """Return the loads, with a mean of 1, for which each contribution and the duties after it end at the same time.

    A load of 1 uploads duty_ratio contributions, and downloads one. Downlinks are unknown, so a load above 1 is bounded
    by the spare rate over the median one.
    """
    median_rate = max(1.0, statistics.median_low(uplink.spare_rate for uplink in uplinks))  # A report can round to 0.
    rate_ratios = [min(uplink.spare_rate / median_rate, MAX_LOAD_RATIO) for uplink in uplinks]

    def list_loads(duration: float) -> list[float]:
        return [min(max(MIN_LOAD_RATIO, (duration * ratio - 1) / duty_ratio), max(1.0, ratio)) for ratio in rate_ratios]

    def sum_loads(duration: float) -> float:
        return sum(list_loads(duration))

    index = bisect.bisect_left(DURATIONS, float(len(uplinks)), hi=len(DURATIONS) - 1, key=sum_loads)
    return list_loads(DURATIONS[index])
