"""The check of one published tile and its optimizer state."""

from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.audit_messages import TileTask
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.signing import MAX_STATEMENT_BYTES, Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import validate_aggregate, validate_contribution
from swarmpipe.verification.task_context import TaskContext


async def verify_tile(context: TaskContext, task: TileTask) -> None:
    """Replay the aggregation, and collect the sampled statements that it consumed."""
    statement, fetcher = context.verify_statement(task.statement, AggregateStatement), context.fetcher
    tile, contributor_ids = context.layout.tiles[statement.tile_index], unpack_ids(statement.contributor_ids)
    validate_aggregate(statement, task.admitted)
    input_bytes = get_tile_contribution_size(context.config, tile) + MAX_STATEMENT_BYTES
    input_download = fetcher.fetch_range(statement.inputs_root, len(contributor_ids), chunk_bytes=input_bytes)
    parent_root = statement.parent_state_root
    parent_state = await fetcher.fetch_chunk(parent_root, get_state_size(tile)) if parent_root else None
    input_chunks = await input_download

    def replay_aggregate() -> tuple[list[Signed], Blob]:
        inputs = [decode(chunk, AggregateInput) for chunk in input_chunks]
        for contributor_id, item in zip(contributor_ids, inputs, strict=True):
            if item.statement.signer_id != contributor_id:
                raise ProtocolError(f"tile {tile.index} has an input that node {contributor_id} did not contribute")
            context.verify_statement(item.statement, ContributionStatement)
            validate_contribution(context.config, tile, statement.round_id, task.admitted[contributor_id], item)
        contributions = [(item.payload, item.hop_counts) for item in inputs]
        payload, state = aggregate_tile(context.config, tile, contributions, parent_state, context.add_to_witness)
        state_blob = Blob([state])
        if (hash_bytes(payload), state_blob.root) != (statement.payload_digest, statement.state_root):
            raise ProtocolError(f"the aggregate of tile {tile.index} differs from its replay")
        sampled_ids = task.sampled_contributors.get(tile.index, ())
        return [item.statement for item in inputs if item.statement.signer_id in sampled_ids], state_blob

    context.contributions, next_state = await context.replayer.compute(replay_aggregate)
    if context.materials.store_state:
        await context.materials.store_state(next_state)
