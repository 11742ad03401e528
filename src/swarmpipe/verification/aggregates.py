"""Audits of one published tile: the aggregate, and a sample of its contributions."""

import math

from swarmpipe.compression.tiles import decode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.state import decode_state
from swarmpipe.protocol.audit_messages import TileTask
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement
from swarmpipe.runtime.arrays import Payload
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.round_rules import validate_aggregate, validate_contribution
from swarmpipe.verification.sums import check_tile_sum
from swarmpipe.verification.task_context import InvalidTaskError, TaskContext, attribute_errors
from swarmpipe.verification.tolerances import measure_norm, measure_relative_error

CONTRIBUTORS_PER_SAMPLE = 4
MAX_SAMPLE_SIZE = 8


async def verify_tile(context: TaskContext, task: TileTask) -> None:
    statement = context.verify_subject_statement(task.node_id, task.statement, AggregateStatement)
    if statement.stage_index != context.layout.stage_index or statement.tile_index >= len(context.layout.tiles):
        raise InvalidTaskError(f"tile {statement.tile_index} of stage {statement.stage_index} is not in this stage")
    tile = context.layout.tiles[statement.tile_index]
    with attribute_errors(task.node_id):
        inputs = await _check_aggregate(context, task, statement, tile)
    # The referee repeats the sample of the auditor, whose seed it shares.
    sample_size = min(MAX_SAMPLE_SIZE, math.ceil(len(inputs) / CONTRIBUTORS_PER_SAMPLE))
    for item in context.create_random("contributions").sample(inputs, sample_size):
        node_id = item.statement.signer_id
        with attribute_errors(node_id):
            update_ids = item.statement.read(ContributionStatement).update_ids
            await check_tile_sum(context, node_id, "contribution", update_ids, tile, item.payload)


async def _check_aggregate(
    context: TaskContext, task: TileTask, statement: AggregateStatement, tile: Tile
) -> list[AggregateInput]:
    fetcher, node_id = context.fetcher, task.node_id
    contributor_ids = unpack_ids(statement.contributor_ids)
    validate_aggregate(statement, task.admitted)
    input_download = fetcher.fetch_range(node_id, statement.inputs_root, len(contributor_ids))
    parent_root = statement.parent_state_root
    parent_state = await fetcher.fetch_chunk(node_id, parent_root) if parent_root else None
    input_chunks = await input_download

    def replay_aggregate() -> tuple[list[AggregateInput], tuple[bytes, bytes], list[bytes]]:
        inputs = [decode(chunk, AggregateInput) for chunk in input_chunks]
        for contributor_id, item in zip(contributor_ids, inputs, strict=True):
            if item.statement.signer_id != contributor_id:
                raise ProtocolError(f"tile {tile.index} has an input that node {contributor_id} did not contribute")
            context.verify_statement(item.statement, ContributionStatement)
            validate_contribution(context.config, tile, statement.round_id, task.admitted[contributor_id], item)
        contributions = [(item.payload, item.hop_counts) for item in inputs]
        expected = aggregate_tile(context.config, tile, contributions, parent_state)
        return inputs, expected, [Blob([chunk]).root for chunk in expected]

    inputs, expected, expected_roots = await context.replayer.compute(replay_aggregate)
    roots = [hash_bytes(statement.payload_digest), statement.state_root]
    if roots != expected_roots:  # the outputs are downloaded only to measure the mismatch
        payload, state = await gather_in_order(fetcher.fetch_chunk(node_id, root) for root in roots)
        error = await context.replayer.compute(
            lambda: _measure_aggregate_error(context.config, tile, (payload, state), expected)
        )
        context.report_mismatch(node_id, f"tile {tile.index}", {"aggregate": error})
    return inputs


def _measure_aggregate_error(
    config: RunConfig, tile: Tile, claimed: tuple[Payload, Payload], expected: tuple[Payload, Payload]
) -> float:
    """Return the largest relative error among the published tile and the arrays of the optimizer state."""
    if not len(claimed[0]) or not len(expected[0]):
        return float(claimed[0] != expected[0] or claimed[1] != expected[1])
    claimed_tile, expected_tile = (
        decode_tile(payload, tile.row_count, tile.column_count, config.optimizer.published_bits)
        for payload, _ in (claimed, expected)
    )
    claimed_state, expected_state = decode_state(tile, claimed[1]), decode_state(tile, expected[1])
    residual_scale = max(measure_norm(expected_tile), measure_norm(expected_state.residual), 1e-30)
    errors = [
        float(claimed_state.step_count != expected_state.step_count),
        measure_relative_error(claimed_tile, expected_tile),
        measure_relative_error(claimed_state.momentum, expected_state.momentum),
        measure_norm(claimed_state.residual - expected_state.residual) / residual_scale,
    ]
    if claimed_state.gradient_rms is not None and expected_state.gradient_rms is not None:
        errors.append(measure_relative_error(claimed_state.gradient_rms, expected_state.gradient_rms))
    return max(errors)
