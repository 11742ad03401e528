"""A backward pass that uses the activations and the weights of its forward pass."""

import pytest

from swarmpipe.model.layout import get_trace_size
from swarmpipe.worker.pipeline import kept_passes
from tests.verification.miniature import Miniature


def run_overlapped_microbatch(swarm):
    """Close an update in each stage between the forward and backward passes of a second microbatch."""
    swarm.run_microbatch()
    last_trainer = swarm.trainers[-1]

    def close_and_run_backward(hop, index):
        del last_trainer.run_backward
        swarm.close_updates()
        last_trainer.run_backward(hop, index)

    last_trainer.run_backward = close_and_run_backward
    return swarm.run_microbatch()


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize("is_kept", [True, False])
def test_backward_receipt_names_the_weights_that_it_used(tmp_path, monkeypatch, precision, is_kept):
    """Without kept passes, the limit holds one trace but not the weights besides it."""
    monkeypatch.setattr(
        kept_passes, "get_kept_size_limit", lambda layout: 1 << 30 if is_kept else get_trace_size(layout)
    )
    swarm = Miniature(tmp_path, precision=precision)
    hops = run_overlapped_microbatch(swarm)
    swarm.run_microbatch()
    for stage_index, (hop, update) in enumerate(zip(hops[:-1], swarm.close_updates(), strict=False)):
        assert (hop.backward.receipt.weights_id == hop.forward.receipt.weights_id) == is_kept
        assert swarm.trainers[stage_index].kept_passes.get(hop.batch_id) is None
        verdict = swarm.verify_update(stage_index, update, precision=precision)
        assert verdict.outcome == "passed", verdict.reason
        assert verdict.errors.get("gradient", 0.0) == 0.0
