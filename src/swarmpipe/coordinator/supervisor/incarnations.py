"""Numbers the starts of each worker, and keeps an identity to one process at a time."""

import contextlib
from collections.abc import Callable, Sequence

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.identity_messages import (
    SEQUENCE_BITS,
    ConfirmRunning,
    IncarnationReply,
    IncarnationStatement,
    RequestIncarnation,
)
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Connection, Endpoint

CONFIRMATION_TIMEOUT_S = 3.0
COPY_ADVICE = (
    "two copies of a worker directory cannot run at once. Stop the other one, and join again with the latest copy, "
    "which has the evidence for the node's pending credit; a second worker needs an empty --directory"
)


class IncarnationRegistry:
    """A start is refused while another process of the node answers. Once registered, it supersedes earlier ones."""

    def __init__(
        self, state: RunState, endpoint: Endpoint, coordinators: Sequence[Contact], is_supervised: Callable[[int], bool]
    ) -> None:
        self._state = state
        self._endpoint = endpoint
        self._coordinators = coordinators
        self._is_supervised = is_supervised  # by stage index
        # The highest here, by node id. A grant supersedes nothing, because a killed process's request can arrive late.
        self._granted: dict[int, int] = {}
        self._registered: dict[int, int] = {}
        self._process_ids: dict[int, bytes] = {}  # of the registered incarnations
        endpoint.register(RequestIncarnation, self._handle_request, ["anonymous", "coordinator"])

    def register_incarnation(self, node_id: int, incarnation: int, process_id: bytes = b"") -> str:
        """Record a registration, or return why it is refused."""
        if incarnation < (latest := self._get_latest_incarnation(node_id)):
            return (
                f"node {node_id} was started elsewhere (incarnation={latest} supersedes {incarnation}); {COPY_ADVICE}"
            )
        if self._registered.get(node_id) == incarnation and self._process_ids[node_id] != process_id:
            return f"node {node_id} was started elsewhere (with the same {incarnation=}); {COPY_ADVICE}"
        self._registered[node_id], self._process_ids[node_id] = incarnation, process_id
        return ""

    def _get_latest_incarnation(self, node_id: int) -> int:
        saved_incarnation = max(0, self._state.get_resolved_sequence(node_id)) >> SEQUENCE_BITS
        return max(saved_incarnation, self._registered.get(node_id, 0))

    async def _handle_request(self, sender: Connection, request: RequestIncarnation) -> IncarnationReply:
        node_id = request.statement.signer_id
        if (node := self._state.nodes.get(node_id)) is None:
            raise UnavailableError(f"node {node_id} is not in this coordinator's log")
        statement = request.statement.verify(IncarnationStatement, node.public_key)
        if not self._is_supervised(node.stage_index):
            contact = self._state.find_supervisor(node.stage_index, self._coordinators)
            is_remote = contact and contact.node_id != self._endpoint.credentials.peer.node_id
            if contact and is_remote and sender.peer.role == "anonymous":  # the worker may not know or reach it
                return await self._endpoint.call(contact, request, IncarnationReply, CONFIRMATION_TIMEOUT_S + 1)
            raise UnavailableError(f"this coordinator does not supervise stage {node.stage_index}")
        if connection := self._endpoint.get_connection(node_id):
            with contextlib.suppress(UnavailableError):
                await connection.call(ConfirmRunning(), type(None), CONFIRMATION_TIMEOUT_S)
                return IncarnationReply(
                    rejection=f"node {node_id} is already running at {connection.remote_host}; {COPY_ADVICE}"
                )
        # The step exceeds what an earlier supervisor granted to an incarnation that has saved no work.
        latest = max(self._get_latest_incarnation(node_id), self._granted.get(node_id, 0))
        self._granted[node_id] = max(statement.min_incarnation, latest + 1, self._state.step)
        return IncarnationReply(self._granted[node_id])
