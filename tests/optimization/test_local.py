import numpy as np
import pytest

from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.local import (
    combine_updates,
    compute_local_tile,
    encode_local_update,
    encode_offset,
    get_update_weight,
    sum_updates,
)
from swarmpipe.optimization.schedule import MIN_RATE_FACTOR, get_local_rate, get_rate_factor, get_tile_rate_ratio
from swarmpipe.protocol.work import MAX_UPDATE_HOPS
from swarmpipe.runtime.errors import ProtocolError

CONFIG = create_config({"model": "tiny", "stage_count": 2, "tile_rows": 48, "update_bits": 8, "offset_bits": 8})
LAYOUT = create_layout(CONFIG, 0)
BLOCK_TILE = next(tile for tile in LAYOUT.tiles if tile.kind == "block" and not tile.is_query_or_key)


def decode_update(payloads):
    tiles = zip(LAYOUT.tiles, payloads, strict=True)
    return np.concatenate([decode_tile(data, tile.row_count, tile.column_count, 8).ravel() for tile, data in tiles])


def create_values(seed, shape=(BLOCK_TILE.row_count, BLOCK_TILE.column_count)):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def test_update_has_unit_rms_per_matrix_and_keeps_the_ratio_between_tiles():
    accumulator = create_values(0, LAYOUT.parameter_count)
    for tile in LAYOUT.tiles:
        accumulator[tile.start : tile.stop] *= 1e-3 * (1 + tile.index)
    original = accumulator.copy()
    update = decode_update(encode_local_update(LAYOUT, accumulator))
    np.testing.assert_array_equal(accumulator, original)
    for matrix in LAYOUT.matrices:
        gradient = accumulator[matrix.start : matrix.stop]
        expected = gradient / np.sqrt(np.mean(gradient**2))
        assert np.sqrt(np.mean((update[matrix.start : matrix.stop] - expected) ** 2)) < 0.03


def test_zero_accumulator_gives_a_zero_update():
    assert not decode_update(encode_local_update(LAYOUT, np.zeros(LAYOUT.parameter_count, np.float32))).any()


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_accumulator_fails_before_the_first_payload(value):
    accumulator = create_values(0, LAYOUT.parameter_count)
    accumulator[-1] = value
    with pytest.raises(FloatingPointError, match="not finite"):
        next(encode_local_update(LAYOUT, accumulator))


def test_local_weights_subtract_the_sum_of_updates():
    first, second, saved = create_values(1), create_values(2), create_values(3).ravel()
    offsets = [encode_offset(CONFIG, BLOCK_TILE, encode_tile(values, 8)) for values in (first, second)]
    actual = (saved - compute_local_tile(CONFIG, BLOCK_TILE, saved, offsets, 0.25)) / (
        0.5 * CONFIG.optimizer.local_learning_rate / CONFIG.optimizer.local_steps
    )
    expected = (2 * first + 2 * second).ravel()
    assert np.linalg.norm(actual - expected) < 0.03 * np.linalg.norm(expected)


def test_local_weights_without_an_offset_are_a_copy_of_the_saved_weights():
    saved = create_values(0).ravel()
    values = compute_local_tile(CONFIG, BLOCK_TILE, saved, [], 1.0)
    np.testing.assert_array_equal(values, saved)
    assert not np.shares_memory(values, saved)


def test_update_weight_follows_the_hops_of_the_largest_update():
    assert get_update_weight(MAX_UPDATE_HOPS) == 2 * get_update_weight(MAX_UPDATE_HOPS // 4)


def test_each_hop_has_the_same_weight_in_a_sum_of_uneven_updates():
    hops = np.stack([create_values(seed) for seed in range(40)])
    payloads = [encode_tile(part.sum(0) / part.sum(0).std(), 8) for part in (hops[:4], hops[4:])]
    error = sum_updates(CONFIG, BLOCK_TILE, payloads, [4, 36]) - hops.sum(0)
    assert np.linalg.norm(error) < 0.05 * np.linalg.norm(hops.sum(0))


def test_truncated_update_is_a_protocol_error():
    with pytest.raises(ProtocolError):
        combine_updates(CONFIG, BLOCK_TILE, [encode_tile(create_values(0), 8)[:-1]])


def test_schedule_warms_up_holds_and_decays_to_a_positive_floor():
    values = {"model": "tiny", "stage_count": 2, "warmup_steps": 3, "total_steps": 100, "decay_fraction": 0.5}
    factors = [get_rate_factor(create_config(values), step) for step in (0, 1, 2, 4, 51, 76, 100, 10**6)]
    assert factors == pytest.approx([0.25, 0.25, 0.5, 1, 1, 0.5, MIN_RATE_FACTOR, MIN_RATE_FACTOR])
    assert get_rate_factor(create_config({**values, "total_steps": 0}), 10**6) == 1


def test_local_rate_follows_the_stage_and_the_matrix():
    ratios = {"embedding_rate_ratio": 3, "query_key_rate_ratio": 1.5, "head_rate_ratio": 5}
    config = create_config({"model": "tiny", "stage_count": 3, "local_learning_rate": 1, "local_steps": 1, **ratios})
    rates = [[get_local_rate(config, tile, 1.0) for tile in create_layout(config, index).tiles] for index in range(3)]
    assert rates[0] == [0, 1.5, 1.5, 1, 1, 1, 1, 1]
    assert rates[1] == pytest.approx([2, 2, *[4 / 3] * 5])
    assert rates[2] == [3, 3, 2, 2, 2, 2, 2, 10]


def test_residual_rate_ratio_applies_to_the_output_and_down_projections():
    config = create_config({"model": "tiny", "stage_count": 3, "query_key_rate_ratio": 1, "residual_rate_ratio": 0.25})
    ratios = [get_tile_rate_ratio(config, tile) for tile in create_layout(config, 1).tiles]
    assert ratios == [1, 1, 1, 0.25, 1, 1, 0.25]


def test_local_rate_of_the_head_falls_with_the_vocabulary_size():
    values = {"model": "tiny", "stage_count": 2, "local_learning_rate": 0.001}
    configs = [create_config(values | {"vocabulary_size": size}) for size in (256, 4096)]
    small_rate, large_rate = (get_local_rate(config, create_layout(config, 1).tiles[-1], 1.0) for config in configs)
    assert large_rate == pytest.approx(small_rate / 8)
