"""The bits of a pass depend on neither the instruction set, the thread count nor the sequence chunks."""

import itertools
import tracemalloc

import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.config.defaults import create_config
from swarmpipe.model import threads
from swarmpipe.model.layout import get_deferred_size, get_trace_size
from swarmpipe.model.rotary import create_rotary_table
from swarmpipe.optimization.local import encode_local_update
from tests.model.stages import NEW_BLOCK, create_stage, list_builds

CONFIG = create_config({"model": "tiny", "stage_count": 3, "vocabulary_size": 301, "microbatch_size": 3, **NEW_BLOCK})
TOKENS = np.arange(3 * 97).reshape(3, 97) ** 2 % 301
# These define the arithmetics. Stored evidence depends on them, so a change needs a new name in config/types.py.
EXPECTED_DIGESTS = {"fp32": "189d1854c6d2d68b", "bf16": "c86c3f5bef8a6f2b", "int8": "c135e1424fdefb74"}


def run_whole_passes(stages, accumulators):
    inputs = [TOKENS[:, :-1]]
    for stage in stages[:-1]:
        inputs.append(stage.forward(inputs[-1]))
    gradient, loss = stages[2].backward_loss(inputs[2], TOKENS[:, 1:], accumulators[2])
    gradient = stages[1].backward(inputs[1], gradient, accumulators[1])
    stages[0].backward(inputs[0], gradient, accumulators[0])
    return inputs[2], gradient, np.float64(loss)


def run_chunked_passes(stages, accumulators, bounds):
    """Stage 0 keeps its traces, and stage 1 recomputes them."""
    chunks = [slice(*pair) for pair in itertools.pairwise(bounds)]
    first, recomputed, last = passes = [stage.start_pass(bounds[-1], keeps_traces=True) for stage in stages]
    middle, outputs, gradients = stages[1].start_pass(bounds[-1], keeps_traces=False), [], []
    for chunk in chunks:
        inputs = first.forward(TOKENS[:, chunk])
        outputs.append(middle.forward(inputs))
        recomputed.recompute(inputs)
        last.forward_loss(outputs[-1], TOKENS[:, 1:][:, chunk])
    for _ in chunks:
        gradients.insert(0, recomputed.backward(last.backward(None)))
        assert first.backward(gradients[0]) is None
    for stage_pass, accumulator in zip(passes, accumulators, strict=True):
        for add_slice in stage_pass.list_gradient_slices(accumulator):
            add_slice()
    return np.hstack(outputs), np.hstack(gradients), np.float64(last.get_loss())


def compute_results(backend, precision, thread_count=1, bounds=None):
    """Return the tensors of two hops through three stages, and the accumulators."""
    stages, weights = zip(*(create_stage(CONFIG, i, backend, precision, thread_count) for i in range(3)), strict=True)
    accumulators = list(map(np.zeros_like, weights))
    for _ in range(2):
        results = run_chunked_passes(stages, accumulators, bounds) if bounds else run_whole_passes(stages, accumulators)
    updates = [
        b"".join(encode_local_update(stage.layout, sums)) for stage, sums in zip(stages, accumulators, strict=True)
    ]
    return [*results, *accumulators], updates


def compute_digest(*arguments):
    arrays, updates = compute_results(*arguments)
    return blake3(b"".join([*(array.tobytes() for array in arrays), *updates])).hexdigest(8)


@pytest.mark.parametrize(
    ("build", "precision"), [(build, precision) for precision in EXPECTED_DIGESTS for build in list_builds(precision)]
)
def test_every_build_gives_the_defined_bits(build, precision):
    assert compute_digest(build, precision) == EXPECTED_DIGESTS[precision]


@pytest.mark.parametrize("precision", EXPECTED_DIGESTS)
@pytest.mark.parametrize("bounds", [None, (0, 96), (0, 32, 64, 96), (0, 64, 96)])
@pytest.mark.parametrize("thread_count", [1, 3])
def test_threads_and_chunks_change_no_bit(monkeypatch, precision, bounds, thread_count):
    monkeypatch.setattr(threads, "MIN_TASK_WORK", 1)
    assert compute_digest(list_builds(precision)[0], precision, thread_count, bounds) == EXPECTED_DIGESTS[precision]


@pytest.mark.parametrize("precision", EXPECTED_DIGESTS)
@pytest.mark.parametrize("token_count", [1, 41, 55])
def test_builds_agree_on_partial_blocks_of_tokens(precision, token_count):
    values = np.random.default_rng(0).standard_normal((1, token_count, CONFIG.model.width), np.float32)
    results = set()
    for build in list_builds(precision):
        stage, weights = create_stage(CONFIG, 2, build, precision)
        gradient, loss = stage.backward_loss(values, TOKENS[:1, :token_count], weights)
        results.add((gradient.tobytes(), loss, weights.tobytes()))
    assert len(results) == 1


@pytest.mark.parametrize("precision", EXPECTED_DIGESTS)
def test_deferred_gradient_is_independent_of_later_weights_and_frees_its_memory(precision):
    stage, weights = create_stage(CONFIG.replace_values(arithmetic=precision), 1, precision=precision)
    values = np.random.default_rng(0).standard_normal((3, 128, CONFIG.model.width), np.float32)
    expected, actual = np.zeros_like(weights), np.zeros_like(weights)
    stage.backward(values, values, expected)
    tracemalloc.start()
    stage_pass = stage.start_pass(128, keeps_traces=True)
    stage_pass.recompute(values.copy())
    trace_size = tracemalloc.get_traced_memory()[0]
    stage_pass.backward(values.copy())
    deferred_size = tracemalloc.get_traced_memory()[0]
    stage.load_weights(-weights)
    slices = stage_pass.list_gradient_slices(actual)
    for add_slice in slices:
        add_slice()
    final_size = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    np.testing.assert_array_equal(actual, expected)
    assert trace_size == pytest.approx(get_trace_size(stage.layout), rel=0.03)
    assert deferred_size == pytest.approx(get_deferred_size(stage.layout), rel=0.12)
    assert final_size < 0.05 * deferred_size


def test_calls_out_of_order_are_rejected():
    stage, weights = create_stage(CONFIG, 0)
    stage_pass = stage.start_pass(96, keeps_traces=True)
    outputs = stage_pass.forward(TOKENS[:, :32])
    with pytest.raises(ValueError, match="token_count=96"):
        stage_pass.backward(outputs)
    with pytest.raises(ValueError, match="token 32"):
        stage_pass.forward(TOKENS[:, 32:40])
    with pytest.raises(ValueError, match="await backward"):
        stage_pass.list_gradient_slices(weights)


def test_rotary_table_matches_the_library_functions():
    angles = np.outer(np.arange(8192), 500_000.0 ** (-np.arange(64) / 64))
    expected = np.hstack([np.cos(angles), np.sin(angles)])
    np.testing.assert_allclose(create_rotary_table(8192, 128, 500_000.0), expected, rtol=0, atol=1e-11)
