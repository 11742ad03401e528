"""A model worker: the production Session around a replica that follows the protocol without tensors."""

import asyncio
import contextlib
import itertools
from typing import Any, cast

from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import ANONYMOUS_ID, COORDINATORS, Contact
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signer
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.testbed.simulation.network import SimulatedConnection, SimulatedEndpoint
from swarmpipe.testbed.simulation.replica import ModelReplica
from swarmpipe.testbed.simulation.scheduler import Machine
from swarmpipe.testbed.simulation.world import INVITE_TOKEN, World
from swarmpipe.transport.certificates import Peer
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.worker.session import Session

JOIN_TIMEOUT_S = 5.0
SPEED_RANGE = (0.7, 1.3)


class WorkerMachine(Machine):
    def __init__(self, world: World, name: str, host_id: str, stage_index: int | None) -> None:
        super().__init__(name, world.random.uniform(*world.settings.round_trip_s))
        self.host_id = host_id
        self.stage_index = stage_index
        self.node_id = 0
        self.service_s = world.settings.service_s * world.random.uniform(*SPEED_RANGE)
        self.stored_steps: dict[bytes, int] = {}  # by weights root, uncommitted candidates included
        self.is_cheating = False
        self.is_faking_storage = False
        self.replica: ModelReplica | None = None
        self._world = world
        self._key = world.random.randbytes(32)
        self._incarnation = 0

    async def run(self) -> None:
        self.replica = None
        self._incarnation += 1
        if not self.node_id:
            await self._join_run()
        self.signer = Signer(self.node_id, self._key)
        self.sequences = itertools.count(self._incarnation << 32)
        self.endpoint = SimulatedEndpoint(self._world.network, Peer(self.node_id, "worker", self._key, self.name))
        self.session = Session(cast(Endpoint, self.endpoint), self._world.contacts, self._incarnation)
        # A rejected worker has no session, but continues to serve the peers that still send to it.
        with contextlib.suppress(UserError):
            await self.session.run(self._get_contact, self._handle_welcome, self._create_heartbeat)

    async def _join_run(self) -> None:
        world = self._world
        endpoint = SimulatedEndpoint(world.network, Peer(ANONYMOUS_ID, "anonymous", b"", ""))
        request = messages.JoinRequest(INVITE_TOKEN, self._key, self.name, self.host_id, self.stage_index)
        while not self.node_id:
            await asyncio.sleep(world.random.uniform(0.1, 0.5))
            with contextlib.suppress(UnavailableError):
                contact = world.random.choice(world.contacts)
                reply = await endpoint.call(contact, request, messages.JoinReply, JOIN_TIMEOUT_S)
                self.node_id = 0 if reply.rejection else decode(reply.certificate_pem, int)
        world.oracle.host_ids[self.node_id] = self.host_id
        if self.is_cheating:
            world.oracle.dishonest_ids.add(self.node_id)

    async def _get_contact(self) -> Contact:
        return Contact(self.node_id, self.name, 1)

    def _handle_welcome(self, welcome: messages.Welcome) -> None:
        if self.replica is None or self.replica.stage_index != welcome.stage_index:
            if self.replica:
                self.replica.stop()
            self.stage_index = welcome.stage_index
            self.replica = self._world.replicas[self.node_id] = ModelReplica(self._world, self, welcome)
            for message_type in self.replica.handlers:
                self.endpoint.register(message_type, self._dispatch_message, COORDINATORS)
        self.replica.resume_session(welcome.view)

    def _dispatch_message(self, connection: SimulatedConnection, message: Any) -> None:
        supervisor = self.session.supervisor
        if self.replica and supervisor and supervisor.node_id == connection.peer.node_id:
            self.replica.handlers[type(message)](message)

    def _create_heartbeat(self) -> messages.Heartbeat:
        assert self.replica is not None
        return self.replica.create_heartbeat()
