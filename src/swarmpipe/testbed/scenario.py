"""The scenario file: its schema, defaults and validation."""

import itertools
import random
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from swarmpipe.config.defaults import create_config
from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.optimizer import LENGTH_KEYS
from swarmpipe.config.presets import PRESETS
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Count, Fraction, Index, Positive
from swarmpipe.model.layout import count_parameters, create_layout
from swarmpipe.model.pretrained import resolve_initial_weights
from swarmpipe.optimization.state import get_backup_steps
from swarmpipe.protocol.contact import MAX_SUPERVISOR_HOST_COUNT, REFEREE_IDS
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.cheaters.names import (
    ADJACENT_STRATEGIES,
    ALL_STRATEGIES,
    SKETCH_STRATEGIES,
    SKETCHED_SIZE_RATIO,
    STRATEGIES,
)

DEMO_PATH = Path(__file__).with_name("demo.toml")
MAX_WORKER_COUNT = 100_000
# The settings that decide what is sent and stored. An emulation takes them from the emulated preset.
EMULATED_KEYS = (
    "sequence_chunk_count",
    "weight_gradient_slice_count",
    "max_open_pass_count",
    "activation_bits",
    "gradient_bits",
    "update_bits",
    "offset_bits",
    "contribution_bits",
    "whiten_contributions",
    "published_bits",
    "published_vocabulary_bits",
    "local_steps",
    "snapshot_steps",
    "pass_audit_share",
    "state_backup_steps",
    "kept_activation_mib",
)

NonNegative = Annotated[float, Meta(ge=0, le=1e12)]
Kernels = Literal["native", "avx512", "avx_vnni", "avx2", "portable", "cuda"]
Action = Literal[
    "kill",
    "leave",
    "pause",
    "restart",
    "restart_empty",
    "join",
    "partition",
    "cut_links",
    "throttle",
    "fill_disk",
    "slow_disk",
    "power_cut",
    "clock_skew",
    "rollback",
    "pause_run",
    "update",
    "finish",
]
OPERATOR_ACTIONS = ("rollback", "pause_run", "update", "finish")
LINK_ACTIONS = ("partition", "cut_links")
REQUIRED_KEYS = {
    "throttle": "upload_mbps",
    "rollback": "step",
    "clock_skew": "offset_s",
    "cut_links": "peer_target",
    "slow_disk": "delay_s",
    "update": "values",
}
Target = Literal[
    "workers", "hosts", "leader", "coordinators", "supervisors", "checkpoint_holders", "referee", "store", "all"
]
STORE_ACTIONS = ("kill", "pause", "restart", "restart_empty", "partition", "fill_disk", "slow_disk", "power_cut")
Direction = Literal["both", "inbound", "outbound"]
Phase = Literal[
    "update_lodged",
    "round_started",
    "contributed",
    "aggregated",
    "step_stored",
    "storage_proven",
    "records_stored",
    "committed",
    "step_saved",
    "step_applied",
    "operation_committed",
]


class Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class SwarmTable(Table, frozen=True, kw_only=True):
    replicas_per_stage: Count | list[Count]
    host_count: Annotated[int, Meta(ge=MIN_HOLDER_COUNT, le=MAX_WORKER_COUNT)] | None = None
    host_skew: Annotated[float, Meta(ge=0, le=16)] = 0.0
    coordinator_count: Literal[1, 3, 5] = 1
    supervisor_count: Annotated[int, Meta(ge=0, le=MAX_SUPERVISOR_HOST_COUNT)] = 0  # supervisor hosts
    referee_count: Annotated[int, Meta(ge=1, le=len(REFEREE_IDS))] = 1
    store: Literal["directories", "s3"] = "directories"  # "s3" starts SeaweedFS on loopback
    churn_per_hour: NonNegative = 0.0
    pin_cores: bool | None = None  # None pins if every initial worker can have a core
    thread_count: Annotated[int, Meta(ge=1, le=1024)] = 1  # of each worker and the referee; above 1, none is pinned
    shape_links: bool = True  # False leaves rate and delay to the real network


class Profile(Table, frozen=True, kw_only=True):
    fraction: Fraction = 1.0
    upload_mbps: Positive = 40.0
    download_mbps: Positive = 200.0
    rtt_ms: tuple[NonNegative, NonNegative] = (50.0, 200.0)
    slowdown: Annotated[float, Meta(ge=1, le=1000)] = 1.0
    gflops: Positive | None = None  # of the passes, for `plan` and in an emulation, where it replaces hop_s
    hours_per_day: Annotated[float, Meta(gt=0, le=24)] = 24.0  # only for `plan`, like the next
    monthly_traffic_gb: Positive | None = None
    kernels: Kernels = "native"

    def __post_init__(self) -> None:
        if self.rtt_ms[0] > self.rtt_ms[1]:
            raise ValueError(f"rtt_ms={list(self.rtt_ms)} must be [minimum, maximum]")


