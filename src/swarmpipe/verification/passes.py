"""Replay of one forward or backward pass, alone, from the bytes that its receipt names."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import StageLayout
from swarmpipe.model.operations import Operations
from swarmpipe.protocol.audit_messages import ReceiptTask
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.hop_rules import validate_sources
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import DeclaredArithmetic, Receipt, WeightsManifest, decode_tokens, get_step_span
from swarmpipe.runtime.arrays import Floats, Sums, Tokens
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.materials import ReplayWeights, TileReader, UnsavedStepError, WithheldError, gather_in_order
from swarmpipe.verification.memory import estimate_replay_bytes
from swarmpipe.verification.offsets import create_replay_weights, fetch_offsets
from swarmpipe.verification.replay import PassInputs, replay_passes
from swarmpipe.verification.task_context import TaskContext

MAX_ADMISSION_BYTES = 256
INEXACT_REASON = "only swarmpipe 0.5.0 and earlier replay arithmetic=inexact"


def count_activation_chunks(config: RunConfig) -> int:
    return config.microbatch_tokens // ACTIVATION_CHUNK_ROWS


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
    if len(receipt.weights_ids) != DIGEST_SIZE * layout.config.pipeline.sequence_chunk_count * (
        1 + receipt.is_backward
    ):
        raise ProtocolError(f"the receipt of batch {receipt.batch_id} does not name the weights of each segment")


@dataclass(frozen=True)
class PassReplay:
    """One receipt with all of its inputs."""

    context: TaskContext
    receipt: Receipt
    inputs: PassInputs
    arithmetic: DeclaredArithmetic

    @property
    def output_name(self) -> str:
        return f"the {'gradient' if self.receipt.is_backward else 'activation'} of batch {self.receipt.batch_id}"

    def compare_root(self, rows: Floats, loss: float) -> None:
        self.context.witness.update(np.ascontiguousarray(rows).reshape(-1).view(np.uint8).data)
        try:
            root = Blob(encode_tensor(self.context.config, rows, is_gradient=self.receipt.is_backward)).root
        except FloatingPointError as error:  # The subject would have had the same error.
            raise ProtocolError(f"{self.output_name} is signed, but cannot be encoded") from error
        if root != self.receipt.output_root:
            raise ProtocolError(f"{self.output_name} differs from its replay")
        if self.context.layout.is_last and loss != self.receipt.loss:
            raise ProtocolError(f"the loss of batch {self.receipt.batch_id} differs from its replay")


async def open_saved_step(context: TaskContext, step: int) -> TileReader:
    try:
        return await context.replayer.open_step(step)
    except UnsavedStepError as error:
        raise WithheldError(str(error)) from error


async def fetch_manifests(context: TaskContext, receipt: Receipt) -> list[tuple[bytes, WeightsManifest]]:
    """Return the id and the manifest of each of the weights that a receipt of a valid shape names."""
    await open_saved_step(context, receipt.weights_step)  # This comes first, since an auditor holds only recent steps.
    ids = [
        receipt.weights_ids[start : start + DIGEST_SIZE] for start in range(0, len(receipt.weights_ids), DIGEST_SIZE)
    ]
    max_bytes = MAX_ADMISSION_BYTES * context.config.max_unsaved_updates
    chunks = await gather_in_order(context.fetcher.fetch_chunk(weights_id, max_bytes) for weights_id in ids)
    manifests = [decode(data, WeightsManifest) for data in chunks]
    steps = [manifest.step for manifest in manifests]
    if min(steps) != receipt.weights_step or max(steps) - min(steps) > get_step_span(context.config):
        raise ProtocolError(f"the weights of batch {receipt.batch_id} have {steps=}, which contradicts its receipt")
    if len({manifest.arithmetic for manifest in manifests}) > 1:
        raise ProtocolError(f"the weights of batch {receipt.batch_id} differ in their arithmetic")
    return list(zip(ids, manifests, strict=True))


async def fetch_weights(context: TaskContext, manifest: WeightsManifest) -> ReplayWeights:
    """Return the local weights that a receipt names."""
    config, read_saved_tile = context.config, await open_saved_step(context, manifest.step)
    if not (context.materials.is_referee or manifest.arithmetic == config.model.arithmetic):
        raise UnavailableError(f"only the referee replays arithmetic={manifest.arithmetic}")
    return create_replay_weights(config, manifest, read_saved_tile, await fetch_offsets(context, manifest))


async def fetch_tokens(context: TaskContext, receipt: Receipt) -> Tokens:
    data = await context.fetcher.fetch_chunk(hash_bytes(receipt.token_digest), 8 * context.config.microbatch_tokens)
    return decode_tokens(context.config, bytes(data))


async def open_passes(context: TaskContext, receipts: Sequence[Receipt]) -> list[PassReplay]:
    """Download everything that receipts name."""
    chunk_count = count_activation_chunks(context.config)

    async def open_pass(receipt: Receipt, manifests: Sequence[tuple[bytes, WeightsManifest]]) -> PassReplay:
        roots, count = (receipt.input_root, receipt.gradient_root), context.config.pipeline.sequence_chunk_count
        downloads = [context.fetcher.fetch_range(root, chunk_count) if root else None for root in roots]
        tokens, named = await fetch_tokens(context, receipt), [weights[weights_id] for weights_id, _ in manifests]
        input_chunks, gradient_chunks = [await item if item else None for item in downloads]
        inputs = PassInputs(receipt.batch_id, tokens, input_chunks, gradient_chunks, named[:count], named[count:])
        return PassReplay(context, receipt, inputs, manifests[0][1].arithmetic)

    for receipt in receipts:
        validate_receipt_shape(context.layout, receipt)
    manifest_lists = await gather_in_order(fetch_manifests(context, receipt) for receipt in receipts)
    for root in filter(None, (root for item in receipts for root in (item.input_root, item.gradient_root))):
        context.fetcher.fetch_range(root, chunk_count)  # These downloads overlap the round trips for the weights.
    distinct = dict(item for manifests in manifest_lists for item in manifests)
    fetched = await gather_in_order(fetch_weights(context, manifest) for manifest in distinct.values())
    weights = dict(zip(distinct, fetched, strict=True))
    return await gather_in_order(map(open_pass, receipts, manifest_lists))


async def check_passes(
    context: TaskContext, passes: Sequence[PassReplay], check_sums: Callable[[Sums], None] | None = None
) -> None:
    """Replay passes of one arithmetic, one slice in each job, and compare each output with its receipt.

    check_sums gets the sum of their weight gradients, which may be on a GPU.
    """
    if not passes:
        return
    layout, compute, arithmetic = context.layout, context.replayer.compute, passes[0].arithmetic
    if arithmetic == "inexact":
        raise WithheldError(INEXACT_REASON)
    card = context.card if arithmetic == context.config.model.arithmetic else None
    sum_bytes = layout.parameter_count * np.dtype(get_sum_type(arithmetic)).itemsize if check_sums else 0

    def run_slices() -> Iterator[None]:
        was_used, context.has_used_card = context.has_used_card, bool(card)  # The test of the card can fail.
        device_operations = card.open_replay(layout) if card else None
        context.has_used_card = was_used or bool(device_operations)
        operations: Operations = device_operations or create_operations(arithmetic)
        sums = operations.create_sums(layout.parameter_count) if check_sums else None
        for result in replay_passes(layout, operations, [item.inputs for item in passes], sums):
            if result:
                passes[result.pass_index].compare_root(result.rows, result.loss)
            yield None
        if check_sums and sums is not None:
            check_sums(sums)
        if card and device_operations:
            card.verify_sample(layout)

    async with context.replayer.reserve_memory(estimate_replay_bytes(layout) + sum_bytes):
        slices = run_slices()
        while await compute(lambda: list(itertools.islice(slices, 1))):
            pass


async def verify_receipt(context: TaskContext, task: ReceiptTask) -> None:
    receipt = context.verify_statement(task.statement, Receipt)
    context.select_settings(receipt.weights_step)
    context.sources = sources = [
        decode(chunk, Signed) for chunk in await gather_in_order(map(context.fetcher.fetch_chunk, receipt.source_ids))
    ]
    validate_sources(receipt, task.node_id, sources, context.config.model.stage_count)
    for signed in sources:
        context.verify_statement(signed, Receipt)
    await check_passes(context, await open_passes(context, [receipt]))
