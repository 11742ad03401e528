"""Checks that one tile of an offset or a contribution is the quantized sum of the updates that it lists."""

from collections.abc import Sequence
from typing import Literal

from swarmpipe.compression.tiles import decode_tile
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contributions import decode_contribution, encode_contribution
from swarmpipe.optimization.local import combine_updates
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.runtime.arrays import Payload
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.task_context import TaskContext
from swarmpipe.verification.tolerances import measure_relative_error


def measure_tile_error(tile: Tile, claimed: Payload, expected: Payload, bits: int) -> float:
    shape = (tile.row_count, tile.column_count)
    return measure_relative_error(decode_tile(claimed, *shape, bits), decode_tile(expected, *shape, bits))


async def fetch_own_header(context: TaskContext, node_id: int, kind: str, update_id: bytes) -> UpdateHeader:
    """Return the header that a statement of node_id names. Raises ProtocolError if another node or stage made it."""
    signed = decode(await context.fetcher.fetch_chunk(node_id, update_id), Signed)
    header = context.verify_statement(signed, UpdateHeader)
    if signed.signer_id != node_id or header.stage_index != context.layout.stage_index:
        raise ProtocolError(f"the {kind} includes an update of node {signed.signer_id}, stage {header.stage_index}")
    return header


async def check_tile_sum(
    context: TaskContext,
    node_id: int,
    kind: Literal["offset", "contribution"],
    update_ids: Sequence[bytes],
    tile: Tile,
    claimed: Payload,
) -> None:
    async def fetch_term(update_id: bytes) -> tuple[Payload, int]:
        header = await fetch_own_header(context, node_id, kind, update_id)
        payload = await context.fetcher.fetch_chunk(node_id, header.tiles_root, len(context.layout.tiles), tile.index)
        return payload, len(header.batch_ids)

    terms = await gather_in_order(map(fetch_term, update_ids))

    payloads, hop_counts = [payload for payload, _ in terms], [hop_count for _, hop_count in terms]
    config = context.config

    def measure_error() -> float | None:
        """Return None if the bytes are equal."""
        if kind == "offset":
            expected = combine_updates(config, tile, payloads, hop_counts, config.optimizer.offset_bits)
            return (
                None
                if claimed == expected
                else measure_tile_error(tile, claimed, expected, config.optimizer.offset_bits)
            )
        if claimed == (expected := encode_contribution(config, tile, payloads, hop_counts)):
            return None
        return measure_relative_error(*(decode_contribution(config, tile, item) for item in (claimed, expected)))

    if (error := await context.replayer.compute(measure_error)) is not None:
        context.report_mismatch(node_id, f"tile {tile.index}", {kind: error})
