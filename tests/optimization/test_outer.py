import numpy as np
import pytest

from swarmpipe.compression.tiles import decode_tile, encode_tile, get_tile_size
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.matrices import orthogonalize_matrix
from swarmpipe.optimization.outer import (
    LOOKAHEADS,
    aggregate_tile,
    compute_direction,
    encode_direction,
    sum_contributions,
)
from swarmpipe.optimization.published import (
    MAX_PUBLISHED_RMS,
    apply_published_tile,
    validate_published_tile,
)
from swarmpipe.optimization.state import decode_state, encode_state, get_state_size
from swarmpipe.runtime.errors import ProtocolError


def create_tile(kind="block", **values):
    config = create_config({"model": "tiny", "stage_count": 2, **values})
    layout = create_layout(config, 1 if kind == "head" else 0)
    return config, next(tile for tile in layout.tiles if tile.kind == kind)


def create_values(tile, seed):
    return np.random.default_rng(seed).standard_normal((tile.row_count, tile.column_count), np.float32)


def create_contribution(config, tile, seed, scale=1.0):
    return encode_tile(create_values(tile, seed) * np.float32(scale), config.optimizer.contribution_bits), [1]


def decode_published(config, tile, payload):
    return decode_tile(payload, tile.row_count, tile.column_count, config.optimizer.published_bits)


def measure_rms(values):
    return float(np.sqrt(np.mean(np.square(values))))


@pytest.mark.parametrize("shape", [(32, 96), (96, 32)])
def test_orthogonalization_approximates_the_polar_factor(shape):
    values = np.random.default_rng(0).standard_normal(shape, np.float32)
    values *= np.geomspace(1, 30, shape[0], dtype=np.float32)[:, None]
    left, _, right = np.linalg.svd(values, full_matrices=False)
    expected = left @ right
    assert measure_rms(orthogonalize_matrix(values) - expected) < 0.25 * measure_rms(expected)


@pytest.mark.parametrize("kind", ["block", "embedding", "head"])
def test_optimizer_minimizes_a_quadratic(kind):
    rates = {"learning_rate": 0.04, "local_learning_rate": 0.16, "embedding_rate_ratio": 1, "head_rate_ratio": 1}
    config, tile = create_tile(kind, weight_decay=0, **rates)
    values, state = create_values(tile, 0), None
    for step in range(200):
        contribution = encode_tile(values / np.float32(measure_rms(values)), config.optimizer.contribution_bits)
        payload, state = aggregate_tile(config, tile, [(contribution, [1])], state)
        validate_published_tile(config, tile, payload)
        apply_published_tile(config, tile, values.ravel(), payload, config.optimizer.learning_rate * (1 - step / 200))
    assert measure_rms(values) < 0.1
    assert len(state) == get_state_size(tile)


@pytest.mark.parametrize("published_bits", [0.5, 1, 2])
@pytest.mark.parametrize("lookahead", [0.0, 1.0])
def test_sum_of_published_updates_tracks_the_exact_sum(monkeypatch, published_bits, lookahead):
    monkeypatch.setitem(LOOKAHEADS, published_bits, lookahead)
    config, tile = create_tile(momentum=0, published_bits=published_bits)
    contribution = create_contribution(config, tile, 0)
    state = decode_state(tile, None)
    direction = compute_direction(config, tile, sum_contributions(config, tile, [contribution])[0], state)
    total = 0
    for _ in range(30):
        total += decode_published(config, tile, encode_direction(config, tile, direction, state))
        state = decode_state(tile, encode_state(state))
    # Without a residual, the error is 0.6 at 1 bit and 0.78 at half a bit, where the residual reaches its bound.
    assert measure_rms(total / (30 + lookahead) - direction) < (0.15 if published_bits >= 1 else 0.25)


