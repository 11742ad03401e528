"""A replica's duty in one round: gathers the contributions to its tiles, aggregates them and publishes the results."""

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence

from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.model.layout import Tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.peer_messages import BackUpState, Contribute, Publish
from swarmpipe.protocol.session_messages import AggregatorDuty, TilesAggregated
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.spill import collect_blob
from swarmpipe.transport.endpoint import Priority
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.averaging.tile_states import TileStates
from swarmpipe.worker.context import ReplicaContext

ComputeAggregate = Callable[[Tile, Sequence[AggregateInput], Blob | None], tuple[bytes, bytes]]

QUORUM_FRACTION = 0.6  # of the contributors; the rest then get a grace period
MIN_GRACE_S = 0.8
GRACE_FRACTION = 0.4  # of the time until the quorum, for the last tile
WAIT_TIMEOUT_FRACTION = 0.7  # of the round's timeout; the rest is for computing and reporting
# A reported tile that leaves with its aggregator makes the stage redo the round. In a round that has lasted longer
# than LONG_ROUND_S, tiles are reported once they have SAFE_COPY_COUNT copies. A short one saves that round trip.
LONG_ROUND_S = 4.0
SAFE_COPY_COUNT = 4
COPY_TIMEOUT_FRACTION = 0.25  # of the round's duration so far