class EmulationTable(Table, frozen=True, kw_only=True):
    """The run's model trains with the pass durations, transfer sizes and memory bounds of a larger preset."""

    model: str
    hop_s: Positive  # of a middle stage at slowdown 1, before time_scale
    time_scale: Positive = 1.0
    vocabulary_size: Count = 49_152
    aggregator_count: Count = 1  # of an emulated stage; it matters only if the run's own model has fewer tiles

    def __post_init__(self) -> None:
        if self.model not in PRESETS:
            raise ValueError(f"model={self.model!r} is not a preset; expected one of {', '.join(PRESETS)}")

    def create_config(self, stage_count: int) -> RunConfig:
        values = {"model": self.model, "stage_count": stage_count, "vocabulary_size": self.vocabulary_size}
        return create_config(values)


class CheaterGroup(Table, frozen=True, kw_only=True):
    strategy: str
    count: Index = 1
    stage: Index | None = None
    start_s: NonNegative = 0.0
    probability: Fraction = 1.0
    return_after_s: NonNegative | None = None  # from a dismissal to the start of a process under a new key

    def __post_init__(self) -> None:
        if self.strategy not in ("all", *(names := ALL_STRATEGIES)):
            raise ValueError(f"strategy={self.strategy!r} is unknown; expected one of {', '.join(names)}")


class Event(Table, frozen=True, kw_only=True):
    """Keys that the action does not use are ignored. Without count or fraction, every matching target is selected."""

    at_s: NonNegative = 0.0
    at_step: Index | None = None  # also waits until this step is saved
    phase: Phase | None = None  # then waits until a node reaches this phase, and holds the node there
    action: Action
    target: Target = "workers"
    stage: Index | None = None
    count: Annotated[int, Meta(ge=0, le=MAX_WORKER_COUNT)] | None = None
    fraction: Fraction | None = None
    over_s: NonNegative = 0.0
    duration_s: NonNegative | None = None  # None: restarts have no downtime, and other faults last until the end
    upload_mbps: Positive | None = None
    coordinator_count: Index = 0
    direction: Direction = "both"  # the traffic that partition or cut_links drops, as seen from the targets
    step: Index | None = None  # of a rollback, which also waits until this step is saved
    offset_s: Annotated[float, Meta(ge=-1e9, le=1e9)] | None = None
    peer_target: Target | None = None  # the other ends of the links that cut_links cuts
    peer_count: Annotated[int, Meta(ge=0, le=MAX_WORKER_COUNT)] | None = None
    delay_s: Annotated[float, Meta(gt=0, le=3600)] | None = None  # of each synced write to a slow disk
    values: dict[str, Any] | None = None  # the run keys that an update changes

    def __post_init__(self) -> None:
        if self.count is not None and self.fraction is not None:
            raise ValueError(f"count={self.count} and fraction={self.fraction} exclude each other")
        if (key := REQUIRED_KEYS.get(self.action)) and getattr(self, key) is None:
            raise ValueError(f"action={self.action!r} needs {key}")
        if self.action == "join" and self.target != "workers":
            raise ValueError(f"action='join' needs target='workers', got target={self.target!r}")
        if self.peer_target == "store" or (self.target == "store" and self.action not in STORE_ACTIONS):
            raise ValueError(f"action={self.action!r} cannot act on the store; use one of {', '.join(STORE_ACTIONS)}")
        if self.stage is not None and self.target not in ("workers", "hosts", "checkpoint_holders"):
            raise ValueError(f"stage={self.stage} cannot filter target={self.target!r}")


class Scenario(Table, frozen=True, kw_only=True):
    seed: Index = 0
    duration_s: Positive
    dataset: str | None = None  # a URL, or a directory relative to the scenario file
    run: dict[str, Any]
    swarm: SwarmTable
    emulation: EmulationTable | None = None
    profiles: Annotated[list[Profile], Meta(min_length=1)] = msgspec.field(default_factory=lambda: [Profile()])
    cheaters: list[CheaterGroup] = []
    events: list[Event] = []

    @property
    def time_scale(self) -> float:
        return self.emulation.time_scale if self.emulation else 1.0

    def get_replica_counts(self) -> list[int]:
        counts = self.swarm.replicas_per_stage
        return [counts] * create_config(self.run).model.stage_count if isinstance(counts, int) else counts

    def create_run_config(self, vocabulary_size: int = 256) -> RunConfig:
        """Return [run] over the values that follow from the rest of the scenario and from the dataset."""
        derived: dict[str, Any] = {
            "seed": self.seed,
            "vocabulary_size": vocabulary_size,
            "start_worker_count": sum(self.get_replica_counts()),
            "total_seconds": 0.0 if self.run.keys() & LENGTH_KEYS else self.duration_s,
        }
        if any(group.strategy in SKETCH_STRATEGIES for group in self.cheaters):
            derived["emulated_size_ratio"] = SKETCHED_SIZE_RATIO
        if self.emulation:
            emulated = self.emulation.create_config(len(self.get_replica_counts()))
            derived |= {key: emulated.get_values()[key] for key in EMULATED_KEYS}
            derived["step_interval_s"] = emulated.optimizer.step_interval_s / self.time_scale
            real = create_config(derived | self.run)
            derived["emulated_size_ratio"] = count_parameters(emulated) / count_parameters(real)
            if derived["emulated_size_ratio"] > 1:  # A few large tiles move in one step, which all stages must share.
                replica_count = max(self.get_replica_counts())
                derived["state_backup_steps"] = get_backup_steps(create_layout(emulated, 1), replica_count)
        return create_config(derived | self.run)


