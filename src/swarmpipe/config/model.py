"""The settings of the model's shape and arithmetic."""

from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from swarmpipe.config.types import Arithmetic, Count, Index, Positive


def replace_inexact(values: Mapping[str, Any]) -> dict[str, Any]:
    """Convert stored run keys. Up to 0.5.0, a run could leave the arithmetic to its workers, whose CPUs took bf16."""
    return {**values, "arithmetic": "bf16"} if values.get("arithmetic") == "inexact" else dict(values)


class ModelConfig(msgspec.Struct, frozen=True, kw_only=True):
    preset: str = msgspec.field(name="model")
    stage_count: Annotated[int, Meta(ge=2, le=256)]
    seed: Index = 0
    initial_weights: str | None = None  # a Hugging Face directory or Hub name
    initial_weights_roots: tuple[str, ...] = ()  # of step 0, by stage, in hexadecimal; set when the run is created
    initial_weights_metadata: str = ""  # JSON of what an export keeps from that model; set at the same time
    initial_embedding_rms: Positive = 0.4
    initial_input_scale: Positive = 0.65  # of the value, gate and up projections; 1 is an RMS of (3 * columns) ** -0.5
    initial_residual_scale: Positive = 0.3  # the same for the attention output and down projections
    initial_head_scale: Positive = 1.0
    width: Count
    feed_forward_width: Count
    expert_count: Annotated[int, Meta(ge=0, le=1024)] = 0  # They divide feed_forward_width equally; 0 is a dense model.
    active_expert_count: Index = 0  # of each token
    normalize_routing: bool | None = None  # None: true, except for one active expert, whose router would not learn
    expert_output_scale: Positive | None = None  # None: such that a uniform router gives each active expert the scale 1
    balance_weight: Annotated[float, Meta(ge=0, le=10)] = 0.01  # native/experts.h defines it
    head_width: Count
    head_count: Count | None = None  # of the queries; None: width / head_width
    key_value_head_count: Count | None = None  # None: one for each query head
    query_key_norm: bool = False  # RMSNorm of each query and key head, with learned gains
    norm_gains: bool = False  # whether the other RMSNorm gains are learned, or fixed at 1
    norm_epsilon: Annotated[float, Meta(ge=1e-12, le=1)] = 1e-5
    rope_theta: Positive = 10_000.0
    blocks_per_stage: Count
    end_stage_blocks: Count | None = None  # None: blocks_per_stage, less the size of the vocabulary matrix in blocks
    block_count: Count | None = None  # of the whole model; it replaces blocks_per_stage and need not divide evenly
    sequence_length: Count
    vocabulary_size: Count = 256
    tile_rows: Count
    arithmetic: Arithmetic = "bf16"

    def __post_init__(self) -> None:
        if self.query_width % self.head_width or self.head_width % 2:
            raise ValueError(f"head_width={self.head_width} must be even and divide width={self.width}")
        if self.width % 16 or self.feed_forward_width % 16:
            raise ValueError(f"width={self.width} and feed_forward_width={self.feed_forward_width} must divide by 16")
        if self.query_width % 16:
            raise ValueError(f"head_count={self.head_count} times head_width={self.head_width} must divide by 16")
        if self.query_width % self.key_value_width:
            head_count = self.query_width // self.head_width
            raise ValueError(f"key_value_head_count={self.key_value_head_count} must divide the {head_count} heads")
        if self.query_key_norm and self.head_width % 16:
            raise ValueError(f"head_width={self.head_width} must divide by 16 with query_key_norm=true")
        if self.block_count is not None and self.block_count < self.stage_count:
            raise ValueError(f"block_count={self.block_count} must be at least stage_count={self.stage_count}")
        if self.expert_count or self.active_expert_count:
            self._validate_experts()

    def _validate_experts(self) -> None:
        if not 1 <= self.active_expert_count <= self.expert_count:
            raise ValueError(
                f"active_expert_count={self.active_expert_count} must be from 1 to expert_count={self.expert_count}"
            )
        if self.feed_forward_width % self.expert_count:
            raise ValueError(
                f"expert_count={self.expert_count} must divide feed_forward_width={self.feed_forward_width}"
            )
        if not self.query_key_norm:
            raise ValueError(f"expert_count={self.expert_count} needs query_key_norm=true, to export as Qwen3Moe")

    @property
    def expert_width(self) -> int:
        return self.feed_forward_width // max(1, self.expert_count)

    @property
    def active_width(self) -> int:
        """The part of feed_forward_width that one token uses."""
        return self.expert_width * max(1, self.active_expert_count)

    @property
    def is_routing_normalized(self) -> bool:
        """Whether the router's softmax covers only a token's active experts."""
        return self.active_expert_count > 1 if self.normalize_routing is None else self.normalize_routing

    @property
    def routing_scale(self) -> float:
        """Multiplies the router's softmax. An export multiplies the down projections instead."""
        return self.expert_output_scale or (
            self.active_expert_count if self.is_routing_normalized else self.expert_count
        )

    @property
    def query_width(self) -> int:
        """The outputs of the query projection, and the inputs of the attention output projection."""
        return self.width if self.head_count is None else self.head_count * self.head_width

    @property
    def key_value_width(self) -> int:
        """The columns of the key projection, and of the value projection."""
        return self.query_width if self.key_value_head_count is None else self.key_value_head_count * self.head_width
