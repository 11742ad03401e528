"""The relay: introduces nodes behind NAT to their peers, and finds them a circuit when no direct path exists."""

import asyncio
import logging
import random
import time
from collections import Counter

from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.contact import FIRST_WORKER_ID, Role
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.circuits import CircuitSwitch
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.forwarders import ForwarderTable, Pair
from swarmpipe.transport.input_scheduler import TimeBudget, TimeLimit
from swarmpipe.transport.link import Link, convert_mbps
from swarmpipe.transport.relay_messages import (
    DIRECT_ATTEMPT_TIMEOUT_S,
    CircuitFailed,
    Introduction,
    IntroductionAnswer,
    KeepAttached,
    ObservedAddress,
    OpenCircuit,
    ProbeReachability,
    RequestIntroduction,
)

logger = logging.getLogger(__name__)

NODE_ROLES: list[Role] = ["worker", "coordinator", "referee", "admin"]
MAX_CONNECTION_COUNT = 16384
MAX_CIRCUIT_COUNT = 16384
MAX_FRAME_BYTES = 2**20  # the endpoint's memory limits are multiples of this
PROBE_TIMEOUT_S = 2.0
FORWARDER_TIMEOUT_S = 1.0
MAX_FORWARDER_ATTEMPT_COUNT = 2
LOG_INTERVAL_S = 60.0
# The target dials and shakes hands for each introduction, but can charge that time only to the relay.
INTRODUCTION_COST_S = 0.0025
INTRODUCTION_LIMIT = TimeLimit(0.05, 0.1)  # of a target's time, for each requester
# A probe is such a dial too. Each node gets 16 at once and then one in 4 s, and a discovery needs at most 3.
PROBE_LIMIT = TimeLimit(INTRODUCTION_COST_S / 4, 16 * INTRODUCTION_COST_S)
# The relay carries one circuit for each CIRCUIT_MBPS of its rate, and gives the others to volunteers.
CIRCUIT_MBPS = 1.0
UNCAPPED_RATE_MBPS = 100.0


