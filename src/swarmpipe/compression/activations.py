"""The tensors that cross a stage boundary: activations and their gradients.

A tensor is a list of chunks of ACTIVATION_CHUNK_ROWS rows. A part of it can be decoded if it starts at a multiple of
count_context_chunks. variable_rate.py describes their format.
"""

import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.compression import variable_rate
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats, Payload

MAX_EXTRA_BITS = 3  # a value, beyond the nominal size; after the rotation, honest tensors need under 1
MESSAGE_OVERHEAD_BYTES = 2 << 20  # receipts, permits and tokens


def get_nominal_size(config: RunConfig, *, is_gradient: bool) -> int:
    """Return the bytes of one microbatch of incompressible values. Real tensors take 5-25% less."""
    return variable_rate.estimate_size(config.microbatch_tokens, config.model.width, _get_bits(config, is_gradient))


def get_max_tensor_size(config: RunConfig, *, is_gradient: bool) -> int:
    """Return the bytes of the largest microbatch that a receiver accepts."""
    extra_size = config.microbatch_tokens * config.model.width * MAX_EXTRA_BITS // 8
    return get_nominal_size(config, is_gradient=is_gradient) + extra_size


def get_max_repair_size(config: RunConfig) -> int:
    """Return the bytes of the pipeline's largest message, a Repair, which holds a whole activation and its gradient."""
    return MESSAGE_OVERHEAD_BYTES + sum(get_max_tensor_size(config, is_gradient=value) for value in (False, True))


def count_context_chunks(config: RunConfig) -> int:
    """Return the size of the groups in which a chunk depends on those before it."""
    return max(1, config.context_rows // ACTIVATION_CHUNK_ROWS)


def encode_tensor(config: RunConfig, values: Floats, *, is_gradient: bool) -> list[bytes]:
    """Encode values[..., width]. Raises FloatingPointError if a value is non-finite or of the order of 2**40."""
    return variable_rate.encode_rows(
        _flatten_rows(values), _get_bits(config, is_gradient), is_gradient, config.context_rows
    )


def decode_tensor(config: RunConfig, chunks: Sequence[Payload], width: int | None = None) -> Floats:
    """Return [row_count, width], by default that of the model. Raises ProtocolError if a chunk is malformed."""
    return variable_rate.decode_rows(chunks, width or config.model.width, config.context_rows)


def normalize_gradient(gradient: Floats) -> float:
    """Scale a finite, contiguous gradient to unit RMS in place, and return its former RMS. Zero stays zero."""
    get_kernels().normalize_gradient(gradient.reshape(-1, gradient.shape[-1]), factors := np.empty(2, np.float32))
    return math.prod(factors.tolist(), start=1.0)


def _get_bits(config: RunConfig, is_gradient: bool) -> float:
    return config.pipeline.gradient_bits if is_gradient else config.pipeline.activation_bits


def _flatten_rows(values: Floats) -> Floats:
    return np.ascontiguousarray(values, np.float32).reshape(-1, values.shape[-1])
