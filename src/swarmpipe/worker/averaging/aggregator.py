"""A replica's duty in one round: aggregates its closed tiles, publishes the results and reports them."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Sequence

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.proof_format import decode_sum, encode_sum
from swarmpipe.optimization.state import decode_state, get_state_size
from swarmpipe.protocol.audit_messages import ProxyFetch
from swarmpipe.protocol.blobs import Blob, hash_bytes, hash_chunks
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks, Publish
from swarmpipe.protocol.round_schedule import GRACE_S, list_publication_groups, select_first_receiver
from swarmpipe.protocol.session_messages import RoundPlan, TilesAggregated
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES
from swarmpipe.storage.spill import BATCH_BYTES
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.worker.averaging.machine import AggregateTile
from swarmpipe.worker.averaging.prover import AggregatedTile, Prover
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.averaging.tile_states import TileStates
from swarmpipe.worker.context import ReplicaContext

ComputeSum = Callable[[Tile, list[AggregateInput]], Floats]
ComputeAggregate = Callable[[Tile, Sequence[AggregateInput], Floats, Blob | None], tuple[bytes, bytes]]

CONCURRENT_TILE_COUNT = 2  # beside passes, one thread gets about half a core, and falls behind the contributions


class Aggregator:
    """Each tile is aggregated once it is in closed_tiles, so computing overlaps with the transfers."""

    def __init__(
        self,
        context: ReplicaContext,
        plan: RoundPlan,
        sender: TileSender,
        tile_states: TileStates,
        prover: Prover,
        compute_sum: ComputeSum,
        compute_aggregate: ComputeAggregate,
    ) -> None:
        self.prover = prover
        self.closed_tiles: asyncio.Queue[AggregateTile] = asyncio.Queue()
        self._context = context
        self._plan = plan
        self._sender = sender
        self._tile_states = tile_states
        self._compute_sum = compute_sum
        self._compute_aggregate = compute_aggregate
        self._tiles = [tile for tile in context.layout.tiles if plan.tiles[tile.index].aggregator_id == context.node_id]
        self._statements: list[tuple[Signed, bytes]] = []  # with the id of each one's evidence, unless it has a sum
        self._unproven: list[AggregatedTile] = []
        self._next_states: dict[int, Blob] = {}  # by tile index
        self._unbudgeted_blobs: list[Blob] = []  # of the tiles since the latest batch
        self._fetches: dict[int, asyncio.Task[None]] = {}  # of the parent states, by tile index
        self._slots = asyncio.Semaphore(CONCURRENT_TILE_COUNT)
        self._publications: list[Publish] = []
        self._publication_events = [asyncio.Event() for _ in self._tiles]  # by position in _publications

    async def run(self, on_published: Callable[[Publish], None]) -> None:
        context, plan = self._context, self._plan
        input_bytes = sum(get_tile_contribution_size(context.config, tile) for tile in self._tiles)
        await asyncio.to_thread(context.evidence.heap_budget.reserve_bytes, self, len(plan.contributors) * input_bytes)

        async def aggregate_next() -> None:
            closed = await self.closed_tiles.get()
            if fetch := self._fetches.get(closed.tile_index):
                await asyncio.wait([fetch])
            async with self._slots:
                publication = Publish(plan.round_id, closed.tile_index, await self._aggregate_tile(closed))
                await self._add_batch(BATCH_BYTES)
            self._publication_events[len(self._publications)].set()
            self._publications.append(publication)
            on_published(publication)

        moved_tiles = (tile for tile in self._tiles if plan.tiles[tile.index].source_ids)
        self._fetches = {tile.index: asyncio.create_task(self._fetch_state(tile)) for tile in moved_tiles}
        tasks = [asyncio.create_task(aggregate_next()) for _ in self._tiles]
        publishing = asyncio.create_task(self._publish_to_replicas())
        try:
            await asyncio.gather(*tasks)
            await self._add_batch(MAX_HEAP_BYTES)
            await context.evidence.sync_bundles()  # No crash excuses the evidence of a reported tile.
            statements = [signed for signed, key in self._statements if not key or context.evidence.is_synced(key)]
            context.session.send(TilesAggregated(plan.round_id, statements))
            context.events.emit_verbose("tiles_aggregated", step=plan.step)
            unproven, self._unproven = self._unproven, []
            if unproven:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(asyncio.shield(self.prover.seed), plan.schedule.timeout_s)
                    await self.prover.prove_tiles(unproven)
                unproven.clear()
            await asyncio.gather(publishing, *map(self._store_state, list(self._next_states)))
        except OSError as error:
            raise UnavailableError(f"cannot aggregate: {error}") from error
        finally:
            for task in (*tasks, publishing, *self._fetches.values()):
                task.cancel()
            self._unbudgeted_blobs = []

    async def _add_batch(self, min_bytes: int) -> None:
        """With few replicas of a large stage, the states and the evidence take gigabytes, so they must be spillable."""
        if sum(blob.byte_count for blob in self._unbudgeted_blobs) > min_bytes:
            blobs, self._unbudgeted_blobs = self._unbudgeted_blobs, []
            await asyncio.to_thread(self._context.evidence.heap_budget.add_batch, blobs)

    def cancel_fetches(self) -> None:
        """Leave out the tiles whose parent states have not arrived."""
        for task in self._fetches.values():
            task.cancel()

    async def _fetch_state(self, tile: Tile) -> None:
        """Only a state that this replica can aggregate from is kept, since a colluding pair can sign any."""
        context, duty, schedule = self._context, self._plan.tiles[tile.index], self._plan.schedule

        def validate_state(chunks: list[bytes]) -> Blob:
            with contextlib.suppress(ProtocolError):
                if (state := Blob(chunks)).root == duty.parent_root and len(chunks) == 1:
                    decode_state(tile, chunks[0])
                    return state
            raise UnavailableError(f"the parent state of tile {tile.index} is invalid")

        async def request_state(source_id: int) -> Blob:
            request = FetchChunks(duty.parent_root, 0, 1, False)
            if duty.is_proxied:
                reply = await context.session.call(ProxyFetch(source_id, request), Chunks, schedule.timeout_s)
            else:
                contact = next(item for item in self._plan.replicas if item.node_id == source_id)
                reply = await context.endpoint.call(contact, request, Chunks, schedule.timeout_s)
            return await context.compute.run_beside("averaging", validate_state, reply.chunks)

        if duty.parent_root not in self._tile_states.sizes:
            contribution_bits = context.config.optimizer.contribution_bits * context.layout.parameter_count
            hedge_delay_s = GRACE_S + schedule.contribution_s * (0.5 + 8 * get_state_size(tile) / contribution_bits)
            with contextlib.suppress(UnavailableError):
                state = await call_first_available(duty.source_ids, request_state, hedge_delay_s)
                await self._tile_states.store(state, is_durable=False)

    async def _aggregate_tile(self, closed: AggregateTile) -> bytes:
        """Return the published payload.

        A tile whose parent state is missing or damaged is left out, and the supervisor gives it to another holder.
        """
        context, index = self._context, closed.tile_index
        parent_root = self._plan.tiles[index].parent_root
        parent_state = await self._tile_states.load(parent_root) if parent_root else None
        if parent_root and parent_state is None:
            return b""
        item, payload = await context.compute.run_beside(
            "averaging", self._sign_aggregate, context.layout.tiles[index], closed.inputs, parent_state
        )
        evidence_id, blobs = b"", [item.inputs_blob, item.state, *item.other_blobs]
        self._unbudgeted_blobs += blobs
        if item.sum_blob:
            self._unproven.append(item)
        else:
            evidence_id = context.evidence.retain_aggregate(self._plan.step, blobs, self._plan.round_id)
        self._tile_states.add(item.state)
        self._statements.append((item.statement, evidence_id))
        self._next_states[index] = item.state
        return payload

    def _sign_aggregate(
        self, tile: Tile, inputs: list[AggregateInput], parent_state: Blob | None
    ) -> tuple[AggregatedTile, bytes]:
        """Also return the published payload."""
        context, total = self._context, self._compute_sum(tile, inputs)
        if sum_payload := encode_sum(total) if self._plan.is_sketched and inputs else b"":
            total, inputs_blob = decode_sum(tile, sum_payload), Blob((), hash_chunks(map(encode, inputs)))
        else:
            inputs_blob = context.evidence.register_chunks(map(encode, inputs))
        payload, state_bytes = self._compute_aggregate(tile, inputs, total, parent_state)
        state, sum_blob = Blob([state_bytes]), Blob([sum_payload]) if sum_payload else None
        statement = AggregateStatement(
            self._plan.round_id,
            context.stage_index,
            tile.index,
            pack_ids([item.statement.signer_id for item in inputs]),
            inputs_blob.root,
            parent_state.root if parent_state else b"",
            state.root,
            hash_bytes(payload),
            sum_blob.root if sum_blob else b"",
        )
        signed, blobs = context.signer.sign(statement), [blob for blob in (parent_state, sum_blob) if blob]
        return AggregatedTile(tile, signed, inputs, inputs_blob, state, sum_blob, blobs), payload

    async def _publish_to_replicas(self) -> None:
        node_id, groups = self._context.node_id, list_publication_groups(self._plan.replicas)
        receivers = [item for group in groups if (item := select_first_receiver(group, node_id)).node_id != node_id]
        deferred_ids = {group[0].node_id for group in groups if len(group) == 1}.intersection(self._plan.deferred_ids)
        random.shuffle(receivers)
        receivers.sort(key=lambda contact: contact.node_id in deferred_ids)
        await asyncio.gather(*(self._publish_tiles(item, item.node_id in deferred_ids) for item in receivers))

    async def _publish_tiles(self, contact: Contact, is_deferred: bool) -> None:
        sent_positions: set[int] = set()

        async def select_publication(_: int) -> Publish:
            """A random order gives every tile copies early, so that the tiles survive this node's departure."""
            position = random.choice(list(set(range(len(self._publications))) - sent_positions))
            sent_positions.add(position)
            return self._publications[position]

        mean_size = sum(tile.size for tile in self._tiles) // len(self._tiles)
        transfer = Transfer(
            contact=contact,
            phase=Phase.PUBLISH_DEFERRED if is_deferred else Phase.PUBLISH,
            # A larger share keeps a first receiver waiting for the window, which a deferred one would otherwise take.
            peer_count=max(1, len(self._plan.replicas) // 4),
            message_count=len(self._tiles),
            mean_message_bytes=int(mean_size * self._context.config.optimizer.published_bits / 8),
            create_message=select_publication,
            wait_until_ready=lambda position: self._publication_events[-1 if is_deferred else position].wait(),
        )
        await self._sender.send(transfer)

    async def _store_state(self, tile_index: int) -> None:
        await self._tile_states.write(self._next_states.pop(tile_index), is_durable=False)
