"""Sends a round's tiles to many peers through one window, so that the uplink is full and its queue is short."""

import asyncio
import contextlib
import heapq
import itertools
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass
from enum import IntEnum

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Message, Publish
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import RESEND_INTERVAL_S
from swarmpipe.transport.endpoint import Endpoint, Priority
from swarmpipe.transport.errors import RefusedError

WINDOW_S = 1.0  # of the uplink; a connection in slow start needs about four round trips of 200 ms for a large tile
MIN_WINDOW_BYTES = 1 << 19
MAX_WINDOW_BYTES = 1 << 25
RESERVATION_TIMEOUT_S = 3.0  # afterwards, a message to a silent peer no longer counts against the window


class Phase(IntEnum):
    """Lower is sent first: other aggregators wait for contributions."""

    CONTRIBUTE = 1
    PUBLISH = 2
    PUBLISH_DEFERRED = 3


PRIORITIES = {
    Phase.CONTRIBUTE: Priority.AVERAGING,
    Phase.PUBLISH: Priority.AVERAGING,
    Phase.PUBLISH_DEFERRED: Priority.TENSOR,  # A commit waits for the evidence of tiles, and not for these.
}


@dataclass(frozen=True, kw_only=True)
class Transfer:
    """The messages to one of peer_count peers. The callables take the message's position in the transfer."""

    contact: Contact
    phase: Phase
    peer_count: int
    message_count: int
    mean_message_bytes: int
    create_message: Callable[[int], Awaitable[Message]]
    wait_until_ready: Callable[[int], Awaitable[object]] | None = None
    on_delivered: Callable[[int], None] = lambda _: None


def compute_window_bytes(upload_rate: float) -> int:
    return int(min(MAX_WINDOW_BYTES, max(MIN_WINDOW_BYTES, WINDOW_S * upload_rate)))


class TileSender:
    def __init__(
        self, endpoint: Endpoint, timeout_s: float, compute_window: Callable[[float], int] = compute_window_bytes
    ) -> None:
        self._endpoint = endpoint
        self._timeout_s = timeout_s
        self._window_bytes = self._free_bytes = compute_window(endpoint.get_upload_rate())
        self._waiters: list[tuple[Phase, int, int, asyncio.Future[None]]] = []
        self._waiter_numbers = itertools.count()
        self._finished_ids: set[int] = set()

    def stop_retries(self, node_ids: Iterable[int]) -> None:
        """These peers have left the round, or no longer need its messages."""
        self._finished_ids.update(node_ids)

    async def send(self, transfer: Transfer) -> None:
        """Send the messages in order, with an equal share of the window. A peer that stays unreachable gets no more."""
        positions = iter(range(transfer.message_count))

        async def send_remaining() -> None:
            with contextlib.suppress(UnavailableError):
                for position in positions:
                    if transfer.wait_until_ready:
                        await transfer.wait_until_ready(position)
                    await self._deliver_message(transfer, position)

        concurrency = math.ceil(self._window_bytes / (transfer.peer_count * transfer.mean_message_bytes))
        await asyncio.gather(*(send_remaining() for _ in range(min(concurrency, transfer.message_count))))

    async def _deliver_message(self, transfer: Transfer, position: int) -> None:
        """Retry for as long as the peer may wait for the message, so that its wait ends when a cut does."""
        contact, priority, end_time = transfer.contact, PRIORITIES[transfer.phase], time.monotonic() + self._timeout_s
        message: Message | None = None
        for attempt_index in itertools.count():
            async with self._reserve_window(transfer.phase, transfer.mean_message_bytes):
                message = await transfer.create_message(position) if message is None else message
                try:
                    await self._endpoint.call(contact, message, type(None), self._timeout_s, priority)
                    return transfer.on_delivered(position)
                except RefusedError:  # Later tiles may still be open.
                    return None
                except UnavailableError:
                    if not self._should_retry(contact, end_time):
                        raise
            if attempt_index:  # The first failure may be that of an old connection.
                await self._wait_for_connection(contact, end_time)

    async def _wait_for_connection(self, contact: Contact, end_time: float) -> None:
        """Dial outside the window, which a few silent peers would otherwise hold for the rest of the round."""
        while True:
            await asyncio.sleep(RESEND_INTERVAL_S)
            try:
                await self._endpoint.connect(contact)
                return
            except UnavailableError:
                if not self._should_retry(contact, end_time):
                    raise

    def _should_retry(self, contact: Contact, end_time: float) -> bool:
        return contact.node_id not in self._finished_ids and time.monotonic() < end_time

    async def relay_publication(self, contact: Contact, message: Publish) -> None:
        with contextlib.suppress(UnavailableError):
            async with self._reserve_window(Phase.PUBLISH, len(message.payload)):
                await self._endpoint.call(contact, message, type(None), self._timeout_s, Priority.AVERAGING)

    @contextlib.asynccontextmanager
    async def _reserve_window(self, phase: Phase, byte_count: int) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()

        def release() -> None:
            nonlocal byte_count
            self._free_bytes, byte_count = self._free_bytes + byte_count, 0
            self._grant_waiters()

        if self._free_bytes > 0:
            self._free_bytes -= byte_count
        else:
            grant = loop.create_future()
            heapq.heappush(self._waiters, (phase, next(self._waiter_numbers), byte_count, grant))
            try:
                await grant
            except asyncio.CancelledError:
                if not grant.cancelled():
                    release()
                raise
        timer = loop.call_later(RESERVATION_TIMEOUT_S, release)
        try:
            yield
        finally:
            timer.cancel()
            release()

    def _grant_waiters(self) -> None:
        while self._waiters and self._free_bytes > 0:
            _, _, byte_count, grant = heapq.heappop(self._waiters)
            if not grant.cancelled():
                self._free_bytes -= byte_count
                grant.set_result(None)
