"""Run one production replica of a full-size stage through whole steps, and report time, memory and disk writes.

    python -m benchmarks.real_stage --stage middle --memory-gb 11.94 --step-count 8 --directory /var/tmp

The replica holds the tensors of a busy desktop: --hop-count hops a step, and --open-hop-count that await gradients.
Those hops skip the matrix products. In the last step one hop is computed, and the replica then screens and audits
it while the round runs. benchmarks/stage_peers.py stands in for the network and all other nodes.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import os
import tempfile
import time
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from benchmarks.stage_peers import Peers
from benchmarks.stage_rate import STAGE_INDICES, count_flops
from swarmpipe.compression.segments import get_positions
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import StageExecutor, configure_process
from swarmpipe.native.kernels import INSTRUCTION_SETS, restrict_kernels
from swarmpipe.protocol.audit_messages import RetainEvidence, ScreenTask, UpdateTask
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.session_messages import Sources
from swarmpipe.protocol.work import Admission, HopRecord
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.worker.compute import Urgency
from swarmpipe.worker.memory import estimate_memory_bytes
from swarmpipe.worker.pipeline.scheduler import MAX_FORWARD_PASS_COUNT
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.process import SIDE_THREAD_COUNT
from swarmpipe.worker.replica import Replica

MEMORY_SAMPLE_INTERVAL_S = 0.05
PAUSING_OPERATIONS = ("close_update", "load_weights", "rebase")  # no pass runs during these
WARMUP_STEP_COUNT = 5


def count_written_bytes():
    """Include the pages that are deleted before their writeback, since real steps outlast its delay."""
    return psutil.Process().io_counters().write_bytes


class SkippingTrainer(Trainer):
    """While is_skipping, a pass returns noise of the right shape."""

    is_skipping = True
    sample_noise = None

    def compute_forward(self, hop, inputs):
        return self._sample_segment() if self.is_skipping else super().compute_forward(hop, inputs)

    def compute_traces(self, hop, inputs, targets):
        if not self.is_skipping:
            super().compute_traces(hop, inputs, targets)

    def compute_backward(self, hop, gradient):
        if not self.is_skipping:
            return super().compute_backward(hop, gradient)
        return None if self.layout.is_first else self._sample_segment()

    def finish_pass(self, hop, stage_pass):
        if not self.is_skipping:
            return super().finish_pass(hop, stage_pass)
        noise = self.sample_noise()
        if self.accumulator.dtype == np.uint16:
            noise = noise.view(np.uint16)[..., 1::2].copy()
        for tile in () if self.hops else self.layout.tiles:
            self.accumulator[tile.start : tile.stop] = np.resize(noise.ravel()[hop.batch_id :][: tile.size], tile.size)
        return [], 1.0

    def run_whole_forward(self, hop):
        for index in range(self.config.pipeline.sequence_chunk_count):
            self.run_forward(hop, index)

    def run_whole_backward(self, hop):
        for index in reversed(range(self.config.pipeline.sequence_chunk_count)):
            self.run_backward(hop, index)
        self.add_weight_gradients(self.deferred_job_count)

    def _sample_segment(self):
        return self.sample_noise()[:, get_positions(self.config, 0)]


class SkippingReplica(Replica):
    trainer_class = SkippingTrainer


class Benchmark:
    def __init__(self, arguments, directory):
        self.arguments = arguments
        values = {"model": arguments.model, "stage_count": 24, "vocabulary_size": arguments.vocabulary_size}
        self.config = create_config(values | arguments.config)
        stage_index = STAGE_INDICES[arguments.stage] if arguments.stage != "last" else self.config.model.stage_count - 1
        self.layout = create_layout(self.config, stage_index)
        self.peers = Peers(self.layout, arguments.replica_count, self.config.model.arithmetic, directory)
        self.context = self.peers.context
        budget_bytes = max(0, arguments.memory_gb * 1e9 - estimate_memory_bytes(self.layout, self.context.precision))
        self.context.evidence.heap_budget.max_bytes = budget_bytes
        self.replica = self.peers.replica = SkippingReplica(self.context, itertools.count())
        self.trainer = self.replica.trainer
        self.trainer.sample_noise = self.peers.sample_noise
        self.open_hops = deque()
        self.seconds = defaultdict(list)
        self.cpu_seconds = defaultdict(list)
        self.written_bytes = defaultdict(list)
        self.peak_bytes = defaultdict(int)  # by the operation that began last
        self.operation = ""
        self.process = psutil.Process()

    @contextlib.contextmanager
    def measure(self, name):
        start_time, start_cpu_s, start_bytes = time.monotonic(), time.process_time(), count_written_bytes()
        self.operation = name
        yield
        self.cpu_seconds[name].append(time.process_time() - start_cpu_s)
        self.seconds[name].append(time.monotonic() - start_time)
        self.written_bytes[name].append(count_written_bytes() - start_bytes)

    async def sample_memory(self):
        while True:
            memory = self.process.memory_info()
            self.peak_bytes[self.operation] = max(self.peak_bytes[self.operation], memory.rss - memory.shared)
            await asyncio.sleep(MEMORY_SAMPLE_INTERVAL_S)

    async def compute(self, name, function, *arguments):
        with self.measure(name):
            return await self.context.compute.run(Urgency.UPDATE, name, function, *arguments)

    async def open_hop(self, name):
        hop = self.peers.create_hop()
        if not self.layout.is_last:
            await self.compute(name, self.trainer.run_whole_forward, hop)
            self.context.evidence.retain_pass(self.config, hop, hop.forward)
        return hop

    async def finish_hop(self, name, hop):
        self.peers.return_gradient(hop)
        await self.compute(name, self.trainer.run_whole_backward, hop)

    async def skip_hops(self):
        for _ in range(math.ceil(self.arguments.hop_count / self.config.optimizer.local_steps)):
            self.open_hops.append(await self.open_hop("skipped_pass"))
            await self.finish_hop("skipped_pass", self.open_hops.popleft())

    async def close_update(self, is_sampled=False):
        update, hops = await self.compute("close_update", self.trainer.close_update)
        checked_ids = [update.update_id] * is_sampled
        screened_ids = [item.signed_receipt.compute_id() for item in hops[0].list_passes()]
        admission = self.peers.signers[0].sign(Admission(update.update_id, is_sampled))
        answer = RetainEvidence(self.context.saved_step, -1, checked_ids, screened_ids, {}, [admission])
        self.context.evidence.apply_retention(answer)
        with self.measure("sampled_evidence" if is_sampled else "cleared_evidence"):
            await self.context.evidence.sync_bundles()
        await self.compute("load_weights", self.trainer.load_local_weights)
        return update

    async def close_updates(self, update_count):
        for _ in range(update_count):
            await self.skip_hops()
            await self.close_update()

    async def measure_restart(self):
        """Rebuild the saved step as a new process would, with none of its files in the page cache."""
        directory = self.replica.saver.checkpoints.directory
        self.replica.saved.reset()
        self.trainer.accumulator = None
        for path in directory.rglob("*.blob"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with self.measure("restart"):
            follower = StageFollower(self.peers, self.replica.saved, Checkpoints(directory, self.layout))
            await follower.catch_up(Sources(self.context.view.recent_steps, []))
            await asyncio.to_thread(self.trainer.load_executor, self.context.saved_step, None, 1.0)

    async def run_round(self):
        with self.measure("averaging"):
            return await self.peers.run_round()

    async def save_step(self, result):
        with self.measure("store"):
            weights_root = await self.peers.store_step(result)
        with self.measure("apply"):
            await self.peers.commit_step(result, weights_root)
        await self.compute("rebase", self.trainer.rebase, result.step, self.context.view.resolved_sequence)
        checked_indices = range(result.step, len(self.layout.tiles), round(1 / self.config.verification.audit_rate))
        tiles, sequence = {b"%d" % index: index for index in checked_indices}, self.context.view.resolved_sequence
        self.context.evidence.apply_retention(RetainEvidence(result.step, sequence, checked_tiles=tiles))

    async def run_real_update(self):
        self.trainer.is_skipping = False
        await self.finish_hop("backward", await self.open_hop("forward"))
        self.trainer.is_skipping = True
        return await self.close_update(is_sampled=True)

    def fill_pass_buffers(self):
        """Return as many open passes as the scheduler allows. One has a deferred weight gradient.

        They hold a second copy of the weights, as passes that began before a local update do.
        """
        config, layout, passes = self.config, self.layout, []
        tokens = np.zeros(
            (config.pipeline.microbatch_size, config.model.sequence_length // config.pipeline.sequence_chunk_count),
            np.int64,
        )
        values = self.peers.sample_noise()[:, : tokens.shape[1]]
        forward_count = 0 if layout.is_last else MAX_FORWARD_PASS_COUNT
        executor = StageExecutor(layout, config.model.arithmetic)
        executor.load_tiles(lambda tile: self.replica.saved.read_tile(tile, self.replica.saved.step))
        for keeps_traces in [False] * forward_count + [True] * config.pipeline.max_open_pass_count:
            passes.append(executor.start_pass(config.model.sequence_length, keeps_traces=keeps_traces))
            for _ in range(config.pipeline.sequence_chunk_count - (not keeps_traces)):
                inputs = tokens if layout.is_first else values.copy()
                passes[-1].forward_loss(inputs, tokens) if layout.is_last else passes[-1].recompute(inputs)
        for _ in range(config.pipeline.sequence_chunk_count):
            passes[-1].backward(None if layout.is_last else values)
        return passes

    async def verify_update(self, update):
        stage_index, header = self.layout.stage_index, update.signed_header
        record = decode(update.hop_records.chunks[0], HopRecord)
        tasks = {
            "audit": UpdateTask(stage_index, header),
            "screen": ScreenTask(stage_index, header, self.context.saved_step, record.forward, [record.backward]),
        }
        verdicts = {}
        for name, task in tasks.items():
            with self.measure(name):
                verdict = await self.replica.auditor.verify_assignment(self.peers.create_task(task))
            verdicts[name] = f"{verdict.outcome} {verdict.reason}".strip()
        return verdicts

    async def run(self):
        arguments, config, tasks = self.arguments, self.config, self.context.tasks
        tasks.spawn(self.sample_memory())
        tasks.spawn(self.replica.saver.run())
        with self.measure("initial_step"):
            await self.peers.create_initial_step()
        await self.compute("rebase", self.trainer.rebase, 0, -1)
        for _ in range(0 if self.layout.is_last else arguments.open_hop_count):
            self.open_hops.append(await self.open_hop("skipped_pass"))
        for _ in range(arguments.step_count - 1):
            with self.measure("step"):
                await self.close_updates(config.optimizer.local_steps - config.optimizer.local_steps // 2)
                result = await self.run_round()
                await self.close_updates(config.optimizer.local_steps // 2)  # a round takes half a step
                await self.save_step(result)
        await self.skip_hops()
        await self.close_update(is_sampled=True)
        update = await self.run_real_update()
        await self.close_updates(config.optimizer.local_steps // 2)
        await self.skip_hops()  # an empty accumulator occupies no memory
        open_passes = await self.compute("open_passes", self.fill_pass_buffers)
        open_passes.pop()  # as Trainer.free_pass_buffer does for an audit
        verdicts, _ = await asyncio.gather(self.verify_update(update), self.peers.run_round())
        del open_passes
        peak_bytes = dict(self.peak_bytes)  # a restart has none of this state
        await self.measure_restart()
        with self.measure("snapshot"):
            await asyncio.to_thread(self.replica.saver.checkpoints.put_snapshot, self.replica.saved)
        self.peak_bytes = defaultdict(int, peak_bytes)
        return verdicts

    def get_step_total(self, samples, names):
        """Return the mean over the steps of the operations' sum. Later steps retain as much as in a long run."""
        step_count = len(self.seconds["step"])
        first_step = min(WARMUP_STEP_COUNT, step_count - 1)
        total = 0
        for name in names:
            values = samples[name][1:] if name == "rebase" else samples[name]  # the first one loads step 0
            count = self.config.optimizer.local_steps if name in ("close_update", "load_weights") else 1
            total += sum(values[first_step * count : step_count * count])
        return total / (step_count - first_step)

    def create_report(self, verdicts):
        hop_s = sum(self.seconds["forward"] + self.seconds["backward"])
        tokens_per_s = self.config.microbatch_tokens / hop_s
        step_bytes = self.get_step_total(self.written_bytes, ["step"])
        paused_s = self.get_step_total(self.seconds, PAUSING_OPERATIONS)
        core_s = self.get_step_total(self.cpu_seconds, [*PAUSING_OPERATIONS, "store", "apply"])
        core_s += self.context.compute.cpu_seconds["averaging"] / self.arguments.step_count  # without the peers' work
        if len(self.seconds["step"]) < self.config.membership.snapshot_steps:
            step_bytes += self.written_bytes["snapshot"][0] / self.config.membership.snapshot_steps
            core_s += self.cpu_seconds["snapshot"][0] / self.config.membership.snapshot_steps
        audit_count = (
            self.config.verification.audit_rate * self.config.optimizer.local_steps
        )  # a step, of this replica and by it
        audit_bytes = self.written_bytes["sampled_evidence"][0] + self.written_bytes["audit"][0]
        return {
            "stage": self.arguments.stage,
            "precision": self.context.precision,
            "parameter_count": self.layout.parameter_count,
            "verdicts": verdicts,
            "tokens_per_s": round(tokens_per_s, 1),
            "gflops": round(tokens_per_s * count_flops(self.layout) / 1e9),
            "peak_anonymous_gb": round(max(self.peak_bytes.values()) / 1e9, 2),
            "written_gb_per_day": round(step_bytes * 86400 / self.arguments.step_s / 1e9),
            "audit_written_gb_per_day": round(audit_count * audit_bytes * 86400 / self.arguments.step_s / 1e9),
            "heap_budget_gb": round(self.context.evidence.heap_budget.max_bytes / 1e9, 2),
            "peak_gb_by_operation": {name: round(value / 1e9, 2) for name, value in self.peak_bytes.items()},
            "paused_s_per_step": round(paused_s, 1),
            "core_s_per_step": round(core_s, 1),
            "median_seconds": {name: round(np.median(values), 2) for name, values in self.seconds.items() if values},
            "median_core_seconds": {name: round(np.median(values), 2) for name, values in self.cpu_seconds.items()},
            "step_seconds": [round(seconds, 1) for seconds in self.seconds["step"]],
            "cpu_seconds": {name: round(value, 1) for name, value in self.context.compute.cpu_seconds.items()},
            "written_mb": {name: round(np.median(values) / 1e6) for name, values in self.written_bytes.items()},
            "read_gb": round(self.process.io_counters().read_bytes / 1e9, 1),
        }


