"""Replay of one forward or backward pass, alone, from the bytes that its receipt names."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.activations import decode_tensor, encode_tensor
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.segments import scale_gradient
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Arithmetic, Precision
from swarmpipe.model.accumulator import Accumulator, PartialAccumulator
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.local import compute_local_tile
from swarmpipe.protocol.audit_messages import ReceiptTask
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.hop_rules import validate_sources
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Receipt, WeightsManifest, decode_tokens, is_arithmetic_allowed
from swarmpipe.runtime.arrays import Floats, Payload, Tokens
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.materials import ReplayWeights, UnsavedStepError, WithheldError, gather_in_order
from swarmpipe.verification.sums import check_offset
from swarmpipe.verification.task_context import TaskContext
from swarmpipe.verification.tolerances import MAX_ERROR, Errors, measure_output_errors


def count_activation_chunks(config: RunConfig) -> int:
    return config.microbatch_tokens // ACTIVATION_CHUNK_ROWS


@dataclass(frozen=True)
class PassInputs:
    tokens: Tokens  # [n, t + 1]
    input_chunks: Sequence[Payload] | None  # None on the first stage
    gradient_chunks: Sequence[Payload] | None  # None going forward and on the last stage

    def decode_tensor(self, config: RunConfig, chunks: Sequence[Payload]) -> Floats:
        rows = decode_tensor(config, chunks)
        return rows.reshape(len(self.tokens), -1, config.model.width)


def run_pass(
    executor: StageExecutor, inputs: PassInputs, accumulator: Accumulator | None
) -> tuple[Floats | None, float]:
    """Return the output rows and the loss of a backward pass, or of a forward pass if accumulator is None."""
    config = executor.layout.config
    activation = None if inputs.input_chunks is None else inputs.decode_tensor(config, inputs.input_chunks)
    stage_input = inputs.tokens[:, :-1] if activation is None else activation
    output: Floats | None
    loss = 0.0
    if accumulator is None:
        output = executor.forward(stage_input)
    elif inputs.gradient_chunks is None:
        assert activation is not None, "the last stage is not the first"
        output, loss = executor.backward_loss(activation, inputs.tokens[:, 1:], accumulator)
    else:
        gradient = inputs.decode_tensor(config, inputs.gradient_chunks)
        scale_gradient(config, gradient)
        output = executor.backward(stage_input, gradient, accumulator)
    if accumulator is not None and output is not None:
        output = add_noise_gradient(config, output, stage_input)
    return None if output is None else output.reshape(-1, config.model.width), loss


def validate_receipt_shape(layout: StageLayout, receipt: Receipt) -> None:
    """Check that receipt names exactly the tensors that a pass of its stage and direction has."""
    expected = (
        not layout.is_first,
        receipt.is_backward and not layout.is_last,
        not (receipt.is_backward and layout.is_first),
    )
    actual = (bool(receipt.input_root), bool(receipt.gradient_root), bool(receipt.output_root))
    if receipt.stage_index != layout.stage_index or actual != expected or (layout.is_last and not receipt.is_backward):
        raise ProtocolError(f"the receipt of batch {receipt.batch_id} is not a pass of stage {layout.stage_index}")


@dataclass(frozen=True)
class PassReplay:
    """One receipt with all of its inputs."""

    context: TaskContext
    receipt: Receipt
    inputs: PassInputs
    weights: ReplayWeights
    arithmetic: Arithmetic

    @property
    def output_kind(self) -> str:
        return "gradient" if self.receipt.is_backward else "activation"

    @property
    def output_name(self) -> str:
        return f"the {self.output_kind} of batch {self.receipt.batch_id}"

    async def replay(self, precision: Precision, accumulator: Accumulator | None) -> tuple[Floats | None, float]:
        """Return the output rows and the loss. A backward pass adds to accumulator."""
        if not self.receipt.is_backward:
            accumulator = None
        elif accumulator is None:
            accumulator = PartialAccumulator(self.context.layout, ())
        return await self.context.replayer.execute(
            self.weights, precision, lambda executor: run_pass(executor, self.inputs, accumulator)
        )

    def compare_root(self, rows: Floats, loss: float) -> None:
        self.context.witness.update(np.ascontiguousarray(rows).reshape(-1).view(np.uint8).data)
        try:
            root = Blob(self._encode_output(rows)).root
        except FloatingPointError as error:  # The subject would have had the same error.
            raise ProtocolError(f"{self.output_name} is signed, but cannot be encoded") from error
        if root != self.receipt.output_root:
            raise ProtocolError(f"{self.output_name} differs from its replay")
        if self.context.layout.is_last and loss != self.receipt.loss:
            raise ProtocolError(f"the loss of batch {self.receipt.batch_id} differs from its replay")

    async def compare_inexact_output(self, rows: Floats, loss: float) -> None:
        context = self.context

        def measure_errors(claimed: Sequence[Payload], claimed_loss: float) -> Errors:
            errors = measure_output_errors(context.config, self.output_kind, claimed, rows)
            if context.layout.is_last:
                loss_error = abs(claimed_loss - loss) / max(loss, 1.0)
                errors["loss"] = min(loss_error, MAX_ERROR) if np.isfinite(claimed_loss) else MAX_ERROR
            return errors

        async def measure_control() -> Errors:
            control, control_loss = await self.replay("bf16", None)
            assert control is not None
            return await context.replayer.compute(lambda: measure_errors(self._encode_output(control), control_loss))

        chunks = await context.fetcher.fetch_range(self.receipt.output_root, count_activation_chunks(context.config))
        errors = await context.replayer.compute(lambda: measure_errors(chunks, self.receipt.loss))
        await context.check_errors(self.output_name, errors, measure_control)

    def _encode_output(self, rows: Floats) -> list[bytes]:
        return encode_tensor(self.context.config, rows, is_gradient=self.receipt.is_backward)


async def fetch_weights(context: TaskContext, weights_id: bytes, step: int) -> tuple[ReplayWeights, Arithmetic]:
    """Return the local weights that a receipt names, once their offset has been checked against its terms."""
    config, name = context.config, weights_id.hex()[:16]
    try:  # This comes first, because an auditor holds only recent steps.
        read_saved_tile = await context.replayer.open_step(step)
    except UnsavedStepError as error:
        raise WithheldError(str(error)) from error
    manifest = decode(await context.fetcher.fetch_chunk(weights_id), WeightsManifest)
    if manifest.step != step or bool(manifest.admissions) != bool(manifest.offset_root):
        raise ProtocolError(f"the weights manifest {name} contradicts itself or its receipt")
    if len(manifest.admissions) > config.max_unsaved_updates:
        raise ProtocolError(f"the weights {name} have update_count={len(manifest.admissions)}")
    is_exact = manifest.arithmetic != "inexact"
    if not (context.materials.is_referee or (is_exact and is_arithmetic_allowed(config, manifest.arithmetic, ""))):
        raise UnavailableError(f"only the referee replays arithmetic={manifest.arithmetic}")
    offset = None
    if manifest.offset_root:
        offset = await context.fetcher.fetch_range(manifest.offset_root, len(context.layout.tiles))
        await check_offset(context, manifest, offset)

    def read_tile(tile: Tile) -> Floats:
        payload = None if offset is None else offset[tile.index]
        return compute_local_tile(config, tile, read_saved_tile(tile), payload, manifest.rate_factor)

    key = (manifest.step, manifest.offset_root, manifest.rate_factor)
    return ReplayWeights(key, read_tile, is_exact=is_exact), manifest.arithmetic


async def fetch_tokens(context: TaskContext, receipt: Receipt) -> Tokens:
    return decode_tokens(context.config, bytes(await context.fetcher.fetch_chunk(hash_bytes(receipt.token_digest))))


async def open_passes(context: TaskContext, receipts: Sequence[Receipt]) -> list[PassReplay]:
    """Download everything that receipts name."""
    chunk_count = count_activation_chunks(context.config)

    async def fetch_inputs(receipt: Receipt) -> PassInputs:
        roots = receipt.input_root, receipt.gradient_root
        downloads = [context.fetcher.fetch_range(root, chunk_count) if root else None for root in roots]
        return PassInputs(await fetch_tokens(context, receipt), *[await item if item else None for item in downloads])

    for receipt in receipts:
        validate_receipt_shape(context.layout, receipt)
    keys = list(dict.fromkeys((receipt.weights_id, receipt.weights_step) for receipt in receipts))
    weights = dict(zip(keys, await gather_in_order(fetch_weights(context, *key) for key in keys), strict=True))
    return [
        PassReplay(context, receipt, inputs, *weights[receipt.weights_id, receipt.weights_step])
        for receipt, inputs in zip(receipts, await gather_in_order(map(fetch_inputs, receipts)), strict=True)
    ]


async def check_passes(context: TaskContext, passes: Sequence[PassReplay], accumulator: Accumulator | None) -> None:
    """Replay passes in order, compare each output with its receipt, and add the weight gradients to accumulator."""
    for item in passes:
        rows, loss = await item.replay("fp32" if item.arithmetic == "inexact" else item.arithmetic, accumulator)
        if rows is not None and item.arithmetic == "inexact":
            await item.compare_inexact_output(rows, loss)
        elif rows is not None:
            await context.replayer.compute(functools.partial(item.compare_root, rows, loss))


async def verify_receipt(context: TaskContext, task: ReceiptTask) -> None:
    receipt = context.verify_statement(task.statement, Receipt)
    context.select_settings(receipt.weights_step)
    sources = [
        decode(chunk, Signed) for chunk in await gather_in_order(map(context.fetcher.fetch_chunk, receipt.source_ids))
    ]
    validate_sources(receipt, sources, context.config.model.stage_count)
    for signed in sources:
        context.verify_statement(signed, Receipt)
    await check_passes(context, await open_passes(context, [receipt]), None)
