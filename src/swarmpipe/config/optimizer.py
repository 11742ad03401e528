"""The settings of the local and the outer optimizer."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmpipe.config.types import Fraction, Index, Positive, TileBits

LENGTH_KEYS = ("total_tokens", "total_steps", "total_seconds")  # 0 sets no limit


class OptimizerConfig(msgspec.Struct, frozen=True, kw_only=True):
    """The preset and compute_default_rates supply the keys that have no default here."""

    step_interval_s: Positive  # the minimum; the leader lengthens it to follow the microbatch round trip
    local_steps: Annotated[int, Meta(ge=1, le=64)] = 4
    local_learning_rate: Fraction  # of a step; each local update takes 1 / local_steps of it
    learning_rate: Positive
    embedding_rate_ratio: Positive  # multiplies learning_rate
    head_rate_ratio: Positive = 2.5  # multiplies both learning rates, as does the next
    query_key_rate_ratio: Positive = 1.5
    residual_rate_ratio: Positive  # the same for the attention output and down projections
    depth_rate_ratio: Positive  # the outer rate of the last stage's blocks over that of the first stage's
    momentum: Annotated[float, Meta(ge=0, lt=1)] = 0.85
    gradient_weight: Fraction = 0.4  # share of the newest gradient in a muon step; the rest is momentum
    weight_decay: Annotated[float, Meta(ge=0, le=100)]  # relative to unit-RMS updates
    warmup_steps: Index = 0  # Every new optimizer state also has a warm-up of its own.
    # The learning rate decays until this many tokens are saved, which ends the run. TOML reads 395e9 as a float.
    total_tokens: Annotated[float, Meta(ge=0, le=1e18)] = 0.0
    total_steps: Index = 0  # the same by steps
    total_seconds: Annotated[float, Meta(ge=0)] = 0.0  # the same by training time, since the step interval adapts
    decay_fraction: Annotated[float, Meta(gt=0, le=1)] = 0.7  # the final share of the length with a linear decay
    decay_start_step: Index = 0  # the last step at the full rate; unless it is 0, it replaces decay_fraction
    pause_on_divergence: bool = True  # False only for experiments that must continue with a ruined model
    update_bits: TileBits = 4
    offset_bits: TileBits = 1
    contribution_bits: TileBits = 4
    # Contributions of fewer than 4 bits need this. It adds 4 * tile_rows / width bits a parameter, so turn it on
    # only for tiles that are narrow bands; journal/contribution-coding.md.
    whiten_contributions: bool = False
    published_bits: int | float = 2  # an integer keeps its encoding in the log
    published_vocabulary_bits: TileBits | None = None  # of the embedding and the head; None selects published_bits

    def __post_init__(self) -> None:
        if self.published_bits not in (0.5, 1, 2, 4, 8):
            raise ValueError(f"published_bits={self.published_bits} must be 0.5, 1, 2, 4 or 8")
        if self.decay_start_step and self.decay_start_step >= self.total_steps:
            raise ValueError(
                f"decay_start_step={self.decay_start_step} must be below total_steps={self.total_steps}; "
                "a length in tokens or seconds uses decay_fraction instead"
            )
