"""A microbatch's tensor as sequence_chunk_count segments: equal ranges of the positions of all its sequences.

The code says segment for a sequence chunk, since a chunk is one encoded block of ACTIVATION_CHUNK_ROWS rows.
"""

from collections.abc import Sequence
from typing import TypeVar

import numpy as np

from swarmpipe.compression.activations import decode_tensor, normalize_gradient
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.runtime.arrays import Floats, Payload

T = TypeVar("T")

MAX_SEGMENT_RMS = 4.0  # of a scaled gradient, which bounds the weight of a false one


def get_positions(config: RunConfig, index: int) -> slice:
    length = config.model.sequence_length // config.pipeline.sequence_chunk_count
    return slice(index * length, (index + 1) * length)


def get_segment(config: RunConfig, chunks: Sequence[T], index: int) -> list[T]:
    """Return the chunks of one segment of a whole tensor."""
    if config.pipeline.sequence_chunk_count == 1:
        return list(chunks)
    positions = get_positions(config, index)
    return [
        chunks[(sequence_index * config.model.sequence_length + position) // ACTIVATION_CHUNK_ROWS]
        for sequence_index in range(config.pipeline.microbatch_size)
        for position in range(positions.start, positions.stop, ACTIVATION_CHUNK_ROWS)
    ]


def decode_segment(config: RunConfig, chunks: Sequence[Payload]) -> Floats:
    """Return [sequences, positions, width]. Raises ProtocolError if a chunk is malformed."""
    return decode_tensor(config, chunks).reshape(config.pipeline.microbatch_size, -1, config.model.width)


def join_segments(config: RunConfig, segments: Sequence[Sequence[T]]) -> list[T]:
    """Return the chunks of the whole tensor. The segments are in the order of their positions."""
    count = len(segments[0]) // config.pipeline.microbatch_size
    return [
        chunk
        for start in range(0, len(segments[0]), count)
        for segment in segments
        for chunk in segment[start : start + count]
    ]


class GradientScaler:
    """Scales the segments of one gradient, last positions first, by the factor that gives the first one unit RMS."""

    def __init__(self) -> None:
        self._reference_rms = 0.0

    def scale_segment(self, segment: Floats) -> None:
        rms = normalize_gradient(segment)
        if self._reference_rms:
            segment *= np.float32(min(MAX_SEGMENT_RMS, rms / self._reference_rms))
        self._reference_rms = self._reference_rms or rms
