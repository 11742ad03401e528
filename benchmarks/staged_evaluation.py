"""Time and memory of `evaluate`'s model on random weights. All stages read one file, so `20b` needs 5 GB of disk."""

import argparse
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil

from swarmpipe.config.defaults import create_config
from swarmpipe.evaluation.staged_model import StagedModel
from swarmpipe.model.evaluation_size import select_evaluation_precision
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import configure_process


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="20b")
    parser.add_argument("--stage-count", type=int, default=24)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--sequence-counts", type=int, nargs="+", default=[1, 16], help="of 64 tokens each")
    arguments = parser.parse_args()
    config = create_config({"model": arguments.model, "stage_count": arguments.stage_count, "vocabulary_size": 49152})
    configure_process(thread_count=1)
    generator, process, peak_bytes = np.random.default_rng(0), psutil.Process(), 0

    def watch_memory():
        nonlocal peak_bytes
        while True:
            memory = process.memory_info()
            peak_bytes = max(peak_bytes, memory.rss - memory.shared)  # The kernel can drop the pages of a mapped file.
            time.sleep(0.02)

    with tempfile.TemporaryDirectory(dir=".") as directory:
        count = max(create_layout(config, index).parameter_count for index in range(config.model.stage_count))
        np.resize(generator.standard_normal(10**6 + 3, np.float32) / 100, count).tofile(
            path := Path(directory, "weights")
        )
        threading.Thread(target=watch_memory, daemon=True).start()
        precision = select_evaluation_precision(config)
        model = StagedModel(config, lambda _: np.memmap(path, np.float32, "r"), precision, arguments.threads)
        for sequence_count in arguments.sequence_counts:
            pairs = [(row[:49], row[49:]) for row in generator.integers(0, 49152, (sequence_count, 65)).tolist()]
            start_time = time.monotonic()
            assert np.isfinite([score.log_likelihood for score in model.score_continuations(pairs)]).all()
            duration_s = time.monotonic() - start_time
            print(
                f"{precision}, {64 * sequence_count} tokens: {duration_s:.1f} s, {peak_bytes / 1e9:.2f} GB", flush=True
            )


if __name__ == "__main__":
    main()
