"""Checks that this machine computes the bits that every other one does. Its audits would otherwise convict it."""

import functools
import math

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
from swarmpipe.model.layout import StageLayout, Tile, create_layout
from swarmpipe.model.operations import Operations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError

EXPECTED_DIGEST = "5877220771985533"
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
TILE_BITS = (0.5, 1, 2, 4, 8)  # every format that a run can select
EXPERT_VALUES = {"expert_count": 5, "active_expert_count": 2, "balance_weight": 0.05}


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
    results = [*_run_hop("int8"), *_run_hop("bf16"), *_run_hop("int8", **EXPERT_VALUES), *_run_tile_codecs()]
    results += [_sum_onto_zeros(bits, 16 * index) for bits in TILE_BITS for index in range(1, 33)]
    # The exact sum is just above a tie, so a multiply-add that rounds twice gives the lower neighbour.
    left, right = (np.array([[first, 1 + 2**-12]], np.float32) for first in (1, 2**-80))
    results.append(create_operations("fp32").multiply(left, right.T).tobytes())
    return blake3(b"".join(results)).hexdigest(8)


def create_test_values(*shape: int) -> Floats:
    integers = np.frombuffer(blake3(b"self-test").digest(2 * int(np.prod(shape))), "<i2")
    values: Floats = integers / np.float32(77_777)
    return values.reshape(shape)


def compute_hop_digests(layout: StageLayout, operations: Operations) -> dict[str, bytes]:
    """Return by name the hashes of the results of one hop, in the run's shapes and sequence chunks."""
    config, executor = layout.config, StageExecutor(layout, operations.arithmetic, operations=operations)
    model, chunk_count = config.model, config.pipeline.sequence_chunk_count
    shape = config.pipeline.microbatch_size, model.sequence_length, model.width
    noise = create_test_values(max(math.prod(shape), *(tile.size for tile in layout.tiles)) + len(layout.tiles))

    def read_tile(tile: Tile) -> Floats:
        return noise[tile.index :][: tile.size] * np.float32(4 / math.sqrt(tile.column_count))

    values, sums = noise[: math.prod(shape)].reshape(shape).copy(), operations.create_sums(layout.parameter_count)
    values[:, 1::8] *= np.float32(1e-38)  # A flush of subnormals would change the results.
    tokens = np.arange(math.prod(shape[:2])).reshape(shape[:2]) ** 2 % model.vocabulary_size
    executor.load_tiles(read_tile)
    stage_pass = executor.start_pass(model.sequence_length, keeps_traces=True)
    chunks = list(zip(np.split(values, chunk_count, 1), np.split(tokens, chunk_count, 1), strict=True))
    hashes = {name: blake3() for name in ("output", "input gradient", "weight gradient")}
    for rows, indices in chunks:
        if layout.is_last:
            stage_pass.forward_loss(rows, indices)
        outputs = (
            stage_pass.get_token_losses()
            if layout.is_last
            else stage_pass.forward(indices if layout.is_first else rows)
        )
        hashes["output"].update(outputs.tobytes())
    for rows, _ in chunks:
        if (gradient := stage_pass.backward(None if layout.is_last else rows)) is not None:
            hashes["input gradient"].update(gradient.tobytes())
    for add_slice in stage_pass.list_gradient_slices(sums):
        add_slice()
    for tile in layout.tiles:
        hashes["weight gradient"].update(np.asarray(sums[tile.start : tile.stop]).tobytes())
    return {name: item.digest() for name, item in hashes.items()}


def _run_hop(precision: Precision, **values: float) -> list[bytes]:
    config = create_config(RUN_VALUES | values)
    layout, shape = create_layout(config, 1), (1, config.model.sequence_length, config.model.width)
    executor, sums = StageExecutor(layout, precision), np.zeros(layout.parameter_count, get_sum_type(precision))
    executor.load_weights(create_test_values(layout.parameter_count))
    chunks = encode_tensor(config, create_test_values(*shape).cumsum(1), is_gradient=False)
    inputs, targets = decode_tensor(config, chunks).reshape(shape), np.arange(shape[1]) % config.model.vocabulary_size
    gradient, loss = executor.backward_loss(inputs, targets[None], sums)
    GradientScaler().scale_segment(gradient)
    chunks += encode_tensor(config, add_noise_gradient(config, gradient, inputs), is_gradient=True)
    return [*chunks, inputs.tobytes(), gradient.tobytes(), sums.tobytes(), loss.hex().encode()]


def _sum_onto_zeros(bits: float, column_count: int) -> bytes:
    """column_count decides which columns the vector loop of a build takes, and which its scalar loop."""
    values = create_test_values(3, column_count)
    base = values * np.array([[0], [0], [1e-40]], np.float32)  # zeros of both signs, and subnormals
    payload = encode_tile(values[::-1] * np.array([[1], [0], [1]], np.float32), bits)
    return sum_tiles((3, column_count), base, [Term(payload, -0.3, 0.99)], bits).tobytes()


def _run_tile_codecs() -> list[bytes]:
    values, results = create_test_values(3, 272), []
    for bits in TILE_BITS:
        payload = encode_tile(values, bits)
        sums = sum_tiles((3, 272), values, [Term(payload, -0.3, 0.99), Term(payload, 0.7)], bits)
        results += [payload, sums.tobytes(), decode_tile(payload, 3, 272, bits).tobytes()]
    gram = create_test_values(24, 24) / np.float32(20) + np.eye(24, dtype=np.float32)
    factor, components = decode_factor(encode_factor(gram), 24), encode_components(values, 2)
    arrays = [invert_factor(factor), find_principal_axes(factor), decode_components(components, 3, 272, 2)]
    return [*results, components, *(array.tobytes() for array in arrays)]
