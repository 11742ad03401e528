import pytest

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.config.defaults import create_config
from swarmpipe.config.rates import TOTAL_DECAY
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_initial_weights, create_layout, get_quantized_size
from swarmpipe.operations.upgrade.run_keys import migrate_values
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.schedule import get_outer_rate_ratio, get_tile_rate_ratio
from swarmpipe.runtime.errors import UserError


@pytest.mark.parametrize(("stage_count", "expected_bits"), [(2, 3), (4, 3.5), (8, 4), (12, 4.5), (24, 5), (256, 6.5)])
def test_default_activation_bits_follow_the_stage_count(stage_count, expected_bits):
    config = create_config({"model": "small", "stage_count": stage_count, "total_steps": 100})
    assert config.pipeline.activation_bits == expected_bits


@pytest.mark.parametrize(("activation_bits", "expected_gain"), [(3, 0.39), (4.5, 1), (8, 1)])
def test_default_noise_gain_is_lower_with_more_noise(activation_bits, expected_gain):
    config = create_config({"model": "small", "stage_count": 24, "activation_bits": activation_bits})
    assert config.pipeline.noise_gradient_gain == expected_gain


@pytest.mark.parametrize(
    ("model", "expected"),
    [("tiny", (5, 4, 128)), ("small", (5, 4, 256)), ("medium", (5, 4, 256)), ("20b", (5.5, 4.5, 512))],
)
def test_models_predict_rows_and_the_widest_get_more_bits(model, expected):
    config = create_config({"model": model, "stage_count": 24, "total_steps": 100})
    assert (config.pipeline.activation_bits, config.pipeline.gradient_bits, config.context_rows) == expected


@pytest.mark.parametrize(
    ("length", "expected_bits"),
    [({"total_steps": 499}, 5), ({"total_steps": 500}, 5.5), ({"total_seconds": 3600}, 5.5), ({}, 5.5)],
)
def test_long_run_gets_more_bits(length, expected_bits):
    config = create_config({"model": "small", "stage_count": 24, **length})
    assert (config.pipeline.activation_bits, config.pipeline.gradient_bits) == (expected_bits, expected_bits - 1)


def test_explicit_activation_bits_override_the_default():
    assert create_config({"model": "small", "stage_count": 4, "activation_bits": 8}).pipeline.activation_bits == 8


def create_tiny_config(**values):
    return create_config({"model": "tiny", "stage_count": 4, "total_steps": 100, **values})


@pytest.mark.parametrize(
    ("values", "outer_ratio", "local_ratio"),
    [
        ({"width": 256}, 0.33, 0.25),
        ({"total_steps": 3200}, 0.445, 0.705),
        ({"total_steps": 0, "total_seconds": 6400}, 0.445, 0.705),
        ({"total_steps": 10}, 1, 1),
        ({"tile_rows": 4}, 0.76, 1),
        ({"microbatch_size": 1}, 1, 1.37),
        ({"max_staleness": 1}, 1, 1),
        ({"max_staleness": 14}, 0.33, 0.25),
    ],
)
def test_default_rates_follow_the_shape_and_the_length(values, outer_ratio, local_ratio):
    base, config = create_tiny_config(vocabulary_size=1024), create_tiny_config(vocabulary_size=1024, **values)
    assert config.optimizer.learning_rate / base.optimizer.learning_rate == pytest.approx(outer_ratio, rel=0.02)
    assert config.optimizer.local_learning_rate / base.optimizer.local_learning_rate == pytest.approx(
        local_ratio, rel=0.02
    )


@pytest.mark.parametrize(("max_staleness", "delay_ratio"), [(6, 2), (14, 4)])
def test_delayed_steps_share_the_rates_of_one_step_of_a_shorter_run(max_staleness, delay_ratio):
    expected = create_tiny_config(total_steps=2000).optimizer
    delayed = create_tiny_config(total_steps=2000 * delay_ratio, max_staleness=max_staleness).optimizer
    assert delayed.learning_rate * delay_ratio == pytest.approx(expected.learning_rate, rel=0.01)
    assert delayed.local_learning_rate * delay_ratio == pytest.approx(expected.local_learning_rate, rel=0.01)
    assert delayed.weight_decay == expected.weight_decay


@pytest.mark.parametrize(
    ("values", "vocabulary_size", "expected_ratio"),
    [
        ({}, 64, 0.63),
        ({}, 256, 0.63),
        ({}, 512, 0.79),
        ({}, 49_152, 1),
        ({"stage_count": 24}, 256, 0.955),
        ({"width": 256}, 256, 1),
    ],
)
def test_small_vocabulary_limits_both_rates(values, vocabulary_size, expected_ratio):
    base, config = (create_tiny_config(vocabulary_size=size, **values).optimizer for size in (1024, vocabulary_size))
    assert config.learning_rate / base.learning_rate == pytest.approx(expected_ratio, rel=0.01)
    assert config.local_learning_rate / base.local_learning_rate == pytest.approx(expected_ratio, rel=0.01)


def test_embedding_rate_rises_with_the_vocabulary_within_the_tested_range():
    ratios = [
        create_tiny_config(vocabulary_size=size).optimizer.embedding_rate_ratio for size in (64, 256, 1024, 49152)
    ]
    assert ratios[0] == ratios[1] < ratios[2] == ratios[3]


