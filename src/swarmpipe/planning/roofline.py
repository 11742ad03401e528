"""The steady state of a swarm, from the compute and the uplink of its machines.

Each replica runs hops until its compute or its uplink is full, after the work that every step costs it. The slowest
stage sets the goodput, unless the workers share cores and together need more CPU time than those have. The swarm
gives up a part of that for a shorter round trip, which the step interval follows, and loses a part to faults.
"""

import itertools
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from typing import NamedTuple

from swarmpipe.audit.sampling import RECEIPT_RATE_SHARE
from swarmpipe.config.flow import get_window_size
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.escrow import get_deterrent_rate
from swarmpipe.model.layout import StageLayout, create_layout, get_published_size, get_quantized_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.state import get_backup_steps, get_state_size
from swarmpipe.planning.faults import estimate_lost_fraction
from swarmpipe.planning.queueing import estimate_kept_fraction, find_operating_point
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.requirements import (
    count_hop_operations,
    count_hop_passes,
    estimate_download_bytes,
    get_activation_size,
)
from swarmpipe.protocol.work import get_token_dtype
from swarmpipe.replication.catch_up import JOIN_SOURCE_COUNT
from swarmpipe.transport.scheduler import BULK_SHARE_DURING_AVERAGING
from swarmpipe.worker.memory import estimate_trace_count

# Fitted in journal/planning.md.
SAVE_UPLOAD_RATIO = 1.4  # averaging's duration over that of its upload
IMBALANCE_REPLICAS = 3.3  # times the relative spread of the machines' speeds: what the weakest stage lacks
SHARED_CORE_UTILIZATION = 0.9
RETURN_ROUND_TRIPS = 1.5  # after a commit, until the gradients of the previous step have returned

# One core's time for the signatures, TLS and event loop of a message. A hop sends and receives one a neighbour.
MESSAGE_S = 0.6e-3
AUDITED_OFFSET_COUNT = 5  # that the passes of one update subtract
PASS_OFFSET_COUNT = 2  # that one pass subtracts

WIRE_EFFICIENCY = 0.95  # TCP/IP and TLS headers
ENTROPY_CODED_FRACTION = 0.88  # of the nominal size; the middle of the range that get_nominal_size states
RECEIPT_BYTES = 1000  # of one message, besides its tensors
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
    online_fraction: float = 1.0  # of a month, for each worker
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


@dataclass(frozen=True, kw_only=True)
class Estimate:
    roofline_tokens_per_s: float
    utilization: float
    lost_fraction: float  # of the work, to churn and flags
    bottleneck: str  # the resource, and its stage if it has one
    kept_fraction: float  # of the traces; the others are recomputed
    hop_s: float  # of compute, at the bottleneck stage
    round_trip_s: float
    save_s: float
    step_interval_s: float
    hop_upload_rate: float  # bytes a second, of a mean replica of the bottleneck stage, with the hops' checks
    step_upload_rate: float  # averaging, audits and joiners' downloads

    @property
    def goodput_tokens_per_s(self) -> float:
        return self.utilization * (1 - self.lost_fraction) * self.roofline_tokens_per_s


