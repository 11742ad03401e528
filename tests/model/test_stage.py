import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model import stage_pass, weight_gradients
from swarmpipe.model.evaluation import compute_heldout_loss
from tests.model.reference import compute_reference
from tests.model.stages import NEW_BLOCK, create_stage

TOLERANCES = {
    "fp32": 5e-6,
    "bf16": 4e-2,
    "int8": 0.15,
}  # stage boundaries and the accumulator are always float32
BACKENDS = [
    ("cpu", "fp32"),  # test_exactness.py compares the other builds, and tests/gpu the GPU, with these three
    ("cpu", "bf16"),
    ("cpu", "int8"),
]
SHAPES = {
    "tiny": ({}, 5, 128),
    "new_block": (NEW_BLOCK, 2, 70),
    "one_token": ({}, 3, 1),
    "two_blocks": ({"blocks_per_stage": 2, "vocabulary_size": 301}, 2, 77),
    "narrow_heads": ({"width": 48, "head_width": 6, "feed_forward_width": 16, "vocabulary_size": 7}, 3, 33),
    "wide_heads": ({"width": 128, "head_width": 128, "blocks_per_stage": 2, "vocabulary_size": 1100}, 1, 65),
}
CONFIG = create_config({"model": "tiny", "stage_count": 3})


def create_activations(*shape):
    return np.random.default_rng(0).standard_normal((*shape, CONFIG.model.width), np.float32)


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def check_pipeline(config, sequence_count, token_count, backend, precision):
    stages, weights = zip(*(create_stage(config, index, backend, precision) for index in range(3)), strict=True)
    tokens = np.random.default_rng(0).integers(config.model.vocabulary_size, size=(sequence_count, token_count + 1))
    expected_losses, expected_gradients = compute_reference([stage.layout for stage in stages], weights, tokens)

    inputs = [tokens[:, :-1].astype(np.uint32)]
    for stage in stages[:-1]:
        inputs.append(stage.forward(inputs[-1]))
    accumulators = [np.zeros_like(values) for values in weights]
    gradient, loss = stages[2].backward_loss(inputs[2], tokens[:, 1:], accumulators[2])
    gradient = stages[1].backward(inputs[1], gradient, accumulators[1])
    assert stages[0].backward(inputs[0], gradient, accumulators[0]) is None

    tolerance = TOLERANCES[precision]
    assert loss == pytest.approx(expected_losses.mean(), rel=tolerance)
    assert measure_error(stages[2].compute_loss(inputs[2], tokens[:, 1:]), expected_losses) < tolerance
    for stage, actual, expected in zip(stages, accumulators, expected_gradients, strict=True):
        assert measure_error(actual, expected) < tolerance
        if token_count > 1:  # with one token the gradient of q and k is zero
            for matrix in stage.layout.matrices:
                span = slice(matrix.start, matrix.stop)
                assert measure_error(actual[span], expected[span]) < 2 * tolerance, matrix.name


@pytest.mark.parametrize(("backend", "precision"), BACKENDS)
@pytest.mark.parametrize("shape", SHAPES)
def test_pipeline_gradients_match_a_single_process_model(shape, backend, precision):
    overrides, sequence_count, token_count = SHAPES[shape]
    config = create_config({"model": "tiny", "stage_count": 3, **overrides})
    check_pipeline(config, sequence_count, token_count, backend, precision)


@pytest.mark.parametrize(("backend", "precision"), BACKENDS)
def test_banded_logits_and_weight_gradients_match_the_reference(monkeypatch, backend, precision):
    monkeypatch.setattr(stage_pass, "HEAD_BAND_ROWS", 30)
    monkeypatch.setattr(weight_gradients, "MAX_SLICE_PARAMETERS", 64 * 40)
    check_pipeline(CONFIG, 2, 50, backend, precision)


