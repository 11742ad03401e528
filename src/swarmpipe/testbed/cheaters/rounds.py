"""Cheats that delay a stage's rounds without missing a deadline of their own."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from swarmpipe.protocol.blobs import get_digest
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, Contribute, FetchChunks, FetchPublished
from swarmpipe.protocol.session_messages import RoundPlan, RoundResult, TilesAggregated, TilesDue
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.sessions import POLL_INTERVAL_S
from swarmpipe.transport.endpoint import Connection

OPEN_FETCH_COUNT = 512  # half of a connection's limit on running handlers
FETCH_TIMEOUT_S = 30.0


class RotateOmissions(Interceptor):
    """Withholds its contributions from one aggregator, another in each round."""

    _victim_id = 0

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, RoundPlan):
            node_ids = sorted({duty.aggregator_id for duty in message.tiles} - {self.context.node_id})
            is_cheating = node_ids and self.try_cheat(step=message.step)
            self._victim_id = node_ids[message.step % len(node_ids)] if is_cheating else 0
        return handler(connection, message)

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        return None if isinstance(message, Contribute) and contact.node_id == self._victim_id else message


class LateReport(Interceptor):
    """Publishes its tiles in time, and reports them only once the supervisor has sent TilesDue."""

    _report: tuple[Contact, TilesAggregated] | None = None
    _due_round_id = b""

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        is_early = isinstance(message, TilesAggregated) and message.round_id != self._due_round_id
        if isinstance(message, TilesAggregated) and is_early and self.try_cheat(step=self.context.saved_step + 1):
            self._report = contact, message
        else:
            yield message

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, TilesDue):
            report, self._report, self._due_round_id = self._report, None, message.round_id
            if report:
                self.send(*report)
        return handler(connection, message)


class FloodFetches(Interceptor):
    """Keeps OPEN_FETCH_COUNT requests for one published tile open at one replica of its stage."""

    _victim: Contact | None = None
    _digest = b""

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, RoundResult) and message.digests and self.try_cheat(step=message.step):
            tile = max(self.context.layout.tiles, key=lambda tile: tile.size)
            self._digest = get_digest(message.digests, tile.index)
            if self._victim is None and self.averager.round:
                self._victim = self.averager.round.sources[0]
                for _ in range(OPEN_FETCH_COUNT):
                    self.context.tasks.spawn(self._fetch_repeatedly(self._victim))
        return handler(connection, message)

    def create_request(self) -> Message:
        return FetchPublished(self._digest)

    async def _fetch_repeatedly(self, victim: Contact) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                if (await self.call(victim, self.create_request(), Chunks, FETCH_TIMEOUT_S)).chunks:
                    continue
            await asyncio.sleep(10 * POLL_INTERVAL_S)


class FloodDownloads(FloodFetches):
    """Requests the latest step's update instead, whose replies share a priority with the victim's evidence."""

    def create_request(self) -> Message:
        return FetchChunks(self.context.view.recent_steps[-1].update_root, 0, len(self.context.layout.tiles), False)
