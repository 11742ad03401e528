"""The passes and local updates of one replica. Every method runs on the compute thread."""

import contextlib
from collections import deque
from collections.abc import Iterator, Sequence
from typing import cast

import numpy as np
from msgspec.structs import replace

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.compression.dither import add_gradient_dither
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.segments import decode_segment, get_positions, get_segment, join_segments
from swarmpipe.model.gpu.card import Card
from swarmpipe.model.gpu.driver import DeviceError
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import Tile, get_quantized_size
from swarmpipe.model.operations import Operations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.model.tile_threads import map_tiles
from swarmpipe.model.weight_gradients import GradientSlice, group_slices
from swarmpipe.optimization.local import compute_local_tile, encode_local_update, encode_offset
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import encode, encode_blob, merge_ids
from swarmpipe.protocol.hop_rules import has_too_many_weights
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import (
    MAX_UPDATE_HOPS,
    Receipt,
    UpdateHeader,
    WeightsManifest,
    decode_tokens,
    is_fresh,
)
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runtime.arrays import Floats, Sums, Tokens
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.stopwatch import count_time
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.memory import BASE_HOP_COUNT, get_hop_bytes
from swarmpipe.worker.pipeline.effects import JobKind
from swarmpipe.worker.pipeline.kept_passes import KeptPasses, OpenPass
from swarmpipe.worker.work_items import Hop, JobOutput, LocalUpdate, LocalWeights, Pass, encode_receipt

Chunks = list[bytes] | None


