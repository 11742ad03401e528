"""Assembles a round's published tiles, and fetches from other replicas those that their aggregator does not deliver."""

import asyncio
import contextlib
import itertools
import math
import random
import time

from swarmpipe.optimization.published import validate_published_tile
from swarmpipe.protocol.blobs import Blob, get_digest, hash_bytes
from swarmpipe.protocol.peer_messages import Chunks, FetchPublished
from swarmpipe.protocol.session_messages import RoundResult, TilesMissing
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.context import ReplicaContext

# Without a new tile for this long, or this fraction of the time until the result, the missing ones are fetched.
MIN_SILENCE_S = 0.8
SILENCE_FRACTION = 0.1
AGGREGATOR_SILENCE_COUNT = 2  # one aggregator may be silent for this many timeouts while others deliver
# A tile with few copies spreads from replica to replica, so fetching lasts this many silence timeouts.
FETCH_SILENCE_COUNT = 4
MIN_FETCH_ATTEMPT_COUNT = 8
RETRY_DELAY_S = 0.3
VALIDATION_BATCH_SIZE = 1 << 24  # parameters; a larger stage is validated while its other tiles arrive


class Collector:
    def __init__(self, context: ReplicaContext, state: RoundState, result: RoundResult) -> None:
        self._context = context
        self._state = state
        self._result = result
        self._tiles = context.layout.tiles
        self._digests = [get_digest(result.digests, tile.index) for tile in self._tiles]
        self._sources = [contact for contact in result.sources if contact.node_id != context.node_id]
        self._start_time = time.monotonic()
        self._silence_s = max(MIN_SILENCE_S, SILENCE_FRACTION * (self._start_time - state.start_time))
        self._missing_indices = set(range(len(self._tiles)))
        self._unvalidated_indices: list[int] = []
        self._invalid_indices: set[int] = set()
        self._fetches: dict[int, asyncio.Task[None]] = {}

    async def collect_tiles(self) -> Blob:
        """Return the round's valid published tiles, or report the missing ones and raise UnavailableError."""
        try:
            await self._wait_for_tiles()
        finally:
            for task in self._fetches.values():
                task.cancel()
        await self._validate_tiles()
        if failed_indices := self._missing_indices | self._invalid_indices:
            self._context.session.send(TilesMissing(self._result.round_id, sorted(failed_indices)))
            raise UnavailableError(f"{len(failed_indices)} tiles of step {self._result.step} are missing or invalid")
        return Blob([self._state.published[digest] for digest in self._digests], self._result.digests)

    async def _wait_for_tiles(self) -> None:
        state = self._state
        while True:
            arrived = [index for index in self._missing_indices if self._digests[index] in state.published]
            self._missing_indices.difference_update(arrived)
            self._unvalidated_indices += arrived
            if all(index in self._fetches and self._fetches[index].done() for index in self._missing_indices):
                return
            remaining_s = self._start_due_fetches()
            if sum(self._tiles[index].size for index in self._unvalidated_indices) >= VALIDATION_BATCH_SIZE:
                await self._validate_tiles()
            else:
                await state.changes.wait(remaining_s)

    def _start_due_fetches(self) -> float | None:
        """Fetch the tiles of lost and silent aggregators. Return the seconds until the next one is due, if any."""
        state, now = self._state, time.monotonic()
        common_due_time = max([self._start_time, *state.tile_times.values()]) + self._silence_s
        next_due_time = math.inf
        for index in self._missing_indices - self._fetches.keys():
            aggregator_id = state.get_aggregator_id(index)
            heard_time = max(self._start_time, state.tile_times.get(aggregator_id, 0.0))
            due_time = min(common_due_time, heard_time + AGGREGATOR_SILENCE_COUNT * self._silence_s)
            if due_time <= now or aggregator_id in state.lost_ids:
                self._fetches[index] = self._context.tasks.spawn(self._fetch_tile(self._digests[index]))
                self._fetches[index].add_done_callback(lambda _: state.changes.notify())
            else:
                next_due_time = min(next_due_time, due_time)
        return next_due_time - now if next_due_time < math.inf else None

    async def _fetch_tile(self, digest: bytes) -> None:
        state = self._state
        deadline = time.monotonic() + FETCH_SILENCE_COUNT * self._silence_s
        for attempt_index in itertools.count():
            sources = [contact for contact in self._sources if contact.node_id not in state.lost_ids]
            is_exhausted = attempt_index >= MIN_FETCH_ATTEMPT_COUNT and time.monotonic() >= deadline
            if digest in state.published or is_exhausted or not sources:
                return
            with contextlib.suppress(UnavailableError):
                reply = await self._context.endpoint.call(
                    random.choice(sources), FetchPublished(digest), Chunks, state.plan.timeout_s / 3
                )
                if reply.chunks and hash_bytes(reply.chunks[0]) == digest:
                    state.published[digest] = reply.chunks[0]
                    return
            await asyncio.sleep(RETRY_DELAY_S)

    async def _validate_tiles(self) -> None:
        indices, self._unvalidated_indices = self._unvalidated_indices, []
        self._invalid_indices |= await self._context.compute.run_beside("saving", self._find_invalid_tiles, indices)

    def _find_invalid_tiles(self, indices: list[int]) -> set[int]:
        invalid_indices = set()
        for index in indices:
            payload = self._state.published[self._digests[index]]
            try:
                validate_published_tile(self._context.config, self._tiles[index], payload)
            except ProtocolError:
                invalid_indices.add(index)
        return invalid_indices
