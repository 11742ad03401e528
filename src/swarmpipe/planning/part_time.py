"""The swarm that is online when volunteers work only some hours a day, or have a monthly traffic cap."""

import math
import statistics
from collections.abc import Sequence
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
FREE_ITERATION_COUNT, MAX_ITERATION_COUNT, HOURS_TOLERANCE = 3, 12, 0.01


def estimate_join_bytes(config: RunConfig) -> float:
    return max(map(estimate_download_bytes, list_distinct_layouts(config)))


def estimate_daily_hours(config: RunConfig, monthly_bytes: float, hourly_bytes: float) -> float:
    """Return the mean hours of work a day that a cap allows. Both byte counts include both directions."""
    usable_bytes = DRAIN_TRAFFIC_FRACTION * monthly_bytes
    work_bytes = usable_bytes - max(estimate_join_bytes(config), MAX_JOIN_TRAFFIC_FRACTION * usable_bytes)
    return min(24.0, max(0.0, work_bytes) / hourly_bytes / DAYS_PER_MONTH)


def create_online_swarm(config: RunConfig, swarm: Swarm) -> tuple[Swarm, list[float]]:
    """Return the part of swarm that works at one time, and the mean hours a day of each of its machines.

    Sessions are spread evenly over the day and the month. The bytes an hour of capped machines depend on how many
    are online, so this iterates. After FREE_ITERATION_COUNT iterations their hours only fall, until they fit.
    """
    daily_hours = [machine.hours_per_day for machine in swarm.machines]
    session_hours = [hours if hours < 24 else math.inf for hours in daily_hours]
    for iteration in range(MAX_ITERATION_COUNT):
        online = _select_online(swarm, daily_hours, session_hours)
        if not any(machine.monthly_bytes for machine in swarm.machines):
            break
        previous_hours, estimates = daily_hours.copy(), estimate_run(config, online).machines
        for index, machine in enumerate(swarm.machines):
            hourly_bytes = 3600 * estimates[index].traffic_rate
            hours = estimate_daily_hours(config, machine.monthly_bytes, hourly_bytes) if machine.monthly_bytes else 24
            if hours < (machine.hours_per_day if iteration < FREE_ITERATION_COUNT else daily_hours[index]):
                min_hours = estimate_join_bytes(config) / MAX_JOIN_TRAFFIC_FRACTION / hourly_bytes
                daily_hours[index], session_hours[index] = hours, min(machine.hours_per_day, max(hours, min_hours))
        if all(math.isclose(*pair, rel_tol=HOURS_TOLERANCE) for pair in zip(daily_hours, previous_hours, strict=True)):
            break
    return _select_online(swarm, daily_hours, session_hours), daily_hours


def _select_online(swarm: Swarm, daily_hours: Sequence[float], session_hours: Sequence[float]) -> Swarm:
    weights = [machine.fraction * hours / 24 for machine, hours in zip(swarm.machines, daily_hours, strict=True)]
    online_fraction = sum(weights) / sum(machine.fraction for machine in swarm.machines)
    replica_counts = [round(count * online_fraction) for count in swarm.replica_counts]
    if min(replica_counts) < MIN_HOLDER_COUNT:
        raise UserError(
            f"{sum(swarm.replica_counts):,} workers at {24 * online_fraction:.3g} hours a day leave "
            f"{min(replica_counts)} online in a stage, below the {MIN_HOLDER_COUNT} copies that a step needs"
        )
    machines = zip(swarm.machines, weights, strict=True)
    return replace(
        swarm.resize_stages(replica_counts),
        machines=[replace(machine, fraction=weight / sum(weights)) for machine, weight in machines],
        sessions_per_hour=statistics.fmean([1 / hours for hours in session_hours], weights),
        online_fraction=online_fraction,
    )
