"""The run configuration, which every node of a run shares."""

import functools
from collections.abc import Mapping
from typing import Any, Final

import msgspec

from swarmpipe.config.membership import MembershipConfig
from swarmpipe.config.model import ModelConfig
from swarmpipe.config.optimizer import OptimizerConfig
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS, MAX_CONTEXT_ROWS, PipelineConfig
from swarmpipe.config.verification import VerificationConfig

SECTION_TYPES = (ModelConfig, PipelineConfig, OptimizerConfig, MembershipConfig, VerificationConfig)
RUN_KEYS = tuple(key for section_type in SECTION_TYPES for key in section_type.__struct_encode_fields__)
MIN_RETAINED_STEPS = 64
MAX_RETAINED_STEPS = 2048


class RunConfig:
    """Immutable, resolved settings: one section for each component, and the values that follow from several sections.

    Files, messages and the log hold one flat table of run keys, from which each section takes its own. Unknown keys
    are ignored, so that a later release can add some; min_wire_version guards those that matter.
    """

    def __init__(self, values: Mapping[str, Any]) -> None:
        """Raises msgspec.ValidationError."""
        self.model: Final = msgspec.convert(values, ModelConfig)
        self.pipeline: Final = msgspec.convert(values, PipelineConfig)
        self.optimizer: Final = msgspec.convert(values, OptimizerConfig)
        self.membership: Final = msgspec.convert(values, MembershipConfig)
        self.verification: Final = msgspec.convert(values, VerificationConfig)
        sections = (self.model, self.pipeline, self.optimizer, self.membership, self.verification)
        self._values = tuple(value for section in sections for value in msgspec.structs.astuple(section))
        if self.model.sequence_length % ACTIVATION_CHUNK_ROWS:
            raise msgspec.ValidationError(
                f"sequence_length={self.model.sequence_length} must be a multiple of {ACTIVATION_CHUNK_ROWS}"
            )
        if self.model.sequence_length % (self.pipeline.sequence_chunk_count * ACTIVATION_CHUNK_ROWS):
            raise msgspec.ValidationError(
                f"sequence_chunk_count={self.pipeline.sequence_chunk_count} must divide "
                f"sequence_length={self.model.sequence_length} into multiples of {ACTIVATION_CHUNK_ROWS}"
            )

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RunConfig) and self._values == other._values

    def __hash__(self) -> int:
        return hash(self._values)

    def __repr__(self) -> str:
        return f"RunConfig({self.get_values()})"

    def get_values(self) -> dict[str, Any]:
        """Return the value of each run key."""
        return dict(zip(RUN_KEYS, self._values, strict=True))

    def replace_values(self, **values: Any) -> "RunConfig":
        if unknown_keys := values.keys() - RUN_KEYS:
            raise msgspec.ValidationError(f"{sorted(unknown_keys)} are not run keys")
        return RunConfig(self.get_values() | values)

    @property
    def microbatch_tokens(self) -> int:
        return self.pipeline.microbatch_size * self.model.sequence_length

    @functools.cached_property
    def context_rows(self) -> int:
        """Rows that are encoded together. It divides a sequence chunk."""
        length = self.model.sequence_length // self.pipeline.sequence_chunk_count
        candidates = range(ACTIVATION_CHUNK_ROWS, MAX_CONTEXT_ROWS + 1, ACTIVATION_CHUNK_ROWS)
        return max(count for count in candidates if length % count == 0)

    @property
    def max_unsaved_updates(self) -> int:
        return (self.pipeline.max_staleness + 2) * self.optimizer.local_steps

    @property
    def revertible_step_count(self) -> int:
        """How many steps before its latest one a replica can rebuild for an audit."""
        return self.pipeline.max_staleness + 3

    @property
    def retained_step_count(self) -> int:
        """How many steps before the latest the store keeps: holding_steps, unless so many would fill the disk."""
        step_count = self.verification.holding_steps
        default = max(step_count, MIN_RETAINED_STEPS) if step_count <= MAX_RETAINED_STEPS else MIN_RETAINED_STEPS
        return self.membership.retained_steps or default
