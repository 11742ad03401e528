"""An aggregator's proofs in a round with sketches: it collects them, opens the other inputs, and syncs the evidence."""

import asyncio
import contextlib
import math
import random
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.model.layout import Tile
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.peer_messages import RequestSketches, Sketches
from swarmpipe.protocol.round_schedule import GRACE_S, SKETCH_WAIT_SHARE
from swarmpipe.protocol.session_messages import RoundPlan, TilesProven
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, ContributionStatement, ProofStatement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.sum_proofs import SumChecker
from swarmpipe.worker.context import ReplicaContext


@dataclass(frozen=True)
class AggregatedTile:
    tile: Tile
    statement: Signed
    inputs: list[AggregateInput]
    inputs_blob: Blob  # With a sum, it has only the digests.
    state: Blob
    sum_blob: Blob | None
    other_blobs: list[Blob]  # of the evidence

    @property
    def sum_payload(self) -> bytes:
        return bytes(self.sum_blob.chunks[0]) if self.sum_blob else b""


# Returns the sketch of each input, or None to open it, and the sketches that are false.
SelectSketches = Callable[[AggregatedTile, bytes, Mapping[int, Signed]], tuple[list[Signed | None], list[Signed]]]


def select_sketches(
    context: ReplicaContext, item: AggregatedTile, seed: bytes, sketches: Mapping[int, Signed]
) -> tuple[list[Signed | None], list[Signed]]:
    """sketches has verified statements by contributor id. Blocking."""
    entries = [sketches.get(term.statement.signer_id) for term in item.inputs]
    statements = [signed.read(ContributionStatement) if signed else None for signed in entries]
    checker = SumChecker(context.config, item.tile, seed)
    used_indices, false_indices = checker.select_sketches(item.sum_payload, item.inputs, statements)
    false_sketches = [signed for index, signed in enumerate(entries) if signed and index in false_indices]
    return [signed if index in used_indices else None for index, signed in enumerate(entries)], false_sketches


class Prover:
    def __init__(
        self,
        context: ReplicaContext,
        plan: RoundPlan,
        create_own_sketches: Callable[[bytes], Awaitable[Sketches]],
        select_entries: SelectSketches,
    ) -> None:
        self.seed: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()  # ProveTiles brings it.
        self.exact_index: int | None = None  # of the tile whose inputs are all opened, from the same message
        self.lost_ids: set[int] = set()  # These have left the round, so their inputs are opened without a wait.
        self._context = context
        self._plan = plan
        self._create_own_sketches = create_own_sketches
        self._select_entries = select_entries
        self._own_tile_count = sum(duty.aggregator_id == context.node_id for duty in plan.tiles)
        self._sketches: dict[int, dict[int, Signed]] = {}  # by tile index and contributor id

    async def prove_tiles(self, tiles: Sequence[AggregatedTile]) -> None:
        context, plan, seed = self._context, self._plan, await self.seed
        self._sketches = {item.tile.index: {} for item in tiles}
        contributor_ids = {term.statement.signer_id for item in tiles for term in item.inputs}
        await self._collect_sketches(contributor_ids - self.lost_ids, seed)
        if self.exact_index is not None:
            self._sketches[self.exact_index] = {}
        proofs, evidence_ids, false_sketches, opened_count = [], [], [], 0
        selections = await asyncio.gather(
            *(
                context.compute.run_beside(
                    "averaging", self._select_entries, item, seed, self._sketches.pop(item.tile.index)
                )
                for item in tiles
            )
        )
        for item, (entries, false_entries) in zip(tiles, selections, strict=True):
            opened = [b"" if signed else encode(term) for signed, term in zip(entries, item.inputs, strict=True)]
            sketches_blob = Blob([encode(entries)])
            blobs = [Blob(opened, item.inputs_blob.digests), item.state, sketches_blob, *item.other_blobs]
            evidence_ids.append(context.evidence.retain_aggregate(plan.step, blobs, plan.round_id, sketches_blob.root))
            proofs.append(context.signer.sign(ProofStatement(item.statement.compute_id(), seed, sketches_blob.root)))
            false_sketches += false_entries
            if item.tile.index != self.exact_index:
                opened_count = max(opened_count, entries.count(None))
        await context.evidence.sync_bundles()  # No crash excuses the evidence of a proven tile.
        if all(map(context.evidence.is_synced, evidence_ids)):
            context.session.send(
                TilesProven(plan.round_id, proofs, random.choice(false_sketches or [None]), opened_count)
            )

    async def _collect_sketches(self, contributor_ids: set[int], seed: bytes) -> None:
        """Wait for the missing sketches no longer than the upload of their inputs would take."""
        contacts = [contact for contact in self._plan.replicas if contact.node_id in contributor_ids]
        tasks = [asyncio.create_task(self._request_sketches(contact, seed)) for contact in contacts]
        input_share, end_time = self._own_tile_count / len(self._plan.tiles), math.inf  # of a contribution
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    for done_count, completion in enumerate(asyncio.as_completed(tasks)):
                        max_share = max(SKETCH_WAIT_SHARE, 1 - done_count / len(tasks))
                        share = min(max_share, input_share * (len(tasks) - done_count))
                        wait_s = GRACE_S + share * self._plan.schedule.contribution_s
                        timeout.reschedule(end_time := min(end_time, asyncio.get_running_loop().time() + wait_s))
                        await completion
        finally:
            for task in tasks:
                task.cancel()

    async def _request_sketches(self, contact: Contact, seed: bytes) -> None:
        context, plan = self._context, self._plan
        with contextlib.suppress(UnavailableError, ProtocolError):
            if contact.node_id == context.node_id:
                reply, public_key = await self._create_own_sketches(seed), context.signer.public_key
            else:
                connection = await context.endpoint.connect(contact)
                reply = await connection.call(RequestSketches(plan.round_id, seed), Sketches, plan.schedule.timeout_s)
                public_key = connection.peer.public_key
            for signed in reply.statements[: self._own_tile_count]:
                statement = signed.verify(ContributionStatement, public_key)
                if signed.signer_id == contact.node_id and signed.body == encode(statement):  # This bounds its size.
                    self._sketches.get(statement.tile_index, {})[contact.node_id] = signed
