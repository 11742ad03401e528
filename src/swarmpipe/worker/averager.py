"""One replica's part in a round of averaging: contributing, aggregating its tiles and collecting all tiles."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field

from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.errors import ProtocolError, UnavailableError
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.local import combine_updates
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import COORDINATORS, WORKERS, Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.peer_messages import BackUpState, Chunks, Contribute, FetchPublished, Message, Publish
from swarmpipe.protocol.session_messages import AggregatorDuty, ContributorLost, RoundPlan, TilesAggregated, TileState
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement
from swarmpipe.storage.spill import collect_blob
from swarmpipe.tasks import Notifier
from swarmpipe.transport.endpoint import Connection, Priority
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.tile_states import TileStates
from swarmpipe.worker.work_items import LocalUpdate

EMPTY_DIGEST = hash_bytes(b"")
WINDOW_BYTES = 1 << 19  # unacknowledged tiles to one peer
PLAN_WAIT_S = 2.0
QUORUM_FRACTION = 0.6  # of the contributors; the rest then get a grace period
MIN_GRACE_S = 0.8
GRACE_FRACTION = 0.4  # of the time until the quorum
SCREENED_TILE_COUNT = 16


@dataclass(eq=False)
class Round:
    plan: RoundPlan
    start_time: float = field(default_factory=time.monotonic)
    last_tile_time: float = field(default_factory=time.monotonic)
    inputs: dict[int, dict[int, AggregateInput]] = field(default_factory=dict)  # open tile -> contributor -> input
    awaited_counts: dict[int, int] = field(default_factory=dict)  # contributor -> tiles still to come
    published: dict[bytes, bytes] = field(default_factory=dict)  # by digest
    published_indices: set[int] = field(default_factory=set)
    own_contributions: dict[int, bytes] = field(default_factory=dict)  # of the screened tiles
    tasks: list[asyncio.Task[None]] = field(default_factory=list)


class Averager:
    def __init__(self, context: ReplicaContext, get_updates: Callable[[], Sequence[LocalUpdate]]) -> None:
        self.context = context
        self.config = context.config
        self.tiles = context.layout.tiles
        self.states = TileStates(
            context.directory / "optimizer", context.endpoint, context.node_id, self.config.state_backup_steps
        )
        self.round: Round | None = None
        self.changes = Notifier()
        self._previous_published: dict[bytes, bytes] = {}
        self._backup_step = -1
        self._backup_indices: set[int] = set()
        self._get_updates = get_updates
        self.handlers: Handlers = {
            RoundPlan: (self.handle_plan, COORDINATORS),
            ContributorLost: (self.handle_contributor_lost, COORDINATORS),
            Contribute: (self.handle_contribution, WORKERS),
            Publish: (self.handle_publication, WORKERS),
            FetchPublished: (self.handle_fetch, WORKERS),
            BackUpState: (self.handle_backup, WORKERS),
        }

    def find_tile(self, digest: bytes) -> bytes | None:
        if digest == EMPTY_DIGEST:
            return b""
        return (self.round and self.round.published.get(digest)) or self._previous_published.get(digest)

    def handle_plan(self, connection: Connection, plan: RoundPlan) -> None:
        if previous := self.round:
            self._previous_published = previous.published
            if previous.plan.step == plan.step:  # the round is redone; a finished one may still be publishing
                for task in previous.tasks:
                    task.cancel()
        self.round = current = Round(plan)
        if plan.duty:
            current.inputs = {state.tile_index: {} for state in plan.duty.tiles}
            current.awaited_counts = dict.fromkeys(plan.duty.contributors, len(plan.duty.tiles))
            current.tasks.append(self.context.tasks.spawn(self._run_duty(current, plan.duty)))
        updates = [update for update in self._get_updates() if update.update_id in plan.update_ids]
        if updates and len(updates) == len(plan.update_ids):
            self.context.events.emit(
                "contributed",
                step=plan.step,
                round_id=plan.round_id,
                update_ids=[update_id.hex() for update_id in plan.update_ids],
            )
            current.tasks.append(self.context.tasks.spawn(self._contribute(current, updates)))
        self.changes.notify()

    def handle_contributor_lost(self, connection: Connection, message: ContributorLost) -> None:
        if self.round and self.round.plan.round_id == message.round_id:
            self.round.awaited_counts.pop(message.node_id, None)
            self.changes.notify()

    async def handle_contribution(self, connection: Connection, message: Contribute) -> None:
        statement = message.statement.verify(ContributionStatement, connection.peer.public_key)
        if message.statement.signer_id != connection.peer.node_id:
            raise ProtocolError(f"node {connection.peer.node_id} sent another node's contribution")
        self._add_input(await self._wait_for_round(statement.round_id), statement, message)

    async def handle_publication(self, connection: Connection, message: Publish) -> None:
        current = await self._wait_for_round(message.round_id)
        plan, index = current.plan, message.tile_index
        if index >= len(self.tiles) or plan.aggregators[plan.tile_owners[index]].node_id != connection.peer.node_id:
            raise ProtocolError(f"node {connection.peer.node_id} does not aggregate tile {index}")
        self._add_published(current, message)

    def handle_fetch(self, connection: Connection, message: FetchPublished) -> Chunks:
        payload = self.find_tile(message.digest)
        return Chunks([] if payload is None else [payload])

    async def handle_backup(self, connection: Connection, message: BackUpState) -> None:
        plan = self.round.plan if self.round else None
        if plan is None or connection.peer.node_id not in (contact.node_id for contact in plan.aggregators):
            raise UnavailableError(f"node {connection.peer.node_id} is not an aggregator")
        if message.tile_index >= len(self.tiles) or len(message.state) != get_state_size(
            self.tiles[message.tile_index]
        ):
            raise ProtocolError(f"the state of tile {message.tile_index} has size={len(message.state)}")
        if self._backup_step != plan.step:
            self._backup_step, self._backup_indices = plan.step, set()
        if message.tile_index not in self._backup_indices:  # bounds the disk that a peer can fill
            self._backup_indices.add(message.tile_index)
            await self.states.store(Blob([message.state]), is_backup=True)

    def encode_contribution(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        payloads = [update.tiles.chunks[tile.index] for update in updates]
        hop_counts = [len(update.header.batch_ids) for update in updates]
        return combine_updates(self.config, tile, payloads, hop_counts, self.config.contribution_bits)

    def compute_aggregate(
        self, tile: Tile, inputs: Sequence[AggregateInput], state: Blob | None
    ) -> tuple[bytes, bytes]:
        contributions = [(item.payload, item.hop_counts) for item in inputs]
        return aggregate_tile(self.config, tile, contributions, state.chunks[0] if state else None)

    async def _wait_for_round(self, round_id: bytes) -> Round:
        """A peer may get the plan before this replica does."""
        await self.changes.wait_until(lambda: self.round and self.round.plan.round_id == round_id, PLAN_WAIT_S)
        if self.round is None or self.round.plan.round_id != round_id:
            raise UnavailableError(f"round {round_id.hex()[:16]} is not current")
        return self.round

    def _add_input(self, current: Round, statement: ContributionStatement, message: Contribute) -> None:
        node_id, inputs = message.statement.signer_id, current.inputs.get(statement.tile_index)
        if inputs is None or current.plan.duty is None:
            raise UnavailableError(f"tile {statement.tile_index} is not open here")
        tile, admitted = self.tiles[statement.tile_index], current.plan.duty.contributors.get(node_id)
        if (
            admitted is None
            or statement.update_ids != [update_id for update_id, _ in admitted]
            or len(message.payload) != get_tile_size(tile.row_count, tile.column_count, self.config.contribution_bits)
            or hash_bytes(message.payload) != statement.payload_digest
        ):
            raise ProtocolError(f"the contribution of node {node_id} does not match the admission plan")
        if node_id not in inputs:
            inputs[node_id] = AggregateInput(message.statement, [count for _, count in admitted], message.payload)
            if node_id in current.awaited_counts:
                current.awaited_counts[node_id] -= 1
                if not current.awaited_counts[node_id]:
                    del current.awaited_counts[node_id]
                    self.changes.notify()

    def _add_published(self, current: Round, message: Publish) -> None:
        tile = self.tiles[message.tile_index]
        if len(message.payload) > get_tile_size(tile.row_count, tile.column_count, self.config.published_bits):
            raise ProtocolError(f"published tile {tile.index} has size={len(message.payload)}")
        if tile.index not in current.published_indices:
            current.published_indices.add(tile.index)
            current.published[hash_bytes(message.payload)] = message.payload
            current.last_tile_time = time.monotonic()
            self.changes.notify()

    async def _send_tiles(
        self, current: Round, contact: Contact, indices: Sequence[int], create: Callable[[int], Awaitable[Message]]
    ) -> None:
        """Send one message a tile with a bounded window. A peer that fails one gets no more."""
        remaining = iter(indices)
        tile_bytes = max(self.tiles[index].size for index in indices) * self.config.contribution_bits // 8

        async def send_remaining() -> None:
            with contextlib.suppress(UnavailableError):
                for index in remaining:
                    message = await create(index)
                    await self.context.endpoint.call(
                        contact, message, type(None), current.plan.timeout_s, Priority.AVERAGING
                    )

        await _gather(send_remaining() for _ in range(max(1, min(len(indices), WINDOW_BYTES // tile_bytes))))

    async def _contribute(self, current: Round, updates: Sequence[LocalUpdate]) -> None:
        plan, context = current.plan, self.context
        screened_indices = set(random.sample(range(len(self.tiles)), min(len(self.tiles), SCREENED_TILE_COUNT)))

        def sign_tile(index: int) -> Contribute:
            payload = self.encode_contribution(self.tiles[index], updates)
            if index in screened_indices:
                current.own_contributions[index] = payload
            statement = ContributionStatement(plan.round_id, index, plan.update_ids, hash_bytes(payload))
            return Contribute(context.signer.sign(statement), payload)

        async def create_message(index: int) -> Contribute:
            return await context.compute.run_beside("averaging", sign_tile, index)

        async def contribute_to(owner: int, contact: Contact) -> None:
            indices = [index for index, tile_owner in enumerate(plan.tile_owners) if tile_owner == owner]
            if contact.node_id != context.node_id:
                return await self._send_tiles(current, contact, indices, create_message)
            for index in indices:
                message = await create_message(index)
                self._add_input(current, message.statement.read(ContributionStatement), message)

        # A random order spreads the first tiles of all contributors over all aggregators.
        owners = random.sample(list(enumerate(plan.aggregators)), len(plan.aggregators))
        await _gather(contribute_to(owner, contact) for owner, contact in owners)

    async def _run_duty(self, current: Round, duty: AggregatorDuty) -> None:
        plan, context = current.plan, self.context
        parent_states, _ = await asyncio.gather(
            asyncio.gather(*(self.states.load(state, plan.timeout_s / 3) for state in duty.tiles)),
            self._wait_for_contributions(current, len(duty.contributors)),
        )
        inputs, current.inputs = current.inputs, {}
        statements, states = [], []
        publications: dict[int, Publish] = {}
        for tile_state, parent_state in zip(duty.tiles, parent_states, strict=True):
            index = tile_state.tile_index
            statement, payload, state, blobs = await context.compute.run_beside(
                "averaging", self._aggregate, plan, self.tiles[index], list(inputs.pop(index).values()), parent_state
            )
            context.evidence.retain_aggregate(statement, blobs)
            publications[index] = Publish(plan.round_id, index, payload)
            self._add_published(current, publications[index])
            statements.append(statement)
            states.append(state)
        context.session.send(TilesAggregated(plan.round_id, statements))

        async def get_publication(index: int) -> Publish:
            return publications[index]

        # Each replica gets the tiles in another order, so that all of them survive this node's early departure.
        receivers = [contact for contact in duty.replicas if contact.node_id != context.node_id]
        await asyncio.gather(
            *(
                self._send_tiles(
                    current, contact, random.sample(list(publications), len(publications)), get_publication
                )
                for contact in random.sample(receivers, len(receivers))
            ),
            self._store_states(plan, duty.tiles, states),
        )

    async def _wait_for_contributions(self, current: Round, contributor_count: int) -> None:
        deadline = current.start_time + 0.7 * current.plan.timeout_s
        await self.changes.wait_until(
            lambda: len(current.awaited_counts) <= (1 - QUORUM_FRACTION) * contributor_count,
            deadline - time.monotonic(),
        )
        grace_s = max(MIN_GRACE_S, GRACE_FRACTION * (time.monotonic() - current.start_time))
        await self.changes.wait_until(lambda: not current.awaited_counts, min(grace_s, deadline - time.monotonic()))

    def _aggregate(
        self, plan: RoundPlan, tile: Tile, inputs: list[AggregateInput], parent_state: Blob | None
    ) -> tuple[Signed, bytes, Blob, list[Blob]]:
        """Return the signed statement, the published payload, the next state and the blobs that an audit needs."""
        try:
            payload, state_bytes = self.compute_aggregate(tile, inputs, parent_state)
        except ProtocolError:  # the previous aggregator committed to a malformed state
            parent_state = None
            payload, state_bytes = self.compute_aggregate(tile, inputs, None)
        inputs_blob, state = collect_blob(map(encode, inputs), self.context.spill_directory), Blob([state_bytes])
        statement = AggregateStatement(
            plan.round_id,
            self.context.stage_index,
            tile.index,
            pack_ids([item.statement.signer_id for item in inputs]),
            inputs_blob.root,
            parent_state.root if parent_state else b"",
            state.root,
            hash_bytes(payload),
        )
        blobs = [
            self.context.evidence.register(blob) for blob in (inputs_blob, state, parent_state, Blob([payload])) if blob
        ]
        return self.context.signer.sign(statement), payload, state, blobs

    async def _store_states(self, plan: RoundPlan, tile_states: Sequence[TileState], states: Sequence[Blob]) -> None:
        for tile_state, state in zip(tile_states, states, strict=True):
            await self.states.store(state, is_backup=tile_state.backup_target is not None)
        for tile_state, state in zip(tile_states, states, strict=True):
            if tile_state.backup_target:
                message = BackUpState(tile_state.tile_index, bytes(state.chunks[0]))
                with contextlib.suppress(UnavailableError):
                    await self.context.endpoint.call(
                        tile_state.backup_target, message, type(None), 2 * plan.timeout_s, Priority.BULK
                    )


async def _gather(coroutines: Iterable[Awaitable[None]]) -> None:
    await asyncio.gather(*coroutines)