class Relay:
    def __init__(self, credentials: Credentials, rate_mbps: float | None, link: Link | None = None) -> None:
        if credentials.peer.role != "relay":
            raise UserError(f"{credentials.directory} holds a certificate of role={credentials.peer.role}, not relay")
        if rate_mbps is not None and not rate_mbps > 0:
            raise UserError(f"rate_mbps={rate_mbps} must be positive")
        rate = convert_mbps(rate_mbps)
        self.endpoint = Endpoint(
            credentials, link=link, max_frame_bytes=MAX_FRAME_BYTES, max_connections=MAX_CONNECTION_COUNT
        )
        self.switch = CircuitSwitch(
            self.endpoint.accept_stream, self.endpoint.input_schedulers["worker"], MAX_CIRCUIT_COUNT, lambda: rate
        )
        self.endpoint.switch = self.switch
        self.forwarders = ForwarderTable(random.SystemRandom())
        self.introduction_counts: Counter[str] = Counter()  # by method
        self._introduction_budgets: dict[tuple[int, int], TimeBudget] = {}  # by requester and target
        self._own_circuit_count = int((rate_mbps or UNCAPPED_RATE_MBPS) / CIRCUIT_MBPS)
        self.endpoint.register(AccessList, self._apply_access_list, ["coordinator"])
        self.endpoint.register(KeepAttached, self._record_offer, NODE_ROLES)
        self.endpoint.register(ProbeReachability, ReachabilityProber(self.endpoint).probe_port, NODE_ROLES)
        self.endpoint.register(RequestIntroduction, self._introduce_nodes, NODE_ROLES)
        self.endpoint.register(CircuitFailed, self._record_failure, NODE_ROLES)

    async def listen(self, host: str, port: int) -> int:
        bound_port = await self.endpoint.listen(host, port)
        self.endpoint.start_task(self._log_usage())
        return bound_port

    def _apply_access_list(self, connection: Connection, access_list: AccessList) -> None:
        if self.endpoint.set_access_list(access_list):
            excluded_ids = self.endpoint.access.excluded_ids
            for node_id in excluded_ids:
                self.forwarders.remove_offer(node_id)
            # The lab's circuits stay, since they carry the evidence of open audits.
            for circuit in list(self.switch.circuits):
                if min(circuit.node_ids) >= FIRST_WORKER_ID and not excluded_ids.isdisjoint(circuit.node_ids):
                    self.switch.close_circuit(circuit)

    def _record_offer(self, connection: Connection, message: KeepAttached) -> None:
        if message.forwarding_port and connection.peer.node_id not in self.endpoint.access.excluded_ids:
            address = connection.remote_host, message.forwarding_port
            self.forwarders.record_offer(connection.peer.node_id, address, time.monotonic())

    def _record_failure(self, connection: Connection, message: CircuitFailed) -> None:
        self.forwarders.record_failure(connection.peer.node_id, message.node_id, message.forwarder, time.monotonic())

    async def _introduce_nodes(self, requester: Connection, request: RequestIntroduction) -> Introduction:
        """Each node gets the IPv4 address that the relay observes, so no request directs a node at a third party's."""
        target = self.endpoint.get_connection(request.node_id)
        if target is None:
            raise UnavailableError(f"node {request.node_id} is not attached to this relay")
        self._charge_introduction(requester.peer.node_id, request.node_id)
        method, is_ipv6 = request.method, request.method == "punch_ipv6"
        tokens, forwarder = await self._open_circuit(requester, target) if method == "circuit" else ((b"", b""), None)
        host = request.ipv6_host if is_ipv6 else requester.remote_host
        self.introduction_counts[method] += 1
        introduction = Introduction(requester.peer.node_id, method, host, request.port, tokens[1], forwarder)
        answer = await target.call(introduction, IntroductionAnswer, DIRECT_ATTEMPT_TIMEOUT_S + 1)
        host = answer.ipv6_host if is_ipv6 else target.remote_host
        return Introduction(request.node_id, method, host, answer.port, tokens[0], forwarder)

    def _charge_introduction(self, requester_id: int, target_id: int) -> None:
        now = time.monotonic()
        budget = self._introduction_budgets.setdefault((requester_id, target_id), TimeBudget(INTRODUCTION_LIMIT))
        if budget.ready_time > now:
            raise UnavailableError(f"node {requester_id} has requested too many introductions to node {target_id}")
        budget.charge_time(now, INTRODUCTION_COST_S)

    async def _open_circuit(
        self, requester: Connection, target: Connection
    ) -> tuple[tuple[bytes, bytes], tuple[str, int] | None]:
        """Return the tokens and the forwarder's address. No volunteer comes between a worker and the lab."""
        node_ids, hosts = (requester.peer.node_id, target.peer.node_id), (requester.remote_host, target.remote_host)
        is_between_workers = requester.peer.role == target.peer.role == "worker"
        is_full = len(self.switch.circuits) >= self._own_circuit_count
        for _ in range(MAX_FORWARDER_ATTEMPT_COUNT if is_between_workers and is_full else 0):
            if (forwarder := self.forwarders.assign_forwarder(Pair(node_ids), hosts, time.monotonic())) is None:
                break
            try:
                if connection := self.endpoint.get_connection(forwarder.node_id):
                    tokens = await connection.call(OpenCircuit(node_ids), tuple[bytes, bytes], FORWARDER_TIMEOUT_S)
                    return tokens, forwarder.address
            except UnavailableError as error:
                logger.debug("node %d did not open a circuit: %s", forwarder.node_id, error)
            self.forwarders.remove_offer(forwarder.node_id)
        return self.switch.open_circuit(node_ids), None

    async def _log_usage(self) -> None:
        while True:
            await asyncio.sleep(LOG_INTERVAL_S)
            now, budgets = time.monotonic(), self._introduction_budgets
            self._introduction_budgets = {pair: budget for pair, budget in budgets.items() if not budget.is_full(now)}
            logger.info(
                "connection_count=%d circuit_count=%d relayed_byte_count=%d forwarder_count=%d",
                self.endpoint.connection_count,
                len(self.switch.circuits),
                self.switch.forwarded_bytes.total(),
                len(self.forwarders),
            )


class ReachabilityProber:
    """Dials a requester's listening port, at the address that its connection comes from."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._budgets: dict[int, TimeBudget] = {}  # by node id, so further connections gain nothing

    async def probe_port(self, connection: Connection, request: ProbeReachability) -> ObservedAddress:
        node_id, now = connection.peer.node_id, time.monotonic()
        budget = self._budgets.setdefault(node_id, TimeBudget(PROBE_LIMIT))
        if budget.ready_time > now:
            raise UnavailableError(f"node {node_id} has requested too many probes of its port")
        budget.charge_time(now, INTRODUCTION_COST_S)
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                probe = await self._endpoint.open_connection((connection.remote_host, request.listen_port), node_id)
        except (UnavailableError, TimeoutError):
            return ObservedAddress(connection.remote_host, connection.stream.remote_port, is_dialable=False)
        probe.retire()
        return ObservedAddress(connection.remote_host, connection.stream.remote_port, is_dialable=True)


async def run_relay(credentials: Credentials, host: str, port: int, rate_mbps: float | None) -> None:
    """Serve until cancelled. rate_mbps caps the sum of the forwarded traffic."""
    relay = Relay(credentials, rate_mbps)
    try:
        await relay.listen(host, port)
        await relay.endpoint.watch_handlers()
    finally:
        await relay.endpoint.close()
