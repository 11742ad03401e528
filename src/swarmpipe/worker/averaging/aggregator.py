"""A replica's duty in one round: gathers the contributions to its tiles, aggregates them and publishes the results."""

import asyncio
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.peer_messages import Contribute, Publish
from swarmpipe.protocol.session_messages import AggregatorDuty, TileDuty, TilesAggregated
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.worker.averaging.backups import BackupSender
from swarmpipe.worker.averaging.input_window import InputWindow
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.averaging.tile_states import TileStates
from swarmpipe.worker.context import ReplicaContext

ComputeAggregate = Callable[[Tile, Sequence[AggregateInput], Blob | None], tuple[bytes, bytes]]

# A reported tile that leaves with its aggregator gets a zero update, late. In a round that has lasted longer
# than LONG_ROUND_S, tiles are reported once they have SAFE_COPY_COUNT copies. A short one saves that round trip.
LONG_ROUND_S = 4.0
SAFE_COPY_COUNT = 4
COPY_TIMEOUT_FRACTION = 0.25  # of the round's duration so far
CONCURRENT_TILE_COUNT = 2  # beside passes, one thread gets about half a core, and falls behind the contributions


class Aggregator:
    """Each tile is aggregated once it is complete, so computing and waiting overlap with the transfers."""

    def __init__(
        self,
        context: ReplicaContext,
        state: RoundState,
        duty: AggregatorDuty,
        sender: TileSender,
        tile_states: TileStates,
        backups: BackupSender,
        compute_aggregate: ComputeAggregate,
    ) -> None:
        self._context = context
        self._state = state
        self._duty = duty
        self._sender = sender
        self._tile_states = tile_states
        self._backups = backups
        self._compute_aggregate = compute_aggregate
        self._window = InputWindow(context.layout, state.plan, duty, state.start_time)
        self._input_changes = Notifier()
        self._tiles: list[Tile] = []  # those whose parent state is at hand
        self._publications: dict[int, Publish] = {}
        self._send_counts: Counter[int] = Counter()
        self._copy_counts: Counter[int] = Counter()
        self._copy_changes = Notifier()
        self._publication_changes = Notifier()

    def add_input(self, tile_index: int, message: Contribute) -> None:
        """Accept a contribution whose signature is verified."""
        self._window.add_input(tile_index, message.statement, message.payload, time.monotonic())
        self._input_changes.notify()

    def stop_awaiting(self, node_id: int) -> None:
        self._window.stop_awaiting(node_id, time.monotonic())
        self._input_changes.notify()

    def close_window(self) -> None:
        self._window.expire(time.monotonic())
        self._input_changes.notify()

    async def run(self) -> None:
        context, plan = self._context, self._state.plan
        if context.layout.is_large:  # with few replicas, the parent and next states take gigabytes
            state_bytes = 2 * sum(get_state_size(context.layout.tiles[item.tile_index]) for item in self._duty.tiles)
            await asyncio.to_thread(context.evidence.heap_budget.reserve_bytes, asyncio.current_task(), state_bytes)
        parents = await self._load_parent_states()
        self._tiles = [context.layout.tiles[item.tile_index] for item in parents]
        publishing = asyncio.create_task(self._publish_to_replicas())
        try:
            results = await self._close_tiles(parents)
            await self._wait_for_copies()
            context.session.send(TilesAggregated(plan.round_id, [statement for statement, _ in results.values()]))
            await asyncio.gather(publishing, *(self._store_state(item, state) for item, (_, state) in results.items()))
        except OSError as error:
            raise UnavailableError(f"cannot aggregate: {error}") from error
        finally:
            publishing.cancel()

    async def _load_parent_states(self) -> dict[TileDuty, Blob | None]:
        """A tile whose state is damaged on this disk is left out, and the supervisor gives it to the backup holder."""
        parents: dict[TileDuty, Blob | None] = {}
        for item in self._duty.tiles:
            state = await self._tile_states.load(item.parent_root) if item.parent_root else None
            if state or not item.parent_root:
                parents[item] = state
        return parents

    async def _close_tiles(self, parents: dict[TileDuty, Blob | None]) -> dict[TileDuty, tuple[Signed, Blob]]:
        remaining_items, results = iter(parents), {}

        async def close_remaining() -> None:
            for item in remaining_items:
                results[item] = await self._close_tile(item.tile_index, parents[item])

        tasks = [asyncio.create_task(close_remaining()) for _ in range(CONCURRENT_TILE_COUNT)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return {item: results[item] for item in parents}

    async def _close_tile(self, tile_index: int, parent_state: Blob | None) -> tuple[Signed, Blob]:
        """Aggregate and publish the tile. Return its statement and its next optimizer state."""
        context = self._context
        while (remaining_s := self._window.get_close_time(tile_index) - time.monotonic()) > 0:
            await self._input_changes.wait(remaining_s)
        tile, inputs = context.layout.tiles[tile_index], self._window.close_tile(tile_index)
        statement, payload, state, blobs = await context.compute.run_beside(
            "averaging", self._aggregate_tile, tile, inputs, parent_state
        )
        context.evidence.retain_aggregate(self._state.plan.step, tile_index, blobs)
        self._tile_states.add(state)
        self._state.add_published(context.node_id, tile_index, payload, time.monotonic())
        self._publications[tile_index] = Publish(self._state.plan.round_id, tile_index, payload)
        self._publication_changes.notify()
        return statement, state

    async def _wait_for_copies(self) -> None:
        if (elapsed_s := time.monotonic() - self._state.start_time) > LONG_ROUND_S:
            required_count = min(SAFE_COPY_COUNT, len(self._duty.replicas) // 2)
            timeout_s = min(COPY_TIMEOUT_FRACTION * elapsed_s, self._window.deadline - time.monotonic())
            await self._copy_changes.wait_until(
                lambda: all(self._copy_counts[tile.index] >= required_count for tile in self._tiles), timeout_s
            )

    def _aggregate_tile(
        self, tile: Tile, inputs: list[AggregateInput], parent_state: Blob | None
    ) -> tuple[Signed, bytes, Blob, list[Blob]]:
        """Return the signed statement, the published payload, the next state and the blobs that an audit needs."""
        context = self._context
        payload, state_bytes = self._compute_aggregate(tile, inputs, parent_state)
        inputs_blob, state = context.evidence.register_chunks(map(encode, inputs)), Blob([state_bytes])
        statement = AggregateStatement(
            self._state.plan.round_id,
            context.stage_index,
            tile.index,
            pack_ids([item.statement.signer_id for item in inputs]),
            inputs_blob.root,
            parent_state.root if parent_state else b"",
            state.root,
            hash_bytes(payload),
        )
        blobs = [
            context.evidence.register(blob) for blob in (inputs_blob, state, parent_state, Blob([payload])) if blob
        ]
        return context.signer.sign(statement), payload, state, blobs

    async def _publish_to_replicas(self) -> None:
        receivers = [contact for contact in self._duty.replicas if contact.node_id != self._context.node_id]
        deferred_ids = set(self._state.plan.deferred_ids)
        random.shuffle(receivers)
        receivers.sort(key=lambda contact: contact.node_id in deferred_ids)
        if self._tiles:
            await asyncio.gather(*(self._publish_tiles(item, item.node_id in deferred_ids) for item in receivers))

    async def _publish_tiles(self, contact: Contact, is_deferred: bool) -> None:
        """Send the rarest tile first, so that every tile survives this node's early departure."""
        sent_indices: dict[int, int] = {}  # by position

        async def wait_until_ready(position: int) -> None:
            required_count = len(self._tiles) if is_deferred else position + 1
            await self._publication_changes.wait_until(lambda: len(self._publications) >= required_count)

        async def select_publication(position: int) -> Publish:
            index = min(self._publications.keys() - sent_indices.values(), key=self._send_counts.__getitem__)
            sent_indices[position] = index
            self._send_counts[index] += 1
            return self._publications[index]

        def count_copy(position: int) -> None:
            self._copy_counts[sent_indices[position]] += 1
            self._copy_changes.notify()

        mean_size = sum(tile.size for tile in self._tiles) // len(self._tiles)
        transfer = Transfer(
            contact=contact,
            phase=Phase.PUBLISH_DEFERRED if is_deferred else Phase.PUBLISH,
            # A larger share keeps a first receiver waiting for the window, which a deferred one would otherwise take.
            peer_count=max(1, len(self._duty.replicas) // 4),
            message_count=len(self._tiles),
            mean_message_bytes=int(mean_size * self._context.config.optimizer.published_bits / 8),
            create_message=select_publication,
            wait_until_ready=wait_until_ready,
            on_delivered=count_copy,
        )
        await self._sender.send(transfer)

    async def _store_state(self, item: TileDuty, state: Blob) -> None:
        await self._tile_states.write(state, is_durable=False)
        self._backups.start_backup(self._sender, self._state.plan, item, state)