def test_steps_after_a_discarded_state_grow_to_the_full_size():
    config, tile = create_tile(published_bits=8)
    state = None
    for seed, expected_rms in enumerate([1 / 3, 2 / 3, 1, 1]):
        payload, state = aggregate_tile(config, tile, [create_contribution(config, tile, seed)], state)
        assert measure_rms(decode_published(config, tile, payload)) == pytest.approx(expected_rms, abs=0.02)


def test_lookahead_overshoots_once_and_retracts_the_overshoot(monkeypatch):
    monkeypatch.setitem(LOOKAHEADS, 8, 0.5)
    config, tile = create_tile(momentum=0, published_bits=8)
    direction, state = np.sign(create_values(tile, 0)), decode_state(tile, None)
    first, second = (encode_direction(config, tile, direction, state) for _ in range(2))
    assert measure_rms(decode_published(config, tile, first)) == pytest.approx(1.5, abs=0.02)
    assert measure_rms(decode_published(config, tile, second)) == pytest.approx(1.0, abs=0.02)


@pytest.mark.parametrize("scale", [1e3, 1e9])
def test_inflated_contribution_is_clipped_to_the_bound_of_its_hop_counts(scale):
    config, tile = create_tile()
    total, contribution_count = sum_contributions(config, tile, [create_contribution(config, tile, 0, scale)])
    assert contribution_count == 0 or measure_rms(total) == pytest.approx(1.5, rel=1e-3)


@pytest.mark.parametrize(("honest_scale", "expected_rms"), [(0.5, 1.5), (2.0, 4.5)])
def test_median_contribution_to_a_vocabulary_tile_bounds_the_others(honest_scale, expected_rms):
    config, tile = create_tile("head", tile_rows=8)
    honest = [create_contribution(config, tile, seed, honest_scale) for seed in range(4)]
    total, _ = sum_contributions(config, tile, [*honest, create_contribution(config, tile, 4, 1e3)])
    assert measure_rms(total - sum_contributions(config, tile, honest)[0]) == pytest.approx(expected_rms, rel=0.1)


def test_published_tile_with_its_whole_norm_in_one_row_is_rejected():
    config, tile = create_tile("head")
    values = create_values(tile, 0)
    values[0] *= 8
    with pytest.raises(ProtocolError, match="exceeding the bound"):
        validate_published_tile(config, tile, encode_tile(values, config.optimizer.published_bits))


def test_malformed_contributions_are_ignored():
    config, tile = create_tile()
    valid = create_contribution(config, tile, 0)
    malformed = [(valid[0][:-1], [1]), (b"\xff" * len(valid[0]), [1])]
    payload, state = aggregate_tile(config, tile, [valid], None)
    assert aggregate_tile(config, tile, [*malformed, valid], None) == (payload, state)
    assert aggregate_tile(config, tile, malformed, state) == (b"", state)


@pytest.mark.parametrize("kind", ["block", "head"])
def test_malformed_state_is_a_protocol_error(kind):
    config, tile = create_tile(kind)
    contributions = [create_contribution(config, tile, 0)]
    _, state = aggregate_tile(config, tile, contributions, None)
    for malformed in (b"", state[:-1], b"\x09" + state[1:], state[:8] + b"\xff" * (len(state) - 8)):
        with pytest.raises(ProtocolError):
            aggregate_tile(config, tile, contributions, malformed)


@pytest.mark.parametrize("kind", ["block", "embedding"])
@pytest.mark.parametrize("published_bits", [0.5, 1, 2, 4, 8])
def test_honest_aggregate_of_sparse_contributions_satisfies_the_public_bound(monkeypatch, kind, published_bits):
    monkeypatch.setitem(LOOKAHEADS, published_bits, 2.0)
    config, tile = create_tile(kind, published_bits=published_bits, contribution_bits=8)
    state = None
    for seed in range(12):
        values = create_values(tile, seed) * (create_values(tile, 99) > 2) * np.float32(seed % 3)
        payload, state = aggregate_tile(config, tile, [(encode_tile(values, 8), [16])], state)
        validate_published_tile(config, tile, payload)
        assert measure_rms(decode_published(config, tile, payload)) < 1.02 * MAX_PUBLISHED_RMS


