"""The check of one published tile and its optimizer state, from its inputs or from its sum and their sketches."""

import itertools
from collections.abc import Awaitable, Sequence

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.outer import apply_sum, sum_contributions
from swarmpipe.optimization.proof_format import SIGNED_SKETCH_BYTES, get_sum_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.audit_messages import TileTask
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, Chunk, hash_bytes
from swarmpipe.protocol.encoding import decode, encode, unpack_ids
from swarmpipe.protocol.signing import MAX_STATEMENT_BYTES, Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement, ProofStatement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.round_rules import is_planned, read_proof, validate_aggregate, validate_contribution
from swarmpipe.verification.sum_proofs import SketchedInput, SumChecker
from swarmpipe.verification.task_context import TaskContext


async def verify_tile(context: TaskContext, task: TileTask) -> None:
    """Check the sum, replay the optimizer, and collect the sampled statements that the aggregator consumed."""
    statement, fetcher = context.verify_statement(task.statement, AggregateStatement), context.fetcher
    tile, contributor_ids = context.layout.tiles[statement.tile_index], unpack_ids(statement.contributor_ids)
    validate_aggregate(statement, task.admitted)
    blobs = {statement.parent_state_root: get_state_size(tile), statement.sum_root: get_sum_size(tile)}
    downloads = {root: fetcher.fetch_range(root, 1, chunk_bytes=size) for root, size in blobs.items() if root}
    proof = _read_proof(context, task) if statement.sum_root else None
    sketches = await _fetch_sketches(context, task, proof, contributor_ids) if proof else [None] * len(contributor_ids)
    opened_indices = [index for index, signed in enumerate(sketches) if signed is None]
    input_chunks = iter(await _fetch_inputs(context, statement, tile, opened_indices))
    chunks = {root: (await download)[0] for root, download in downloads.items()}

    def read_term(node_id: int, sketch: Signed | None) -> tuple[Signed, SketchedInput | AggregateInput]:
        admitted = task.admitted[node_id]
        if sketch:
            claim = context.verify_statement(sketch, ContributionStatement)
            if not is_planned(claim, statement.round_id, admitted) or claim.tile_index != tile.index:
                raise ProtocolError(f"the sketch of node {node_id} for tile {tile.index} does not match the plan")
            return sketch, SketchedInput(claim, [hop_count for _, hop_count in admitted])
        item = decode(next(input_chunks), AggregateInput)
        context.verify_statement(item.statement, ContributionStatement)
        validate_contribution(context.config, tile, statement.round_id, admitted, item)
        return item.statement, item

    def replay_aggregate() -> tuple[list[Signed], Blob]:
        entries = list(map(read_term, contributor_ids, sketches))
        if [signed.signer_id for signed, _ in entries] != list(contributor_ids):
            raise ProtocolError(f"tile {tile.index} has an input that its contributor did not sign")
        terms = [term for _, term in entries]
        if proof:
            total = SumChecker(context.config, tile, proof.seed).verify_sum(chunks[statement.sum_root], terms)
        else:
            inputs = [(term.payload, term.hop_counts) for term in terms if isinstance(term, AggregateInput)]
            total = sum_contributions(context.config, tile, inputs)[0]
        hop_counts, parent_state = [term.hop_counts for term in terms], chunks.get(statement.parent_state_root)
        payload, state = apply_sum(context.config, tile, total, hop_counts, parent_state, context.add_to_witness)
        state_blob = Blob([state])
        if (hash_bytes(payload), state_blob.root) != (statement.payload_digest, statement.state_root):
            raise ProtocolError(f"the aggregate of tile {tile.index} differs from its replay")
        sampled_ids = task.sampled_contributors.get(tile.index, ())
        return [signed for signed, _ in entries if signed.signer_id in sampled_ids], state_blob

    context.contributions, next_state = await context.replayer.compute(replay_aggregate)
    if context.materials.store_state:
        await context.materials.store_state(next_state)


def _read_proof(context: TaskContext, task: TileTask) -> ProofStatement:
    """An accuser can repeat a task with another proof, which says nothing about the subject."""
    try:
        return read_proof(task.statement, task.proof, context.materials.public_keys[task.node_id])
    except ProtocolError as error:
        raise UnavailableError(str(error)) from error


async def _fetch_sketches(
    context: TaskContext, task: TileTask, proof: ProofStatement, contributor_ids: Sequence[int]
) -> Sequence[Signed | None]:
    max_bytes = sum(SIGNED_SKETCH_BYTES + 2 * DIGEST_SIZE * len(task.admitted[key]) for key in contributor_ids)
    sketches = decode(await context.fetcher.fetch_chunk(proof.sketches_root, max_bytes), list[Signed | None])
    if len(sketches) != len(contributor_ids):
        raise ProtocolError(f"a proof has {len(sketches)} entries; expected {len(contributor_ids)}")
    return sketches


async def _fetch_inputs(
    context: TaskContext, statement: AggregateStatement, tile: Tile, indices: Sequence[int]
) -> list[Chunk]:
    """An auditor that is a contributor does not download its own input."""
    fetcher, root, contributor_ids = context.fetcher, statement.inputs_root, unpack_ids(statement.contributor_ids)
    input_bytes = get_tile_contribution_size(context.config, tile) + MAX_STATEMENT_BYTES
    own_input = context.materials.get_own_input(tile.index)

    def is_own(index: int) -> bool:
        return own_input is not None and own_input.statement.signer_id == contributor_ids[index]

    def fetch_span(span: range) -> Awaitable[Sequence[Chunk]]:
        return fetcher.fetch_range(root, len(contributor_ids), span, input_bytes)

    groups = itertools.groupby(enumerate(indices), lambda item: (item[1] - item[0], is_own(item[1])))
    spans = [range(items[0][1], items[-1][1] + 1) for items in (list(group) for _, group in groups)]
    await gather_in_order([fetch_span(span) for span in spans if not is_own(span.start)])
    for index in filter(is_own, indices):
        fetcher.offer_chunk(root, index, encode(own_input))
    return list(itertools.chain(*await gather_in_order(map(fetch_span, spans))))
