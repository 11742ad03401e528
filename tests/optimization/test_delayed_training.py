"""The default rates under the longest round trip that max_staleness permits, in the production emulator."""

import numpy as np

from benchmarks.convergence.experiment import Experiment
from benchmarks.convergence.processes import Mailbox
from benchmarks.convergence.swarm import SwarmEmulator
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.runlog.divergence import MIN_MARGIN

STEP_COUNT = 60
UNIGRAM_LOSS = 3.2  # approximately the entropy of the corpus's byte frequencies
SHAPE = {"width": 32, "feed_forward_width": 64, "sequence_length": 32, "tile_rows": 16, "microbatch_size": 16}


class EvaluatingEmulator(SwarmEmulator):
    """Measures the held-out loss of each saved step."""

    def __init__(self, experiment, dataset):
        super().__init__(experiment, dataset, Mailbox(0, [None]))
        self._tokens = dataset.read_heldout(self._config, "report", 64)
        self.heldout_losses = []

    def _advance_step(self, stage, event):
        super()._advance_step(stage, event)
        if event.kind == "save" and stage.layout.is_last:
            loss = compute_heldout_loss(self._config, lambda index: self._stages[index].saved, self._tokens, "bf16")
            self.heldout_losses.append(loss)


def test_heldout_loss_does_not_oscillate_with_a_round_trip_of_nine_steps(tmp_path):
    prepare_stdlib_corpus(tmp_path / "stdlib")
    experiment = Experiment(
        name="test",
        run={"model": "tiny", "stage_count": 3, "max_staleness": 14, **SHAPE},
        duration_s=STEP_COUNT + 1,
        tokens_per_s=4096,
        replica_count=2,
        round_trip_s=9,
    )
    emulator = EvaluatingEmulator(experiment, experiment.load_dataset(tmp_path))
    emulator.run_training()
    losses = np.array(emulator.heldout_losses)
    assert len(losses) == STEP_COUNT
    assert (losses - np.minimum.accumulate(losses)).max() < MIN_MARGIN / 3
    assert losses[-1] < UNIGRAM_LOSS - 0.4
