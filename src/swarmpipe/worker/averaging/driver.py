"""Performs the effects of one round's state machine, and gives it the time."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any

from swarmpipe.optimization.published import validate_published_tile
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, Contribute, FetchPublished, Publish
from swarmpipe.protocol.round_schedule import GRACE_S, MAX_AGGREGATOR_COUNT
from swarmpipe.protocol.session_messages import RoundPlan, TilesMissing
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.worker.averaging.aggregator import Aggregator
from swarmpipe.worker.averaging.contributor import Contributor
from swarmpipe.worker.averaging.machine import AggregateTile, FetchTile, RoundMachine, StoreStep, ValidateTiles
from swarmpipe.worker.averaging.sender import TileSender
from swarmpipe.worker.context import ReplicaContext

FETCH_SOURCE_COUNT = 4  # the replicas that one attempt asks in turn


class RoundDriver:
    def __init__(
        self,
        context: ReplicaContext,
        plan: RoundPlan,
        aggregator: Aggregator,
        sender: TileSender,
        store_step: Callable[[StoreStep], None],
    ) -> None:
        self.plan = plan
        self.machine = RoundMachine(context.layout, context.node_id, plan, time.monotonic())
        # The first replicas are the aggregators, to which this one has connections already.
        self.sources = [item for item in plan.replicas[:MAX_AGGREGATOR_COUNT] if item.node_id != context.node_id]
        self.delivered_indices: set[int] = set()  # of the tiles whose aggregators have this replica's contribution
        self.contributor: Contributor | None = None
        self.is_cancelled = False
        self._context = context
        self.aggregator = aggregator
        self._sender = sender
        self._store_step = store_step
        self._tasks: list[asyncio.Task[None]] = []
        self._timer: asyncio.Task[None] | None = None

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.append(task := self._context.tasks.spawn(coroutine))
        task.add_done_callback(self._tasks.remove)
        return task

    def reuse_contributions(self, first: "RoundDriver") -> None:
        """Continue the round that this one repeats, so that no unchanged contribution is sent twice."""
        self.machine.reuse_inputs(first.machine)
        node_id = self._context.node_id
        if self.plan.contributors.get(node_id) == first.plan.contributors.get(node_id):
            # has_inputs refers to the preceding plan, which this replica may have missed.
            self.delivered_indices = {
                index
                for index in first.delivered_indices
                if (duty := self.plan.tiles[index]).has_inputs
                and duty.aggregator_id == first.plan.tiles[index].aggregator_id
            }

    def release_inputs(self) -> None:
        self.machine.inputs.clear()
        self._context.evidence.heap_budget.release_bytes(self.aggregator)
        self._sender.stop_retries(contact.node_id for contact in self.plan.replicas)
        if self.contributor:
            self.contributor.release_messages()

    def cancel_tasks(self) -> None:
        self.is_cancelled = True
        for task in self._tasks:
            task.cancel()

    def add_input(self, tile_index: int, message: Contribute) -> None:
        """Accept a contribution whose signature is verified."""
        if self.is_cancelled:  # After an acknowledgement, its sender would not send it to a repetition.
            raise UnavailableError(f"round {self.plan.round_id.hex()[:16]} is cancelled")
        self.machine.add_input(tile_index, message.statement, message.payload, time.monotonic())
        self.perform_effects()

    def add_published(self, sender_id: int, message: Publish) -> None:
        contacts = self.machine.add_published(sender_id, message.tile_index, message.payload)
        if sender_id == self._context.node_id and (supervisor := self._context.session.supervisor):
            contacts = [supervisor, *contacts]
        for contact in contacts:
            self.start_task(self._sender.relay_publication(contact, message))
        self.perform_effects()

    def stop_awaiting(self, node_ids: list[int]) -> None:
        self.machine.stop_awaiting(node_ids)
        self.perform_effects()

    def remove_replicas(self, node_ids: list[int]) -> None:
        self.sources = [contact for contact in self.sources if contact.node_id not in node_ids]
        self.machine.remove_replicas(node_ids)
        self.aggregator.prover.lost_ids.update(node_ids)
        self._sender.stop_retries(node_ids)
        self.perform_effects()

    def perform_effects(self, min_time: float = -math.inf) -> None:
        """min_time is that of a timer, which the event loop may run slightly early."""
        wake_time = self.machine.wake_time
        for effect in self.machine.take_effects(max(min_time, time.monotonic())):
            match effect:
                case AggregateTile():
                    self.aggregator.closed_tiles.put_nowait(effect)
                case FetchTile():
                    self.start_task(self._fetch_tile(effect))
                case ValidateTiles():
                    self.start_task(self._validate_tiles(effect.payloads))
                case TilesMissing():
                    self._context.session.send(effect)
                case StoreStep():
                    self._store_step(effect)
        if self.machine.wake_time != wake_time:
            if self._timer:
                self._timer.cancel()
            if self.machine.wake_time < math.inf:
                self._timer = self.start_task(self._wake_machine(self.machine.wake_time))

    async def _wake_machine(self, wake_time: float) -> None:
        await asyncio.sleep(wake_time - time.monotonic())
        self.perform_effects(wake_time)

    async def _fetch_tile(self, fetch: FetchTile) -> None:
        """Once the step is saved, the replica downloads what it lacks like any other step."""
        context, timeout_s = self._context, self.plan.schedule.timeout_s

        async def request_tile(contact: Contact) -> None:
            reply = await context.endpoint.call(contact, FetchPublished(fetch.digest), Chunks, timeout_s)
            self.machine.add_fetched(fetch, b"".join(reply.chunks[:1]))
            if self.machine.is_awaited(fetch.tile_index):
                raise UnavailableError(f"node {contact.node_id} lacks tile {fetch.tile_index}")
            self.perform_effects()

        while self.machine.is_awaited(fetch.tile_index) and self.sources and context.saved_step < self.plan.step:
            sources = random.sample(self.sources, min(len(self.sources), FETCH_SOURCE_COUNT))
            with contextlib.suppress(UnavailableError):
                return await call_first_available(sources, request_tile)
            await asyncio.sleep(GRACE_S / FETCH_SOURCE_COUNT)
        return None

    async def _validate_tiles(self, payloads: dict[int, bytes]) -> None:
        compute, value_count = self._context.compute, sum(self._context.layout.tiles[index].size for index in payloads)
        validities = await compute.run_on_values("saving", value_count, self._check_tiles, payloads)
        self.machine.complete_validation(validities)
        self.perform_effects()

    def _check_tiles(self, payloads: dict[int, bytes]) -> dict[int, bool]:
        """Return by tile index whether the payload is valid."""
        validities = dict.fromkeys(payloads, False)
        for index, payload in payloads.items():
            with contextlib.suppress(ProtocolError):
                validate_published_tile(self._context.config, self._context.layout.tiles[index], payload)
                validities[index] = True
        return validities
