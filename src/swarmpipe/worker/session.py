"""A worker's connection to the supervisor of its stage, across failovers."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.session_messages import Heartbeat, Register, RegisterReply, Welcome
from swarmpipe.runtime.averages import DurationAverage
from swarmpipe.runtime.clock import get_boot_time
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.endpoint import Endpoint

T = TypeVar("T")

HEARTBEAT_INTERVAL_S = 1.0  # Only a shorter step lowers it, since heartbeats are much of a supervisor's load.
HEARTBEATS_PER_TIMEOUT = 4
HEARTBEATS_PER_STEP = 10
CALL_TIMEOUT_S = 5.0
HEARTBEAT_TIMEOUT_FRACTION = 0.625  # of heartbeat_timeout_s, so that a worker reconnects before its session expires
RECONNECT_WAIT_FRACTION = 1.5  # of heartbeat_timeout_s; a call waits this long for a session
MIN_BACKOFF_S = 0.25
MAX_BACKOFF_S = 4.0


class Session:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact], incarnation: int) -> None:
        self.endpoint = endpoint
        self.coordinators = list(coordinators)
        self.incarnation = incarnation
        self.supervisor: Contact | None = None
        self.round_trip = DurationAverage(0.15, 0.2)
        self.round_trips: deque[float] = deque(maxlen=16)  # These are the seconds of the latest heartbeats.
        self.last_error = ""
        self.is_rejected = False
        self.evidence_ids: list[bytes] | None = None  # for Register, until the first Welcome
        self.get_receipt: Callable[[], SaveReceipt | None] = lambda: None
        self._timeout_s = CALL_TIMEOUT_S  # the run's heartbeat_timeout_s, once it is known
        self._interval_s = HEARTBEAT_INTERVAL_S
        self._expiry_time = math.inf
        self._entry_count = 0  # of the latest supervisor's log, which keeps this node from returning to a deposed one
        self.needs_welcome = False
        self._is_dialable = False  # Peers cannot dial a worker behind NAT until a relay has answered it.
        self._changes = Notifier()
        self._heartbeat_request = asyncio.Event()

    @property
    def has_expired(self) -> bool:
        """Whether this process was suspended beyond its session, so that its wiring and its inbox are obsolete."""
        return get_boot_time() > self._expiry_time

    def send(self, message: msgspec.Struct) -> None:
        """Send a one-way message if there is a session. A new session repeats what the supervisor needs."""
        if self.supervisor is not None:
            self.endpoint.send(self.supervisor, message)

    async def call(self, message: msgspec.Struct, reply_type: type[T], timeout_s: float = CALL_TIMEOUT_S) -> T:
        await self._changes.wait_until(lambda: self.supervisor, RECONNECT_WAIT_FRACTION * self._timeout_s)
        if self.supervisor is None:
            raise UnavailableError("no_supervisor")
        return await self.endpoint.call(self.supervisor, message, reply_type, timeout_s)

    async def wait_until_registered(self) -> None:
        await self._changes.wait_until(lambda: self.supervisor)

    def request_heartbeat(self) -> None:
        self._heartbeat_request.set()

    def register_again(self) -> None:
        """Ask for a new Welcome. The supervisor keeps the session."""
        self.needs_welcome = True
        self._heartbeat_request.set()

    async def run(
        self,
        get_contact: Callable[[], Awaitable[Contact]],
        on_welcome: Callable[[Welcome], None],
        create_heartbeat: Callable[[], Heartbeat],
    ) -> None:
        previous = None
        while True:
            supervisor, welcome = await self._register(get_contact, previous)
            self.supervisor = previous = supervisor
            self.coordinators, self._timeout_s = welcome.coordinators, welcome.config.membership.heartbeat_timeout_s
            interval_s = min(
                self._timeout_s / HEARTBEATS_PER_TIMEOUT, welcome.config.optimizer.step_interval_s / HEARTBEATS_PER_STEP
            )
            # A round omits a replica whose heartbeat is two steps old, so each step needs a heartbeat.
            self._interval_s = min(max(HEARTBEAT_INTERVAL_S, interval_s), welcome.config.optimizer.step_interval_s)
            self.needs_welcome = False
            if not self._is_dialable and (connection := self.endpoint.get_connection(supervisor.node_id)):
                self._is_dialable = connection.stream.local_host == welcome.contact.host
            on_welcome(welcome)
            self._expiry_time = math.inf
            self._changes.notify()
            try:
                await self._send_heartbeats(supervisor, create_heartbeat)
            except UnavailableError as error:
                self.supervisor, self.last_error = None, str(error)
                if not self.has_expired:
                    self._expiry_time = math.inf  # training continues while the supervisor is replaced

    async def _send_heartbeats(self, supervisor: Contact, create_heartbeat: Callable[[], Heartbeat]) -> None:
        """A session ends with its connection: the next one may come from another address, and pushes may be lost."""
        loop, connection = asyncio.get_running_loop(), self.endpoint.get_connection(supervisor.node_id)
        timeout_s = HEARTBEAT_TIMEOUT_FRACTION * self._timeout_s
        if connection:  # Between two heartbeats it is idle, and the pool would evict it before any busy one.
            connection.is_pinned = True
        while not self.has_expired:
            self._expiry_time = get_boot_time() + self._timeout_s
            self._heartbeat_request.clear()
            timer = loop.call_later(self._interval_s, self._heartbeat_request.set)
            start_time = time.monotonic()
            heartbeat = create_heartbeat()
            if not self._is_dialable:  # It would be suspended for the microbatches and tiles that do not reach it.
                heartbeat = msgspec.structs.replace(heartbeat, is_accepting=False)
            await self.endpoint.call(supervisor, heartbeat, type(None), timeout_s)
            if connection and connection is not self.endpoint.get_connection(supervisor.node_id):
                raise UnavailableError("the connection to the supervisor was replaced")
            self.round_trips.append(time.monotonic() - start_time)
            self.round_trip.add(self.round_trips[-1])
            await self._heartbeat_request.wait()
            timer.cancel()
            if self.needs_welcome:
                return
        raise UnavailableError(f"this process was suspended for more than heartbeat_timeout_s={self._timeout_s:g}")

    async def _register(
        self, get_contact: Callable[[], Awaitable[Contact]], previous: Contact | None
    ) -> tuple[Contact, Welcome]:
        """Retry with jittered backoff. Attempts overlap, so that a frozen coordinator does not delay the others."""
        attempts: dict[int, asyncio.Task[RegisterReply]] = {}
        contacts = {contact.node_id: contact for contact in self.coordinators}
        rotation = random.sample(self.coordinators, len(self.coordinators))
        candidates = [previous] if previous else []
        backoff_s = MIN_BACKOFF_S
        try:
            while True:
                message = Register(
                    await get_contact(),
                    self.incarnation,
                    self._entry_count,
                    self.evidence_ids,
                    save_receipt=self.get_receipt(),
                )
                self._is_dialable |= bool(message.contact.host or not message.contact.relay)
                if not candidates:
                    rotation.sort(key=lambda contact: contact.node_id in attempts)
                    rotation.append(rotation.pop(0))
                    candidates = rotation[-1:]
                    backoff_s = min(MAX_BACKOFF_S, 1.25 * backoff_s)
                if (candidate := candidates.pop()).node_id not in attempts:
                    contacts[candidate.node_id] = candidate
                    call = self.endpoint.call(candidate, message, RegisterReply, CALL_TIMEOUT_S)
                    attempts[candidate.node_id] = asyncio.create_task(call)
                deadline = time.monotonic() + backoff_s * random.uniform(1, 2)
                while not candidates and (remaining_s := deadline - time.monotonic()) > 0:
                    if not attempts:
                        await asyncio.sleep(remaining_s)
                        break
                    await asyncio.wait(attempts.values(), timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED)
                    for node_id in [node_id for node_id, task in attempts.items() if task.done()]:
                        reply = self._read_reply(attempts.pop(node_id))
                        if reply.welcome:
                            self._entry_count, self.evidence_ids = reply.entry_count, None
                            return contacts[node_id], reply.welcome
                        if reply.redirect:  # if that fails, further redirects are what makes the leader move the stage
                            backoff_s = min(backoff_s, HEARTBEAT_INTERVAL_S)
                            candidates = [reply.redirect]
        finally:
            for task in attempts.values():
                task.cancel()

    def _read_reply(self, task: asyncio.Task[RegisterReply]) -> RegisterReply:
        try:
            reply = task.result()
        except UnavailableError as error:
            self.last_error = str(error)
            return RegisterReply()
        if reply.rejection:
            self.is_rejected = True
            raise UserError(f"the run refuses this machine: {reply.rejection}")
        return reply