def get_screen_share(config: RunConfig) -> float:
    """Return the hops that a replica's screens of one step amount to: a chunk of two passes."""
    return config.verification.screening * min(1.0, 2 * ACTIVATION_CHUNK_ROWS / config.microbatch_tokens)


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

    @cached_property
    def hop_bytes(self) -> float:
        """A hop sends its activation with the tokens, and its input gradient."""
        config = self.layout.config
        message_bytes = ENTROPY_CODED_FRACTION * get_activation_size(config) + RECEIPT_BYTES
        forward_bytes = message_bytes + config.microbatch_tokens * int(get_token_dtype(config)[-1])
        return forward_bytes * (not self.layout.is_last) + message_bytes * (not self.layout.is_first)

    @cached_property
    def averaging_bytes(self) -> float:
        """A contribution, the published tiles, and the inputs and parent states that their auditor downloads."""
        layout = self.layout
        byte_count = get_contribution_size(layout) + get_published_size(layout)
        return byte_count * (1 - 1 / self.replica_count) + get_contribution_size(layout) + self.state_bytes

    @cached_property
    def state_bytes(self) -> float:
        return sum(map(get_state_size, self.layout.tiles)) / self.replica_count

    @cached_property
    def download_bytes(self) -> float:
        return estimate_download_bytes(self.layout)

    @cached_property
    def offset_bytes(self) -> float:
        return get_quantized_size(self.layout, self.layout.config.optimizer.offset_bits)

    @cached_property
    def audit_bytes(self) -> float:
        return AUDITED_OFFSET_COUNT * self.offset_bytes

    @cached_property
    def audited_hop_bytes(self) -> float:
        """A hop, and its share of the inputs of audited updates and of the inputs and offsets of sampled passes."""
        pass_rate = RECEIPT_RATE_SHARE * self.layout.config.verification.audit_rate
        pass_bytes = PASS_OFFSET_COUNT * self.offset_bytes + self.hop_bytes / 2
        return (1 + self.audit_rate) * self.hop_bytes + pass_rate * pass_bytes

    @cached_property
    def audit_rate(self) -> float:
        """The share of the updates that are replayed during the run. Each update adds to a newcomer's escrow.

        A replay waits for its download, which gets what averaging leaves of the uplink, and then a step for memory.
        """
        optimizer, verification = self.layout.config.optimizer, self.layout.config.verification
        free_upload_rate = self.swarm.main_machine.upload_rate - self.averaging_bytes / optimizer.step_interval_s
        delay_s = self.audit_bytes / max(1.0, free_upload_rate) + optimizer.step_interval_s
        period_s = optimizer.step_interval_s / optimizer.local_steps
        update_count = int((self.swarm.newcomer_s - delay_s) / period_s)
        if update_count < 1 or not verification.audit_rate:
            return verification.audit_rate
        stakes = range(0, update_count, 1 + update_count // 10_000)
        rates = (min(verification.probation_audit_rate, get_deterrent_rate(stake, 1)) for stake in stakes)
        mean_rate = statistics.fmean(max(verification.audit_rate, rate) for rate in rates)
        return mean_rate * update_count * period_s / self.swarm.newcomer_s

    @cached_property
    def step_bytes(self) -> float:
        """Averaging, the backup of optimizer state, one screen, and the offsets of each sampled audit."""
        config = self.layout.config
        state_bytes = self.state_bytes / get_backup_steps(self.layout, self.replica_count)
        audit_bytes = self.audit_rate * config.optimizer.local_steps * self.audit_bytes
        return self.averaging_bytes + state_bytes + self.hop_bytes * get_screen_share(config) + audit_bytes

    def get_join_s(self) -> float:
        """A joiner gets at least this share of each source's uplink; journal/join-time.md."""
        uplink_count = BULK_SHARE_DURING_AVERAGING * min(self.replica_count, JOIN_SOURCE_COUNT)
        return self.download_bytes / (uplink_count * self.swarm.main_machine.upload_rate)

    def get_hop_seconds(self, machine: Machine) -> float:
        passes_s = machine.slowdown * count_hop_operations(self.layout, self.kept_fraction) / machine.operation_rate
        return passes_s + machine.get_overhead_s(estimate_hop_overhead_s(self.layout))

    def get_step_seconds(self, machine: Machine) -> float:
        """Return the compute time of a step's local updates, save and screen."""
        overhead_s = machine.get_overhead_s(estimate_step_overhead_s(self.layout, self.replica_count))
        return overhead_s + self.get_hop_seconds(machine) * get_screen_share(self.layout.config)

    def get_step_upload_rate(self, interval_s: float) -> float:
        joins_per_s = (self.swarm.churn_per_hour / 2 + self.swarm.sessions_per_hour) / 3600
        return self.step_bytes / interval_s + joins_per_s * self.download_bytes

    def get_hop_rates(self, machine: Machine, interval_s: float) -> dict[str, float]:
        """Return the hops a second that each resource of the machine allows."""
        hop_s, step_s = self.get_hop_seconds(machine), self.get_step_seconds(machine)
        free_upload_rate = machine.upload_rate - self.get_step_upload_rate(interval_s)
        return {
            "compute": max(0.0, 1 - step_s / interval_s) / hop_s / (1 + self.audit_rate),
            "upload": max(0.0, free_upload_rate) / self.audited_hop_bytes,
        }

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
            hop_s, send_s = self.get_hop_seconds(machine), self.hop_bytes / machine.upload_rate
            critical_s, core_wait_s = hop_s * critical_count / pass_count, hop_s / self.swarm.core_share - hop_s
            weights.append(machine.fraction / max(hop_s, send_s))
            rows.append(
                PathTimes(
                    stage_s=(critical_s + send_s) / chunk_count + machine.rtt_s + core_wait_s,
                    trailing_s=max(critical_s, send_s) * (1 - 1 / chunk_count),
                    service_s=max(hop_s, send_s),
                )
            )
        return PathTimes(*(statistics.fmean(column, weights) for column in zip(*rows, strict=True)))

    def get_save_s(self) -> float:
        """A worker that shares its core also waits for it during all of a step's compute."""
        round_core_s = REFERENCE_STAGE.get_round_parameter_core_s(self.replica_count) * self.layout.parameter_count
        return sum(
            machine.fraction
            * (
                SAVE_UPLOAD_RATIO * self.averaging_bytes / machine.upload_rate
                + SAVE_ROUND_TRIP_COUNT * machine.rtt_s
                + machine.get_overhead_s(round_core_s)
                + self.get_step_seconds(machine) * (1 / self.swarm.core_share - 1)
            )
            for machine in self.swarm.machines
        )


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
            stage.kept_fraction = kept_fraction
    return estimate


def _estimate_stages(config: RunConfig, swarm: Swarm, stages: Sequence[StageModel]) -> Estimate:
    times = [stage.get_path_times() for stage in stages]
    path_s = sum(item.stage_s for item in times) + max(item.trailing_s for item in times)
    save_s = max(stage.get_save_s() for stage in stages)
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
        interval_s = max(
            config.optimizer.step_interval_s,
            (RETURN_ROUND_TRIPS * round_trip_s + save_s) / config.pipeline.max_staleness,
            save_s,
        )
    if swarm.core_share < 1:  # the time that one worker leaves idle goes to the others
        utilization = SHARED_CORE_UTILIZATION
    else:
        utilization *= _get_balance(bottleneck, interval_s)
    if (window_capacity := swarm.replica_counts[0] * config.pipeline.max_window_size / path_s) < utilization * capacity:
        capacity, resource = window_capacity, "max_window_size"
    batch_rate = utilization * capacity
    lost_fraction = estimate_lost_fraction(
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
    return Estimate(
        roofline_tokens_per_s=capacity * config.microbatch_tokens,
        utilization=utilization,
        lost_fraction=lost_fraction,
        bottleneck=resource,
        kept_fraction=bottleneck.kept_fraction,
        hop_s=bottleneck.get_hop_seconds(swarm.main_machine),
        round_trip_s=round_trip_s,
        save_s=save_s,
        step_interval_s=interval_s,
        hop_upload_rate=batch_rate / bottleneck.replica_count * bottleneck.audited_hop_bytes,
        step_upload_rate=bottleneck.get_step_upload_rate(interval_s),
    )
