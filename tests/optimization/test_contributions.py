import msgspec
import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import encode_tile, get_tile_size
from swarmpipe.config.run import RunConfig, create_config
from swarmpipe.model.layout import create_layout, get_contribution_size
from swarmpipe.optimization.contributions import (
    WHITENING_RIDGE,
    decode_contribution,
    encode_contribution,
    whiten_matrix,
)
from swarmpipe.optimization.local import combine_updates
from swarmpipe.runtime.errors import UserError

SETTINGS = {"model": "tiny", "stage_count": 2, "contribution_bits": 1, "whiten_contributions": True}


def create_matrix(row_count, column_count, exponent):
    """Return a matrix whose singular value i is about i ** -exponent."""
    generator = np.random.default_rng(0)
    basis = (
        np.linalg.qr(generator.standard_normal((row_count, row_count)))[0] * np.arange(1.0, row_count + 1) ** -exponent
    )
    return (basis @ generator.standard_normal((row_count, column_count))).astype(np.float32)


@pytest.mark.parametrize("shape", [(16, 16), (64, 176), (128, 1024)])
@pytest.mark.parametrize("exponent", [0, 1, 30])
def test_whitening_equals_the_eigendecomposition(shape, exponent):
    values = create_matrix(*shape, exponent)
    eigenvalues, basis = np.linalg.eigh(values.astype(np.float64) @ values.T)
    expected = basis / np.sqrt(eigenvalues / eigenvalues.mean() + WHITENING_RIDGE) @ basis.T @ values
    expected *= np.linalg.norm(values) / np.linalg.norm(expected)
    for actual in (whiten_matrix(values), whiten_matrix(values.T.copy()).T):
        assert np.linalg.norm(actual - expected) < 0.01 * np.linalg.norm(expected)


@pytest.mark.parametrize("scale", [0, 1e-42, 1e-19, 1e15, 1e25])
def test_whitening_keeps_the_rms_of_extreme_values(scale):
    values = create_matrix(16, 32, 1) * np.float32(scale)
    result = whiten_matrix(values)
    assert np.isfinite(result).all() and measure_rms(result) == pytest.approx(measure_rms(values), rel=1e-3)


def test_one_bit_keeps_the_weak_directions_only_after_whitening():
    values = create_matrix(64, 64, 1)
    left, _, right = np.linalg.svd(values)
    cosines = {}
    for is_whitened in (False, True):
        config = create_config({**SETTINGS, "whiten_contributions": is_whitened, "update_bits": 8})
        tile = next(tile for tile in create_layout(config, 1).tiles if tile.kind == "block")
        payload = encode_contribution(config, tile, [encode_tile(values, 8)], [1])
        weak = left[:, 16:48].T @ decode_contribution(config, tile, payload) @ right[16:48].T
        cosines[is_whitened] = np.trace(weak) / np.linalg.norm(weak) / np.sqrt(len(weak))
    assert cosines[False] < 0.45 and cosines[True] > 0.7


def test_contributions_are_identical_on_every_machine_and_have_the_planned_size():
    layout = create_layout(create_config(SETTINGS), 1)
    contributions = []
    for tile in layout.tiles:
        integers = np.frombuffer(blake3(b"update").digest(tile.size), np.int8).reshape(tile.row_count, -1).cumsum(0)
        payload = encode_tile(integers.astype(np.float32), layout.config.update_bits)
        contributions.append(encode_contribution(layout.config, tile, [payload, payload], [1, 3]))
        assert len(contributions[-1]) == get_tile_size(tile.row_count, tile.column_count, 1 + (tile.kind != "block"))
    assert sum(map(len, contributions)) == get_contribution_size(layout)
    assert blake3(b"".join(contributions)).hexdigest(8) == "2992998450ecb2c6"


def test_run_stored_without_the_key_keeps_its_contributions_and_encoding():
    stored = msgspec.to_builtins(create_config({**SETTINGS, "published_bits": 1}))
    del stored["whiten_contributions"], stored["min_offset_hop_count"]
    config = msgspec.convert(stored, RunConfig)
    assert msgspec.json.encode(config.published_bits) == b"1"
    for tile in create_layout(config, 1).tiles:
        payloads = [encode_tile(create_matrix(tile.row_count, tile.column_count, 1), config.update_bits)]
        assert encode_contribution(config, tile, payloads, [2]) == combine_updates(config, tile, payloads, [2], 1)


@pytest.mark.parametrize("bits", [0, 0.25, 3, 16, float("nan")])
def test_unsupported_published_bits_are_rejected(bits):
    with pytest.raises(UserError, match=f"published_bits={bits} must be"):
        create_config({**SETTINGS, "published_bits": bits})
