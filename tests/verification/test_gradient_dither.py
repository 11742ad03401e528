"""No received gradient makes the result of a backward pass trivial or reusable."""

import hashlib

import numpy as np
import pytest

from swarmpipe.compression.dither import add_gradient_dither
from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.operations.upgrade.run_keys import migrate_values
from tests.verification.miniature import Miniature

CONFIG = create_config({"model": "tiny", "stage_count": 3})
# The index and the value of the nonzero elements in each segment of [sequences, positions, width].
TRIVIAL_GRADIENTS = {
    "zero": (np.s_[:], 0.0),
    "tiny": (np.s_[:], 1e-20),
    "large constant": (np.s_[:], 1e8),
    "one row": (np.s_[0, 0], 1.0),
    "one column": (np.s_[:, :, 0], 1.0),
    "one element": (np.s_[0, 0, 0], 1e8),
}


def replace_last_gradient(swarm, name):
    """Make the last stage return one of TRIVIAL_GRADIENTS."""
    (index, value), compute_backward = TRIVIAL_GRADIENTS[name], swarm.trainers[2].compute_backward

    def compute_trivial_gradient(hop, gradient):
        result = np.zeros_like(compute_backward(hop, gradient))
        result[index] = value
        return result

    swarm.trainers[2].compute_backward = compute_trivial_gradient


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
@pytest.mark.parametrize("honest_hop_count", [0, 5])
def test_skipped_weight_gradient_of_a_zero_gradient_fails_its_audit(tmp_path, precision, honest_hop_count):
    swarm = Miniature(tmp_path, {1: "zero_gradient_pay"}, precision)
    swarm.is_cheating = True
    for _ in range(honest_hop_count):
        swarm.run_microbatch()
    replace_last_gradient(swarm, "zero")
    swarm.run_microbatch()
    assert swarm.verify_update(1, swarm.close_updates()[1]).reason == "update 0 differs from its replay"


@pytest.mark.parametrize("name", TRIVIAL_GRADIENTS)
def test_equal_inputs_give_another_update_for_each_batch_and_pass_their_audits(tmp_path, monkeypatch, name):
    swarm = Miniature(tmp_path, precision="int8", sequence_chunk_count=2)
    token_count = swarm.config.pipeline.microbatch_size * (swarm.config.model.sequence_length + 1)
    monkeypatch.setattr("tests.verification.miniature.TEXT", np.tile(np.arange(token_count).astype("u1"), 2))
    replace_last_gradient(swarm, name)
    input_roots, tiles_roots = set(), set()
    for _ in range(2):
        hop = swarm.run_microbatch()[1]
        update, _ = swarm.trainers[1].close_update()
        assert swarm.verify_update(1, update).outcome == "passed"
        input_roots.add((hop.input.root, hop.gradient.root))
        tiles_roots.add(update.tiles.root)
    assert (len(input_roots), len(tiles_roots)) == (1, 2)


def test_honest_consumer_of_a_zero_gradient_raises_no_alarm(tmp_path):
    swarm = Miniature(tmp_path)
    replace_last_gradient(swarm, "zero")
    updates = swarm.create_updates()
    assert [swarm.screen_update(index, updates[index]).outcome for index in (0, 1)] == ["passed"] * 2


def test_dither_has_the_configured_rms_and_fixed_bits():
    add_gradient_dither(CONFIG, values := np.zeros((2, 256, 256), np.float32), 7, 1, 0)
    assert abs(values.mean()) < 2e-4 and values.std() == pytest.approx(CONFIG.pipeline.gradient_dither, rel=0.01)
    assert hashlib.sha256(values.tobytes()).hexdigest()[:16] == "71575bdfaba21b3a"


def test_run_that_was_stored_without_gradient_dither_keeps_its_arithmetic():
    stored = {key: value for key, value in CONFIG.get_values().items() if key != "gradient_dither"}
    add_gradient_dither(RunConfig(migrate_values(stored)), values := np.zeros((1, 32, 64), np.float32), 7, 1, 0)
    assert not values.any()
