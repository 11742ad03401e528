"""The steady state of a swarm, from the compute and the uplink of its machines.

Each replica runs hops until its compute or its uplink is full, after the work that every step costs it. The slowest
stage sets the goodput, unless the workers share cores and together need more CPU time than those have. The swarm
gives up a part of that for a shorter round trip, which the step interval follows, and loses a part to faults.
"""

import bisect
import itertools
import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from typing import NamedTuple

from swarmpipe.config.flow import get_hop_share, get_window_size
from swarmpipe.config.run import RunConfig
from swarmpipe.config.uplinks import Uplink
from swarmpipe.coordinator.leader.placement import IMBALANCE_TOLERANCE, SAFE_REPLICA_COUNT
from swarmpipe.ledger.escrow import get_deterrent_rate
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.planning.faults import estimate_fault_costs
from swarmpipe.planning.queueing import estimate_kept_fraction, find_operating_point
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.requirements import count_hop_operations, count_hop_passes
from swarmpipe.planning.traffic import Duty, StageTraffic, get_screen_share
from swarmpipe.protocol.work import MAX_UPDATE_HOPS
from swarmpipe.replication.catch_up import JOIN_SOURCE_COUNT
from swarmpipe.transport.scheduler import BULK_SHARE_DURING_AVERAGING
from swarmpipe.worker.memory import estimate_trace_count

# Fitted in journal/planning.md.
SAVE_UPLOAD_RATIO = 1.1  # a save's duration over that of its upload
MAX_SAVE_SHARE = 0.85  # of a step; replicas then load it, and submit their last updates
IMBALANCE_REPLICAS = 3.3  # times the relative spread of the machines' speeds: what the weakest stage lacks
SHARED_CORE_UTILIZATION = 0.9
RETURN_ROUND_TRIPS = 1.5  # after a commit, until the gradients of the previous step have returned

# One core's time for the signatures, TLS and event loop of a message. A hop sends and receives one a neighbour.
MESSAGE_S = 0.6e-3

WIRE_EFFICIENCY = 0.95  # TCP/IP and TLS headers
SAVE_ROUND_TRIP_COUNT = 4
OPERATING_POINT_ITERATION_COUNT = 8  # it depends on the step interval, which depends on it
MIDPOINT_TOKENS_PER_PARAMETER = 10  # The estimate uses the critical batch at this point of a run.
KEPT_FRACTION_ITERATION_COUNT = 3


@dataclass(frozen=True, kw_only=True)
class Machine:
    fraction: float = 1.0  # of each stage's replicas
    operation_rate: float  # FLOP/s on the model's matrices
    overhead_factor: float = 1.0  # multiplies the CPU time of everything else
    thread_count: int = REFERENCE_STAGE.thread_count  # divides it
    upload_mbps: float
    rtt_s: float
    slowdown: float = 1.0  # multiplies all compute time
    hours_per_day: float = 24.0
    monthly_bytes: float | None = None  # its cap, in both directions

    @property
    def upload_rate(self) -> float:
        return WIRE_EFFICIENCY * self.upload_mbps * 1e6 / 8

    def get_overhead_s(self, core_s: float) -> float:
        return self.slowdown * self.overhead_factor * core_s / self.thread_count


@dataclass(frozen=True, kw_only=True)
class Swarm:
    replica_counts: Sequence[int]
    machines: Sequence[Machine]
    churn_per_hour: float
    flags_per_hour: float = 0.0  # in the whole swarm
    sessions_per_hour: float = 0.0  # of a part-time worker, which starts each with a download and ends it with a drain
    online_fraction: float = 1.0  # of a month, for the mean worker
    is_rebalanced: bool = False  # The leader has moved replicas to the slowest stages.
    newcomer_s: float = 0.0  # the duration of a run whose workers all start without escrow, and are audited more
    core_share: float = 1.0  # of a worker. Below 1, the time that one worker leaves idle goes to the others

    @property
    def main_machine(self) -> Machine:
        return max(self.machines, key=lambda machine: machine.fraction)

    def resize_stages(self, replica_counts: Sequence[int]) -> "Swarm":
        """The share of cheaters stays the same."""
        flags_per_hour = self.flags_per_hour * sum(replica_counts) / sum(self.replica_counts)
        return replace(self, replica_counts=replica_counts, flags_per_hour=flags_per_hour)


