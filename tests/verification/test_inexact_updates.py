"""An inexact update is compared with the unquantized sums of its replay."""

import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile, measure_tile_excess
from tests.verification.miniature import Miniature


@pytest.mark.parametrize("bits", [1, 2, 4, 8])
def test_encoded_values_are_within_their_cells_and_other_values_are_not(bits):
    values, noise = np.random.default_rng(0).standard_t(3, (2, 8, 256)).astype(np.float32)
    values[0] = 0
    assert measure_tile_excess(encode_tile(values, bits, 7.0), values, bits).max() < 1e-4
    assert measure_tile_excess(encode_tile(values + 0.1 * noise, bits), values, bits).max() > 0.05
    assert measure_tile_excess(encode_tile(0 * values, bits), values, bits).max() > 1


@pytest.mark.parametrize(("bits", "skipped_fraction"), [(4, 0.24), (4, 0.1), (8, 0.1)])
def test_partial_weight_gradient_of_an_inexact_account_fails_its_audit(tmp_path, monkeypatch, bits, skipped_fraction):
    monkeypatch.setattr("swarmpipe.testbed.cheaters.weight_gradients.SKIPPED_TOKEN_FRACTION", skipped_fraction)
    swarm = Miniature(
        tmp_path, {1: "partial_weight_gradient"}, device="torch", inexact_accounts=["*"], update_bits=bits
    )
    verdict = swarm.verify_update(1, swarm.create_updates()[1])
    assert verdict.outcome == "failed" and "update_excess" in verdict.reason
