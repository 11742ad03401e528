"""The settings of the model's shape."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmpipe.config.types import Count, Index


class ModelConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    model: str
    stage_count: Annotated[int, Meta(ge=2, le=256)]
    seed: Index = 0
    width: Count
    feed_forward_width: Count
    head_width: Count
    blocks_per_stage: Count
    sequence_length: Count
    vocabulary_size: Count = 256
    tile_rows: Count

    def __post_init__(self) -> None:
        if self.width % self.head_width or self.head_width % 2:
            raise ValueError(f"head_width={self.head_width} must be even and divide width={self.width}")
        if self.width % 16 or self.feed_forward_width % 16:
            raise ValueError(f"width={self.width} and feed_forward_width={self.feed_forward_width} must divide by 16")