def test_oversized_or_truncated_published_tile_is_rejected():
    config, tile = create_tile()
    payload = encode_tile(create_values(tile, 0) * np.float32(1.1 * MAX_PUBLISHED_RMS), config.optimizer.published_bits)
    with pytest.raises(ProtocolError, match="exceeding the bound"):
        validate_published_tile(config, tile, payload)
    with pytest.raises(ProtocolError):
        validate_published_tile(config, tile, payload[:-1])


def test_only_an_empty_payload_changes_nothing():
    config, tile = create_tile("head", weight_decay=0.5)
    original = create_values(tile, 0).ravel()
    values = original.copy()
    validate_published_tile(config, tile, b"")
    apply_published_tile(config, tile, values, b"", 0.1)
    np.testing.assert_array_equal(values, original)
    payload = encode_tile(create_values(tile, 1), config.optimizer.published_bits)
    apply_published_tile(config, tile, values, payload, 0.1)
    assert measure_rms(values - original) > 0.01


@pytest.mark.parametrize("kind", ["block", "embedding", "head"])
@pytest.mark.parametrize("field_name", ["momentum", "residual", "input_sketch", "output_sketch", "gradient_rms"])
def test_forged_state_fades(kind, field_name):
    config, tile = create_tile(kind, published_bits=4, tile_rows=16 if field_name == "output_sketch" else 256)
    contributions = [create_contribution(config, tile, 0)]
    _, state = aggregate_tile(config, tile, contributions, None)
    forged = decode_state(tile, state)
    noise = np.random.default_rng(1).standard_normal(getattr(forged, field_name).shape, np.float32)
    setattr(forged, field_name, np.float32(1e9) * np.abs(noise))
    forged.step_count, honest = 1000, decode_state(tile, state)
    honest.step_count = 1000
    results = []
    for state in map(encode_state, (honest, forged)):
        for _ in range(40):
            payload, state = aggregate_tile(config, tile, contributions, state)
        results.append(decode_published(config, tile, payload))
    assert measure_rms(results[1] - results[0]) < 0.35 * measure_rms(results[0])


@pytest.mark.parametrize("tile_rows", [16, 11])
def test_step_is_smallest_along_the_dominant_output_direction(tile_rows):
    config, tile = create_tile(tile_rows=tile_rows)
    state, axis = decode_state(tile, None), np.ones((tile.row_count, 1), np.float32) / np.float32(tile.row_count**0.5)
    for seed in range(10):
        values = create_values(tile, seed)
        direction = compute_direction(config, tile, values + 9 * axis @ axis.T @ values, state)
    assert measure_rms(axis.T @ direction) < 0.5 * measure_rms(direction)


@pytest.mark.parametrize(("kind", "expected_bits"), [("block", 0.5), ("gain", 0.5), ("embedding", 2), ("head", 2)])
def test_only_vocabulary_tiles_are_published_with_their_own_bits(kind, expected_bits):
    config, tile = create_tile(kind, norm_gains=True, published_bits=0.5, published_vocabulary_bits=2)
    payload, _ = aggregate_tile(config, tile, [create_contribution(config, tile, 0)], None)
    validate_published_tile(config, tile, payload)
    assert len(payload) == get_tile_size(tile.row_count, tile.column_count, expected_bits)
    values = np.zeros(tile.size, np.float32)
    apply_published_tile(config, tile, values, payload, 0.1)
    assert np.corrcoef(values, create_values(tile, 0).ravel())[0, 1] < -0.25


def test_splitting_hops_into_more_updates_does_not_raise_the_bound_of_a_contribution():
    config, tile = create_tile(local_steps=2)
    payload, _ = create_contribution(config, tile, 0, 1e3)
    totals = [sum_contributions(config, tile, [(payload, hop_counts)])[0] for hop_counts in ([4, 4], [1] * 8)]
    assert [measure_rms(total) for total in totals] == pytest.approx([6, 6], rel=1e-3)
