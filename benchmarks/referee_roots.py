"""Times the weights roots that a referee computes for one step, at a preset's size.

    taskset -c 0-7 python benchmarks/referee_roots.py /tmp/roots --model 20b --stage-count 24 --update-count 24

All stages read one snapshot and one update from the page cache, so the figures exclude the disk.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.hardware import configure_process
from swarmpipe.model.layout import create_layout, get_published_bits
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes

LEARNING_RATE = 0.001


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="for one snapshot")
    parser.add_argument("--model", default="20b")
    parser.add_argument("--stage-count", type=int, default=24)
    parser.add_argument("--update-count", type=int, default=24, help="since the snapshot")
    parser.add_argument("--tile-stride", type=int, default=1, help="hashes only one in this many tiles")
    arguments = parser.parse_args()
    configure_process(1)
    config = create_config({"model": arguments.model, "stage_count": 24})
    layout, generator = create_layout(config, 1), np.random.default_rng(0)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        checkpoints, saved = Checkpoints(Path(directory), layout, is_durable=False), SavedWeights(layout)
        checkpoints.create_initial_step(saved)
        shapes = [(tile.row_count, tile.column_count, get_published_bits(config, tile)) for tile in layout.tiles]
        payloads = {key: encode_tile(generator.standard_normal(key[:2], np.float32), key[2]) for key in set(shapes)}
        checkpoints.put_update(1, update := Blob([payloads[shape] for shape in shapes]))
        summaries = [StepSummary(0, 0.0, b"", saved.root)]
        summaries += [StepSummary(step, LEARNING_RATE, update.root, b"") for step in range(1, arguments.update_count)]

        def open_stage():
            """Each stage opens the files again, since a reader has a lock."""
            checkpoints.load_snapshot(stage := SavedWeights(layout), summaries[:1])
            for summary in summaries[1:]:
                stage.advance(summary, checkpoints.get_update(summaries[1]), None)
            return stage.open_step(stage.step, [(LEARNING_RATE, update)])

        def hash_stage(read_tile):
            return [hash_weight_tile(view_bytes(read_tile(tile))) for tile in layout.tiles[:: arguments.tile_stride]]

        readers = [open_stage() for _ in range(arguments.stage_count)]
        for stage_count in (1, arguments.stage_count):
            start_s, start_cpu_s = time.monotonic(), time.process_time()
            with ThreadPoolExecutor(stage_count) as pool:
                list(pool.map(hash_stage, readers[:stage_count]))
            wall_s, cpu_s = time.monotonic() - start_s, time.process_time() - start_cpu_s
            print(json.dumps({"stage_count": stage_count, "wall_s": round(wall_s, 1), "cpu_s": round(cpu_s, 1)}))


if __name__ == "__main__":
    main()