def read_scenario(path: Path) -> Scenario:
    try:
        scenario = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), Scenario)
        scenario = msgspec.structs.replace(scenario, run=resolve_initial_weights(scenario.run, path.parent))
        scenario = msgspec.structs.replace(scenario, cheaters=list(_expand_cheaters(scenario)))
        _validate_relations(scenario)
    except OSError as error:
        raise UserError(f"cannot read scenario {path}: {error.strerror}") from error
    except (ValueError, UserError) as error:
        raise UserError(f"invalid scenario {path}: {error}") from error
    if scenario.dataset is None or "://" in scenario.dataset:
        return scenario
    return msgspec.structs.replace(scenario, dataset=str((path.parent / scenario.dataset).resolve()))


def _expand_cheaters(scenario: Scenario) -> Iterator[CheaterGroup]:
    """Replace each group with strategy="all" by groups that take the strategies in turn, in a seeded order."""
    strategies = itertools.cycle(random.Random(scenario.seed).sample(STRATEGIES, len(STRATEGIES)))
    for group in scenario.cheaters:
        if group.strategy == "all":
            for strategy, count in Counter(itertools.islice(strategies, group.count)).items():
                yield msgspec.structs.replace(group, strategy=strategy, count=count)
        else:
            yield group


def validate_fractions(profiles: list[Profile]) -> None:
    if abs((total := sum(profile.fraction for profile in profiles)) - 1) > 0.011:
        raise ValueError(f"the values of profiles.fraction sum to {total:g}; expected 1")


def _validate_relations(scenario: Scenario) -> None:
    if "model" not in scenario.run:
        raise ValueError("run.model is required")
    stage_count, swarm = create_config(scenario.run).model.stage_count, scenario.swarm
    counts = scenario.get_replica_counts()
    if len(counts) != stage_count:
        raise ValueError(f"swarm.replicas_per_stage has {len(counts)} values, but run.stage_count={stage_count}")
    if min(counts) < MIN_HOLDER_COUNT:
        raise ValueError(
            f"swarm.replicas_per_stage={min(counts)} is below the {MIN_HOLDER_COUNT} copies that a saved step needs"
        )
    arrival_count = sum(counts) * swarm.churn_per_hour * scenario.duration_s / 7200
    if sum(counts) + arrival_count > MAX_WORKER_COUNT:
        raise ValueError(f"swarm.replicas_per_stage and swarm.churn_per_hour give more than {MAX_WORKER_COUNT} workers")
    if (start_count := scenario.create_run_config().membership.start_worker_count) > sum(counts):
        raise ValueError(f"run.start_worker_count={start_count} exceeds the {sum(counts)} initial workers")
    validate_fractions(scenario.profiles)
    if scenario.emulation and not swarm.shape_links:
        raise ValueError("the emulation table needs swarm.shape_links=true")
    for index, group in enumerate(scenario.cheaters):
        limit = stage_count - 1 if group.strategy in ADJACENT_STRATEGIES else stage_count
        if group.stage is not None and group.stage >= limit:
            raise ValueError(f"cheaters[{index}].stage={group.stage} must be below {limit}; stages count from 0")
    for index, event in enumerate(scenario.events):
        if event.stage is not None and event.stage >= stage_count:
            raise ValueError(f"events[{index}].stage={event.stage} must be below {stage_count}; stages count from 0")
        if event.at_s > scenario.duration_s:
            raise ValueError(f"events[{index}].at_s={event.at_s:g} is after duration_s={scenario.duration_s:g}")
        if event.action == "partition" and event.coordinator_count > swarm.coordinator_count:
            raise ValueError(
                f"events[{index}].coordinator_count={event.coordinator_count} exceeds "
                f"swarm.coordinator_count={swarm.coordinator_count}"
            )
        if event.action in (*LINK_ACTIONS, "throttle") and not swarm.shape_links:
            raise ValueError(f"events[{index}].action={event.action!r} needs swarm.shape_links=true")
        if event.target == "supervisors" and not swarm.supervisor_count:
            raise ValueError(f"events[{index}].target='supervisors' needs swarm.supervisor_count above 0")
        has_coordinators = event.target in ("leader", "coordinators", "store", "all")
        if (event.action, event.target, swarm.store) == ("restart_empty", "store", "s3"):
            raise ValueError(f"events[{index}] would erase the bucket, which is the only copy of the store")
        if (
            event.action == "restart_empty"
            and has_coordinators
            and swarm.coordinator_count == 1
            and swarm.store != "s3"
        ):
            raise ValueError(f"events[{index}] would erase the only copy of the log; set swarm.coordinator_count=3")