class Aggregator:
    """Each tile is aggregated once it is complete, so computing and waiting overlap with the transfers."""

    def __init__(
        self,
        context: ReplicaContext,
        state: RoundState,
        duty: AggregatorDuty,
        sender: TileSender,
        tile_states: TileStates,
        compute_aggregate: ComputeAggregate,
    ) -> None:
        self._context = context
        self._state = state
        self._duty = duty
        self._sender = sender
        self._tile_states = tile_states
        self._compute_aggregate = compute_aggregate
        self._tiles = [context.layout.tiles[location.tile_index] for location in duty.tiles]
        self._inputs: dict[int, dict[int, AggregateInput]] = {tile.index: {} for tile in self._tiles}  # open tiles
        self._awaited_counts = dict.fromkeys(duty.contributors, len(duty.tiles))  # tiles still to come
        self._quorum_time: float | None = None
        self._input_changes = Notifier()
        self._publications: dict[int, Publish] = {}
        self._send_counts: Counter[int] = Counter()
        self._copy_counts = dict.fromkeys(self._inputs, 0)
        self._copy_changes = Notifier()
        self._publication_changes = Notifier()

    def add_input(self, statement: ContributionStatement, message: Contribute) -> None:
        """Accept a contribution whose signature is verified."""
        node_id, inputs = message.statement.signer_id, self._inputs.get(statement.tile_index)
        if inputs is None:
            raise UnavailableError(f"tile {statement.tile_index} is not open here")
        tile, admitted = self._context.layout.tiles[statement.tile_index], self._duty.contributors.get(node_id)
        expected_size = get_tile_size(tile.row_count, tile.column_count, self._context.config.contribution_bits)
        if (
            admitted is None
            or statement.update_ids != [update_id for update_id, _ in admitted]
            or len(message.payload) != expected_size
            or hash_bytes(message.payload) != statement.payload_digest
        ):
            raise ProtocolError(f"the contribution of node {node_id} does not match the admission plan")
        if node_id not in inputs:
            inputs[node_id] = AggregateInput(message.statement, [count for _, count in admitted], message.payload)
            if self._awaited_counts.get(node_id, 0) > 1:
                self._awaited_counts[node_id] -= 1
                self._input_changes.notify()
            else:
                self.stop_awaiting(node_id)

    def stop_awaiting(self, node_id: int) -> None:
        self._awaited_counts.pop(node_id, None)
        if len(self._awaited_counts) <= (1 - QUORUM_FRACTION) * len(self._duty.contributors):
            self._quorum_time = self._quorum_time or time.monotonic()
        self._input_changes.notify()

    async def run(self) -> None:
        publishing = asyncio.create_task(self._publish_to_replicas())
        try:
            states = await self._aggregate_tiles()
            for location, state in zip(self._duty.tiles, states, strict=True):
                await self._tile_states.store(state, is_backup=location.backup_target is not None)
            await publishing
        except OSError as error:  # the inputs of a large tile spill to disk
            raise UnavailableError(f"cannot aggregate: {error}") from error
        finally:
            publishing.cancel()
        await self._send_backups(states)

    async def _aggregate_tiles(self) -> list[Blob]:
        """Report the tiles to the supervisor, and return their next optimizer states."""
        context, plan = self._context, self._state.plan
        parent_states = await asyncio.gather(
            *(self._tile_states.load(location, plan.timeout_s / 3) for location in self._duty.tiles)
        )
        statements, states = [], []
        for position, (tile, parent_state) in enumerate(zip(self._tiles, parent_states, strict=True)):
            inputs = await self._close_tile(tile, (position + 1) / len(self._tiles))
            statement, payload, state, blobs = await context.compute.run_beside(
                "averaging", self._aggregate_tile, tile, inputs, parent_state
            )
            context.evidence.retain_aggregate(statement, blobs)
            self._state.add_published(tile.index, payload)
            self._publications[tile.index] = Publish(plan.round_id, tile.index, payload)
            self._publication_changes.notify()
            statements.append(statement)
            states.append(state)
        await self._wait_for_copies()
        context.session.send(TilesAggregated(plan.round_id, statements))
        return states

    async def _wait_for_copies(self) -> None:
        if (elapsed_s := time.monotonic() - self._state.start_time) > LONG_ROUND_S:
            required_count = min(SAFE_COPY_COUNT, len(self._duty.replicas) // 2)
            remaining_s = WAIT_TIMEOUT_FRACTION * self._state.plan.timeout_s - elapsed_s
            timeout_s = min(COPY_TIMEOUT_FRACTION * elapsed_s, remaining_s)
            await self._copy_changes.wait_until(lambda: min(self._copy_counts.values()) >= required_count, timeout_s)

    async def _close_tile(self, tile: Tile, grace_share: float) -> list[AggregateInput]:
        """Return the tile's inputs. Earlier tiles get less grace, so they are published while later ones wait."""
        start_time, inputs = self._state.start_time, self._inputs[tile.index]
        deadline = start_time + WAIT_TIMEOUT_FRACTION * self._state.plan.timeout_s

        def is_complete() -> bool:
            return self._awaited_counts.keys() <= inputs.keys()

        await self._input_changes.wait_until(lambda: self._quorum_time or is_complete(), deadline - time.monotonic())
        if self._quorum_time:
            grace_s = max(MIN_GRACE_S, grace_share * GRACE_FRACTION * (self._quorum_time - start_time))
            deadline = min(deadline, self._quorum_time + grace_s)
            await self._input_changes.wait_until(is_complete, deadline - time.monotonic())
        return list(self._inputs.pop(tile.index).values())

    def _aggregate_tile(
        self, tile: Tile, inputs: list[AggregateInput], parent_state: Blob | None
    ) -> tuple[Signed, bytes, Blob, list[Blob]]:
        """Return the signed statement, the published payload, the next state and the blobs that an audit needs."""
        context = self._context
        try:
            payload, state_bytes = self._compute_aggregate(tile, inputs, parent_state)
        except ProtocolError:  # the previous aggregator committed to a malformed state
            parent_state = None
            payload, state_bytes = self._compute_aggregate(tile, inputs, None)
        inputs_blob, state = collect_blob(map(encode, inputs), context.spill_directory), Blob([state_bytes])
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
        await asyncio.gather(*map(self._publish_tiles, random.sample(receivers, len(receivers))))

    async def _publish_tiles(self, contact: Contact) -> None:
        """Send the rarest tile first, so that every tile survives this node's early departure."""
        sent_indices: dict[int, int] = {}  # by position

        async def wait_until_ready(position: int) -> None:
            await self._publication_changes.wait_until(lambda: len(self._publications) > position)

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
            phase=Phase.PUBLISH,
            peer_count=len(self._duty.replicas) - 1,
            message_count=len(self._tiles),
            mean_message_bytes=mean_size * self._context.config.published_bits // 8,
            create_message=select_publication,
            wait_until_ready=wait_until_ready,
            on_delivered=count_copy,
        )
        await self._sender.send(transfer)

    async def _send_backups(self, states: Sequence[Blob]) -> None:
        """Backups follow the publications, which are on the step's critical path."""
        for location, state in zip(self._duty.tiles, states, strict=True):
            if location.backup_target:
                message = BackUpState(location.tile_index, bytes(state.chunks[0]))
                with contextlib.suppress(UnavailableError):
                    await self._context.endpoint.call(
                        location.backup_target, message, type(None), 2 * self._state.plan.timeout_s, Priority.BULK
                    )
