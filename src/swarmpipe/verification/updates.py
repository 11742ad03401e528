"""The check of a local update: every receipt that it commits to, and the hash of all its tiles."""

import numpy as np

from swarmpipe.optimization.local import encode_local_update, encode_offset, get_tile_rows
from swarmpipe.protocol.audit_messages import UpdateTask
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.hop_rules import has_too_many_weights
from swarmpipe.protocol.signing import MAX_STATEMENT_BYTES
from swarmpipe.protocol.work import HopRecord, UpdateHeader, get_step_span
from swarmpipe.runtime.arrays import Sums
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.links import validate_header, validate_hop
from swarmpipe.verification.materials import MissingWeightsError, WithheldError
from swarmpipe.verification.passes import check_passes, open_passes
from swarmpipe.verification.task_context import TaskContext

MAX_RECORD_BYTES = len(HopRecord.__struct_fields__) * MAX_STATEMENT_BYTES


async def verify_update(context: TaskContext, task: UpdateTask) -> None:
    header = context.verify_statement(task.statement, UpdateHeader)
    context.select_settings(header.version)
    chunks = await context.fetcher.fetch_range(header.hops_root, len(header.batch_ids), chunk_bytes=MAX_RECORD_BYTES)
    hops = await context.replayer.compute(
        lambda: [
            validate_hop(context, batch_id, decode(chunk, HopRecord))
            for batch_id, chunk in zip(header.batch_ids, chunks, strict=True)
        ]
    )
    validate_header(header, hops)
    sent = [hop.sent for hop in hops if hop.sent]
    receipts = [*sent, *(hop.forward for hop in hops if hop.forward), *(hop.backward for hop in hops)]
    if has_too_many_weights(context.config, receipts):
        raise ProtocolError(f"update {header.sequence} names more local weights than one update may")
    try:
        passes = await open_passes(context, receipts)
    except MissingWeightsError as error:  # That failure is the lab's, so the subject must not choose the step.
        for step in (item.weights_step for item in receipts):
            if abs(step - header.version) > get_step_span(context.config):
                raise WithheldError(f"an update of version={header.version} names {step=}") from error
        raise
    if arithmetics := {replay.arithmetic for replay in passes} - {header.arithmetic}:
        raise ProtocolError(f"an update with arithmetic={header.arithmetic} has a pass in {min(arithmetics)}")
    await check_passes(context, passes[: len(sent)])
    await check_passes(context, passes[len(sent) :], lambda accumulator: _compare_root(context, header, accumulator))


def _compare_root(context: TaskContext, header: UpdateHeader, accumulator: Sums) -> None:
    for tile in context.layout.tiles:
        context.witness.update(get_tile_rows(accumulator, tile).reshape(-1).view(np.uint8).data)
    tile_digests, offset_digests = [], []
    try:
        for tile, payload in zip(context.layout.tiles, encode_local_update(context.layout, accumulator), strict=True):
            tile_digests.append(hash_bytes(payload))
            offset_digests.append(hash_bytes(encode_offset(context.config, tile, payload)))
    except FloatingPointError as error:
        raise ProtocolError(f"update {header.sequence} is signed, but its gradient is not finite") from error
    if hash_bytes(b"".join(tile_digests)) != header.tiles_root:
        raise ProtocolError(f"update {header.sequence} differs from its replay")
    if header.offset_root not in (b"", hash_bytes(b"".join(offset_digests))):
        raise ProtocolError(f"the offset of update {header.sequence} differs from its replay")
