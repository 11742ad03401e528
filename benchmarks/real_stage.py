"""Run the production trainer of a full-size stage through whole steps, and report its rate, memory and disk writes.

    python -m benchmarks.real_stage --thread-count 8 --directory /var/tmp

The stage never waits for work. It computes every hop, with --open-hop-count of them awaiting their gradients, and
closes its local updates on time. Each round's arithmetic and writes run beside the passes. In one further step it
audits an update of its own, and then it writes a snapshot. Both are charged at the preset's rates. There is no network.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import tempfile
import time
from collections import defaultdict, deque
from pathlib import Path
from statistics import fmean
from types import SimpleNamespace

import psutil

from benchmarks.stage_peers import Peers
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import count_active_parameters, create_layout
from swarmpipe.model.stage import configure_process
from swarmpipe.native.kernels import INSTRUCTION_SETS, list_instruction_sets, restrict_kernels
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.published import validate_published_tile
from swarmpipe.protocol.audit_messages import RetainEvidence, UpdateTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.protocol.work import Admission
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.verification.materials import ChunkFetcher, Materials
from swarmpipe.verification.verifier import verify_task
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.auditor import WorkerReplayer
from swarmpipe.worker.compute import ComputeThread, Urgency
from swarmpipe.worker.memory import estimate_memory_bytes
from swarmpipe.worker.pipeline.trainer import Trainer

STAGE_INDICES = {"first": 0, "middle": 1, "last": 23}
MEMORY_SAMPLE_INTERVAL_S = 0.1


class Benchmark:
    def __init__(self, arguments, directory):
        self.arguments, self.directory = arguments, directory
        values = {"model": arguments.model, "stage_count": 24, "vocabulary_size": arguments.vocabulary_size}
        self.config = create_config(values | arguments.config)
        self.layout = create_layout(self.config, STAGE_INDICES[arguments.stage])
        self.peers, self.compute = Peers(self.layout), ComputeThread()
        self.evidence = EvidenceStore(directory / "evidence")
        fixed_bytes = estimate_memory_bytes(self.layout, self.config.model.arithmetic)
        self.evidence.heap_budget.max_bytes = max(0, int(arguments.memory_gb * 1e9 - fixed_bytes))
        self.context = SimpleNamespace(
            config=self.config,
            layout=self.layout,
            view=SimpleNamespace(rate_factor=1.0, min_version=0, reassigned_batch_ids=[]),
            signer=self.peers.signers[self.peers.node_id],
            evidence=self.evidence,
            compute=self.compute,
            changes=Notifier(),
            events=SimpleNamespace(emit=lambda *_, **fields: None),
            announce_other_job=contextlib.nullcontext,
            will_be_fresh=lambda version: True,
            depends_on_flagged=lambda path: False,
        )
        self.saved, self.checkpoints = SavedWeights(self.layout), Checkpoints(directory / "checkpoints", self.layout)
        self.evidence.find_history = self.checkpoints.find_history
        self.trainer = Trainer(self.context, self.saved, itertools.count())
        self.states, self.open_hops, self.process = {}, deque(), psutil.Process()
        self.seconds, self.written_bytes = defaultdict(list), defaultdict(list)
        self.peak_bytes = 0

    @contextlib.contextmanager
    def measure(self, name):
        """Writes include the pages that are deleted before their writeback, since real steps outlast its delay."""
        start_time, start_bytes = time.monotonic(), self.process.io_counters().write_bytes
        yield
        self.seconds[name].append(time.monotonic() - start_time)
        self.written_bytes[name].append(self.process.io_counters().write_bytes - start_bytes)

    async def sample_memory(self):
        while True:
            memory = self.process.memory_info()
            self.peak_bytes = max(self.peak_bytes, memory.rss - memory.shared)
            await asyncio.sleep(MEMORY_SAMPLE_INTERVAL_S)

    async def run_job(self, name, kind, function, *arguments):
        return await self.compute.run(Urgency.PASS, kind, self.measure(name)(function), *arguments)

    def run_segments(self, function, hop, order):
        for index in range(self.config.pipeline.sequence_chunk_count)[::order]:
            function(hop, index)

    async def open_hop(self):
        self.open_hops.append(hop := self.peers.create_hop(self.trainer.weights.step))
        if not self.layout.is_last:
            await self.run_job("forward", "forward", self.run_segments, self.trainer.run_forward, hop, 1)
            await asyncio.to_thread(self.evidence.sync_pass, self.config, hop, hop.forward)

    async def run_hop(self):
        """The previous weight gradient stays deferred during the backward pass, so both buffers are in use."""
        await self.open_hop()
        self.peers.return_gradient(hop := self.open_hops.popleft())
        trainer, job_count = self.trainer, self.trainer.deferred_job_count
        if hop not in trainer.kept_passes:
            await self.run_job("recompute", "backward", self.run_segments, trainer.run_recompute, hop, 1)
        await self.run_job("backward", "backward", self.run_segments, trainer.run_backward, hop, -1)
        await asyncio.to_thread(self.evidence.sync_pass, self.config, hop, hop.backward)
        await self.add_weight_gradient(job_count)

    async def add_weight_gradient(self, job_count):
        if job_count:
            await self.run_job("weight_gradient", "backward", self.trainer.add_weight_gradients, job_count)

    async def run_update(self, end_time, on_sample=None):
        while not self.trainer.hops or time.monotonic() < end_time:
            await self.run_hop()
        await self.add_weight_gradient(self.trainer.deferred_job_count)
        update, _ = await self.run_job("close", "update", self.trainer.close_update)
        await self.evidence.sync_bundles()
        admissions = [self.peers.signers[0].sign(Admission(update.update_id, bool(on_sample)))]
        checked_ids = [update.update_id] if on_sample else []
        self.evidence.apply_retention(RetainEvidence(self.trainer.weights.step, -1, checked_ids, admissions=admissions))
        if on_sample:
            on_sample(update.signed_header, len(update.header.batch_ids))
        await self.run_job("load", "update", self.trainer.load_local_weights)

    def average_tiles(self, updates):
        """Contribute to every tile, and aggregate this replica's share of them."""
        hop_counts, replica_count = [len(update.header.batch_ids) for update in updates], self.arguments.replica_count
        for tile in self.layout.tiles:
            terms = [update.tiles.chunks[tile.index] for update in updates]
            contributions = [(encode_contribution(self.config, tile, terms, hop_counts), hop_counts)] * replica_count
            if tile.index % replica_count == 0:
                _, self.states[tile] = aggregate_tile(self.config, tile, contributions, self.states.get(tile))
                BlobDirectory(self.directory / "states").put(Blob([self.states[tile]]))

    def measure_outer_step(self, update):
        """Return the core-seconds of aggregating every tile from one contribution, extrapolated from a sample."""
        tiles = self.layout.tiles[::29]
        payloads = [encode_contribution(self.config, tile, [update.tiles.chunks[tile.index]], [1]) for tile in tiles]
        start_s = time.process_time()
        for tile, payload in zip(tiles, payloads, strict=True):
            aggregate_tile(self.config, tile, [(payload, [1])], None)
        return (time.process_time() - start_s) * self.layout.parameter_count / sum(tile.size for tile in tiles)

    def save_step(self, is_hashed=True):
        step, rate, tiles = self.saved.step + 1, self.config.optimizer.learning_rate, self.layout.tiles
        update, tile_roots = self.peers.create_published_update(step), None
        self.checkpoints.put_update(step, update)

        def hash_tile(tile):
            validate_published_tile(self.config, tile, update.chunks[tile.index])
            return hash_weight_tile(view_bytes(self.saved.read_successor_tile(tile, step - 1, [(rate, update)])))

        if is_hashed:
            tile_roots = b"".join(map(hash_tile, tiles))
        summary = StepSummary(step, rate, update.root, b"")
        self.saved.advance(summary, self.checkpoints.get_update(summary), tile_roots)
        self.checkpoints.serve_step(summary, b"", has_snapshot=False)

    async def run_step(self, end_time, on_sample=None):
        """The step starts at a cutoff, and its round ends after half of its local updates."""
        updates, count, start_time = self.trainer.updates, self.config.optimizer.local_steps, time.monotonic()
        sequence = updates[-1].header.sequence

        async def run_round(updates):
            await self.compute.run_beside("averaging", self.average_tiles, updates)
            await self.compute.run_beside("saving", self.save_step)

        round_task = asyncio.create_task(run_round(updates))
        del updates
        for index in range(1, count + 1):
            await self.run_update(
                start_time + index / count * (end_time - start_time), on_sample if index == 1 else None
            )
            if index == (count + 1) // 2:
                await round_task
                self.evidence.apply_retention(RetainEvidence(self.saved.step, sequence))
                await self.run_job("load", "update", self.trainer.rebase, self.saved.step, sequence)

    async def audit_update(self, signed_header):
        class TimedReplayer(WorkerReplayer):
            async def compute(replayer, function):
                return await super().compute(self.measure("audit_slice")(function))

        async def request_chunks(request):
            return select_chunks(self.evidence.get(request.root), request)

        materials = Materials(
            self.layout,
            ChunkFetcher(request_chunks, self.config, self.directory, True, self.evidence.heap_budget),
            TimedReplayer(self.context, self.trainer, is_screen=False),
            {node_id: signer.public_key for node_id, signer in self.peers.signers.items()},
            self.peers.signers[0].public_key,
            self.config.model.arithmetic,
        )
        verdict = await verify_task(UpdateTask(self.layout.stage_index, signed_header), b"seed", materials)
        assert verdict.outcome == "passed", verdict.reason

    async def warm_up(self):
        """Reach the mean distance from a snapshot, and the unsaved updates and open hops of a cutoff."""
        self.checkpoints.create_initial_step(self.saved)
        self.checkpoints.serve_step(StepSummary(0, 0.0, b"", self.saved.root), b"", has_snapshot=True)
        for _ in range(self.config.membership.snapshot_steps // 2 - 1):
            self.save_step(is_hashed=False)
        self.trainer.rebase(self.saved.step, -1)
        for _ in range(self.config.optimizer.local_steps):
            await self.run_update(end_time=0)
        for _ in range(0 if self.layout.is_last else self.arguments.open_hop_count):
            await self.open_hop()

    async def run(self):
        arguments, config = self.arguments, self.config
        await self.warm_up()
        self.seconds.clear()
        sampler, start_core_s = asyncio.create_task(self.sample_memory()), self.compute.get_core_seconds()
        with self.measure("steps"):
            start_time = time.monotonic()
            for index in range(1, arguments.step_count + 1):
                await self.run_step(start_time + index * arguments.step_s)
        core_s = {key: value - start_core_s.get(key, 0) for key, value in self.compute.get_core_seconds().items()}
        hop_count, recomputed_count = len(self.seconds["backward"]), len(self.seconds["recompute"])
        paused_s, step_peak_bytes = sum(self.seconds["close"] + self.seconds["load"]), self.peak_bytes
        mean_s = {name: round(fmean(values), 3) for name, values in self.seconds.items() if values}
        product_count = 6 * count_active_parameters(self.layout) * hop_count * config.microbatch_tokens
        results = {
            "model": arguments.model,
            "unaudited_tokens_per_s": round(hop_count * config.microbatch_tokens / self.seconds["steps"][0], 1),
            "product_gops": round(product_count * arguments.thread_count / core_s["products"] / 1e9),
        }
        if arguments.skip_audit:
            return results | {"kernels": arguments.kernels, "mean_s": mean_s}
        audits = []

        def start_audit(signed_header, audited_hop_count):
            audits.append((asyncio.create_task(self.audit_update(signed_header)), audited_hop_count))

        with self.measure("audit"):
            await self.run_step(time.monotonic() + arguments.step_s, start_audit)
            await audits[0][0]
        mean_s["audit"] = round(sum(self.seconds["audit_slice"]), 3)
        mean_s.setdefault("recompute", round(fmean(self.seconds["recompute"] or [0]), 3))
        written_bytes = {name: values[-1] for name, values in self.written_bytes.items()}
        written_bytes["audit"] -= written_bytes["steps"] / arguments.step_count
        with self.measure("snapshot"):
            await asyncio.to_thread(self.checkpoints.put_snapshot, self.saved)
        sampler.cancel()
        written_bytes["snapshot"] = self.written_bytes["snapshot"][0]
        audit_count = config.verification.audit_rate * hop_count / audits[0][1]
        snapshot_count = arguments.step_count / config.membership.snapshot_steps
        counts = {"steps": 1, "audit": audit_count, "snapshot": snapshot_count}
        elapsed_s = self.seconds["steps"][0] + audit_count * mean_s["audit"]
        elapsed_s += snapshot_count * self.seconds["snapshot"][0] / arguments.thread_count
        day_factor = 86400 / (arguments.step_count * arguments.step_s)
        return results | {
            "stage": arguments.stage,
            "kernels": arguments.kernels,
            "parameter_count": self.layout.parameter_count,
            "activation_value_count": config.microbatch_tokens * config.model.width,
            "microbatch_tokens": config.microbatch_tokens,
            "hops_per_step": hop_count / arguments.step_count,
            "outer_step_core_s": round(self.measure_outer_step(self.trainer.updates[-1]), 1),
            "thread_count": arguments.thread_count,
            "tokens_per_s": round(hop_count * config.microbatch_tokens / elapsed_s, 1),
            "kept_fraction": round(1 - recomputed_count / hop_count, 2),
            "paused_s_per_step": round(paused_s / arguments.step_count, 1),
            "peak_gb": {"steps": round(step_peak_bytes / 1e9, 2), "audit": round(self.peak_bytes / 1e9, 2)},
            "written_gb_per_day": {
                name: round(count * written_bytes[name] * day_factor / 1e9) for name, count in counts.items()
            },
            "written_mb_per_step": round(written_bytes["steps"] / arguments.step_count / 1e6),
            "hop_input_mb": round(self.peers.count_input_bytes() / 1e6, 2),
            "mean_s": mean_s,
            "core_s_per_step": {key: round(value / arguments.step_count, 1) for key, value in sorted(core_s.items())},
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="on a disk, not on tmpfs")
    parser.add_argument("--model", default="20b")
    parser.add_argument("--stage", choices=STAGE_INDICES, default="middle")
    parser.add_argument(
        "--kernels", choices=INSTRUCTION_SETS, default=list_instruction_sets()[0], help="the fastest to use"
    )
    parser.add_argument("--vocabulary-size", type=int, default=49152)
    parser.add_argument("--config", type=json.loads, default={}, help="JSON overrides of the preset")
    parser.add_argument("--replica-count", type=int, default=167)
    parser.add_argument("--step-count", type=int, default=1)
    parser.add_argument("--step-s", type=float, default=160)
    parser.add_argument("--open-hop-count", type=int, default=12, help="24 in stage 1 of 24, and 12 in stage 12")
    parser.add_argument("--memory-gb", type=float, default=11.94, help="the default is the share of 16 GiB")
    parser.add_argument("--skip-audit", action="store_true", help="and the snapshot, which halves the duration")
    parser.add_argument("--thread-count", type=int, default=1)
    arguments = parser.parse_args()
    configure_process(arguments.thread_count)
    restrict_kernels(arguments.kernels)

    async def run_benchmark():
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            return await Benchmark(arguments, Path(directory)).run()

    print(json.dumps(run_event_loop(run_benchmark())))


if __name__ == "__main__":
    main()
