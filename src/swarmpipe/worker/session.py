"""A worker's connection to the supervisor of its stage, across failovers."""

import asyncio
import contextlib
import itertools
import math
import os
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from swarmpipe.config.membership import HEARTBEATS_PER_TIMEOUT
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.session_messages import Heartbeat, Register, RegisterReply, Welcome
from swarmpipe.protocol.signing import Signed
from swarmpipe.runtime.averages import DurationAverage
from swarmpipe.runtime.clock import get_boot_time
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.runtime.timeouts import MAX_BACKOFF_S, REQUEST_TIMEOUT_S, SILENCE_FRACTION
from swarmpipe.transport.attachment import PROBE_LIFETIME_S
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.errors import CallTimeoutError
from swarmpipe.transport.relay_messages import ObservedAddress, ProbeWorkerPort

T = TypeVar("T")

HEARTBEAT_INTERVAL_S = 1.0  # Only a shorter step lowers it, since heartbeats are much of a supervisor's load.
HEARTBEATS_PER_STEP = 10
MAX_HEARTBEAT_DOUBLING_COUNT = 4
RECONNECT_WAIT_FRACTION = 1.5  # of heartbeat_timeout_s; a call waits this long for a session
MIN_BACKOFF_S = 0.25


class Session:
    def __init__(
        self, endpoint: Endpoint, coordinators: Sequence[Contact], incarnation: int, release: str = ""
    ) -> None:
        self._release = release
        self.endpoint = endpoint
        self.coordinators = list(coordinators)
        self.incarnation = incarnation
        self._process_id = os.urandom(8)
        self.supervisor: Contact | None = None
        self.round_trip = DurationAverage(0.15, 0.2)
        self.round_trips: deque[float] = deque(maxlen=16)  # These are the seconds of the latest heartbeats.
        self.last_error = ""
        self.is_rejected = False
        self.get_last_update: Callable[[], Signed | None] = lambda: None
        self.get_receipt: Callable[[], SaveReceipt | None] = lambda: None
        self._timeout_s = REQUEST_TIMEOUT_S  # the run's heartbeat_timeout_s, once it is known
        self._interval_s = HEARTBEAT_INTERVAL_S
        self._expiry_time = math.inf
        self._entry_count = 0  # of the latest supervisor's log, which keeps this node from returning to a deposed one
        self.needs_welcome = False
        self.is_dialable = False  # Peers cannot dial a worker behind NAT until a relay has answered it.
        self._timeout_count = 0  # of consecutive heartbeats
        self._call_timeouts: list[asyncio.Timeout] = []  # of the open calls, which a change of the supervisor ends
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

    async def call(self, message: msgspec.Struct, reply_type: type[T], timeout_s: float = REQUEST_TIMEOUT_S) -> T:
        await self._changes.wait_until(lambda: self.supervisor, RECONNECT_WAIT_FRACTION * self._timeout_s)
        if self.supervisor is None:
            raise UnavailableError("no_supervisor")
        try:
            async with asyncio.timeout(None) as timeout:
                self._call_timeouts.append(timeout)
                return await self.endpoint.call(self.supervisor, message, reply_type, timeout_s)
        except TimeoutError:
            raise UnavailableError("the supervisor was replaced") from None
        finally:
            self._call_timeouts.remove(timeout)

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
        previous = candidate = None
        while True:
            supervisor, welcome = await self._register(get_contact, candidate)
            for timeout in self._call_timeouts if supervisor != previous else ():
                timeout.reschedule(0)
            self.supervisor = previous = supervisor
            self.coordinators, self._timeout_s = welcome.coordinators, welcome.config.membership.heartbeat_timeout_s
            interval_s = min(
                self._timeout_s / HEARTBEATS_PER_TIMEOUT, welcome.config.optimizer.step_interval_s / HEARTBEATS_PER_STEP
            )
            # A round omits a replica whose heartbeat is two steps old, so each step needs a heartbeat.
            self._interval_s = min(max(HEARTBEAT_INTERVAL_S, interval_s), welcome.config.optimizer.step_interval_s)
            self.needs_welcome, self._timeout_count = False, 0
            if not self.is_dialable and (connection := self.endpoint.get_connection(supervisor.node_id)):
                self.is_dialable = connection.stream.local_host == welcome.contact.host
            on_welcome(welcome)
            self._expiry_time = math.inf
            self._changes.notify()
            probe = asyncio.create_task(self._probe_port(supervisor, welcome.contact.port))
            try:
                candidate = await self._maintain_session(supervisor, get_contact, create_heartbeat)
            except UnavailableError as error:
                candidate, self.supervisor, self.last_error = supervisor, None, str(error)
                if not self.has_expired:
                    self._expiry_time = math.inf  # training continues while the supervisor is replaced
            finally:
                probe.cancel()

    async def _probe_port(self, supervisor: Contact, port: int) -> None:
        """A forwarded port needs no relay."""
        while not self.is_dialable:
            with contextlib.suppress(UnavailableError):
                observed = await self.endpoint.call(
                    supervisor, ProbeWorkerPort(port), ObservedAddress, REQUEST_TIMEOUT_S
                )
                self.is_dialable |= observed.is_dialable
            await asyncio.sleep(PROBE_LIFETIME_S)

    async def _maintain_session(
        self,
        supervisor: Contact,
        get_contact: Callable[[], Awaitable[Contact]],
        create_heartbeat: Callable[[], Heartbeat],
    ) -> Contact:
        """Return where to register next.

        A late reply ends no session, because the registrations would add to the load of a supervisor that is only slow.
        """
        if connection := self.endpoint.get_connection(supervisor.node_id):
            connection.is_pinned = True  # Between two heartbeats it is idle, so the pool would evict it first.
        tasks = [
            asyncio.create_task(self._send_heartbeats(supervisor, connection, create_heartbeat)),
            asyncio.create_task(self._find_successor(supervisor, connection, get_contact)),
        ]
        try:
            return await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                if not task.cancel() and not task.cancelled():
                    task.exception()

    def _check_connection(self, supervisor: Contact, connection: Connection | None) -> None:
        """A session ends with its connection: the next one may come from another address, and pushes may be lost."""
        if connection is None or connection is not self.endpoint.get_connection(supervisor.node_id):
            raise UnavailableError("the connection to the supervisor was lost or replaced")

    async def _send_heartbeats(
        self, supervisor: Contact, connection: Connection | None, create_heartbeat: Callable[[], Heartbeat]
    ) -> Contact:
        """Return supervisor once needs_welcome is set. Each timeout doubles the next, which lowers its load."""
        loop = asyncio.get_running_loop()
        while not self.has_expired:
            self._expiry_time = math.inf if self._timeout_count else get_boot_time() + self._timeout_s
            self._heartbeat_request.clear()
            timer = loop.call_later(self._interval_s, self._heartbeat_request.set)
            start_time = time.monotonic()
            heartbeat = create_heartbeat()
            if not self.is_dialable:  # It would be suspended for the microbatches and tiles that do not reach it.
                heartbeat = msgspec.structs.replace(heartbeat, is_accepting=False)
            timeout_s = SILENCE_FRACTION * self._timeout_s * 2**self._timeout_count
            try:
                await self.endpoint.call(supervisor, heartbeat, type(None), timeout_s)
            except CallTimeoutError:
                self._timeout_count = min(self._timeout_count + 1, MAX_HEARTBEAT_DOUBLING_COUNT)
                self._changes.notify()
            else:
                self._timeout_count = 0
                self.round_trips.append(time.monotonic() - start_time)
                self.round_trip.add(self.round_trips[-1])
            self._check_connection(supervisor, connection)
            await self._heartbeat_request.wait()
            timer.cancel()
            if self.needs_welcome:
                return supervisor
        raise UnavailableError(f"this process was suspended for more than heartbeat_timeout_s={self._timeout_s:g}")

    async def _find_successor(
        self, supervisor: Contact, connection: Connection | None, get_contact: Callable[[], Awaitable[Contact]]
    ) -> Contact:
        """While heartbeats time out, ask the other coordinators in turn whether the stage has a new supervisor."""
        contacts = itertools.cycle(random.sample(self.coordinators, len(self.coordinators)))
        while True:
            await self._changes.wait_until(lambda: self._timeout_count)
            self._check_connection(supervisor, connection)
            if (contact := next(contacts)).node_id != supervisor.node_id:
                with contextlib.suppress(UnavailableError):
                    message = self._create_registration(await get_contact())
                    reply = await self.endpoint.call(contact, message, RegisterReply, REQUEST_TIMEOUT_S)
                    if (successor := reply.redirect or contact) != supervisor:
                        return successor
            await asyncio.sleep(max(MIN_BACKOFF_S, self.round_trip.value) * random.uniform(1, 2) * self._timeout_count)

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
                if self.supervisor and not self.endpoint.get_connection(self.supervisor.node_id):
                    self.supervisor = None  # A repeated registration keeps the session only as long as its connection.
                message = self._create_registration(await get_contact())
                self.is_dialable |= bool(message.contact.host or not message.contact.relay)
                if not candidates:
                    rotation.sort(key=lambda contact: contact.node_id in attempts)
                    rotation.append(rotation.pop(0))
                    candidates = rotation[-1:]
                    backoff_s = min(MAX_BACKOFF_S, 1.25 * backoff_s)
                if (candidate := candidates.pop()).node_id not in attempts:
                    contacts[candidate.node_id] = candidate
                    call = self.endpoint.call(candidate, message, RegisterReply, REQUEST_TIMEOUT_S)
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
                            self._entry_count = reply.entry_count
                            return contacts[node_id], reply.welcome
                        if reply.redirect:  # if that fails, further redirects are what makes the leader move the stage
                            backoff_s = min(backoff_s, HEARTBEAT_INTERVAL_S)
                            candidates = [reply.redirect]
        finally:
            for task in attempts.values():
                task.cancel()

    def _create_registration(self, contact: Contact) -> Register:
        history = self._entry_count, self.get_last_update(), self.get_receipt()
        return Register(contact, self.incarnation, *history, self._process_id, self._release)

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