@pytest.mark.parametrize(("backend", "precision"), BACKENDS)
def test_backward_adds_to_the_accumulator_and_accepts_read_only_arguments(backend, precision):
    stage, weights = create_stage(CONFIG, 1, backend, precision)
    inputs, gradient = create_activations(2, 2, 32)
    for array in (inputs, gradient, weights):
        array.flags.writeable = False
    stage.load_weights(weights)
    once, twice = np.zeros_like(weights), np.zeros_like(weights)
    for accumulator in (once, twice, twice):
        stage.backward(inputs, gradient, accumulator)
    assert measure_error(twice, 2 * once) < 1e-6
    np.testing.assert_array_equal([inputs, gradient], create_activations(2, 2, 32))


@pytest.mark.parametrize(("backend", "precision"), BACKENDS)
def test_native_outputs_depend_only_on_the_sequence_prefix(backend, precision):
    stage, _ = create_stage(CONFIG, 1, backend, precision)
    inputs = create_activations(6, 128)
    np.testing.assert_array_equal(stage.forward(inputs[3:4, :45]), stage.forward(inputs)[3:4, :45])


@pytest.mark.parametrize(("backend", "precision"), BACKENDS)
@pytest.mark.parametrize("scale", [0, 1e-30, 1e12])
def test_extreme_inputs_give_finite_results(backend, precision, scale):
    stage, weights = create_stage(CONFIG, 2, backend, precision)
    stage.load_weights(30 * weights)
    accumulator = np.zeros_like(weights)
    gradient, loss = stage.backward_loss(scale * create_activations(1, 64), np.ones((1, 64), int), accumulator)
    assert np.isfinite(loss) and np.isfinite(gradient).all() and np.isfinite(accumulator).all()


@pytest.mark.parametrize(("backend", "precision"), BACKENDS)
def test_non_finite_weights_give_a_non_finite_loss(backend, precision):
    stage, weights = create_stage(CONFIG, 2, backend, precision)
    weights[-1] = np.nan
    stage.load_weights(weights)
    assert np.isnan(stage.compute_loss(create_activations(1, 8), np.ones((1, 8), int))).all()


def test_sequence_of_8192_tokens_matches_float64():
    config = create_config({"model": "tiny", "stage_count": 3, "sequence_length": 8192, "key_value_head_count": 1})
    check_pipeline(config, 1, 8192, "cpu", "fp32")


def test_load_tile_replaces_only_that_tile():
    (actual, weights), (expected, _) = create_stage(CONFIG, 1), create_stage(CONFIG, 1)
    tile = actual.layout.tiles[2]
    weights[tile.start : tile.stop] *= -1
    actual.load_tile(tile, weights[tile.start : tile.stop])
    expected.load_weights(weights)
    np.testing.assert_array_equal(
        actual.forward(create_activations(1, 32)), expected.forward(create_activations(1, 32))
    )


@pytest.mark.parametrize("thread_count", [1, 3])
def test_heldout_loss_matches_the_reference(thread_count):
    stages, weights = zip(*(create_stage(CONFIG, index) for index in range(3)), strict=True)
    tokens = np.random.default_rng(0).integers(256, size=(CONFIG.pipeline.microbatch_size + 3, 33))
    expected = compute_reference([stage.layout for stage in stages], weights, tokens)[0].mean()
    assert compute_heldout_loss(CONFIG, weights.__getitem__, tokens, "fp32", thread_count) == pytest.approx(
        expected, rel=1e-5
    )


@pytest.mark.parametrize("token", [-1, 256])
def test_token_outside_the_vocabulary_is_rejected(token):
    tokens = np.full((1, 4), token)
    with pytest.raises(ValueError, match="vocabulary_size=256"):
        create_stage(CONFIG, 0)[0].forward(tokens)
    with pytest.raises(ValueError, match="vocabulary_size=256"):
        create_stage(CONFIG, 2)[0].compute_loss(create_activations(1, 4), tokens)


@pytest.mark.parametrize("shape", [(4, 64), (1, 129, 64), (1, 0, 64), (1, 4, 32)])
def test_wrong_input_shape_is_rejected(shape):
    with pytest.raises(ValueError, match="shape="):
        create_stage(CONFIG, 1)[0].forward(np.zeros(shape, np.float32))
