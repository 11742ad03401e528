"""Sends the sum of a replica's admitted updates, tile by tile, to each tile's aggregator."""

import asyncio
import random
from collections.abc import Callable

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Contribute, Sketches
from swarmpipe.protocol.round_schedule import MARGIN_RATIO
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import ContributionStatement
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.verification.sum_proofs import SumChecker
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.context import ReplicaContext

MAX_LOAD_RATIO = 1.25  # of an aggregator's usual parameter count to the mean
# The side threads serve one FIFO queue. With a whole window of tiles in it, each of the aggregator's sequential jobs
# would wait for all of them, and it would begin only after this contribution; journal/saturated-rounds.md.
MAX_ENCODING_COUNT = 3
# Of the schedule's contribution_s. A contribution is late while it is behind a steady one between these times.
LATE_START, LATE_END = 0.15, 0.95
PACE_CHECK_COUNT = 24  # in contribution_s


class Contributor:
    """Tiles are encoded only when the window admits them. They stay in messages until the step is saved."""

    def __init__(
        self,
        context: ReplicaContext,
        plan: RoundPlan,
        sender: TileSender,
        encode_tile: Callable[[Tile], bytes],
        delivered_indices: set[int],
    ) -> None:
        """The tiles in delivered_indices are skipped, and each tile that its aggregator acknowledges is added."""
        self.messages: dict[int, Contribute] = {}  # by tile index
        self._delivered_indices = delivered_indices
        self._context = context
        self._plan = plan
        self._sender = sender
        self._encode_tile = encode_tile
        self._encoding_slots = asyncio.Semaphore(MAX_ENCODING_COUNT)
        self._sketching_slots = asyncio.Semaphore(MAX_ENCODING_COUNT)  # A late contribution must not wait for these.
        contacts = {contact.node_id: contact for contact in plan.replicas}
        self._assignments: dict[Contact, list[Tile]] = {}
        self._unsketched_tiles: dict[int, list[Tile]] = {}  # by aggregator id
        for tile, duty in zip(context.layout.tiles, plan.tiles, strict=True):
            if plan.is_sketched:
                self._unsketched_tiles.setdefault(duty.aggregator_id, []).append(tile)
            if tile.index not in delivered_indices:
                self._assignments.setdefault(contacts[duty.aggregator_id], []).append(tile)

    async def run(self, add_own_input: Callable[[int, Contribute], None]) -> None:
        assignments, budget = self._assignments, self._context.evidence.heap_budget
        await asyncio.to_thread(budget.reserve_bytes, self, get_contribution_size(self._context.layout))

        async def contribute_to(contact: Contact) -> None:
            if contact.node_id != self._context.node_id:
                return await self._send_tiles(contact, assignments[contact])
            for tile in assignments[contact]:
                add_own_input(tile.index, await self._create_message(tile))
                self._delivered_indices.add(tile.index)

        # A random order spreads the first tiles of all contributors over all aggregators. One with an unusual load
        # comes first, because it needs longest to publish.
        max_load = MAX_LOAD_RATIO * self._context.layout.parameter_count / max(1, len(assignments))
        contacts = random.sample(list(assignments), len(assignments))
        contacts.sort(key=lambda contact: sum(tile.size for tile in assignments[contact]) <= max_load)
        pacing = asyncio.create_task(self._overtake_hops_while_late())
        try:
            await asyncio.gather(*map(contribute_to, contacts))
        finally:
            pacing.cancel()
        self._context.events.emit_verbose("contribution_sent", step=self._plan.step)

    def release_messages(self) -> None:
        self.messages = {}
        self._context.evidence.heap_budget.release_bytes(self)

    async def create_sketches(self, aggregator_id: int, seed: bytes) -> Sketches:
        """A statement is true for any seed, so the aggregator's word suffices."""
        if (tiles := self._unsketched_tiles.pop(aggregator_id, None)) is None:
            raise UnavailableError(f"node {aggregator_id} is owed no sketches")
        messages = [self.messages[tile.index] for tile in tiles if tile.index in self.messages]
        compute, value_count = self._context.compute, sum(tile.size for tile in tiles)
        async with self._sketching_slots:
            return Sketches(await compute.run_on_values("averaging", value_count, self._sign_sketches, messages, seed))

    async def _overtake_hops_while_late(self) -> None:
        """The plan leaves the hops their mean share of the uplink, which a burst of them exceeds."""
        context, layout = self._context, self._context.layout
        if not context.config.pipeline.has_long_passes:  # Its tensors have a lower priority anyway.
            return
        try:
            for index in range(1, int(MARGIN_RATIO * PACE_CHECK_COUNT)):
                await asyncio.sleep(self._plan.schedule.contribution_s / PACE_CHECK_COUNT)
                due_share = (index / PACE_CHECK_COUNT - LATE_START) / (LATE_END - LATE_START)
                delivered_size = sum(layout.tiles[tile_index].size for tile_index in self._delivered_indices)
                context.endpoint.set_averaging_first(delivered_size < due_share * layout.parameter_count)
        finally:
            context.endpoint.set_averaging_first(False)

    def _sign_sketches(self, messages: list[Contribute], seed: bytes) -> list[Signed]:
        context, statements = self._context, []
        for message in messages:
            statement = message.statement.read(ContributionStatement)
            checker = SumChecker(context.config, context.layout.tiles[statement.tile_index], seed)
            statements.append(context.signer.sign(checker.add_sketch(statement, message.payload)))
        return statements

    async def _send_tiles(self, contact: Contact, tiles: list[Tile]) -> None:
        mean_size = sum(tile.size for tile in tiles) // len(tiles)

        async def create_message(position: int) -> Contribute:
            async with self._encoding_slots:
                return await self._create_message(tiles[position])

        transfer = Transfer(
            contact=contact,
            phase=Phase.CONTRIBUTE,
            peer_count=len(self._assignments),
            message_count=len(tiles),
            mean_message_bytes=mean_size * self._context.config.optimizer.contribution_bits // 8,
            create_message=create_message,
            on_delivered=lambda position: self._delivered_indices.add(tiles[position].index),
        )
        await self._sender.send(transfer)

    async def _create_message(self, tile: Tile) -> Contribute:
        message = await self._context.compute.run_on_values("averaging", tile.size, self._sign_tile, tile)
        self.messages[tile.index] = message
        return message

    def _sign_tile(self, tile: Tile) -> Contribute:
        plan, payload = self._plan, self._encode_tile(tile)
        update_ids = [update_id for update_id, _ in plan.contributors[self._context.node_id]]
        statement = ContributionStatement(plan.round_id, tile.index, update_ids, hash_bytes(payload))
        return Contribute(self._context.signer.sign(statement), payload)
