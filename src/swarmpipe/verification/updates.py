"""Audits of local updates, of single receipts and of other audits."""

from collections.abc import Sequence

import numpy as np

from swarmpipe.compression.tiles import decode_tile
from swarmpipe.config.types import Arithmetic
from swarmpipe.model.accumulator import PartialAccumulator
from swarmpipe.model.layout import Tile, list_screened_tiles
from swarmpipe.optimization.local import encode_update_tiles
from swarmpipe.protocol.audit_messages import MAX_OFFSET_HEADERS, Attestation, ReceiptTask, RecheckTask, UpdateTask
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, UpdateHeader, get_step_span
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.links import validate_header, validate_hop
from swarmpipe.verification.materials import MissingWeightsError, WithheldError, gather_in_order
from swarmpipe.verification.passes import PassReplay, fetch_manifest
from swarmpipe.verification.sums import check_tile_sum, fetch_own_header, measure_tile_error
from swarmpipe.verification.task_context import InvalidTaskError, TaskContext, attribute_errors
from swarmpipe.verification.tile_samples import select_compared_tiles, select_offset_tile
from swarmpipe.verification.tolerances import Errors, measure_cosine, measure_norm, measure_relative_error

WITNESS_VALUE_COUNT = 1024


class UpdateAudit:
    """Replays the passes of one update, then compares its tiles and one tile of its offsets."""

    def __init__(self, context: TaskContext, node_id: int, update_id: bytes) -> None:
        self._context = context
        self._node_id = node_id
        self._update_id = update_id
        self._passes: list[PassReplay] = []
        self._sampled_receipts: list[Receipt] = []  # of one hop
        self._commitment_ids: Sequence[bytes] = ()  # of that hop
        self._claimed_tiles: dict[int, Payload] = {}
        self._control: PartialAccumulator | None = None
        self._witness_tile = list_screened_tiles(context.layout)[-1]
        self._tile_indices = select_compared_tiles(context.layout, context.seed)

    async def check_hop(self, hop_index: int) -> None:
        header = await self._fetch_header()
        with attribute_errors(self._node_id):
            await self._open_passes(header, range(hop_index, hop_index + 1))
            for replay in self._passes:
                await replay.check()

    async def check_update(self) -> None:
        context, node_id = self._context, self._node_id
        header = await self._fetch_header()
        with attribute_errors(node_id):
            await self._open_passes(header, range(len(header.batch_ids)))
            tile_downloads = {
                index: context.fetcher.fetch_range(
                    node_id, header.tiles_root, len(context.layout.tiles), range(index, index + 1)
                )
                for index in self._tile_indices
            }
            accumulator = self._create_accumulator(header.arithmetic)
            if context.layout.is_large:
                byte_count = sum(sums.nbytes for sums in accumulator.gradients.values())
                await context.replayer.compute(lambda: context.fetcher.reserve_memory(accumulator, byte_count))
            for replay in self._passes:
                await replay.check(accumulator)
            self._claimed_tiles = {index: (await download)[0] for index, download in tile_downloads.items()}
            await self._check_tiles(header, accumulator)
            context.witness = await context.replayer.compute(lambda: self._compute_witness(accumulator))
            await self._check_offsets(header)

    async def check_witness(self, auditor_id: int, witness: bytes) -> None:
        """Compare an auditor's witness with the one that check_update obtained."""
        context = self._context
        exact = _decode_witness(context.witness)

        def measure_errors(claimed: bytes) -> Errors:
            if len(claimed) != len(context.witness) or not np.isfinite(values := _decode_witness(claimed)).all():
                return {"witness": 1e9}
            return {"witness": measure_relative_error(values, exact)}

        async def measure_control() -> Errors:
            control = await self._replay_control()
            errors = measure_errors(await context.replayer.compute(lambda: self._compute_witness(control)))
            # A zero witness has an error of 1, so the margin is smaller here than for other kinds.
            return {"witness": errors["witness"] / 3}

        if measure_norm(exact):
            subject = f"the audit of update {self._update_id.hex()[:16]}"
            await context.check_errors(auditor_id, subject, measure_errors(witness), measure_control)

    async def _fetch_header(self) -> UpdateHeader:
        data = await self._context.fetcher.fetch_chunk(self._node_id, self._update_id)
        try:
            signed = decode(data, Signed)
        except ProtocolError as error:
            raise InvalidTaskError(str(error)) from error
        header = self._context.verify_subject_statement(self._node_id, signed, UpdateHeader)
        self._context.check_settings(header.version)
        if header.stage_index != self._context.layout.stage_index:
            raise InvalidTaskError(f"update {header.sequence} belongs to stage {header.stage_index}")
        return header

    async def _open_passes(self, header: UpdateHeader, hop_indices: range) -> None:
        context, node_id = self._context, self._node_id
        chunks = await context.fetcher.fetch_range(node_id, header.hops_root, len(header.batch_ids), hop_indices)
        hops = await context.replayer.compute(
            lambda: [
                validate_hop(context, node_id, header.batch_ids[index], decode(chunk, HopRecord))
                for index, chunk in zip(hop_indices, chunks, strict=True)
            ]
        )
        validate_header(header, hops)
        context.hop_count = len(hops)
        sampled = context.create_random("forward").choice(hops)
        self._sampled_receipts = [sampled.forward or sampled.backward, sampled.backward]
        self._commitment_ids = sampled.commitment_ids
        # Backward passes keep the order of accumulation. A forward pass precedes the first with the same weights.
        positions = {hop.backward.weights_id: index for index, hop in reversed(list(enumerate(hops)))}
        passes = [((index, 1, b""), hop.backward, hop.tokens) for index, hop in enumerate(hops)]
        # Each offset is a download of its own, so an auditor replays only the forward passes of a secret one.
        weights_ids = {*positions, self._sampled_receipts[0].weights_id}
        for hop in hops:
            if (receipt := hop.forward) and (context.materials.is_referee or receipt.weights_id in weights_ids):
                passes.append(((positions.get(receipt.weights_id, -1), 0, receipt.weights_id), receipt, hop.tokens))
        passes.sort(key=lambda item: item[0])
        self._passes = [PassReplay(context, node_id, receipt, tokens) for _, receipt, tokens in passes]
        try:
            by_step = sorted(self._passes, key=lambda replay: replay.receipt.weights_step)
            await gather_in_order(replay.fetch_weights() for replay in by_step)
        except MissingWeightsError as error:  # the audit may be waived, so the subject must not choose the step
            if (step := by_step[-1].receipt.weights_step) - header.version > get_step_span(context.config):
                raise WithheldError(node_id, f"an update of version={header.version} names step={step}") from error
            raise
        for replay in self._passes:
            if (arithmetic := await replay.fetch_arithmetic()) != header.arithmetic:
                raise ProtocolError(f"an update with arithmetic={header.arithmetic} has a pass in {arithmetic}")

    async def _check_tiles(self, header: UpdateHeader, accumulator: PartialAccumulator) -> None:
        context = self._context
        try:
            expected = await context.replayer.compute(lambda: self._encode_tiles(accumulator))
        except FloatingPointError as error:
            if header.arithmetic == "inexact":
                raise
            raise ProtocolError(f"update {header.sequence} is signed, but its gradient is not finite") from error
        if expected == self._claimed_tiles:
            return

        def measure_errors(claimed: dict[int, Payload]) -> Errors:
            tiles, bits = context.layout.tiles, context.config.optimizer.update_bits
            return {"update": max(measure_tile_error(tiles[i], claimed[i], expected[i], bits) for i in expected)}

        async def measure_control() -> Errors:
            control = await self._replay_control()
            return await context.replayer.compute(lambda: measure_errors(self._encode_tiles(control)))

        errors = await context.replayer.compute(lambda: measure_errors(self._claimed_tiles))
        if header.arithmetic == "inexact":
            await context.check_errors(self._node_id, f"update {header.sequence}", errors, measure_control)
        else:
            context.report_mismatch(self._node_id, f"update {header.sequence}", errors)

    async def _check_offsets(self, header: UpdateHeader) -> None:
        """Check those that header lists, and that of a secret pass unless an earlier header has listed it.

        The supervisor then checks that the headers on which this relies were submitted.
        """
        context, node_id, generator = self._context, self._node_id, self._context.create_random("offset")
        receipt = generator.choice(self._sampled_receipts)
        weights_id, min_version = receipt.weights_id, receipt.weights_step - context.config.pipeline.max_staleness
        commitments = await gather_in_order(
            fetch_own_header(context, node_id, "hop", update_id) for update_id in self._commitment_ids
        )
        recent_commitments = [item for item in commitments if item.version >= min_version]
        is_listed = any(weights_id in item.weights_ids for item in (header, *recent_commitments))
        weights_ids = [*header.weights_ids, *([] if is_listed else [weights_id])]
        term_ids = sorted({key for keys in await gather_in_order(map(self._check_offset, weights_ids)) for key in keys})
        update_ids = [*self._commitment_ids, *generator.sample(term_ids, len(term_ids))][:MAX_OFFSET_HEADERS]
        context.offset_headers = [decode(await context.fetcher.fetch_chunk(node_id, key), Signed) for key in update_ids]

    async def _check_offset(self, weights_id: bytes) -> list[bytes]:
        """Return the ids of its terms."""
        context, node_id, tiles = self._context, self._node_id, self._context.layout.tiles
        manifest = await fetch_manifest(context, node_id, weights_id)
        if manifest.offset_root:
            tile = tiles[select_offset_tile(context.layout, context.seed)]
            claimed = await context.fetcher.fetch_chunk(node_id, manifest.offset_root, len(tiles), tile.index)
            await check_tile_sum(context, node_id, "offset", manifest.update_ids, tile, claimed)
            version = min(
                [(await fetch_own_header(context, node_id, "offset", key)).version for key in manifest.update_ids]
            )
            if manifest.step - version > context.config.pipeline.max_staleness:
                raise ProtocolError(f"the weights of step {manifest.step} include an update of {version=}")
        return manifest.update_ids

    async def _replay_control(self) -> PartialAccumulator:
        """Return the accumulator of an honest bf16 worker."""
        if self._control is None:
            self._control = self._create_accumulator("bf16")
            for replay in self._passes:
                if replay.receipt.is_backward:
                    await replay.replay("bf16", self._control)
        return self._control

    def _encode_tiles(self, accumulator: PartialAccumulator) -> dict[int, Payload]:
        """Return the sampled tiles as encode_local_update would."""
        layout, indices = self._context.layout, self._tile_indices
        payloads = encode_update_tiles(layout, accumulator.get_tile, [layout.tiles[index] for index in indices])
        return dict(zip(indices, payloads, strict=True))

    def _create_accumulator(self, arithmetic: Arithmetic) -> PartialAccumulator:
        layout = self._context.layout
        return PartialAccumulator(layout, [layout.tiles[index] for index in self._tile_indices], arithmetic)

    def _compute_witness(self, accumulator: PartialAccumulator) -> bytes:
        """Return a sample of what quantization removed from one tile, which no downloaded byte reveals."""
        tile = self._witness_tile
        bits = self._context.config.optimizer.update_bits
        claimed = decode_tile(self._claimed_tiles[tile.index], tile.row_count, tile.column_count, bits).reshape(-1)
        exact = accumulator.get_tile(tile).reshape(-1)
        indices = _sample_indices(self._context, tile)
        exact_unit = exact[indices] / max(measure_norm(exact), 1e-30)
        claimed_unit = claimed[indices] / max(measure_norm(claimed), 1e-30)
        return bytes((exact_unit - measure_cosine(exact, claimed) * claimed_unit).astype("<f4").tobytes())


