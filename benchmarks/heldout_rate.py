"""Times a referee's evaluation of one middle stage, and projects that of the whole model.

python -m benchmarks.heldout_rate --model 20b --threads 8 --directory DIR

The stage is read as a referee reads it: from a snapshot's file, with half of snapshot_steps updates on top.
"""

import argparse
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.evaluation import forward_stages
from swarmpipe.model.evaluation_size import count_evaluated_sequences, select_evaluation_precision
from swarmpipe.model.layout import count_parameters, create_layout
from swarmpipe.model.stage import configure_process
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.referee.metrics import measure_norms
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="20b")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="for the snapshot (default: the temporary directory)")
    arguments = parser.parse_args()
    configure_process(arguments.threads)
    config = create_config({"model": arguments.model, "stage_count": 24, "vocabulary_size": 49_152})
    layout, generator = create_layout(config, 1), np.random.default_rng(0)
    sequence_count, precision = count_evaluated_sequences(config), select_evaluation_precision(config)
    activations = generator.standard_normal((sequence_count, config.model.sequence_length, config.model.width), "f4")
    tokens = np.zeros((sequence_count, config.model.sequence_length + 1), np.uint32)
    shapes = [(tile.row_count, tile.column_count) for tile in layout.tiles]
    bits = config.optimizer.published_bits
    tiles = {shape: encode_tile(generator.standard_normal(shape, "f4"), bits) for shape in set(shapes)}
    update, saved = Blob([tiles[shape] for shape in shapes]), SavedWeights(layout)
    stage: Any = SimpleNamespace(layout=layout, open_step=saved.open_step)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        Checkpoints(Path(directory), layout).create_initial_step(saved)
        for step in range(1, config.membership.snapshot_steps // 2 + 1):
            saved.advance(StepSummary(step, config.optimizer.learning_rate, update.root, b""), update, None)
        for _ in range(arguments.repeats):
            start_time = time.perf_counter()
            forward_stages(config, lambda _: saved.open_step(saved.step), tokens, precision, range(1, 2), activations)
            loss_s = time.perf_counter() - start_time
            measure_norms([stage], saved.step, tokens[:1], True, activations[:1], activations[1:2], precision)
            # In a whole model, the stage is also loaded for the forward pass that precedes the backward pass.
            forward_stages(
                config, lambda _: saved.open_step(saved.step), tokens[:1], precision, range(1, 2), activations
            )
            norms_s = time.perf_counter() - start_time - loss_s
            scale = count_parameters(config) / layout.parameter_count / 60
            print(
                f"{sequence_count} sequences in {precision}: {loss_s:.1f} s, norms {norms_s:.1f} s; "
                f"projected for the model: {scale * loss_s:.1f} min a dataset, norms {scale * norms_s:.1f} min",
                flush=True,
            )


if __name__ == "__main__":
    main()
