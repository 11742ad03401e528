"""What each kind of machine in a swarm earns and transfers, for `plan` and `doctor`."""

from collections.abc import Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.prices import PRICE_SCALE, compute_hop_price
from swarmpipe.planning.part_time import DAYS_PER_MONTH
from swarmpipe.planning.roofline import Estimate, Machine, Swarm, estimate_run
from swarmpipe.runtime.formatting import format_bytes, format_table


def estimate_daily_credit(config: RunConfig, estimate: Estimate, machine_index: int, daily_hours: float) -> float:
    """Pay for audits, about audit_rate of this, is omitted."""
    price = compute_hop_price(config, config, estimate.stage_index) / PRICE_SCALE
    return 3600 * daily_hours * estimate.machines[machine_index].hop_rate * price


def estimate_monthly_bytes(estimate: Estimate, machine_index: int, daily_hours: float) -> float:
    return 3600 * daily_hours * DAYS_PER_MONTH * estimate.machines[machine_index].traffic_rate


def render_fleet(config: RunConfig, swarm: Swarm, daily_hours: Sequence[float]) -> str:
    """swarm and daily_hours are the result of create_online_swarm."""
    estimate = estimate_run(config, swarm)
    hop_rates = [item.fraction * own.hop_rate for item, own in zip(swarm.machines, estimate.machines, strict=True)]

    def describe_machine(index: int, machine: Machine) -> tuple[str, ...]:
        is_capped = daily_hours[index] < machine.hours_per_day
        return (
            f"{machine.operation_rate / machine.slowdown / 1e9:,.0f}",
            f"{machine.upload_mbps:g}",
            f"{machine.fraction:.0%}",
            f"{hop_rates[index] / (sum(hop_rates) or 1):.0%}",
            f"{daily_hours[index]:.3g}",
            f"{estimate_daily_credit(config, estimate, index, daily_hours[index]):,.0f}",
            format_bytes(estimate_monthly_bytes(estimate, index, daily_hours[index])),
            "traffic cap" if is_capped else estimate.machines[index].limit,
        )

    header = ("GFLOP/s", "Mbps", "online", "of the hops", "hours a day", "credit a day", "a month", "limited by")
    return format_table([header, *(describe_machine(*item) for item in enumerate(swarm.machines))], ">>>>>>><")
