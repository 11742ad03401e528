"""Seeded noise in each received gradient, so that no sender can make a backward pass trivial or repeat its result."""

import math
import struct

import numpy as np
from blake3 import blake3

from swarmpipe.config.run import RunConfig
from swarmpipe.runtime.arrays import Floats

CODE_RMS = math.sqrt((128 * 128 - 1) / 3)  # of the odd integers from -127 to 127


def add_gradient_dither(
    config: RunConfig, segment: Floats, batch_id: int, stage_index: int, segment_index: int
) -> None:
    """Add uniform noise with an RMS of gradient_dither to a scaled segment, in place and bit-identically on any CPU."""
    if config.pipeline.gradient_dither:
        seed = b"gradient dither" + struct.pack("<3Q", batch_id, stage_index, segment_index)
        codes = np.frombuffer(blake3(seed).digest(segment.size), np.int8) | np.int8(1)
        segment += np.multiply(
            codes.reshape(segment.shape), config.pipeline.gradient_dither / CODE_RMS, dtype=np.float32
        )
