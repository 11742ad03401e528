"""The swarm that is online when volunteers work only some hours a day, or have a monthly traffic cap."""

import math
from dataclasses import replace

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.run import RunConfig
from swarmpipe.planning.requirements import estimate_download_bytes, list_distinct_layouts
from swarmpipe.planning.roofline import Swarm, estimate_run
from swarmpipe.runtime.errors import UserError

# A worker drains at this share of its monthly cap. The rest lets it save its work and answer its audits.
DRAIN_TRAFFIC_FRACTION = 0.95
# Beyond the day's allowance, a session continues until its initial download is this share of its traffic.
MAX_JOIN_TRAFFIC_FRACTION = 0.05
DAYS_PER_MONTH = 30
CAP_ITERATION_COUNT = 2  # A worker's traffic depends on the number online, which depends on that traffic.


def estimate_join_bytes(config: RunConfig) -> float:
    return max(map(estimate_download_bytes, list_distinct_layouts(config)))


def estimate_daily_hours(config: RunConfig, monthly_bytes: float, hourly_bytes: float) -> float:
    """Return the mean hours of work a day that a cap allows. Both byte counts include both directions."""
    usable_bytes = DRAIN_TRAFFIC_FRACTION * monthly_bytes
    work_bytes = usable_bytes - max(estimate_join_bytes(config), MAX_JOIN_TRAFFIC_FRACTION * usable_bytes)
    return min(24.0, max(0.0, work_bytes) / hourly_bytes / DAYS_PER_MONTH)


def create_online_swarm(config: RunConfig, swarm: Swarm, hours_per_day: float, monthly_bytes: float | None) -> Swarm:
    """Return the part of swarm that works at one time, if its sessions are spread evenly over the day and the month."""
    online = _select_online_workers(swarm, hours_per_day, hours_per_day if hours_per_day < 24 else math.inf)
    if monthly_bytes is None:
        return online
    for _ in range(CAP_ITERATION_COUNT):
        estimate = estimate_run(config, online)
        hourly_bytes = 2 * 3600 * (estimate.hop_upload_rate + estimate.step_upload_rate)
        daily_hours = estimate_daily_hours(config, monthly_bytes, hourly_bytes)
        if daily_hours >= hours_per_day:
            break
        min_session_hours = estimate_join_bytes(config) / MAX_JOIN_TRAFFIC_FRACTION / hourly_bytes
        session_hours = min(hours_per_day, max(daily_hours, min_session_hours))
        online = _select_online_workers(swarm, daily_hours, session_hours)
    return online


def _select_online_workers(swarm: Swarm, daily_hours: float, session_hours: float) -> Swarm:
    replica_counts = [round(count * daily_hours / 24) for count in swarm.replica_counts]
    if min(replica_counts) < MIN_HOLDER_COUNT:
        raise UserError(
            f"{sum(swarm.replica_counts):,} workers at {daily_hours:.3g} hours a day leave {min(replica_counts)} "
            f"online in a stage, below the {MIN_HOLDER_COUNT} copies that a step needs"
        )
    return replace(
        swarm.resize_stages(replica_counts), sessions_per_hour=1 / session_hours, online_fraction=daily_hours / 24
    )