async def run_benchmark(arguments, directory):
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(SIDE_THREAD_COUNT))
    benchmark = Benchmark(arguments, directory)
    tasks = [asyncio.create_task(coroutine) for coroutine in (benchmark.run(), benchmark.context.tasks.run())]
    verdicts = await next(asyncio.as_completed(tasks))
    return benchmark.create_report(verdicts)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="on a disk, not on tmpfs")
    parser.add_argument("--model", default="20b")
    parser.add_argument("--stage", choices=STAGE_INDICES, default="middle")
    parser.add_argument("--kernels", choices=INSTRUCTION_SETS, default=INSTRUCTION_SETS[0], help="default: the fastest")
    parser.add_argument("--vocabulary-size", type=int, default=49152)
    parser.add_argument("--config", type=json.loads, default={}, help="JSON overrides of the preset")
    parser.add_argument("--replica-count", type=int, default=150)
    parser.add_argument("--step-count", type=int, default=2, help="at least 2")
    parser.add_argument("--step-s", type=float, default=200, help="converts writes a step into writes a day")
    parser.add_argument("--hop-count", type=int, default=16, help="a step, rounded up to whole updates")
    parser.add_argument("--open-hop-count", type=int, default=24, help="24 hops span a round trip of 300 s")
    parser.add_argument("--memory-gb", type=float, default=11.94, help="the default is the share of 16 GiB")
    parser.add_argument("--thread-count", type=int, default=1)
    arguments = parser.parse_args()
    configure_process(arguments.thread_count)
    restrict_kernels(arguments.kernels)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        print(json.dumps(run_event_loop(run_benchmark(arguments, Path(directory)))))


if __name__ == "__main__":
    main()
