"""A model referee, whose verdicts follow the ground truth, and the operator's first invite."""

import asyncio
import contextlib
from typing import cast

from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport, Verdict
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import ADMIN_ID, COORDINATORS, REFEREE_ID
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import Flag, InviteCreated, InviteRecord
from swarmpipe.runlog.messages import FlagNode, Operate, OperateReply
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.simulation.network import SimulatedConnection, SimulatedEndpoint
from swarmpipe.testbed.simulation.scheduler import Machine
from swarmpipe.testbed.simulation.world import INVITE_TOKEN, World
from swarmpipe.transport.certificates import Peer
from swarmpipe.transport.endpoint import Endpoint

AUDIT_SERVICE_RATIO = 0.5  # the duration of an audit, relative to a hop's


def verify_assignment(world: World, verify: Machine, assignment: AuditAssignment) -> Verdict:
    node_id = assignment.task.node_id
    subject = world.replicas.get(node_id)
    if subject is None or not subject.process.is_alive or not world.network.is_connected(verify, subject.machine):
        return Verdict("unanswered", node_id)
    return Verdict("failed", node_id, "cheated") if node_id in world.oracle.dishonest_ids else Verdict("passed")


class RefereeMachine(Machine):
    """It never crashes, but partitions can isolate it."""

    def __init__(self, world: World) -> None:
        super().__init__("referee")
        self.flagged_ids: set[int] = set()
        self._world = world

    async def run(self) -> None:
        world = self._world
        self._endpoint = SimulatedEndpoint(world.network, Peer(REFEREE_ID, "referee", b"", ""))
        self._endpoint.register(AuditAssignment, self._handle_task, COORDINATORS)
        self._client = CoordinatorClient(cast(Endpoint, self._endpoint), world.contacts)
        admin = SimulatedEndpoint(world.network, Peer(ADMIN_ID, "admin", b"", ""))
        invite = InviteRecord(hash_bytes(INVITE_TOKEN), "", 1 << 20, is_trusted=True)
        await CoordinatorClient(cast(Endpoint, admin), world.contacts).call(
            Operate(InviteCreated(invite)), OperateReply
        )

    async def flag_node(self, node_id: int) -> None:
        """Return once the flag is in the log."""
        self.flagged_ids.add(node_id)
        while True:
            with contextlib.suppress(UnavailableError):
                return await self._client.call(FlagNode(Flag(node_id, "cheated", b"evidence")), type(None))

    async def _handle_task(self, connection: SimulatedConnection, assignment: AuditAssignment) -> None:
        await asyncio.sleep(AUDIT_SERVICE_RATIO * self._world.settings.service_s)
        verdict = verify_assignment(self._world, self, assignment)
        if verdict.outcome == "failed":
            await self.flag_node(verdict.node_id)
        connection.send(AuditReport(assignment.task_id, assignment.stage_index, verdict))
