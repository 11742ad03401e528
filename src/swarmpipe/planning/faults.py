"""The share of a swarm's work that churn and flags discard; journal/planning.md."""

import math

from swarmpipe.config.run import RunConfig

CRASH_FRACTION = 0.25  # of the churn: half of it departs, and half of those do not drain
SALVAGED_SHARE = 0.6  # of a dropped update's valid hops; the others are stale by then


def estimate_fault_costs(
    config: RunConfig,
    churn_per_hour: float,
    sessions_per_hour: float,
    flags_per_hour: float,
    replica_count: int,
    batch_rate: float,
    round_trip_s: float,
    interval_s: float,
    join_s: float,
) -> tuple[float, float]:
    """Return the share of the hops that is lost, and the share whose backward pass is repeated.

    batch_rate is in microbatches a second. join_s is the time for which a joiner downloads instead of working.
    """
    churn_rate, unsaved_s = churn_per_hour / 3600, round_trip_s / 2 + interval_s
    # A crash loses the microbatches that wait on the node, in every stage, and its own unsaved updates.
    crash_share = CRASH_FRACTION * churn_rate * (config.model.stage_count * round_trip_s / 2 + interval_s)
    join_share = (churn_rate / 2 + sessions_per_hour / 3600) * (join_s + unsaved_s)
    # A flag discards each unsaved update that has at least one hop on a path through the flagged node.
    update_hop_count = max(1.0, batch_rate / replica_count * interval_s / config.optimizer.local_steps)
    flag_count = flags_per_hour / 3600 * unsaved_s
    invalid_share = flag_count / replica_count
    dropped_share = flag_count * (1 - (1 - 1 / replica_count) ** update_hop_count) - invalid_share
    flag_share = invalid_share + (1 - SALVAGED_SHARE) * dropped_share
    return 1 - math.exp(-(crash_share + join_share + flag_share)), SALVAGED_SHARE * dropped_share