@pytest.mark.parametrize("values", [{"stage_count": 24}, {"blocks_per_stage": 6}, {"block_count": 200}])
def test_deep_model_has_a_lower_rate_in_its_residual_outputs(values):
    assert create_tiny_config(**values).optimizer.residual_rate_ratio == 0.5


def test_formats_follow_the_length():
    def get_values(model, total_steps, **values):
        return create_config({"model": model, "stage_count": 8, "total_steps": total_steps, **values}).get_values()

    assert [get_values("tiny", count)["published_bits"] for count in (100, 1000)] == [2, 8]
    assert get_values("tiny", 1000, contribution_bits=4)["activation_bits"] == 4.5


@pytest.mark.parametrize(("query_key_norm", "expected_ratio"), [(False, 0.66), (True, 1.0)])
def test_depth_lowers_the_rates_only_without_query_and_key_norms(query_key_norm, expected_ratio):
    values = {"model": "tiny", "total_steps": 1000, "query_key_norm": query_key_norm, "vocabulary_size": 1024}
    shallow, deep = (create_config(values | {"stage_count": count}).optimizer for count in (6, 24))
    assert deep.learning_rate / shallow.learning_rate == pytest.approx(expected_ratio, rel=0.01)
    assert deep.local_learning_rate / shallow.local_learning_rate == pytest.approx(expected_ratio, rel=0.01)


@pytest.mark.parametrize(("model", "total_steps"), [("tiny", 100), ("tiny", 4000), ("20b", 50_000)])
def test_total_weight_decay_does_not_depend_on_the_width_or_the_length(model, total_steps):
    optimizer = create_config({"model": model, "stage_count": 24, "total_steps": total_steps}).optimizer
    assert optimizer.weight_decay * optimizer.learning_rate * total_steps == pytest.approx(TOTAL_DECAY, rel=0.01)


@pytest.mark.parametrize("vocabulary_size", [32_000, 49_152])
def test_20b_uploads_at_most_34_mbps_for_hops_and_averaging_at_55000_tokens_a_second(vocabulary_size):
    config = create_config({"model": "20b", "stage_count": 24, "vocabulary_size": vocabulary_size})
    hops_per_s = 55_000 / 167 / config.microbatch_tokens
    for stage_index, directions in {0: [False], 1: [False, True], 23: [True]}.items():
        layout = create_layout(config, stage_index)
        hop_bytes = sum(get_nominal_size(config, is_gradient=is_gradient) for is_gradient in directions)
        round_bytes = get_contribution_size(layout) + get_quantized_size(layout, config.optimizer.published_bits)
        assert 8 * (hops_per_s * hop_bytes + round_bytes / config.optimizer.step_interval_s) < 34e6


def test_large_run_without_an_end_gets_the_rates_of_a_long_run():
    rates = [
        create_config({"model": "20b", "stage_count": 24, "total_steps": n}).optimizer.learning_rate
        for n in (0, 100_000)
    ]
    assert rates[0] == rates[1]


def test_explicit_rates_are_used_unchanged():
    config = create_tiny_config(stage_count=24, width=128, learning_rate=0.01, weight_decay=0)
    assert (config.optimizer.learning_rate, config.optimizer.weight_decay) == (0.01, 0)


def test_run_stored_without_the_new_keys_keeps_its_weights_and_outer_rates():
    values = create_tiny_config(stage_count=24).get_values()
    new_keys = [key for key in values if key.startswith("initial_") or key == "depth_rate_ratio"]
    stored = RunConfig(migrate_values({key: value for key, value in values.items() if key not in new_keys}))
    layout = create_layout(stored, 0)
    weights = create_initial_weights(layout)
    for tile in layout.tiles:
        expected_rms = 0.6 if tile.kind == "embedding" else (3 * tile.column_count) ** -0.5
        assert weights[tile.start : tile.stop].std() == pytest.approx(expected_rms, rel=0.03)
        assert get_outer_rate_ratio(stored, tile) == get_tile_rate_ratio(stored, tile)


def test_initial_scales_apply_to_their_own_matrices():
    ones = {"initial_input_scale": 1, "initial_residual_scale": 1, "initial_head_scale": 1}
    scales = {"initial_input_scale": 0.5, "initial_residual_scale": 0.25, "initial_head_scale": 2}
    layouts = [create_layout(create_tiny_config(**values), 3) for values in (ones, scales)]
    base, scaled = map(create_initial_weights, layouts)
    ratios = [scaled[matrix.start] / base[matrix.start] for matrix in layouts[0].matrices]
    assert ratios == [1, 1, 0.5, 0.25, 0.5, 0.5, 0.25, 2]


def test_outer_rate_of_blocks_rises_linearly_with_the_stage():
    config = create_tiny_config(stage_count=3, depth_rate_ratio=3, residual_rate_ratio=1, head_rate_ratio=2)
    last_tiles = [create_layout(config, index).tiles[-1] for index in range(3)]
    assert [get_outer_rate_ratio(config, tile) for tile in last_tiles] == [0.5, 1, 2]
    assert get_outer_rate_ratio(config, create_layout(config, 2).tiles[-2]) == 1.5


@pytest.mark.parametrize(("key", "value"), [("momentum", 1.0), ("decay_fraction", 0), ("weight_decay", -1)])
def test_invalid_optimizer_setting_is_named(key, value):
    with pytest.raises(UserError, match=key):
        create_config({"model": "small", "stage_count": 4, key: value})
