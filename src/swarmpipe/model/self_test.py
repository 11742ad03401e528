"""Checks that this machine computes the bits that every other one does. Its audits would otherwise convict it."""

import functools

import numpy as np
from blake3 import blake3

from swarmpipe.compression.activations import decode_tensor, encode_tensor
from swarmpipe.compression.components import decode_components, encode_components
from swarmpipe.compression.factors import decode_factor, encode_factor, find_principal_axes, invert_factor
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.segments import GradientScaler
from swarmpipe.compression.tiles import Term, decode_tile, encode_tile, sum_tiles
from swarmpipe.config.defaults import create_config
from swarmpipe.config.types import Precision
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError

EXPECTED_DIGEST = "4f601bce4b4371cf"
RUN_VALUES = {
    "model": "tiny",
    "stage_count": 2,
    "width": 48,
    "head_width": 16,
    "feed_forward_width": 80,
    "vocabulary_size": 50,
    "sequence_length": 64,
    "microbatch_size": 1,
    "query_key_norm": True,
    "norm_gains": True,
    "activation_bits": 5.5,
    "gradient_bits": 4.5,
    "noise_gradient_gain": 1,
}


@functools.cache
def verify_kernels() -> None:
    """Exclude builds, fastest first, until one gives the defined bits. Raises UserError if none does."""
    digests = {}
    for name in list_instruction_sets():
        if (digest := compute_digest()) == EXPECTED_DIGEST:
            return
        digests[name] = digest
        SETTINGS.excluded_instruction_sets += (name,)
    raise UserError(
        f"the kernels' self-test gives {digests=}; expected {EXPECTED_DIGEST}. Audits would reject this machine's "
        "work, so install a released wheel, and check the hardware if that fails too"
    )


def compute_digest() -> str:
    """Return a hash of the results of every kernel of the selected build."""
    results = [*_run_hop("int8"), *_run_hop("bf16"), *_run_tile_codecs()]
    # The exact sum is just above a tie, so a multiply-add that rounds twice gives the lower neighbour.
    left, right = (np.array([[first, 1 + 2**-12]], np.float32) for first in (1, 2**-80))
    results.append(create_operations("fp32", "cpu").multiply(left, right.T).tobytes())
    return blake3(b"".join(results)).hexdigest(8)


def _create_values(*shape: int) -> Floats:
    integers = np.frombuffer(blake3(b"self-test").digest(2 * int(np.prod(shape))), "<i2")
    values: Floats = integers / np.float32(77_777)
    return values.reshape(shape)


def _run_hop(precision: Precision) -> list[bytes]:
    config = create_config(RUN_VALUES)
    layout, shape = create_layout(config, 1), (1, config.model.sequence_length, config.model.width)
    executor, sums = StageExecutor(layout, precision), np.zeros(layout.parameter_count, get_sum_type(precision))
    executor.load_weights(_create_values(layout.parameter_count))
    chunks = encode_tensor(config, _create_values(*shape).cumsum(1), is_gradient=False)
    inputs, targets = decode_tensor(config, chunks).reshape(shape), np.arange(shape[1]) % config.model.vocabulary_size
    gradient, loss = executor.backward_loss(inputs, targets[None], sums)
    GradientScaler().scale_segment(gradient)
    chunks += encode_tensor(config, add_noise_gradient(config, gradient, inputs), is_gradient=True)
    return [*chunks, inputs.tobytes(), gradient.tobytes(), sums.tobytes(), loss.hex().encode()]


def _run_tile_codecs() -> list[bytes]:
    values, results = _create_values(3, 272), []
    for bits in (0.5, 1, 2, 4, 8):
        payload = encode_tile(values, bits)
        sums = sum_tiles((3, 272), values, [Term(payload, -0.3, 0.99), Term(payload, 0.7)], bits)
        results += [payload, sums.tobytes(), decode_tile(payload, 3, 272, bits).tobytes()]
    gram = _create_values(24, 24) / np.float32(20) + np.eye(24, dtype=np.float32)
    factor, components = decode_factor(encode_factor(gram), 24), encode_components(values, 2)
    arrays = [invert_factor(factor), find_principal_axes(factor), decode_components(components, 3, 272, 2)]
    return [*results, components, *(array.tobytes() for array in arrays)]
