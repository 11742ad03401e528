"""Starts a replica's parts of each averaging round, and checks and routes the round's messages."""

import functools
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import distribute_bits
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.outer import apply_sum, sum_contributions
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import COORDINATORS, WORKERS
from swarmpipe.protocol.peer_messages import Chunks, Contribute, FetchPublished, Publish, RequestSketches, Sketches
from swarmpipe.protocol.session_messages import (
    ContributorLost,
    ProveTiles,
    RoundPlan,
    RoundResult,
    StatesHeld,
    TilesDue,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.endpoint import Connection
from swarmpipe.verification.round_rules import get_round_prefix
from swarmpipe.worker.averaging.aggregator import Aggregator
from swarmpipe.worker.averaging.contributor import Contributor
from swarmpipe.worker.averaging.documents import DocumentReceiver
from swarmpipe.worker.averaging.driver import RoundDriver
from swarmpipe.worker.averaging.machine import StoreStep
from swarmpipe.worker.averaging.prover import AggregatedTile, Prover, select_sketches
from swarmpipe.worker.averaging.sender import TileSender, compute_window_bytes
from swarmpipe.worker.averaging.tile_states import TileStates
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.work_items import LocalUpdate


class Averager:
    def __init__(self, context: ReplicaContext, get_updates: Callable[[], Sequence[LocalUpdate]]) -> None:
        self.context = context
        self.config = context.config
        self.tiles = context.layout.tiles
        self.states = TileStates(context.directory / "optimizer")
        self.round: RoundDriver | None = None
        self.result: RoundResult | None = None  # the latest
        self.store_step: Callable[[StoreStep], None] = lambda effect: None
        self.compute_window: Callable[[float], int] = compute_window_bytes  # An emulation replaces it.
        self._round_changes = Notifier()
        self._previous_round: RoundDriver | None = None
        self._get_updates = get_updates
        self._bit_ratios = distribute_bits(self.tiles, 1)  # of this replica's contribution, by tile index
        self.handlers: Handlers = {
            **DocumentReceiver(context, self.start_round, self.collect_result).handlers,
            ContributorLost: (self.handle_contributor_lost, COORDINATORS),
            TilesDue: (self.handle_tiles_due, COORDINATORS),
            ProveTiles: (self.handle_seed, COORDINATORS),
            RequestSketches: (self.handle_sketch_request, WORKERS),
            Contribute: (self.handle_contribution, WORKERS),
            Publish: (self.handle_publication, WORKERS),
            FetchPublished: (self.handle_fetch, WORKERS),
        }

    def find_tile(self, digest: bytes) -> bytes | None:
        tables = (driver.machine.published for driver in (self.round, self._previous_round) if driver)
        return next((table[digest] for table in tables if digest in table), None)

    def report_states(self) -> None:
        roots = self.states.list_roots()
        self.context.session.send(StatesHeld(roots, [self.states.sizes[root] for root in roots]))

    def start_round(self, plan: RoundPlan) -> None:
        context, self._previous_round = self.context, self.round
        if self.round and self.round.plan.step == plan.step:  # it has failed; a saved one may still be publishing
            self.round.cancel_tasks()
        state_count = len(self.states.sizes)
        self.states.apply_retention(set(plan.retained_prefixes))
        if len(self.states.sizes) < state_count:  # a tile without gradients can have a deleted state again later
            self.report_states()
        sender = TileSender(context.endpoint, plan.schedule.timeout_s, self.compute_window)
        create_own_sketches = functools.partial(self.create_sketches, context.node_id, plan.round_id)
        prover = Prover(context, plan, create_own_sketches, self.select_sketches)
        aggregator = Aggregator(context, plan, sender, self.states, prover, self.compute_sum, self.compute_aggregate)
        self.round = driver = RoundDriver(context, plan, aggregator, sender, self._store_if_current)
        if previous := self._previous_round:
            driver.machine.inherit_unreachable(previous.machine)
        if previous and get_round_prefix(previous.plan.round_id) == get_round_prefix(plan.round_id):
            driver.reuse_contributions(previous)
        else:
            tiles = self.tiles[plan.step % len(self.tiles) :] + self.tiles[: plan.step % len(self.tiles)]
            self._bit_ratios = distribute_bits(tiles, plan.bit_ratios.get(context.node_id, 1))
        if driver.machine.own_indices:
            driver.start_task(aggregator.run(lambda message: driver.add_published(context.node_id, message)))
        admitted_ids = [update_id for update_id, _ in plan.contributors.get(context.node_id, ())]
        updates = [update for update in self._get_updates() if update.update_id in admitted_ids]
        if updates and len(updates) == len(admitted_ids):
            update_ids = [update_id.hex() for update_id in admitted_ids]
            context.events.emit("contributed", step=plan.step, round_id=plan.round_id, update_ids=update_ids)
            driver.contributor = contributor = Contributor(
                context, plan, sender, lambda tile: self.encode_contribution(tile, updates), driver.delivered_indices
            )
            if previous and previous.contributor:
                messages = previous.contributor.messages
                contributor.messages = {index: messages[index] for index in driver.delivered_indices & messages.keys()}
            driver.start_task(contributor.run(driver.add_input))
        if previous:
            previous.release_inputs()
        driver.perform_effects()
        self._round_changes.notify()

    def release_inputs(self, saved_step: int) -> None:
        if self.round and self.round.plan.step <= saved_step:
            self.round.release_inputs()

    def collect_result(self, result: RoundResult) -> None:
        """A result without tiles needs no plan."""
        self.result = result
        if not result.digests:
            self.store_step(StoreStep(result, Blob([b""] * len(self.tiles))))
        elif driver := self.find_round(result.round_id):
            driver.machine.set_result(result, time.monotonic())
            driver.perform_effects()

    def find_round(self, round_id: bytes) -> RoundDriver | None:
        """The previous round counts too, since a deferred publication may arrive after the next plan."""
        drivers = (self.round, self._previous_round)
        return next((driver for driver in drivers if driver and driver.plan.round_id == round_id), None)

    def handle_contributor_lost(self, connection: Connection, message: ContributorLost) -> None:
        if driver := self.find_round(message.round_id):
            driver.remove_replicas(message.node_ids)

    def handle_tiles_due(self, connection: Connection, message: TilesDue) -> None:
        if driver := self.find_round(message.round_id):
            driver.stop_awaiting(list(driver.plan.contributors))
            driver.aggregator.cancel_fetches()

    def handle_seed(self, connection: Connection, message: ProveTiles) -> None:
        if (driver := self.find_round(message.round_id)) and not driver.aggregator.prover.seed.done():
            driver.aggregator.prover.exact_index = message.exact_index
            driver.aggregator.prover.seed.set_result(message.seed)

    async def handle_sketch_request(self, connection: Connection, message: RequestSketches) -> Sketches:
        return await self.create_sketches(connection.peer.node_id, message.round_id, message.seed)

    async def create_sketches(self, aggregator_id: int, round_id: bytes, seed: bytes) -> Sketches:
        driver = self.find_round(round_id)
        return (
            await driver.contributor.create_sketches(aggregator_id, seed)
            if driver and driver.contributor
            else Sketches([])
        )

    def get_own_input(self, tile_index: int) -> AggregateInput | None:
        """Return what the tile's aggregator has received from this replica in the latest round."""
        if not (self.round and self.round.contributor and (message := self.round.contributor.messages.get(tile_index))):
            return None
        hop_counts = [hop_count for _, hop_count in self.round.plan.contributors[self.context.node_id]]
        return AggregateInput(message.statement, hop_counts, message.payload)

    def handle_contribution(self, connection: Connection, message: Contribute) -> Awaitable[None] | None:
        try:
            statement = message.statement.verify(ContributionStatement, connection.peer.public_key)
            if message.statement.signer_id != connection.peer.node_id:
                raise ProtocolError(f"node {connection.peer.node_id} sent another node's contribution")
            if (driver := self.find_round(statement.round_id)) is None:
                return self._retry_after_plan(statement.round_id, lambda: self.handle_contribution(connection, message))
            driver.add_input(statement.tile_index, message)
            return None
        except ProtocolError:
            if self.round:
                self.round.stop_awaiting([connection.peer.node_id])
            raise

    def handle_publication(self, connection: Connection, message: Publish) -> Awaitable[None] | None:
        if (driver := self.find_round(message.round_id)) is None:
            return self._retry_after_plan(message.round_id, lambda: self.handle_publication(connection, message))
        driver.add_published(connection.peer.node_id, message)
        return None

    def handle_fetch(self, connection: Connection, message: FetchPublished) -> Chunks:
        payload = self.find_tile(message.digest)
        return Chunks([] if payload is None else [payload])

    def encode_contribution(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        payloads = [update.tiles.chunks[tile.index] for update in updates]
        hop_counts = [len(update.header.batch_ids) for update in updates]
        return encode_contribution(self.config, tile, payloads, hop_counts, self._bit_ratios[tile.index])

    def compute_sum(self, tile: Tile, inputs: list[AggregateInput]) -> Floats:
        return sum_contributions(self.config, tile, [(item.payload, item.hop_counts) for item in inputs])[0]

    def compute_aggregate(
        self, tile: Tile, inputs: Sequence[AggregateInput], total: Floats, state: Blob | None
    ) -> tuple[bytes, bytes]:
        hop_counts = [item.hop_counts for item in inputs]
        return apply_sum(self.config, tile, total, hop_counts, state.chunks[0] if state else None)

    def select_sketches(
        self, item: AggregatedTile, seed: bytes, sketches: Mapping[int, Signed]
    ) -> tuple[list[Signed | None], list[Signed]]:
        return select_sketches(self.context, item, seed, sketches)

    def _store_if_current(self, effect: StoreStep) -> None:
        if effect.result is self.result:
            self.store_step(effect)

    async def _retry_after_plan(self, round_id: bytes, handle_message: Callable[[], object]) -> None:
        """A peer may get the plan before this replica does, even by the time that a new session takes."""
        timeout_s = self.config.membership.heartbeat_timeout_s
        if not await self._round_changes.wait_until(lambda: self.find_round(round_id), timeout_s):
            raise UnavailableError(f"round {round_id.hex()[:16]} is not current")
        handle_message()
