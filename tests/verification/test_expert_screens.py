"""A screener has other weights than its subject, so it may route a near tie to other experts."""

import pytest

from swarmpipe.model import routing
from swarmpipe.model.layout import create_initial_weights
from swarmpipe.verification import screens
from tests.verification import miniature

# The experts make nearly all of a stage's change, and a small local step decides every tie.
RUN_VALUES = {"expert_count": 11, "active_expert_count": 2, "expert_output_scale": 200, "local_learning_rate": 1e-4}


def create_miniature(monkeypatch, directory, router_scale, strategies=()):
    def create_weights(layout):
        weights = create_initial_weights(layout)
        for matrix in layout.matrices:
            weights[matrix.start : matrix.stop] *= router_scale if matrix.name.endswith("mlp.gate.weight") else 1
        return weights

    monkeypatch.setattr(miniature, "create_initial_weights", create_weights)
    monkeypatch.setattr(screens, "INITIAL_STEP_COUNT", 0)  # The screener does not fetch the subject's weights.
    return miniature.Miniature(directory, strategies, "int8", **RUN_VALUES)


def test_near_ties_raise_no_alarm(monkeypatch, tmp_path):
    swarm = create_miniature(monkeypatch, tmp_path, 1e-4)
    updates = list(enumerate(swarm.create_updates()))
    assert [swarm.screen_update(*item).outcome for item in updates] == 3 * ["passed"]
    assert [swarm.verify_update(*item).outcome for item in updates] == 3 * ["passed"]
    monkeypatch.setattr(routing, "NEAR_TIE_MARGIN", 0)
    assert swarm.screen_update(*updates[1]).outcome == "failed"


@pytest.mark.parametrize("strategy", ["zero_activation", "noise_activation", "skip_layers", "flip_gradient"])
def test_forgery_raises_an_alarm_and_fails_its_replay(monkeypatch, tmp_path, strategy):
    swarm = create_miniature(monkeypatch, tmp_path, 1, {1: strategy})
    update = swarm.create_updates()[1]
    assert (swarm.screen_update(1, update).outcome, swarm.verify_update(1, update).outcome) == ("failed", "failed")
