"""Replay of one forward or backward pass, alone, from the bytes that its receipt names."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.activations import count_context_chunks, decode_tensor, encode_tensor
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.segments import scale_gradient
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Arithmetic, Precision
from swarmpipe.model.accumulator import Accumulator, PartialAccumulator
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.local import compute_local_tile
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.work import Receipt, WeightsManifest, decode_tokens, is_arithmetic_allowed
from swarmpipe.runtime.arrays import Floats, Payload, Tokens
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.materials import ReplayWeights, UnsavedStepError, WithheldError
from swarmpipe.verification.task_context import MAX_ERROR, TaskContext
from swarmpipe.verification.tolerances import Errors, measure_output_errors

# Of inexact work, an auditor compares a secret quarter of each output, which cuts the subject's upload by a third.
OUTPUT_WINDOW_SHARE = 0.25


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


async def fetch_manifest(context: TaskContext, node_id: int, weights_id: bytes) -> WeightsManifest:
    manifest = decode(await context.fetcher.fetch_chunk(node_id, weights_id), WeightsManifest)
    update_count, name = len(manifest.update_ids), weights_id.hex()[:16]
    if bool(update_count) != bool(manifest.offset_root):
        raise ProtocolError(f"the weights manifest {name} contradicts itself")
    if len(set(manifest.update_ids)) != update_count or update_count > context.config.max_unsaved_updates:
        raise ProtocolError(f"the weights {name} repeat updates or have too many: {update_count}")
    return manifest


class PassReplay:
    """One receipt of node_id. Creating it starts the downloads of its tensors."""

    def __init__(self, context: TaskContext, node_id: int, receipt: Receipt, tokens: bytes) -> None:
        validate_receipt_shape(context.layout, receipt)
        self.receipt = receipt
        self._context = context
        self._node_id = node_id
        self._tokens = decode_tokens(context.config, tokens)
        self._chunk_count = count_activation_chunks(context.config)
        context.fetcher.fetch_range(node_id, receipt.weights_id, 1)
        self._input, self._gradient = (
            context.fetcher.fetch_range(node_id, root, self._chunk_count) if root else None
            for root in (receipt.input_root, receipt.gradient_root)
        )

    async def fetch_arithmetic(self) -> Arithmetic:
        return (await fetch_manifest(self._context, self._node_id, self.receipt.weights_id)).arithmetic

    async def fetch_weights(self) -> ReplayWeights:
        context, config = self._context, self._context.config
        try:  # first, because an auditor holds only recent steps
            read_saved_tile = await context.replayer.open_step(self.receipt.weights_step)
        except UnsavedStepError as error:
            raise WithheldError(self._node_id, str(error)) from error
        manifest = await fetch_manifest(context, self._node_id, self.receipt.weights_id)
        if manifest.step != self.receipt.weights_step:
            raise ProtocolError(f"the weights manifest of batch {self.receipt.batch_id} contradicts its receipt")
        offset = None
        if manifest.offset_root:
            offset = await context.fetcher.fetch_range(self._node_id, manifest.offset_root, len(context.layout.tiles))

        def read_tile(tile: Tile) -> Floats:
            payload = None if offset is None else offset[tile.index]
            return compute_local_tile(config, tile, read_saved_tile(tile), payload, manifest.rate_factor)

        key = (manifest.step, manifest.offset_root, manifest.rate_factor)
        return ReplayWeights(key, read_tile, is_exact=manifest.arithmetic != "inexact")

    async def replay(self, precision: Precision, accumulator: Accumulator | None) -> tuple[Floats | None, float]:
        """Return the output rows and the loss. A backward pass adds to accumulator."""
        inputs = PassInputs(
            self._tokens, await self._input if self._input else None, await self._gradient if self._gradient else None
        )
        if not self.receipt.is_backward:
            accumulator = None
        elif accumulator is None:
            accumulator = PartialAccumulator(self._context.layout, ())
        return await self._context.replayer.execute(
            await self.fetch_weights(), precision, lambda executor: run_pass(executor, inputs, accumulator)
        )

    async def check(self, accumulator: Accumulator | None = None) -> None:
        """Replay the pass and compare its output and loss with the signed ones."""
        await self.fetch_weights()
        arithmetic = await self.fetch_arithmetic()
        context, config = self._context, self._context.config
        is_usual = any(
            is_arithmetic_allowed(config, arithmetic, account) for account in ("", *config.model.inexact_accounts)
        )
        if context.layout.is_large and not (is_usual or context.materials.is_referee):
            # A second copy of the weights could exhaust this replica's memory.
            raise UnavailableError(f"only the referee replays arithmetic={arithmetic} in a large stage")
        if arithmetic == "inexact":
            await self._check_tolerances(accumulator)
        else:
            await self._check_bits(arithmetic, accumulator)

    async def _check_bits(self, precision: Precision, accumulator: Accumulator | None) -> None:
        """The signed output is downloaded only to measure a mismatch."""
        context, receipt = self._context, self.receipt
        output, loss = await self.replay(precision, accumulator)
        if output is None:
            return
        try:
            root = await context.replayer.compute(lambda: Blob(self._encode_output(output)).root)
        except FloatingPointError as error:  # the subject would have had the same error
            raise ProtocolError(f"{self._describe_output()} is signed, but cannot be encoded") from error
        if root != receipt.output_root or (context.layout.is_last and loss != receipt.loss):
            claimed = await context.fetcher.fetch_range(self._node_id, receipt.output_root, self._chunk_count)
            errors = await context.replayer.compute(lambda: self._measure_errors(claimed, receipt.loss, output, loss))
            context.report_mismatch(self._node_id, self._describe_output(), errors)

    async def _check_tolerances(self, accumulator: Accumulator | None) -> None:
        context, receipt, chunk_count = self._context, self.receipt, self._chunk_count
        group_size = count_context_chunks(context.config)
        group_count = max(1, int(chunk_count // group_size * OUTPUT_WINDOW_SHARE))
        window_size = chunk_count if context.materials.is_referee else group_count * group_size
        generator = context.create_random(f"window {receipt.batch_id} {receipt.is_backward}")
        window_start = generator.randrange(0, chunk_count, window_size)
        window = range(window_start, min(window_start + window_size, chunk_count))
        rows = slice(window.start * ACTIVATION_CHUNK_ROWS, window.stop * ACTIVATION_CHUNK_ROWS)
        root = receipt.output_root
        download = context.fetcher.fetch_range(self._node_id, root, chunk_count, window) if root else None
        output, loss = await self.replay(context.materials.float_precision, accumulator)
        if output is None or download is None:
            return

        async def measure_control() -> Errors:
            control, control_loss = await self.replay("bf16", None)
            assert control is not None
            return await context.replayer.compute(
                lambda: self._measure_errors(self._encode_output(control[rows]), control_loss, output[rows], loss)
            )

        claimed = await download
        errors = await context.replayer.compute(lambda: self._measure_errors(claimed, receipt.loss, output[rows], loss))
        await context.check_errors(self._node_id, self._describe_output(), errors, measure_control)

    def _encode_output(self, rows: Floats) -> list[bytes]:
        return encode_tensor(self._context.config, rows, is_gradient=self.receipt.is_backward)

    def _measure_errors(self, claimed: Sequence[Payload], claimed_loss: float, rows: Floats, loss: float) -> Errors:
        errors = measure_output_errors(self._context.config, self._get_output_kind(), claimed, rows)
        if self._context.layout.is_last:
            loss_error = abs(claimed_loss - loss) / max(loss, 1.0)
            errors["loss"] = min(loss_error, MAX_ERROR) if np.isfinite(claimed_loss) else MAX_ERROR
        return errors

    def _get_output_kind(self) -> str:
        return "gradient" if self.receipt.is_backward else "activation"

    def _describe_output(self) -> str:
        return f"the {self._get_output_kind()} of batch {self.receipt.batch_id}"
