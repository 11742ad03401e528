"""A recorded pass has the bits of the pass that it was recorded from."""

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.recorded_pass import RecordedPass
from swarmpipe.model.stage import StageExecutor

SHAPES = [
    {"microbatch_size": 1},
    {"microbatch_size": 3, "blocks_per_stage": 3, "norm_gains": True, "query_key_norm": True, "sequence_length": 32},
]


def create_executor(stage_index, precision="bf16", **values):
    config = create_config({"model": "tiny", "stage_count": 3, "vocabulary_size": 272, **values})
    return StageExecutor(
        create_layout(config, stage_index), precision, operations=NativeOperations(precision, "portable")
    )


def run_interleaved_passes(executor, start_pass):
    """Return every result of two open passes, whose weights change between their forward and backward parts."""
    layout, config, generator = executor.layout, executor.layout.config, np.random.default_rng(0)
    shape = config.pipeline.microbatch_size, config.model.sequence_length, config.model.width
    passes, accumulator, results = [start_pass(), start_pass()], np.zeros(layout.parameter_count, np.float32), []
    for stage_pass in passes:
        executor.load_weights(0.1 * generator.standard_normal(layout.parameter_count, np.float32))
        tokens, inputs = generator.integers(0, 272, shape[:2]), generator.standard_normal(shape, np.float32)
        if layout.is_last:
            stage_pass.forward_loss(inputs, tokens)
            results.append(stage_pass.get_token_losses())
        else:
            results.append(stage_pass.forward(tokens if layout.is_first else inputs))
    for stage_pass in passes:
        results.append(stage_pass.backward(None if layout.is_last else generator.standard_normal(shape, np.float32)))
    for stage_pass in passes:
        for add_slice in stage_pass.list_gradient_slices(accumulator):
            add_slice()
    return [accumulator, *results]


@pytest.mark.parametrize("values", SHAPES)
@pytest.mark.parametrize("precision", ["bf16", "fp32"])
@pytest.mark.parametrize("stage_index", range(3))
def test_recorded_pass_matches_interpreted_pass(stage_index, precision, values):
    executor = create_executor(stage_index, precision, **values)
    start_pass, token_count = executor.create_pass_factory(), executor.layout.config.model.sequence_length
    assert isinstance(start_pass(True), RecordedPass)
    results = run_interleaved_passes(executor, lambda: start_pass(True))
    expected = run_interleaved_passes(executor, lambda: executor.start_pass(token_count, keeps_traces=True))
    assert np.isfinite(expected[0]).all() and expected[0].any()
    for result, expected_result in zip(results, expected, strict=True):
        np.testing.assert_array_equal(result, expected_result, strict=True)


@pytest.mark.parametrize("tokens", [np.zeros((1, 96), np.int64), np.full((1, 128), 272), np.full((1, 128), -1)])
def test_recorded_pass_rejects_invalid_tokens(tokens):
    with pytest.raises(ValueError):
        create_executor(0, microbatch_size=1).create_pass_factory()(True).forward(tokens)


def test_recorded_pass_rejects_calls_out_of_order():
    executor, values = create_executor(1, microbatch_size=1), np.ones((1, 128, 64), np.float32)
    stage_pass = executor.create_pass_factory()(True)
    with pytest.raises(ValueError, match="needs traces"):
        stage_pass.backward(values)
    stage_pass.forward(values)
    with pytest.raises(ValueError, match="needs backward"):
        stage_pass.list_gradient_slices(np.zeros(executor.layout.parameter_count, np.float32))