def _sample_indices(context: TaskContext, tile: Tile) -> Sequence[int]:
    return context.create_random("witness").sample(range(tile.size), min(WITNESS_VALUE_COUNT, tile.size))


def _decode_witness(witness: bytes) -> Floats:
    return np.frombuffer(witness, "<f4")


async def verify_update(context: TaskContext, task: UpdateTask) -> None:
    audit = UpdateAudit(context, task.node_id, task.update_id)
    await (audit.check_update() if task.hop_index is None else audit.check_hop(task.hop_index))


async def verify_receipt(context: TaskContext, task: ReceiptTask) -> None:
    receipt = context.verify_subject_statement(task.node_id, task.receipt, Receipt)
    context.check_settings(receipt.weights_step)
    if receipt.token_digest != hash_bytes(task.tokens) or receipt.stage_index != context.layout.stage_index:
        raise InvalidTaskError(f"the receipt of batch {receipt.batch_id} has other tokens or another stage")
    with attribute_errors(task.node_id):
        await PassReplay(context, task.node_id, receipt, task.tokens).check()


async def verify_audit(context: TaskContext, task: RecheckTask) -> None:
    """Repeat the attested audit. A fault in the update convicts its owner; a wrong witness convicts the auditor."""
    attestation = context.verify_subject_statement(task.node_id, task.attestation, Attestation)
    context.seed = attestation.seed
    audit = UpdateAudit(context, attestation.node_id, attestation.update_id)
    await audit.check_update()
    await audit.check_witness(task.node_id, attestation.witness)
