"""The swarm that is online when volunteers work only some hours a day, or have a monthly traffic cap."""

import bisect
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


def estimate_join_bytes(config: RunConfig) -> float:
    return max(map(estimate_download_bytes, list_distinct_layouts(config)))


def estimate_daily_hours(config: RunConfig, monthly_bytes: float, hourly_bytes: float) -> float:
    """Return the mean hours of work a day that a cap allows. Both byte counts include both directions."""
    usable_bytes = DRAIN_TRAFFIC_FRACTION * monthly_bytes
    work_bytes = usable_bytes - max(estimate_join_bytes(config), MAX_JOIN_TRAFFIC_FRACTION * usable_bytes)
    return min(24.0, max(0.0, work_bytes) / hourly_bytes / DAYS_PER_MONTH)


def create_online_swarm(config: RunConfig, swarm: Swarm, hours_per_day: float, monthly_bytes: float | None) -> Swarm:
    """Return the part of swarm that works at one time, if its sessions are spread evenly over the day and the month."""

    def select_workers(daily_hours: float, session_hours: float) -> Swarm:
        online = swarm.resize_stages([max(1, round(count * daily_hours / 24)) for count in swarm.replica_counts])
        return replace(online, sessions_per_hour=1 / session_hours, online_fraction=daily_hours / 24)

    def estimate_hourly_bytes(online: Swarm) -> float:
        estimate = estimate_run(config, online)
        return 2 * 3600 * (estimate.hop_upload_rate + estimate.step_upload_rate)

    online = select_workers(hours_per_day, hours_per_day if hours_per_day < 24 else math.inf)
    if monthly_bytes is not None:
        hourly_bytes = estimate_hourly_bytes(online)
        min_session_hours = estimate_join_bytes(config) / MAX_JOIN_TRAFFIC_FRACTION / hourly_bytes

        def select_capped_workers(minute_count: int) -> Swarm:
            return select_workers(minute_count / 60, min(hours_per_day, max(minute_count / 60, min_session_hours)))

        def exceeds_cap(minute_count: int) -> bool:
            """A worker's traffic an hour depends on how many others are online."""
            hourly_bytes = estimate_hourly_bytes(select_capped_workers(minute_count))
            return minute_count / 60 > estimate_daily_hours(config, monthly_bytes, hourly_bytes)

        if estimate_daily_hours(config, monthly_bytes, hourly_bytes) < hours_per_day:
            minute_counts = range(1, int(60 * hours_per_day))
            online = select_capped_workers(bisect.bisect_left(minute_counts, True, key=exceeds_cap))
    daily_hours = 24 * online.online_fraction
    if (replica_count := round(min(swarm.replica_counts) * daily_hours / 24)) < MIN_HOLDER_COUNT:
        raise UserError(
            f"{sum(swarm.replica_counts):,} workers at {daily_hours:.3g} hours a day leave {replica_count} "
            f"online in a stage, below the {MIN_HOLDER_COUNT} copies that a step needs"
        )
    return online
