"""Run the production trainer on the GPU and on the CPU, and compare the hashes of their hops and their local update.

python -m benchmarks.gpu.hashes --model 20b
"""

import argparse
import asyncio
import json
import os
import statistics
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

from benchmarks.real_stage import STAGE_INDICES, Benchmark
from swarmpipe.model.gpu.card import open_card
from swarmpipe.model.stage import configure_process


async def run_trainer(arguments, card):
    """Return the roots of the outputs and of the update, and the seconds of each kind of job."""
    options = SimpleNamespace(**vars(arguments), vocabulary_size=49152, memory_gb=30)
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options, Path(directory))
        trainer, roots = benchmark.trainer, []
        benchmark.checkpoints.create_initial_step(benchmark.saved)
        if card:
            await benchmark.run_job("self_test", "update", trainer.enter_card, card)
            if card.device.failure:
                sys.exit(str(card.device.failure))
        await benchmark.run_job("load", "update", trainer.rebase, benchmark.saved.step, -1)
        for _ in range(arguments.hop_count):
            with benchmark.measure("hop"):
                await benchmark.run_hop()
            roots += [item.output.root for item in trainer.hops[-1].list_passes() if item.output]
        update, _ = await benchmark.run_job("close", "update", trainer.close_update)
        benchmark.compute.stop()
    seconds = {name: round(statistics.median(values), 3) for name, values in benchmark.seconds.items()}
    return [root.hex()[:16] for root in (*roots, update.header.tiles_root, update.update_id)], seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="20b")
    parser.add_argument("--stage", choices=STAGE_INDICES, default="middle")
    parser.add_argument("--config", type=json.loads, default={}, help="JSON overrides of the preset")
    parser.add_argument("--hop-count", type=int, default=3)
    parser.add_argument("--thread-count", type=int, default=len(os.sched_getaffinity(0)))
    arguments, card, results = parser.parse_args(), open_card("cuda"), {}
    configure_process(arguments.thread_count)
    for name, item in (("gpu", card), ("cpu", None)):
        results[name], seconds = asyncio.run(run_trainer(arguments, item))
        print(json.dumps({"device": name, "roots": results[name], "seconds": seconds}), flush=True)
    is_equal = results["gpu"] == results["cpu"]
    print(json.dumps({"are_roots_equal": is_equal, "peak_gpu_gb": round(card.device.peak_bytes / 1e9, 2)}))
    return int(not is_equal)


if __name__ == "__main__":
    sys.exit(main())