class PathTimes(NamedTuple):
    """A microbatch's seconds in one stage without queueing, in both directions."""

    stage_s: float  # until its first chunk has moved on
    trailing_s: float  # its other chunks; they overlap with the next stages, so a round trip pays this once
    service_s: float  # of the busier of the processor and the uplink


class MachineEstimate(NamedTuple):
    """One machine while it is online, in the bottleneck stage. Rates are of a second."""

    limit: str  # the resource
    hop_rate: float  # of saved hops
    hop_upload_rate: float  # with the hops' checks
    step_upload_rate: float  # rounds, audits and joiners' downloads
    download_rate: float
    write_rate: float  # to its disk

    @property
    def traffic_rate(self) -> float:
        return self.hop_upload_rate + self.step_upload_rate + self.download_rate


@dataclass(frozen=True, kw_only=True)
class Estimate:
    roofline_tokens_per_s: float
    utilization: float
    lost_fraction: float  # of the work, to churn and flags
    salvaged_fraction: float  # of the hops; lost_fraction includes their cost
    bottleneck: str  # the resource, and its stage if it has one
    stage_index: int  # of the slowest stage
    kept_fraction: float  # of the traces; the others are recomputed
    hop_s: float  # of compute, at the bottleneck stage
    round_trip_s: float
    save_s: float
    step_interval_s: float
    hop_upload_rate: float  # bytes a second, of a mean replica of the bottleneck stage, with the hops' checks
    step_upload_rate: float  # rounds, audits and joiners' downloads
    machines: list[MachineEstimate]  # in the order of Swarm.machines

    @property
    def goodput_tokens_per_s(self) -> float:
        return self.utilization * (1 - self.lost_fraction) * self.roofline_tokens_per_s


def estimate_hop_overhead_s(layout: StageLayout) -> float:
    config, neighbour_count = layout.config, 2 - layout.is_first - layout.is_last
    return neighbour_count * (
        MESSAGE_S + REFERENCE_STAGE.codec_value_core_s * config.microbatch_tokens * config.model.width
    )


def estimate_step_overhead_s(layout: StageLayout, replica_count: float) -> float:
    """Return one core's time for a step's local updates, the load of its result, and its round."""
    close_s, load_s = map(REFERENCE_STAGE.get_parameter_core_s, ("close", "load"))
    round_s = REFERENCE_STAGE.get_round_parameter_core_s(replica_count)
    return (layout.config.optimizer.local_steps * (close_s + load_s) + load_s + round_s) * layout.parameter_count


