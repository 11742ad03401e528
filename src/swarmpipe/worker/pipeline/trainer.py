"""The passes and local updates of one replica. Every method runs on the compute thread."""

from collections.abc import Iterator, Sequence
from typing import cast

import numpy as np

from swarmpipe.compression.activations import decode_tensor, encode_tensor, normalize_gradient
from swarmpipe.model.layout import Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.local import combine_updates, compute_local_tile, encode_local_update
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import encode, encode_blob, merge_ids
from swarmpipe.protocol.work import (
    MAX_UPDATE_HOPS,
    Receipt,
    UpdateHeader,
    WeightsManifest,
    decode_tokens,
    is_fresh,
)
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.computed_chunks import ComputedChunks
from swarmpipe.storage.spill import collect_blob
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.pipeline.kept_passes import KeptPass, KeptPasses
from swarmpipe.worker.work_items import Hop, LocalUpdate, LocalWeights, Pass


class Trainer:
    """Local weights are always the saved step minus the offset of `updates`, the submitted work not yet saved."""

    def __init__(self, context: ReplicaContext, saved: SavedWeights, sequences: Iterator[int]) -> None:
        self.context = context
        self.config = context.config
        self.layout = context.layout
        self.saved = saved
        self.executor = self._create_executor()
        self.kept_passes = KeptPasses(self.layout)
        self.accumulator: Floats = np.zeros(self.layout.parameter_count, np.float32)
        self.hops: list[Hop] = []  # those in the accumulator
        self.updates: tuple[LocalUpdate, ...] = ()
        self.weights: LocalWeights | None = None
        self._sequences = sequences

    def run_forward(self, hop: Hop) -> None:
        weights = self._get_weights()
        hop.input = self._register_input(hop.input)
        output = self.compute_forward(hop, self.decode_inputs(hop))
        hop.forward = self._sign_pass(hop, weights, output, is_backward=False)

    def run_backward(self, hop: Hop) -> None:
        """Accumulate the hop. Raises UnavailableError, without accumulating, if a promise would refuse it."""
        kept = self.kept_passes.get(hop.batch_id)
        weights = kept.weights if kept else self._get_weights()
        if not self.context.will_be_fresh(min(hop.version, weights.step)):
            raise UnavailableError("stale")
        if self.context.depends_on_flagged(hop.path):
            raise UnavailableError("flagged_dependency")
        if len(self.hops) >= MAX_UPDATE_HOPS:
            raise UnavailableError("too_many_unsaved")
        hop.gradient = self._register_input(hop.gradient)
        if hop.forward is None:
            hop.input = self._register_input(hop.input)
        inputs = kept.inputs if kept else self.decode_inputs(hop)
        gradient = None if self.layout.is_last else self._decode_gradient(hop)
        try:
            input_gradient, loss = self.compute_backward(hop, inputs, gradient)
            hop.backward = self._sign_pass(hop, weights, input_gradient, is_backward=True, loss=loss)
        except Exception:  # the accumulator may hold a gradient that no receipt accounts for
            self._drop_accumulator("pass_failed")
            raise
        self.hops.append(hop)

    def run_probe(self, hop: Hop) -> float:
        self._get_weights()
        return float(self.executor.compute_loss(cast(Floats, self.decode_inputs(hop)), self.decode_targets(hop)).mean())

    def compute_forward(self, hop: Hop, inputs: Floats | Tokens) -> Floats:
        if not self.kept_passes.has_capacity(self.executor):
            return self.executor.forward(inputs)
        stage_pass = self.executor.start_pass(inputs.shape[1], keeps_traces=True)
        output = stage_pass.forward(inputs)
        self.kept_passes.add(hop.batch_id, KeptPass(self.executor, self._get_weights(), inputs, stage_pass))
        return output

    def compute_backward(
        self, hop: Hop, inputs: Floats | Tokens, gradient: Floats | None
    ) -> tuple[Floats | None, float]:
        """Add the weight gradient to the accumulator. Return the input gradient and, on the last stage, the loss."""
        if gradient is None:
            return self.executor.backward_loss(cast(Floats, inputs), self.decode_targets(hop), self.accumulator)
        if kept := self.kept_passes.get(hop.batch_id):
            self.kept_passes.remove(hop.batch_id)
            input_gradient = kept.stage_pass.backward(gradient)
            for add_slice in kept.stage_pass.list_gradient_slices(self.accumulator):
                add_slice()
            return input_gradient, 0.0
        return self.executor.backward(inputs, gradient, self.accumulator), 0.0

    def encode_update(self) -> Iterator[bytes]:
        return encode_local_update(self.layout, self.accumulator)

    def close_update(self) -> tuple[LocalUpdate, list[Hop]] | None:
        """Turn the accumulator into a local update. The caller submits it and then calls load_local_weights.

        Raises OSError, and keeps the accumulator, if the evidence cannot be written.
        """
        if not self.hops or len(self.updates) >= self.config.max_unsaved_updates:
            return None
        register = self.context.evidence.register
        try:
            tiles = register(collect_blob(self.encode_update(), self.context.spill_directory))
        except FloatingPointError:
            self._drop_accumulator("not_finite")
            return None
        hops = self.hops
        hop_records = register(Blob([encode(hop.get_record()) for hop in hops]))
        header = self.create_header(hops, tiles, hop_records)
        signed_header = self.context.signer.sign(header)
        grants = tuple(hop.grant.body for hop in hops if hop.grant)
        update = LocalUpdate(header, signed_header, register(encode_blob(signed_header)), tiles, hop_records, grants)
        self.context.evidence.write_update(self.layout, update, hops)
        self.hops = []
        self.accumulator.fill(0)
        self.updates += (update,)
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
        """Move to a saved step, keeping only the work that can still enter the next one."""

        def find_refusal(version: int, dependencies: bytes) -> str:
            if self.context.depends_on_flagged(dependencies):
                return "flagged_dependency"
            is_recent = is_fresh(min(version, step), step, self.config.max_staleness)
            return "" if is_recent and version >= self.context.view.min_version else "stale"

        kept_updates = []
        for update in self.updates:
            if update.header.sequence <= resolved_sequence:
                continue
            if reason := find_refusal(update.header.version, update.header.dependencies):
                self.context.events.emit("updates_dropped", sequences=[update.header.sequence], reason=reason)
            else:
                kept_updates.append(update)
        self.updates = tuple(kept_updates)
        if reason := next(filter(None, (find_refusal(hop.version, hop.path) for hop in self.hops)), ""):
            self._drop_accumulator(reason)
        self.load_local_weights(step)

    def load_local_weights(self, step: int | None = None) -> None:
        """Load the saved step minus the offset. Without step, keep the current base step."""
        if step is None:
            step = self._get_weights().step
        updates = self.updates
        if self.weights and self.weights.step == step and self.weights.updates == updates:
            return
        self.weights = None  # a failure below leaves the executor between two versions
        register = self.context.evidence.register
        offset = register(self._create_offset(updates)) if updates else None
        rate_factor = self.context.view.rate_factor
        self.load_executor(step, offset, rate_factor)
        update_ids, offset_root = [update.update_id for update in updates], offset.root if offset else b""
        manifest = WeightsManifest(step, update_ids, offset_root, rate_factor, self.executor.arithmetic)
        self.weights = LocalWeights(step, register(encode_blob(manifest)), offset, rate_factor, updates)

    def encode_offset_tile(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        payloads = [update.tiles.chunks[tile.index] for update in updates]
        hop_counts = [len(update.header.batch_ids) for update in updates]
        return combine_updates(self.config, tile, payloads, hop_counts, self.config.offset_bits)

    def load_executor(self, step: int, offset: Blob | None, rate_factor: float) -> None:
        if self.kept_passes.uses_executor(self.executor):
            self.executor = self._create_executor()
        for tile in self.layout.tiles:
            payload = offset.chunks[tile.index] if offset else None
            values = compute_local_tile(self.config, tile, self.saved.read_tile(tile, step), payload, rate_factor)
            self.executor.load_tile(tile, values)

    def decode_inputs(self, hop: Hop) -> Floats | Tokens:
        return decode_tokens(self.config, hop.tokens)[:, :-1] if hop.input is None else self._decode_tensor(hop.input)

    def decode_targets(self, hop: Hop) -> Tokens:
        return decode_tokens(self.config, hop.tokens)[:, 1:]

    def _create_executor(self) -> StageExecutor:
        return StageExecutor(self.layout, self.context.precision, self.context.device)

    def _create_offset(self, updates: Sequence[LocalUpdate]) -> Blob:
        """A large stage recomputes the tiles whenever they are read, which spares the disk."""
        tiles = self.layout.tiles
        chunks = ComputedChunks(len(tiles), lambda index: self.encode_offset_tile(tiles[index], updates))
        return Blob(chunks if self.layout.is_large else list(chunks))

    def _register_input(self, blob: Blob | None) -> Blob | None:
        return blob and self.context.evidence.register_tensor(cast(list[bytes], blob.chunks))

    def _decode_gradient(self, hop: Hop) -> Floats:
        assert hop.gradient is not None
        gradient = self._decode_tensor(hop.gradient)
        normalize_gradient(gradient)
        return gradient

    def _decode_tensor(self, blob: Blob) -> Floats:
        config = self.config
        values = decode_tensor(config, blob.chunks)
        return values.reshape(config.microbatch_size, config.sequence_length, config.width)

    def _get_weights(self) -> LocalWeights:
        if self.weights is None:
            raise UnavailableError("no_weights")
        return self.weights

    def _sign_pass(
        self, hop: Hop, weights: LocalWeights, output: Floats | None, is_backward: bool, loss: float = 0.0
    ) -> Pass:
        blob = None
        if output is not None:
            chunks = encode_tensor(self.config, output, is_gradient=is_backward)
            blob = self.context.evidence.register_tensor(chunks)
        hop.version = min(hop.version, weights.step)
        receipt = Receipt(
            hop.batch_id,
            self.layout.stage_index,
            is_backward,
            hop.version,
            hop.path,
            hop.token_digest,
            weights.step,
            weights.manifest.root,
            hop.input.root if hop.input else b"",
            hop.gradient.root if hop.gradient else b"",
            blob.root if blob else b"",
            loss,
        )
        return Pass(receipt, self.context.signer.sign(receipt), weights, blob)

    def _drop_accumulator(self, reason: str) -> None:
        for hop in self.hops:
            self.context.events.emit("hop_dropped", batch_id=hop.batch_id, reason=reason)
        self.hops = []
        self.accumulator.fill(0)
