"""Cheats that misreport a node's own state to its supervisor, or end its session to escape a penalty."""

import asyncio
import math
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec

from swarmpipe.protocol.audit_messages import RetainEvidence
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.peer_messages import Chunks, Contribute, FetchChunks, FetchPublished, Forward, Publish
from swarmpipe.protocol.session_messages import (
    Heartbeat,
    Leases,
    Register,
    RequestLeases,
    SubmitUpdate,
    TilesAggregated,
)
from swarmpipe.protocol.work import MAX_UPDATE_HOPS, UpdateHeader
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop, LocalUpdate

PADDED_UPDATE_COUNT = 5
LEASE_REQUEST_SIZE = 64
POLL_INTERVAL_S = 0.1
CRASH_DURATION_S = 2.0
EVIDENCE_DELAY_S = 6.0  # A check waits twice: for the hop records, and for the headers of an offset's terms.


class FalseHeartbeat(Interceptor):
    """Sends Heartbeat(step=-1) before each SubmitUpdate, and the true heartbeat after it."""

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if not isinstance(message, SubmitUpdate) or not self.needs_false_heartbeat(message.header.read(UpdateHeader)):
            yield message
            return
        heartbeat = self.create_heartbeat()
        yield from (msgspec.structs.replace(heartbeat, step=-1, losses=[]), message, heartbeat)

    def needs_false_heartbeat(self, header: UpdateHeader) -> bool:
        return self.plan.is_active()


class PaddedHeader(Dishonest, Trainer):
    """Pads a header to MAX_UPDATE_HOPS with leased batches that it never computes."""

    forged_value = "update"
    padding: tuple[int, list[int]] | None = None  # the oldest lease step and the batch ids
    padded_sequence = -1

    def create_header(self, hops: Sequence[Hop], tiles: Blob, hop_records: Blob) -> UpdateHeader:
        header = super().create_header(hops, tiles, hop_records)
        if self.padding is None:
            return header
        (lease_step, batch_ids), self.padding, self.padded_sequence = self.padding, None, header.sequence
        self.record_cheat(sequence=header.sequence)
        batch_ids = (header.batch_ids + batch_ids)[:MAX_UPDATE_HOPS]
        return msgspec.structs.replace(header, version=min(header.version, lease_step), batch_ids=batch_ids)


class PaddingLeases(FalseHeartbeat):
    """Leases the batches of PADDED_UPDATE_COUNT headers, so it needs stage 0. Its later updates are honest."""

    trainer: PaddedHeader

    async def run(self) -> None:
        if self.context.layout.is_first:
            self.context.tasks.spawn(self._lease_padding())
        await super().run()

    def needs_false_heartbeat(self, header: UpdateHeader) -> bool:
        return header.sequence == self.trainer.padded_sequence

    async def _lease_padding(self) -> None:
        for _ in range(PADDED_UPDATE_COUNT):
            while self.trainer.padding or not self.sample_cheat():
                await asyncio.sleep(POLL_INTERVAL_S)
            while not (tickets := await self._request_tickets()):
                await asyncio.sleep(POLL_INTERVAL_S)
            self.trainer.padding = tickets[0].lease_step, [ticket.batch_id for ticket in tickets]

    async def _request_tickets(self) -> list[Any]:
        """Return as many of MAX_UPDATE_HOPS tickets as the supervisor issues."""
        tickets = []
        for _ in range(MAX_UPDATE_HOPS // LEASE_REQUEST_SIZE):
            try:
                leases = await self.context.session.call(RequestLeases(LEASE_REQUEST_SIZE), Leases)
            except UnavailableError:
                break
            tickets += [ticket for ticket, _ in leases.batches]
        return tickets


class FalseRestart(Interceptor):
    """Appears to crash on request: it is silent for a time, and then registers with a new incarnation."""

    _restart_time = -math.inf
    _restart_count = 0
    _has_session = True

    @property
    def is_down(self) -> bool:
        return time.monotonic() < self._restart_time

    def restart(self, downtime_s: float) -> None:
        self._restart_time, self._has_session = time.monotonic() + downtime_s, False
        self._restart_count += 1
        self.context.session.request_heartbeat()

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if not self.is_down:
            yield message

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        if self.is_down or (isinstance(message, Heartbeat) and not self._has_session):
            raise UnavailableError("this node is restarting")
        if isinstance(message, Register):
            self._has_session = True
            return msgspec.structs.replace(message, incarnation=message.incarnation + self._restart_count)
        return message

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if self.is_down:
            raise UnavailableError("this node is restarting")
        return handler(connection, message)


class Reconnect(FalseRestart):
    """Registers again once in each step."""

    is_observable = True
    _restart_step = -1

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        step = self.context.saved_step
        if isinstance(message, Forward) and step > self._restart_step and self.try_cheat(step=step):
            self._restart_step = step
            self.restart(0.0)
        return super().intercept_incoming(handler, connection, message)


class OmitContribution(Interceptor):
    """Withholds its contributions from one aggregator, always the same."""

    _victim_id = 0

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        if not isinstance(message, Contribute):
            return message
        self._victim_id = self._victim_id or contact.node_id
        return None if contact.node_id == self._victim_id and self.try_cheat(step=self.context.saved_step) else message


class SlowEvidence(Interceptor):
    """Delays the header of each audited update, so that the audit ends shortly before its timeout."""

    _update_ids: frozenset[bytes] = frozenset()

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        async def reply_late() -> Any:
            await asyncio.sleep(EVIDENCE_DELAY_S)
            return await handler(connection, message)

        is_header = isinstance(message, FetchChunks) and message.root in self._update_ids
        is_late = is_header and self.try_cheat(step=self.context.saved_step)
        return reply_late() if is_late else handler(connection, message)

    def submit_update(self, update: LocalUpdate) -> None:
        self._update_ids |= {update.update_id, update.header.hops_root}
        super().submit_update(update)


class WithholdTiles(FalseRestart):
    """Reports its tiles as aggregated, sends them to no replica, and registers again with a new incarnation."""

    is_observable = True

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        yield message
        if isinstance(message, TilesAggregated) and self.try_cheat(step=self.context.saved_step + 1):
            self.restart(0.0)

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        is_withheld = isinstance(message, Publish) and self.sample_cheat()
        return None if is_withheld else await super().intercept_call(contact, message)

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        is_withheld = isinstance(message, FetchPublished) and self.sample_cheat()
        return Chunks([]) if is_withheld else handler(connection, message)


class AbandonAudit(FalseRestart):
    """Crashes when it learns that one of its updates is sampled, and returns without the evidence of any update."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._submitted_roots: set[bytes] = set()
        self._lost_roots: set[bytes] = set()

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if isinstance(message, SubmitUpdate):
            header = message.header.read(UpdateHeader)
            self._submitted_roots |= {encode_blob(message.header).root, header.hops_root, header.tiles_root}
        return super().intercept_send(contact, message)

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, RetainEvidence) and self.plan.is_active():
            if not self._submitted_roots.isdisjoint(message.checked_ids):
                self._lost_roots |= self._submitted_roots
                self._submitted_roots = set()
                self.restart(CRASH_DURATION_S)
        elif isinstance(message, FetchChunks) and message.root in self._lost_roots and not self.is_down:
            return Chunks([])
        return super().intercept_incoming(handler, connection, message)
