"""Starts a replica's parts of each averaging round, and checks and routes the round's messages."""

import asyncio
import time
from collections.abc import Callable, Sequence

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.state import decode_state
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import COORDINATORS, WORKERS
from swarmpipe.protocol.peer_messages import BackUpState, Chunks, Contribute, FetchPublished, Publish
from swarmpipe.protocol.session_messages import ContributorLost, RoundPlan, StatesHeld, TilesDue
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.averaging.aggregator import Aggregator
from swarmpipe.worker.averaging.backups import BackupPermits, BackupSender
from swarmpipe.worker.averaging.contributor import Contributor
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.averaging.sender import TileSender
from swarmpipe.worker.averaging.tile_states import TileStates
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.work_items import LocalUpdate


class Averager:
    def __init__(self, context: ReplicaContext, get_updates: Callable[[], Sequence[LocalUpdate]]) -> None:
        self.context = context
        self.config = context.config
        self.tiles = context.layout.tiles
        self.states = TileStates(context.directory / "optimizer")
        self.round: RoundState | None = None
        self._aggregator: Aggregator | None = None
        self._round_tasks: list[asyncio.Task[None]] = []
        self._round_changes = Notifier()
        self._previous_round: RoundState | None = None
        self._get_updates = get_updates
        self._backups = BackupSender(context)
        self._backup_permits = BackupPermits()
        self.handlers: Handlers = {
            RoundPlan: (self.handle_plan, COORDINATORS),
            ContributorLost: (self.handle_contributor_lost, COORDINATORS),
            TilesDue: (self.handle_tiles_due, COORDINATORS),
            Contribute: (self.handle_contribution, WORKERS),
            Publish: (self.handle_publication, WORKERS),
            FetchPublished: (self.handle_fetch, WORKERS),
            BackUpState: (self.handle_backup, WORKERS),
        }

    def find_tile(self, digest: bytes) -> bytes | None:
        rounds = (state for state in (self.round, self._previous_round) if state and digest in state.published)
        return next((state.published[digest] for state in rounds), None)

    def report_states(self) -> None:
        roots = self.states.list_roots()
        self.context.session.send(StatesHeld(roots, [self.states.sizes[root] for root in roots]))

    def handle_plan(self, connection: Connection, plan: RoundPlan) -> None:
        context = self.context
        if previous := self.round:
            if previous.plan.round_id == plan.round_id:
                return
            self._previous_round = previous
            if previous.plan.step == plan.step:  # the round is redone; a finished one may still be publishing
                for task in self._round_tasks:
                    task.cancel()
        self.round = state = RoundState(context.layout, plan, time.monotonic())
        self.states.apply_retention(retained_roots := set(plan.retained_roots))
        self._backups.cancel_obsolete(retained_roots)
        self._backup_permits.add_plan(plan)
        self._aggregator, self._round_tasks = None, []
        sender = TileSender(context.endpoint, plan.timeout_s)
        if plan.duty:
            self._aggregator = Aggregator(
                context, state, plan.duty, sender, self.states, self._backups, self.compute_aggregate
            )
            self._round_tasks.append(context.tasks.spawn(self._aggregator.run()))
        updates = [update for update in self._get_updates() if update.update_id in plan.update_ids]
        if updates and len(updates) == len(plan.update_ids):
            update_ids = [update_id.hex() for update_id in plan.update_ids]
            context.events.emit("contributed", step=plan.step, round_id=plan.round_id, update_ids=update_ids)
            contributor = Contributor(context, state, sender, lambda tile: self.encode_contribution(tile, updates))
            self._round_tasks.append(context.tasks.spawn(contributor.run(self._aggregator)))
        self._round_changes.notify()

    def handle_contributor_lost(self, connection: Connection, message: ContributorLost) -> None:
        if self.round and self.round.plan.round_id == message.round_id:
            self.round.lost_ids.update(message.node_ids)
            self.round.changes.notify()
            if self._aggregator:
                for node_id in message.node_ids:
                    self._aggregator.stop_awaiting(node_id)

    def handle_tiles_due(self, connection: Connection, message: TilesDue) -> None:
        if self._aggregator and self.round and self.round.plan.round_id == message.round_id:
            self._aggregator.close_window()

    async def handle_contribution(self, connection: Connection, message: Contribute) -> None:
        try:
            statement = message.statement.verify(ContributionStatement, connection.peer.public_key)
            if message.statement.signer_id != connection.peer.node_id:
                raise ProtocolError(f"node {connection.peer.node_id} sent another node's contribution")
            await self._wait_for_round(statement.round_id)
            if self._aggregator is None:
                raise ProtocolError(f"tile {statement.tile_index} has another aggregator in the admission plan")
            self._aggregator.add_input(statement.tile_index, message)
        except ProtocolError:
            if self._aggregator:
                self._aggregator.stop_awaiting(connection.peer.node_id)
            raise

    async def handle_publication(self, connection: Connection, message: Publish) -> None:
        state = self._previous_round  # a deferred publication may arrive after the next plan
        if state is None or state.plan.round_id != message.round_id:
            state = await self._wait_for_round(message.round_id)
        state.add_published(connection.peer.node_id, message.tile_index, message.payload, time.monotonic())
        state.changes.notify()

    def handle_fetch(self, connection: Connection, message: FetchPublished) -> Chunks:
        payload = self.find_tile(message.digest)
        return Chunks([] if payload is None else [payload])

    async def handle_backup(self, connection: Connection, message: BackUpState) -> None:
        """Only a state that this replica could aggregate from is reported as held."""
        if not self._backup_permits.has_round(message.round_id):
            await self._wait_for_round(message.round_id)
        self._backup_permits.admit_backup(message.round_id, connection.peer.node_id, message.tile_index)

        def validate_state() -> Blob:
            decode_state(self.tiles[message.tile_index], message.state)
            return Blob([message.state])

        blob = await self.context.compute.run_beside("averaging", validate_state)
        self.states.add(blob)
        self.report_states()
        await self.states.write(blob, is_durable=True)

    def encode_contribution(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        payloads = [update.tiles.chunks[tile.index] for update in updates]
        hop_counts = [len(update.header.batch_ids) for update in updates]
        return encode_contribution(self.config, tile, payloads, hop_counts)

    def compute_aggregate(
        self, tile: Tile, inputs: Sequence[AggregateInput], state: Blob | None
    ) -> tuple[bytes, bytes]:
        contributions = [(item.payload, item.hop_counts) for item in inputs]
        return aggregate_tile(self.config, tile, contributions, state.chunks[0] if state else None)

    async def _wait_for_round(self, round_id: bytes) -> RoundState:
        """A peer may get the plan before this replica does, even by the time that a new session takes."""
        await self._round_changes.wait_until(
            lambda: self.round and self.round.plan.round_id == round_id, self.config.membership.heartbeat_timeout_s
        )
        if self.round is None or self.round.plan.round_id != round_id:
            raise UnavailableError(f"round {round_id.hex()[:16]} is not current")
        return self.round
