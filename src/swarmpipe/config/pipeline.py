"""The settings of microbatches and their tensors."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmpipe.config.types import Count, Positive

ACTIVATION_CHUNK_ROWS = 32
MAX_CONTEXT_ROWS = 512  # as in native/tensor_format.h
MAX_STALENESS = 16


class PipelineConfig(msgspec.Struct, frozen=True, kw_only=True):
    microbatch_size: Count  # sequences
    activation_bits: Annotated[float, Meta(ge=3, le=8)]
    gradient_bits: Annotated[float, Meta(ge=2, le=8)] = 8.0
    # Scales the gradient through the activations' noise level, which saves about one bit. 0 omits that gradient.
    noise_gradient_gain: Annotated[float, Meta(ge=0, le=4)] = 0.0
    # The RMS of the noise that a replica adds to a received gradient of unit RMS. With 0, zeros make a paid hop cheap.
    gradient_dither: Annotated[float, Meta(ge=0, le=1 / 16)] = 0.0  # create_config sets GRADIENT_DITHER
    max_staleness: Annotated[int, Meta(ge=1, le=MAX_STALENESS)] = 2
    successor_count: Annotated[int, Meta(ge=1, le=32)] = 6
    # The window allows this ratio of a microbatch's queueing time to its service time. None selects 2, or 1 for
    # passes in chunks, whose jobs and waits are shorter; journal/window.md.
    queue_factor: Positive | None = None
    # Queues shrink once a step has this many tokens. None derives it from the tokens trained so far.
    critical_batch_tokens: Count | None = None
    # Microbatches in flight for each first-stage replica. A low limit trades goodput for smaller steps, which use
    # tokens better. Lower it when tokens are scarcer than time; journal/token-efficiency.md.
    max_window_size: Count = 512
    kept_activation_mib: Annotated[int, Meta(ge=0, le=1 << 20)] = 0  # of each replica; passes beyond it are recomputed
    # The next two shorten the round trip where a pass takes much longer than a link's delay. Elsewhere they only add
    # jobs and messages, so only the 20b preset sets them; journal/round-trip.md.
    sequence_chunk_count: Annotated[int, Meta(ge=1, le=64)] = 1  # parts of a sequence that follow each other on a path
    weight_gradient_slice_count: Annotated[int, Meta(ge=0, le=64)] = 0  # jobs in idle time; 0 does not defer it
    max_open_pass_count: Annotated[int, Meta(ge=1, le=64)] = 2  # recomputed passes and deferred gradients in memory

    @property
    def has_long_passes(self) -> bool:
        return self.sequence_chunk_count > 1 or self.weight_gradient_slice_count > 1

    @property
    def holds_passes(self) -> bool:
        """Whether a backward pass occupies memory between jobs."""
        return self.has_long_passes or self.weight_gradient_slice_count > 0
