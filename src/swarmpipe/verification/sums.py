"""Checks that a contribution is the quantized sum of the updates that it lists, which are its terms."""

import itertools
from collections.abc import Sequence

from swarmpipe.optimization.contribution_format import BIT_RATIOS
from swarmpipe.optimization.contributions import quantize_contribution
from swarmpipe.optimization.local import (
    sum_updates,
)
from swarmpipe.protocol.audit_messages import ContributionTask
from swarmpipe.protocol.blobs import Chunk, hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import ContributionStatement, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.sum_proofs import SumChecker, remove_sketch
from swarmpipe.verification.task_context import TaskContext


async def verify_contribution(context: TaskContext, task: ContributionTask) -> None:
    """The check of the aggregate has compared the statement's updates with the round's plan."""
    statement = context.verify_statement(task.statement, ContributionStatement)
    tile = context.layout.tiles[statement.tile_index]
    headers = await gather_in_order(fetch_header(context, update_id) for update_id in statement.update_ids)
    terms = await gather_in_order(fetch_update_tiles(context, header, [tile.index]) for header in headers)
    payloads, hop_counts = [term[0] for term in terms], [len(header.batch_ids) for header in headers]

    def replay_contribution() -> None:
        context.add_to_witness(total := sum_updates(context.config, tile, payloads, hop_counts))
        candidates = (quantize_contribution(context.config, tile, total, bit_ratio) for bit_ratio in BIT_RATIOS)
        if not (payload := next((item for item in candidates if hash_bytes(item) == statement.payload_digest), b"")):
            raise ProtocolError(f"the contribution to tile {tile.index} differs from its replay")
        checker = SumChecker(context.config, tile, statement.seed)
        if statement != remove_sketch(statement) and statement != checker.add_sketch(statement, payload):
            raise ProtocolError(f"the sketch of the contribution to tile {tile.index} differs from its replay")

    await context.replayer.compute(replay_contribution)


async def fetch_header(context: TaskContext, update_id: bytes) -> UpdateHeader:
    signed = decode(await context.fetcher.fetch_chunk(update_id), Signed)
    header = context.verify_statement(signed, UpdateHeader)
    if signed.signer_id != context.node_id or header.stage_index != context.layout.stage_index:
        raise ProtocolError(f"a sum includes an update of node {signed.signer_id}, stage {header.stage_index}")
    return header


async def fetch_update_tiles(context: TaskContext, header: UpdateHeader, indices: Sequence[int]) -> list[Chunk]:
    """Consecutive indices share a request."""
    starts, stops = [i for i in indices if i - 1 not in indices], [i + 1 for i in indices if i + 1 not in indices]
    bits = context.config.optimizer.update_bits
    downloads = [context.fetch_tiles(header.tiles_root, bits, span) for span in map(range, starts, stops)]
    return list(itertools.chain(*await gather_in_order(downloads)))
