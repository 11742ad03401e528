"""The run configuration, which every node of a run shares."""

import math
from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from swarmpipe.errors import UserError
from swarmpipe.presets import PRESETS, get_default_rates

Count = Annotated[int, Meta(ge=1)]
Index = Annotated[int, Meta(ge=0)]
Positive = Annotated[float, Meta(gt=0, le=1e12)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
TileBits = Literal[1, 2, 4, 8]
Precision = Literal["fp32", "bf16"]

MIN_HOLDER_COUNT = 3
ACTIVATION_CHUNK_ROWS = 32
MIN_RETAINED_STEPS = 64
MAX_RETAINED_STEPS = 1024


class RunConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Resolved settings. Fields without a default come from the preset that `model` names."""

    model: str
    stage_count: Annotated[int, Meta(ge=2, le=256)]
    seed: Index = 0

    # Model
    width: Count
    feed_forward_width: Count
    head_width: Count
    blocks_per_stage: Count
    sequence_length: Count
    vocabulary_size: Count = 256
    tile_rows: Count

    # Pipeline
    microbatch_size: Count  # sequences
    # create_config supplies the defaults of the next three. Those given here are for runs stored without them.
    activation_bits: Annotated[float, Meta(ge=3, le=8)]
    gradient_bits: Annotated[float, Meta(ge=2, le=8)] = 8.0
    # False selects the fixed-rate format, with activation_bits in both directions. It takes half the CPU time and 1.5
    # times the upload, so it suits only narrow models on compute-bound swarms; journal/entropy-coding.md.
    entropy_coding: bool = False
    max_staleness: Annotated[int, Meta(ge=1, le=16)] = 2
    successor_count: Annotated[int, Meta(ge=1, le=32)] = 6
    queue_factor: Positive = 4.0  # target ratio of a microbatch's queueing time to its service time
    # Microbatches in flight for each first-stage replica. A low limit trades goodput for smaller steps, which use
    # tokens better. Lower it when tokens are scarcer than time; journal/token-efficiency.md.
    max_window_size: Count = 512
    kept_activation_mib: Annotated[int, Meta(ge=0, le=1 << 20)] = 0  # of each replica; passes beyond it are recomputed

    # Local and outer optimizer. get_default_rates adjusts four of these defaults to stage_count.
    step_interval_s: Positive  # the minimum; the leader lengthens it to follow the microbatch round trip
    local_steps: Annotated[int, Meta(ge=1, le=64)] = 4
    local_learning_rate: Fraction  # of a step; each local update takes 1 / local_steps of it
    # nesterov and average save the orthogonalization, but end 0.6 nats or more behind; journal/optimizer.md.
    outer_optimizer: Literal["muon", "nesterov", "average"] = "muon"
    learning_rate: Positive
    embedding_rate_ratio: Positive = 4.0  # multiplies learning_rate
    head_rate_ratio: Positive = 2.0  # multiplies both learning rates, as does the next
    query_key_rate_ratio: Positive = 1.5
    residual_rate_ratio: Positive = 1.0  # the same for the attention output and down projections
    last_stage_rate_ratio: Positive = 2.0  # multiplies the local rate; earlier stages interpolate towards 1
    momentum: Annotated[float, Meta(ge=0, lt=1)] = 0.9
    gradient_weight: Fraction = 0.5  # share of the newest gradient in a muon step; the rest is momentum
    # Steps by which saved weights lead the optimizer's iterate. One run with gradient_weight=0.3 gained 0.02 nats;
    # with the default, which already anticipates delay, it costs 0.04. Try it with a low weight; journal/optimizer.md.
    lookahead: Annotated[float, Meta(ge=0, le=2)] = 0.0
    weight_decay: Annotated[float, Meta(ge=0, le=100)] = 1.5  # relative to unit-RMS updates
    warmup_steps: Index = 2
    total_steps: Index = 0  # the learning rate decays until this step; 0 keeps it constant
    total_seconds: Annotated[float, Meta(ge=0)] = 0.0  # the same by training time, since the step interval adapts
    decay_fraction: Annotated[float, Meta(gt=0, le=1)] = 0.5  # the final share of total_steps with a linear decay
    update_bits: TileBits = 4
    offset_bits: TileBits = 1
    contribution_bits: TileBits = 2
    published_bits: TileBits = 2

    # Storage and membership
    snapshot_steps: Count = 8
    state_backup_steps: Count = 16
    heartbeat_timeout_s: Annotated[float, Meta(ge=3, le=3600)] = 4.0
    rebalance_after_s: Annotated[float, Meta(ge=0)] = 20.0
    start_worker_count: Index = 0  # step 0 waits for this many workers, and for three hosts in each stage

    # Verification and credit
    audit_rate: Fraction = 0.02  # the floor
    probation_audit_rate: Fraction = 0.25
    screening: bool = True
    screen_interval_hops: Count = 32  # between random screens, besides one screen a replica at each cut
    probe_rate: Fraction = 0.002
    audit_deadline_s: Positive = 72 * 3600.0
    holding_steps: Count = 432

    def __post_init__(self) -> None:
        if self.width % self.head_width or self.head_width % 2:
            raise ValueError(f"head_width={self.head_width} must be even and divide width={self.width}")
        if self.width % 16 or self.feed_forward_width % 16:
            raise ValueError(f"width={self.width} and feed_forward_width={self.feed_forward_width} must divide by 16")
        if self.sequence_length % ACTIVATION_CHUNK_ROWS:
            raise ValueError(f"sequence_length={self.sequence_length} must be a multiple of {ACTIVATION_CHUNK_ROWS}")
        if not self.entropy_coding and self.activation_bits % 1:
            raise ValueError(f"activation_bits={self.activation_bits} must be an integer with entropy_coding=false")

    @property
    def microbatch_tokens(self) -> int:
        return self.microbatch_size * self.sequence_length

    @property
    def max_unsaved_updates(self) -> int:
        return (self.max_staleness + 2) * self.local_steps

    @property
    def revertible_step_count(self) -> int:
        """How many steps before its latest one a replica can rebuild for an audit."""
        return self.max_staleness + 3

    @property
    def referee_retained_steps(self) -> int:
        """Cover audit_deadline_s, unless steps are so short that this would fill the disk."""
        step_count = math.ceil(self.audit_deadline_s / self.step_interval_s)
        return max(step_count, MIN_RETAINED_STEPS) if step_count <= MAX_RETAINED_STEPS else MIN_RETAINED_STEPS


def get_default_bits(stage_count: int, entropy_coding: bool) -> dict[str, float]:
    """Quantization noise accumulates over the stage boundaries; see journal/entropy-coding.md."""
    bits = 5.0 if stage_count <= 6 else 6.0 if stage_count <= 12 else 7.0
    return {"activation_bits": bits - 0.5 if entropy_coding else bits, "gradient_bits": bits - 2}


def create_config(values: Mapping[str, Any]) -> RunConfig:
    """Merge values over the defaults of the preset values["model"], and validate the result."""
    model = values.get("model")
    if not isinstance(model, str) or model not in PRESETS:
        raise UserError(f"model={model!r} is not a preset; expected one of {', '.join(PRESETS)}")
    preset = {"entropy_coding": True, **PRESETS[model]}
    try:
        config = msgspec.convert({"activation_bits": 8, **preset, **values}, RunConfig)
        bits = get_default_bits(config.stage_count, config.entropy_coding)
        return msgspec.convert({**bits, **preset, **get_default_rates(model, config.stage_count), **values}, RunConfig)
    except msgspec.ValidationError as error:
        raise UserError(f"invalid run configuration: {error}") from error
