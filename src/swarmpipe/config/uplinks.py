"""A replica's duties in a round, from its stage's uplinks. Supervisors apply these rules, and `plan` models them.

Rates are bytes a second. journal/thin-uplinks.md has the alternatives.
"""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

SHORT_UPLOAD_FRACTION = 0.1  # of step_interval_s; a contribution that leaves sooner does not delay a step
LONG_UPLOAD_FRACTION = 0.25  # the same for one that does; 20b takes 0.27 on an idle uplink of 40 Mbps
ROUND_UPLINK_SHARE = 0.85  # A schedule leaves the rest of a rate to headers and to somewhat slower replicas.
MIN_AGGREGATOR_RATIO = 0.7  # of the full rate; a thinner uplink needs its time for its own contribution
MAX_HOP_SHARE = 2 / 3  # A round plans with at least the rest. A late contribution takes half of the uplink.


class Uplink(NamedTuple):
    rate: float
    hop_share: float = 0.0  # of rate; activations and gradients overtake a round's messages

    @property
    def spare_rate(self) -> float:
        return self.rate * (1 - min(self.hop_share, MAX_HOP_SHARE))


def get_full_rate(
    median_rate: float, contribution_bytes: float, step_interval_s: float, upper_rate: float = 0.0
) -> float:
    """Return the rate of the uplinks that set the pace: the median, unless its contributions are short or long.

    Long ones would delay every stage, so the pace then rises as far as upper_rate, which a quarter of the stage has.
    """
    step_rate = contribution_bytes / step_interval_s
    rate = max(median_rate, min(upper_rate, step_rate / LONG_UPLOAD_FRACTION))
    return min(rate, step_rate / SHORT_UPLOAD_FRACTION)


def get_pace(uplinks: Sequence[Uplink], full_rate: float) -> float:
    """Return the rate at which a round expects a full contribution: what the median replica's hops leave of full_rate.

    Only a majority of false reports can lower it.
    """
    hop_rates = [uplink.rate * uplink.hop_share if uplink.rate < math.inf else 0.0 for uplink in uplinks]
    hop_rate = statistics.median_low(hop_rates)
    return max(full_rate - hop_rate, (1 - MAX_HOP_SHARE) * full_rate)


def list_size_ratios(uplinks: Sequence[Uplink], full_rate: float) -> list[float]:
    """Return the share of a full contribution that each uplink delivers in time."""
    pace = get_pace(uplinks, full_rate)
    return [1.0 if uplink.spare_rate >= ROUND_UPLINK_SHARE * pace else uplink.spare_rate / pace for uplink in uplinks]