class Trainer:
    """Local weights are always the saved step minus the offsets of those `updates` that are admitted.

    They may change between any two jobs. Each segment of a pass uses the current ones, which its receipt names.
    """

    def __init__(self, context: ReplicaContext, saved: SavedWeights, sequences: Iterator[int]) -> None:
        self.context = context
        self.config = context.config
        self.layout = context.layout
        self.saved = saved
        self._card: Card | None = None
        self._set_operations(create_operations(self.config.model.arithmetic))
        self.kept_passes = KeptPasses(self.layout, context.evidence.heap_budget)
        self.hops: list[Hop] = []  # those in the accumulator and its deferred jobs
        self.updates: tuple[LocalUpdate, ...] = ()
        self.salvaged_hops: deque[Hop] = deque()  # valid hops that were dropped with invalid ones, oldest first
        self.weights: LocalWeights | None = None
        self.base_step = -1  # of the latest rebase
        self._update_hops: dict[int, list[Hop]] = {}  # of updates, by sequence, without their backward passes
        self._sequences = sequences
        self._passes: dict[int, OpenPass] = {}  # by id(hop)
        self._deferred_jobs: deque[Sequence[GradientSlice]] = deque()

    @property
    def deferred_job_count(self) -> int:
        return len(self._deferred_jobs)

    def count_unsaved_hops(self) -> int:
        """Any thread may call this."""
        return len(self.hops) + len(self.salvaged_hops) + sum(len(item.header.batch_ids) for item in self.updates)

    def enter_card(self, card: Card) -> None:
        """Move the weights and the sums to card if it passes its test. Like leave_card, this drops the open work."""
        self.leave_card()
        with contextlib.suppress(DeviceError):  # The device reports its failure.
            self._set_operations(card.open_trainer(self.layout))
            self._card = self.kept_passes.card = card
            card.trainer = self
            self.context.events.emit("gpu_ready", name=card.device.product_name, free_bytes=card.count_free_bytes())

    def leave_card(self) -> None:
        """Continue on the CPU, without the work that is not in an update yet. The weights must then be loaded."""
        self._card = self.kept_passes.card = self.weights = None
        self._passes.clear()
        self.release_traces(0)
        self._drop_accumulator("device_changed")
        self._set_operations(create_operations(self.config.model.arithmetic))  # untouched pages, until a load

    def release_traces(self, max_bytes: int) -> None:
        self.kept_passes.limit_bytes(max_bytes)

    def run_job(self, kind: JobKind, hop: Hop | None, index: int, chunks: Chunks) -> JobOutput:
        if hop is None:
            self.add_weight_gradients(1)
            return JobOutput()
        if kind == "probe":
            return JobOutput(loss=self.run_probe(hop))
        run = {"forward": self.run_forward, "recompute": self.run_recompute, "backward": self.run_backward}[kind]
        return run(hop, index, chunks) or JobOutput()

    def run_forward(self, hop: Hop, index: int = 0, chunks: Chunks = None) -> JobOutput:
        """Compute segment index, from chunks or else from the hop's input. The last segment signs the pass."""
        if index == 0:
            current = self._open_pass(hop, keeps_traces := self.kept_passes.has_capacity)
            if keeps_traces:
                self.kept_passes.add(current)
        current = self.get_pass(hop)
        self._add_trace_weights(current)
        output = self.compute_forward(hop, self.decode_inputs(hop, index, chunks))
        current.outputs.append(encoded := self._encode_segment(output, is_gradient=False))
        if len(current.outputs) == self.config.pipeline.sequence_chunk_count:
            hop.input = self._register_input(hop.input)
            hop.forward, current.outputs = self._sign_pass(hop, current), []
            self._passes.pop(id(hop), None)
            if not current.stage_pass.has_traces:
                self.kept_passes.pop(hop)
        return JobOutput(encoded, min(hop.version, current.trace_weights[0].step), hop in self.kept_passes)

    def run_recompute(self, hop: Hop, index: int, chunks: Chunks = None) -> None:
        """Compute what the backward pass needs of segment index. On the last stage, that includes its loss."""
        self._add_trace_weights(self.get_pass(hop) if index else self._open_pass(hop, keeps_traces=True))
        targets = self.decode_targets(hop)[:, get_positions(self.config, index)] if self.layout.is_last else None
        self.compute_traces(hop, self.decode_inputs(hop, index, chunks), targets)

    def run_backward(self, hop: Hop, index: int = 0, chunks: Chunks = None) -> JobOutput:
        """Differentiate segment index; they come in reverse order. Segment 0 adds the hop to the next update.

        Raises UnavailableError, without accumulating, if a promise would refuse the hop.
        """
        config = self.config
        if kept := self.kept_passes.pop(hop):
            self._passes[id(hop)] = kept
        begun = self._passes.get(id(hop))
        oldest_weights = begun.trace_weights[0] if begun else self._get_weights()
        if not self.context.will_be_fresh(min(hop.version, oldest_weights.step)):
            raise UnavailableError("stale")
        if self.context.depends_on_flagged(hop.path):
            raise UnavailableError("flagged_dependency")
        if hop.batch_id in self.context.view.reassigned_batch_ids:
            raise UnavailableError("duplicate_batch")
        if len(self.hops) >= MAX_UPDATE_HOPS:
            raise UnavailableError("too_many_unsaved")
        if begun is None and index == config.pipeline.sequence_chunk_count - 1:
            for recomputed_index in range(config.pipeline.sequence_chunk_count):
                self.run_recompute(hop, recomputed_index)
        current, gradient = self.get_pass(hop), None
        if not self.layout.is_last:
            current.scaler.scale_segment(gradient := self._decode_segment(hop.gradient, index, chunks))
            add_gradient_dither(config, gradient, hop.batch_id, self.layout.stage_index, index)
        current.backward_weights.insert(0, self._get_weights())
        input_gradient = self.compute_backward(hop, gradient)
        if input_gradient is not None:
            current.outputs.insert(0, self._encode_segment(input_gradient, is_gradient=True))
        if index == 0:
            self._finish_backward(hop, current)
        return JobOutput(current.outputs[0] if current.outputs else [])

    def repeat_backward(self) -> None:
        """Add one of salvaged_hops to the next update, by a new backward pass whose input gradient goes nowhere."""
        if not self.salvaged_hops:
            return
        hop = self.salvaged_hops.popleft()
        try:
            for index in reversed(range(self.config.pipeline.sequence_chunk_count)):
                self.run_backward(hop, index)
        except (UnavailableError, FloatingPointError, OSError) as error:
            self.release_pass(hop)
            self.context.events.emit("hop_dropped", batch_id=hop.batch_id, reason=str(error)[:80])
        else:
            self.add_weight_gradients(self.deferred_job_count)

    def run_probe(self, hop: Hop) -> float:
        self._get_weights()
        self.release_pass(hop)
        inputs = np.hstack(
            [self.decode_inputs(hop, index) for index in range(self.config.pipeline.sequence_chunk_count)]
        )
        return float(self.executor.compute_loss(cast(Floats, inputs), self.decode_targets(hop)).mean())

    def add_weight_gradients(self, job_count: int) -> None:
        """Run the oldest deferred jobs. Their order is that of hops, as a replay's is."""
        with contextlib.suppress(DeviceError):  # The sums of a failed GPU cannot be read, so no update gets them.
            for _ in range(min(job_count, len(self._deferred_jobs))):
                for add_slice in self._deferred_jobs.popleft():
                    add_slice()

    def release_pass(self, hop: Hop) -> None:
        """Any thread may call this."""
        self._passes.pop(id(hop), None)
        self.kept_passes.pop(hop)

    def get_pass(self, hop: Hop) -> OpenPass:
        if (current := self._passes.get(id(hop))) is None:
            raise UnavailableError("pass_interrupted")
        return current

    def compute_forward(self, hop: Hop, inputs: Floats | Tokens) -> Floats:
        return self.get_pass(hop).stage_pass.forward(inputs)

    def compute_traces(self, hop: Hop, inputs: Floats | Tokens, targets: Tokens | None) -> None:
        stage_pass = self.get_pass(hop).stage_pass
        if targets is None:
            stage_pass.recompute(inputs)
        else:
            stage_pass.forward_loss(cast(Floats, inputs), targets)

    def compute_backward(self, hop: Hop, gradient: Floats | None) -> Floats | None:
        """gradient is None on the last stage, and the result on the first."""
        stage_pass = self.get_pass(hop).stage_pass
        inputs = stage_pass.get_backward_inputs()
        input_gradient = stage_pass.backward(gradient)
        return None if input_gradient is None else add_noise_gradient(self.config, input_gradient, inputs)

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        """Return the functions that add the weight gradient and, on the last stage, the loss."""
        return stage_pass.list_gradient_slices(self.accumulator), stage_pass.get_loss() if self.layout.is_last else 0.0

    def encode_update(self) -> Iterator[bytes]:
        return encode_local_update(self.layout, self.accumulator)

    def encode_offset(self, tiles: Blob) -> Iterator[bytes]:
        return map_tiles(lambda tile: encode_offset(self.config, tile, tiles.chunks[tile.index]), self.layout.tiles)

    def close_update(self) -> tuple[LocalUpdate, list[Hop]] | None:
        """Turn the accumulator into a local update. The caller submits it, and loads the weights after its admission.

        Raises OSError, and keeps the accumulator, if the evidence cannot be written.
        """
        if not self.hops or len(self.updates) >= self.config.max_unsaved_updates:
            return None
        self.add_weight_gradients(self.deferred_job_count)
        register = self.context.evidence.register
        budget = self.context.evidence.heap_budget
        budget.spill_excess(get_quantized_size(self.layout, self.config.optimizer.update_bits))
        try:
            tiles = register(budget.create_blob(self.encode_update()))
        except FloatingPointError:
            self._drop_accumulator("not_finite")
            return None
        hops, offset = self.hops, register(budget.create_blob(self.encode_offset(tiles)))
        hop_records = register(Blob([encode(hop.get_record()) for hop in hops]))
        header = replace(self.create_header(hops, tiles, hop_records), offset_root=offset.root)
        signed_header = self._sign_statement(header)
        update = LocalUpdate(header, signed_header, register(encode_blob(signed_header)), tiles, hop_records, offset)
        self.context.evidence.write_update(self.layout, update, hops)
        self.hops = []
        self._clear_accumulator()
        self.updates += (update,)
        self._update_hops[header.sequence] = [hop.create_salvage() for hop in hops]
        return update, hops

    def create_header(self, hops: Sequence[Hop], tiles: Blob, hop_records: Blob) -> UpdateHeader:
        return UpdateHeader(
            self.layout.stage_index,
            next(self._sequences),
            min(hop.version for hop in hops),
            [hop.batch_id for hop in hops],
            merge_ids([hop.path for hop in hops]),
            tiles.root,
            hop_records.root,
            self.executor.arithmetic,
        )

    def rebase(self, step: int, resolved_sequence: int) -> None:
        """Move to a saved step, keeping only the work that can still enter the next one.

        A sum cannot be split, so the valid hops of a dropped update wait in salvaged_hops for repeat_backward.
        """
        reassigned_ids = frozenset(self.context.view.reassigned_batch_ids)

        def find_refusal(version: int, dependencies: bytes, batch_ids: Sequence[int]) -> str:
            if self.context.depends_on_flagged(dependencies):
                return "flagged_dependency"
            if not reassigned_ids.isdisjoint(batch_ids):
                return "duplicate_batch"
            is_recent = is_fresh(min(version, step), step, self.config.pipeline.max_staleness)
            return "" if is_recent and version >= self.context.view.min_version else "stale"

        def find_hop_refusal(hop: Hop) -> str:
            return find_refusal(hop.version, hop.path, [hop.batch_id])

        kept_updates, dropped_hops = [], list(self.salvaged_hops)
        for update in self.updates:
            if update.header.sequence <= resolved_sequence:
                continue
            if reason := find_refusal(update.header.version, update.header.dependencies, update.header.batch_ids):
                self.context.events.emit("updates_dropped", sequences=[update.header.sequence], reason=reason)
                dropped_hops += self._update_hops[update.header.sequence]
            else:
                kept_updates.append(update)
        self.updates = tuple(kept_updates)
        self._update_hops = {item.header.sequence: self._update_hops[item.header.sequence] for item in kept_updates}
        self._reserve_hop_memory()
        if reason := next(filter(None, map(find_hop_refusal, self.hops)), ""):
            dropped_hops += [hop.create_salvage() for hop in self.hops]
            self.hops = list(filter(find_hop_refusal, self.hops))
            self._drop_accumulator(reason)
        valid_hops = (hop for hop in dropped_hops if not find_hop_refusal(hop))
        self.salvaged_hops = deque(sorted(valid_hops, key=lambda hop: hop.version))
        self.load_local_weights(step)
        self.base_step = step

    def load_local_weights(self, step: int | None = None) -> None:
        """Load the saved step minus the offsets. Without step, keep the current base step."""
        if step is None:
            step = self._get_weights().step
        evidence, rate_factor = self.context.evidence, self.context.view.rate_factor
        admitted = [(item, signed) for item in self.updates if (signed := evidence.get_admission(item.update_id))]
        headers, offsets = [item.header_blob for item, _ in admitted], [item.offset for item, _ in admitted]
        if self.weights and (self.weights.step, self.weights.headers) == (step, headers):
            return
        self.weights = None  # a failure below leaves the executor between two versions
        self.load_executor(step, offsets, rate_factor)
        evidence.heap_budget.spill_excess()
        manifest = WeightsManifest(step, [signed for _, signed in admitted], b"", rate_factor, self.executor.arithmetic)
        self.weights = LocalWeights(step, evidence.register(encode_blob(manifest)), rate_factor, headers, offsets)

    def load_executor(self, step: int, offsets: Sequence[Blob], rate_factor: float) -> None:
        def compute_tile(tile: Tile) -> Floats:
            payloads = [offset.chunks[tile.index] for offset in offsets]
            return compute_local_tile(self.config, tile, self.saved.read_tile(tile, step), payloads, rate_factor)

        self.executor.load_tiles(compute_tile)

    def decode_inputs(self, hop: Hop, index: int, chunks: Chunks = None) -> Floats | Tokens:
        if self.layout.is_first:
            return decode_tokens(self.config, hop.tokens)[:, get_positions(self.config, index)]
        return self._decode_segment(hop.input, index, chunks)

    def decode_targets(self, hop: Hop) -> Tokens:
        return decode_tokens(self.config, hop.tokens)[:, 1:]

    def _set_operations(self, operations: Operations) -> None:
        """After a failed allocation, the trainer has its former state."""
        executor = StageExecutor(self.layout, operations.arithmetic, operations=operations)
        self.accumulator: Sums = operations.create_sums(self.layout.parameter_count)
        self.executor, self._start_pass = executor, executor.create_pass_factory()

    def _sign_statement(self, statement: Receipt | UpdateHeader) -> Signed:
        if self._card:
            self._card.verify_sample(self.layout)
        return self.context.signer.sign(statement)

    def _clear_accumulator(self) -> None:
        with contextlib.suppress(DeviceError):
            self.executor.operations.clear_sums(self.accumulator)

    def _register_input(self, blob: Blob | None) -> Blob | None:
        """The blob was hashed when it arrived."""
        return blob and self.context.evidence.register(blob)

    @count_time("codecs")
    def _encode_segment(self, values: Floats, *, is_gradient: bool) -> list[bytes]:
        if self._card:  # The GPU adds a slice of an earlier weight gradient while the CPU encodes, hashes and decodes.
            self.add_weight_gradients(1)
        return encode_tensor(self.config, values, is_gradient=is_gradient)

    @count_time("codecs")
    def _decode_segment(self, blob: Blob | None, index: int, chunks: Chunks) -> Floats:
        return decode_segment(self.config, chunks or get_segment(self.config, cast(Blob, blob).chunks, index))

    def _open_pass(self, hop: Hop, keeps_traces: bool) -> OpenPass:
        self.kept_passes.pop(hop)
        current = self._passes[id(hop)] = OpenPass(hop, self._start_pass(keeps_traces))
        return current

    def _add_trace_weights(self, current: OpenPass) -> None:
        current.trace_weights.append(weights := self._get_weights())
        if weights.step - current.trace_weights[0].step > self.config.pipeline.max_staleness:
            raise UnavailableError("stale")

    def _finish_backward(self, hop: Hop, current: OpenPass) -> None:
        """The accumulator changes only after the receipt is signed, so a failed pass costs no other hop."""
        slices, loss = self.finish_pass(hop, current.stage_pass)
        hop.gradient = self._register_input(hop.gradient)
        if hop.forward is None:
            hop.input = self._register_input(hop.input)
        hop.backward = self._sign_pass(hop, current, loss)
        self.release_pass(hop)
        receipts = (result.receipt for item in (*self.hops, hop) for result in item.list_passes())
        has_new_weights = not self.hops or hop.list_weights_ids() != self.hops[-1].list_weights_ids()
        if has_new_weights and has_too_many_weights(self.config, receipts):
            raise UnavailableError("too_many_unsaved")
        self.hops.append(hop)
        self._reserve_hop_memory()
        self._deferred_jobs += group_slices(slices, slice_count := self.config.pipeline.weight_gradient_slice_count)
        if not slice_count:
            self.add_weight_gradients(self.deferred_job_count)

    def _reserve_hop_memory(self) -> None:
        excess_count = len(self.hops) + sum(map(len, self._update_hops.values())) - BASE_HOP_COUNT
        self.context.evidence.heap_budget.reserve_bytes(self, max(0, excess_count) * get_hop_bytes(self.layout))

    def _get_weights(self) -> LocalWeights:
        if self.weights is None:
            raise UnavailableError("no_weights")
        return self.weights

    def _sign_pass(self, hop: Hop, current: OpenPass, loss: float = 0.0) -> Pass:
        segments, is_backward, step = current.outputs, bool(current.backward_weights), current.trace_weights[0].step
        weights = [*current.trace_weights, *current.backward_weights]
        blob = self.context.evidence.register(Blob(join_segments(self.config, segments))) if segments else None
        hop.version = min(hop.version, step)
        receipt = Receipt(
            hop.batch_id,
            self.layout.stage_index,
            is_backward,
            hop.version,
            hop.path,
            hop.token_digest,
            step,
            b"".join([item.manifest.root for item in weights]),
            hop.input.root if hop.input else b"",
            hop.gradient.root if hop.gradient else b"",
            blob.root if blob else b"",
            loss,
            [encode_receipt(signed).root for signed in hop.list_sources()],
            hop.run_id,
        )
        return Pass(receipt, self._sign_statement(receipt), list(dict.fromkeys(weights)), blob)

    def _drop_accumulator(self, reason: str) -> None:
        for hop in self.hops:
            self.context.events.emit("hop_dropped", batch_id=hop.batch_id, reason=reason)
        self.hops = []
        self._deferred_jobs.clear()
        self._clear_accumulator()
