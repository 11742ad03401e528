"""The counterpart of real_stage.py for version 0.3.0, whose own benchmark times only one hop, with cold buffers.

    PYTHONPATH=OLD/src:OLD python -P benchmarks/real_stage_baseline.py --thread-count 8 --directory /var/tmp

OLD is a built checkout of 0.3.0. This runs one step with a computed hop in each local update, and charges the step's
other work once for each step interval. The result favours 0.3.0: an audited hop costs only one hop, screens and
snapshots are free, and the saved weights need no published update.
"""

import argparse
import asyncio
import json
import tempfile
from pathlib import Path
from statistics import fmean

from benchmarks.real_stage import PAUSING_OPERATIONS, Benchmark, configure_process, restrict_kernels, run_event_loop


async def measure_step(benchmark):
    config, context, seconds = benchmark.config, benchmark.context, benchmark.seconds
    context.tasks.spawn(benchmark.replica.saver.run())
    await benchmark.peers.create_initial_step()
    await benchmark.compute("warmup", benchmark.trainer.rebase, 0, -1)
    benchmark.trainer.is_skipping = False
    await benchmark.finish_hop("warmup", await benchmark.open_hop("warmup"))
    for _ in range(config.local_steps):
        await benchmark.finish_hop("backward", await benchmark.open_hop("forward"))
        await benchmark.close_update()
    await benchmark.save_step(await benchmark.run_round())
    hop_s = fmean(seconds["forward"]) + fmean(seconds["backward"])
    paused_s = sum(sum(seconds[name]) for name in PAUSING_OPERATIONS)
    round_core_s = context.compute.cpu_seconds["averaging"] + sum(benchmark.cpu_seconds["store"])
    free_share = 1 - (paused_s + round_core_s / benchmark.arguments.thread_count) / config.step_interval_s
    return {
        "kernels": benchmark.arguments.kernels,
        "tokens_per_s": round(free_share * config.microbatch_tokens / hop_s / (1 + config.audit_rate), 1),
        "hop_s": round(hop_s, 2),
        "paused_s_per_step": round(paused_s, 1),
        "round_core_s": round(round_core_s, 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="on a disk, not on tmpfs")
    parser.add_argument("--kernels", default="avx512_bf16", help="the fastest to use")
    parser.add_argument("--model", default="20b")
    parser.add_argument("--thread-count", type=int, default=1)
    parser.set_defaults(stage="middle", vocabulary_size=49152, config={}, replica_count=167, memory_gb=11.94)
    arguments = parser.parse_args()
    configure_process(arguments.thread_count)
    restrict_kernels(arguments.kernels)

    async def run_benchmark():
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            benchmark = Benchmark(arguments, Path(directory))
            tasks = map(asyncio.create_task, (measure_step(benchmark), benchmark.context.tasks.run()))
            return await next(asyncio.as_completed(list(tasks)))

    print(json.dumps(run_event_loop(run_benchmark())))


if __name__ == "__main__":
    main()
