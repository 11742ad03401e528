"""Sends the sum of a replica's admitted updates, tile by tile, to each tile's aggregator."""

import asyncio
import random
from collections.abc import Callable

from swarmpipe.model.layout import Tile
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Contribute
from swarmpipe.protocol.work import ContributionStatement
from swarmpipe.worker.averaging.aggregator import Aggregator
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.context import ReplicaContext

SCREENED_TILE_COUNT = 16
MAX_LOAD_RATIO = 1.25  # of an aggregator's usual parameter count to the mean
# The side threads serve one FIFO queue. With a whole window of tiles in it, each of the aggregator's sequential jobs
# would wait for all of them, and it would begin only after this contribution; journal/saturated-rounds.md.
MAX_ENCODING_COUNT = 3


class Contributor:
    """Tiles are encoded only when the window admits them, so the contribution is never held whole."""

    def __init__(
        self, context: ReplicaContext, state: RoundState, sender: TileSender, encode_tile: Callable[[Tile], bytes]
    ) -> None:
        self._context = context
        self._state = state
        self._sender = sender
        self._encode_tile = encode_tile
        self._encoding_slots = asyncio.Semaphore(MAX_ENCODING_COUNT)
        tile_count = len(context.layout.tiles)
        self._screened_indices = set(random.sample(range(tile_count), min(tile_count, SCREENED_TILE_COUNT)))

    async def run(self, own_aggregator: Aggregator | None) -> None:
        plan = self._state.plan
        assignments: dict[Contact, list[Tile]] = {contact: [] for contact in plan.aggregators}
        for tile, owner in zip(self._context.layout.tiles, plan.tile_owners, strict=True):
            assignments[plan.aggregators[owner]].append(tile)

        async def contribute_to(contact: Contact) -> None:
            if own_aggregator is None or contact.node_id != self._context.node_id:
                return await self._send_tiles(contact, assignments[contact])
            for tile in assignments[contact]:
                message = await self._create_message(tile)
                own_aggregator.add_input(tile.index, message)

        # A random order spreads the first tiles of all contributors over all aggregators. One with an unusual load
        # comes first, because it needs longest to publish.
        max_load = MAX_LOAD_RATIO * self._context.layout.parameter_count / len(plan.aggregators)
        contacts = random.sample(plan.aggregators, len(plan.aggregators))
        contacts.sort(key=lambda contact: sum(tile.size for tile in assignments[contact]) <= max_load)
        await asyncio.gather(*map(contribute_to, contacts))

    async def _send_tiles(self, contact: Contact, tiles: list[Tile]) -> None:
        mean_size = sum(tile.size for tile in tiles) // len(tiles)

        async def create_message(position: int) -> Contribute:
            async with self._encoding_slots:
                return await self._create_message(tiles[position])

        transfer = Transfer(
            contact=contact,
            phase=Phase.CONTRIBUTE,
            peer_count=len(self._state.plan.aggregators),
            message_count=len(tiles),
            mean_message_bytes=mean_size * self._context.config.optimizer.contribution_bits // 8,
            create_message=create_message,
        )
        await self._sender.send(transfer)

    async def _create_message(self, tile: Tile) -> Contribute:
        return await self._context.compute.run_beside("averaging", self._sign_tile, tile)

    def _sign_tile(self, tile: Tile) -> Contribute:
        plan, payload = self._state.plan, self._encode_tile(tile)
        if tile.index in self._screened_indices:
            self._state.own_contributions[tile.index] = payload
        statement = ContributionStatement(plan.round_id, tile.index, plan.update_ids, hash_bytes(payload))
        return Contribute(self._context.signer.sign(statement), payload)