@dataclass
class StageModel:
    layout: StageLayout
    replica_count: int
    swarm: Swarm
    kept_fraction: float = 0.0  # of all stages, since placement gives more replicas to those that recompute more
    salvaged_fraction: float = 0.0  # of the hops; their backward passes are repeated after a flag
    open_s: float = 0.0  # for which a hop waits for its gradient

    @cached_property
    def traffic(self) -> StageTraffic:
        return _get_traffic(self.layout.config, self.layout.stage_index, self.replica_count)

    @cached_property
    def duties(self) -> dict[Machine, Duty]:
        machines, hop_bytes = self.swarm.machines, self.traffic.hop_bytes
        thin_share = get_hop_share(self.layout.config, self.layout.stage_index, math.inf, math.inf)
        shares = (min(thin_share, hop_bytes / item.upload_rate / self.get_hop_seconds(item)) for item in machines)
        uplinks = [Uplink(machine.upload_rate, share) for machine, share in zip(machines, shares, strict=True)]
        return dict(zip(machines, self.traffic.list_duties(uplinks, [item.fraction for item in machines]), strict=True))

    @cached_property
    def audited_hop_bytes(self) -> float:
        return self.traffic.hop_bytes + self.traffic.count_hop_check_bytes(self.uploaded_audit_rate)

    @cached_property
    def audit_rate(self) -> float:
        """The share of the updates that are replayed during the run. Each update adds to a newcomer's escrow.

        A replay waits for its download, which gets what averaging leaves of the uplink, and then a step for memory.
        """
        optimizer, verification = self.layout.config.optimizer, self.layout.config.verification
        round_rate = self.traffic.count_round_bytes(Duty(1.0, 1.0)) / optimizer.step_interval_s
        free_upload_rate = max(1.0, self.swarm.main_machine.upload_rate - round_rate)
        audit_bytes = self.traffic.count_step_check_bytes(1.0) / optimizer.local_steps
        delay_s = audit_bytes / free_upload_rate + optimizer.step_interval_s
        period_s = optimizer.step_interval_s / optimizer.local_steps
        update_count = int((self.swarm.newcomer_s - delay_s) / period_s)
        if update_count < 1 or not verification.audit_rate:
            return verification.audit_rate
        stakes = range(0, update_count, 1 + update_count // 10_000)
        rates = (min(verification.probation_audit_rate, get_deterrent_rate(stake, 1)) for stake in stakes)
        mean_rate = statistics.fmean(max(verification.audit_rate, rate) for rate in rates)
        return mean_rate * update_count * period_s / self.swarm.newcomer_s

    @property
    def uploaded_audit_rate(self) -> float:
        """The tensors of long passes overtake the additional audits of newcomers, which get only idle time."""
        config = self.layout.config
        return config.verification.audit_rate if config.pipeline.has_long_passes else self.audit_rate

    def count_step_bytes(self, machine: Machine) -> float:
        """Return the uploads of a step that do not follow the number of hops."""
        round_bytes = self.traffic.count_round_bytes(self.duties[machine])
        return round_bytes + self.traffic.count_step_check_bytes(self.uploaded_audit_rate)

    def get_join_s(self) -> float:
        """A joiner gets at least this share of each source's uplink; journal/join-time.md."""
        uplink_count = BULK_SHARE_DURING_AVERAGING * min(self.replica_count, JOIN_SOURCE_COUNT)
        return self.traffic.download_bytes / (uplink_count * self.swarm.main_machine.upload_rate)

    def get_hop_seconds(self, machine: Machine) -> float:
        passes_s = machine.slowdown * count_hop_operations(self.layout, self.kept_fraction) / machine.operation_rate
        return passes_s + machine.get_overhead_s(estimate_hop_overhead_s(self.layout))

    def get_step_seconds(self, machine: Machine) -> float:
        """Return the compute time of a step's local updates, save and screen."""
        overhead_s = machine.get_overhead_s(estimate_step_overhead_s(self.layout, self.replica_count))
        return overhead_s + self.get_hop_seconds(machine) * get_screen_share(self.layout.config)

    def get_step_upload_rate(self, machine: Machine, interval_s: float) -> float:
        """A joiner takes from each source in proportion to its uplink."""
        rate_ratio = machine.upload_rate / sum(item.fraction * item.upload_rate for item in self.swarm.machines)
        join_rate = self._joins_per_s * rate_ratio * self.traffic.download_bytes
        return self.count_step_bytes(machine) / interval_s + join_rate

    def get_hop_limits(self, machine: Machine, interval_s: float) -> dict[str, float]:
        """Return the hops a second that each resource of the machine allows, after the duties of a step."""
        hop_s, step_s = self.get_hop_seconds(machine), self.get_step_seconds(machine)
        salvage_ratio = count_hop_passes(self.layout, 1.0) / count_hop_passes(self.layout, self.kept_fraction)
        hop_s *= 1 + self.audit_rate + self.salvaged_fraction * salvage_ratio
        free_upload_rate = machine.upload_rate - self.get_step_upload_rate(machine, interval_s)
        return {
            "compute": max(0.0, 1 - step_s / interval_s) / hop_s,
            "upload": max(0.0, free_upload_rate) / self.audited_hop_bytes,
        }

    def get_hop_rates(self, machine: Machine, interval_s: float) -> dict[str, float]:
        """Return those limits, and the ones that the protocol sets."""
        rates, period_s = (
            self.get_hop_limits(machine, interval_s),
            interval_s / self.layout.config.optimizer.local_steps,
        )
        rates["upload"] = min(rates["upload"], self._get_admitted_rate(machine))
        return rates | {"hops an update": MAX_UPDATE_HOPS / (period_s + self.open_s)}

    def _get_admitted_rate(self, machine: Machine) -> float:
        """Return the hops a second that fill the share of the uplink which a replica gives them."""
        config, traffic, interval_s = self.layout.config, self.traffic, self.layout.config.optimizer.step_interval_s
        round_s = (traffic.contribution_bytes + traffic.published_bytes) / machine.upload_rate
        max_rate = machine.upload_rate / traffic.hop_bytes
        other_s = interval_s * (1 - self.get_hop_limits(machine, interval_s)["upload"] / max_rate)
        return get_hop_share(config, self.layout.stage_index, round_s, other_s) * max_rate

    def _get_service_s(self, machine: Machine) -> float:
        return max(self.get_hop_seconds(machine), 1 / self._get_admitted_rate(machine))

    def get_capacity(self, interval_s: float) -> float:
        rates = [m.fraction * min(self.get_hop_rates(m, interval_s).values()) for m in self.swarm.machines]
        return self.replica_count * sum(rates)

    def get_path_times(self) -> PathTimes:
        """A machine gets microbatches in proportion to its speed."""
        config = self.layout.config
        chunk_count = config.pipeline.sequence_chunk_count
        pass_count = count_hop_passes(self.layout, self.kept_fraction)
        # The forward pass and the input gradient are always on a microbatch's path.
        critical_count = pass_count - (config.pipeline.weight_gradient_slice_count > 0)
        weights, rows = [], []
        for machine in self.swarm.machines:
            hop_s, send_s = self.get_hop_seconds(machine), self.traffic.hop_bytes / machine.upload_rate
            critical_s, core_wait_s = hop_s * critical_count / pass_count, hop_s / self.swarm.core_share - hop_s
            weights.append(machine.fraction / (service_s := self._get_service_s(machine)))
            rows.append(
                PathTimes(
                    stage_s=(critical_s + send_s) / chunk_count + machine.rtt_s + core_wait_s,
                    trailing_s=max(critical_s, send_s) * (1 - 1 / chunk_count),
                    service_s=service_s,
                )
            )
        return PathTimes(*(statistics.fmean(column, weights) for column in zip(*rows, strict=True)))

    def get_save_s(self, utilization: float) -> float:
        """Long passes overtake a round's uploads. A worker that shares its core also waits for that."""
        round_core_s = REFERENCE_STAGE.get_round_parameter_core_s(self.replica_count) * self.layout.parameter_count
        hop_bytes = utilization * self.traffic.hop_bytes * self.layout.config.pipeline.has_long_passes

        def get_machine_s(machine: Machine) -> float:
            spare_rate = machine.upload_rate - hop_bytes / self._get_service_s(machine)
            return (
                SAVE_UPLOAD_RATIO * self.traffic.count_round_bytes(self.duties[machine]) / spare_rate
                + SAVE_ROUND_TRIP_COUNT * machine.rtt_s
                + machine.get_overhead_s(round_core_s)
                + self.get_step_seconds(machine) * (1 / self.swarm.core_share - 1)
            )

        return max(get_machine_s(machine) for machine in self.swarm.machines if machine.fraction)

    def describe_machines(self, interval_s: float, batch_rate: float, lost_fraction: float) -> list[MachineEstimate]:
        """batch_rate is that of the whole swarm. Each machine gets the same share of its own limit."""
        traffic, machines = self.traffic, self.swarm.machines
        load = batch_rate / (self.get_capacity(interval_s) or 1.0)
        input_bytes = (
            sum(item.fraction * self.duties[item].size_ratio for item in machines) * traffic.contribution_bytes
        )
        check_rate = traffic.count_step_check_bytes(self.uploaded_audit_rate) / interval_s
        check_rate += batch_rate / self.replica_count * traffic.count_hop_check_bytes(self.uploaded_audit_rate)
        join_rate = self._joins_per_s * traffic.download_bytes

        def describe_machine(machine: Machine) -> MachineEstimate:
            rates, duty = self.get_hop_rates(machine, interval_s), self.duties[machine]
            hop_rate, other_share = load * min(rates.values()), 1 - 1 / self.replica_count
            round_bytes = duty.load_ratio * input_bytes * other_share + traffic.published_bytes * other_share
            round_rate = (round_bytes + traffic.verification_bytes) / interval_s
            return MachineEstimate(
                limit=min(rates, key=rates.__getitem__),
                hop_rate=hop_rate * (1 - lost_fraction),
                hop_upload_rate=hop_rate * self.audited_hop_bytes,
                step_upload_rate=self.get_step_upload_rate(machine, interval_s),
                download_rate=hop_rate * traffic.hop_bytes + round_rate + check_rate + join_rate,
                write_rate=hop_rate * traffic.hop_bytes + traffic.count_written_bytes(duty) / interval_s,
            )

        return list(map(describe_machine, machines))

    @property
    def _joins_per_s(self) -> float:
        return (self.swarm.churn_per_hour / 2 + self.swarm.sessions_per_hour) / 3600


@lru_cache(maxsize=64)
def _get_traffic(config: RunConfig, stage_index: int, replica_count: int) -> StageTraffic:
    return StageTraffic(_list_layouts(config)[stage_index], replica_count)


def _get_shared_capacity(stages: Sequence[StageModel], swarm: Swarm, interval_s: float) -> float:
    """Return the microbatches a second that all the workers' cores allow. A slowdown uses no CPU time."""
    free_cores, batch_s = swarm.core_share * sum(swarm.replica_counts), 0.0
    for stage, machine in itertools.product(stages, swarm.machines):
        weight = machine.fraction / machine.slowdown
        free_cores -= (
            weight * stage.replica_count * stage.get_step_seconds(machine) / interval_s / SHARED_CORE_UTILIZATION
        )
        batch_s += weight * stage.get_hop_seconds(machine) * (1 + stage.audit_rate)
    return max(0.0, free_cores) / batch_s


def _find_bottleneck(stages: Sequence[StageModel], swarm: Swarm, interval_s: float) -> tuple[StageModel, str, float]:
    """Return the slowest stage, the resource that limits the swarm, and the microbatches a second that it allows."""
    stage = min(stages, key=lambda stage: stage.get_capacity(interval_s))
    hop_rates, capacity = stage.get_hop_rates(swarm.main_machine, interval_s), stage.get_capacity(interval_s)
    if swarm.core_share < 1 and (shared_capacity := _get_shared_capacity(stages, swarm, interval_s)) < capacity:
        return stage, "shared cores", shared_capacity
    return stage, f"{min(hop_rates, key=hop_rates.__getitem__)}, stage {stage.layout.stage_index}", capacity


def _get_placement_gain(stages: Sequence[StageModel], interval_s: float) -> float:
    """Return the factor by which moves raise the slowest stage's capacity. The other stages keep a margin."""
    capacities = [stage.get_capacity(interval_s) for stage in stages]
    if not (min_capacity := min(capacities)) or not stages[0].swarm.is_rebalanced:
        return 1.0

    def count_spare_replicas(stage: StageModel, capacity: float, gain: float) -> float:
        if (ratio := gain * min_capacity / capacity) < 1:
            ratio = min(1.0, max(IMBALANCE_TOLERANCE * ratio, SAFE_REPLICA_COUNT / stage.replica_count))
        return (1 - ratio) * stage.replica_count

    def lacks_replicas(permille: int) -> bool:
        return sum(count_spare_replicas(*item, permille / 1000) for item in zip(stages, capacities, strict=True)) < 0

    permilles = range(1000, 1 + int(1000 * (max(capacities) / min_capacity)))
    return permilles[max(0, bisect.bisect_left(permilles, True, key=lacks_replicas) - 1)] / 1000


def _get_balance(stage: StageModel, interval_s: float) -> float:
    """Return the weakest stage's share of the mean capacity. A few unequal machines cannot be divided evenly."""
    weights = [machine.fraction for machine in stage.swarm.machines]
    rates = [min(stage.get_hop_rates(machine, interval_s).values()) for machine in stage.swarm.machines]
    if not (mean_rate := statistics.fmean(rates, weights)):
        return 1.0
    spread = statistics.fmean([(rate / mean_rate - 1) ** 2 for rate in rates], weights) ** 0.5
    return max(0.5, 1 - IMBALANCE_REPLICAS * spread / stage.replica_count)


@lru_cache(maxsize=1)
def _list_layouts(config: RunConfig) -> list[StageLayout]:
    return [create_layout(config, index) for index in range(config.model.stage_count)]


def estimate_run(config: RunConfig, swarm: Swarm) -> Estimate:
    """The kept traces depend on the hops in flight, which depend on them, so this iterates."""
    layouts = _list_layouts(config)
    trace_counts = list(map(estimate_trace_count, layouts[:-1]))
    stages = [StageModel(*item, swarm) for item in zip(layouts, swarm.replica_counts, strict=True)]
    for _ in range(KEPT_FRACTION_ITERATION_COUNT):
        estimate = _estimate_stages(config, swarm, stages)
        batch_count = estimate.goodput_tokens_per_s * estimate.round_trip_s / config.microbatch_tokens
        kept_fraction = statistics.fmean(
            estimate_kept_fraction(count, batch_count * (1 - index / len(trace_counts)) / swarm.replica_counts[index])
            for index, count in enumerate(trace_counts)
        )
        for stage in stages:
            stage.kept_fraction, stage.open_s = kept_fraction, estimate.round_trip_s / 2
            stage.salvaged_fraction = estimate.salvaged_fraction
    return estimate


def _estimate_stages(config: RunConfig, swarm: Swarm, stages: Sequence[StageModel]) -> Estimate:
    times = [stage.get_path_times() for stage in stages]
    path_s = sum(item.stage_s for item in times) + max(item.trailing_s for item in times)
    service_s, interval_s = sum(item.service_s for item in times), config.optimizer.step_interval_s
    link_s = (len(stages) - 1) * sum(machine.fraction * machine.rtt_s for machine in swarm.machines)
    hop_rate = min(stage.replica_count / item.service_s for stage, item in zip(stages, times, strict=True))
    token_count = MIDPOINT_TOKENS_PER_PARAMETER * sum(stage.layout.parameter_count for stage in stages)
    window_size = get_window_size(config, hop_rate, service_s, link_s, token_count)
    for _ in range(OPERATING_POINT_ITERATION_COUNT):
        bottleneck, resource, capacity = _find_bottleneck(stages, swarm, interval_s)
        window_s = window_size / (bottleneck.get_capacity(interval_s) or hop_rate)
        utilization, queue_s = find_operating_point(config, path_s, service_s, window_s)
        round_trip_s = path_s + queue_s
        save_s = max(stage.get_save_s(utilization) for stage in stages)
        interval_s = max(
            config.optimizer.step_interval_s,
            (RETURN_ROUND_TRIPS * round_trip_s + save_s) / config.pipeline.max_staleness,
            save_s / MAX_SAVE_SHARE,
        )
    if swarm.core_share < 1:  # the time that one worker leaves idle goes to the others
        utilization = SHARED_CORE_UTILIZATION
    else:
        utilization *= _get_balance(bottleneck, interval_s)
    load_ratio = _get_placement_gain(stages, interval_s) if swarm.core_share == 1 else 1.0
    capacity *= load_ratio
    if (window_capacity := swarm.replica_counts[0] * config.pipeline.max_window_size / path_s) < utilization * capacity:
        capacity, resource = window_capacity, "max_window_size"
    batch_rate = utilization * capacity
    lost_fraction, salvaged_fraction = estimate_fault_costs(
        config,
        swarm.churn_per_hour,
        swarm.sessions_per_hour,
        swarm.flags_per_hour,
        bottleneck.replica_count,
        batch_rate,
        round_trip_s,
        interval_s,
        join_s=bottleneck.get_join_s(),
    )
    machines = bottleneck.describe_machines(interval_s, batch_rate / load_ratio, lost_fraction)
    calm_capacity = replace(bottleneck, salvaged_fraction=0.0).get_capacity(interval_s)
    salvage_factor = bottleneck.get_capacity(interval_s) / calm_capacity if capacity else 1.0
    fractions = [machine.fraction for machine in swarm.machines]
    return Estimate(
        roofline_tokens_per_s=capacity / salvage_factor * config.microbatch_tokens,
        utilization=utilization,
        lost_fraction=max(0.0, 1 - (1 - lost_fraction) * salvage_factor),
        salvaged_fraction=salvaged_fraction,
        bottleneck=resource,
        stage_index=bottleneck.layout.stage_index,
        kept_fraction=bottleneck.kept_fraction,
        hop_s=bottleneck.get_hop_seconds(swarm.main_machine),
        round_trip_s=round_trip_s,
        save_s=save_s,
        step_interval_s=interval_s,
        hop_upload_rate=statistics.fmean([item.hop_upload_rate for item in machines], fractions),
        step_upload_rate=statistics.fmean([item.step_upload_rate for item in machines], fractions),
        machines=machines,
    )
