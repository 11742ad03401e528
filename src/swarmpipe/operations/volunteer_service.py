"""Answers `volunteer ledger` and `volunteer appeal` inside a coordinator, for flagged and revoked nodes too."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.operations.volunteer_messages import (
    AppealStatement,
    FileAppeal,
    GetNodeAccount,
    LedgerStatement,
    NodeAccount,
)
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.reports.explanation import describe_node
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runlog.entries import AppealFiled, Proposal
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import complete_despite_cancellation
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.transport.endpoint import Connection

S = TypeVar("S", bound=Statement)


class VolunteerService:
    def __init__(self, coordinator: Coordinator, read_state: Callable[[], Awaitable[RunState]]) -> None:
        """read_state returns once the coordinator has applied every committed entry."""
        self._coordinator = coordinator
        self._read_state = read_state
        coordinator.endpoint.register(GetNodeAccount, self._handle_account_request, ["anonymous"])
        coordinator.endpoint.register(FileAppeal, self._handle_appeal, ["anonymous", "coordinator"])

    async def _verify_statement(self, signed: Signed, statement_type: type[S]) -> S:
        if (node := (await self._read_state()).nodes.get(signed.signer_id)) is None:
            raise UnavailableError(f"node {signed.signer_id} is not in this coordinator's log")
        return signed.verify(statement_type, node.public_key)

    def _describe_account(self, node_id: int) -> NodeAccount:
        state = self._coordinator.state
        appeals = state.appeals.get(node_id), state.earlier_appeals.get(node_id, [])
        return NodeAccount(list(describe_node(state, node_id)), *appeals)

    async def _handle_account_request(self, _: Connection, request: GetNodeAccount) -> NodeAccount:
        await self._verify_statement(request.statement, LedgerStatement)
        return self._describe_account(request.statement.signer_id)

    async def _handle_appeal(self, connection: Connection, request: FileAppeal) -> NodeAccount:
        coordinator, node_id = self._coordinator, request.statement.signer_id
        statement = await self._verify_statement(request.statement, AppealStatement)
        contacts, index = coordinator.lab.description.coordinators, coordinator.state.leader_index
        if connection.peer.role == "anonymous" and index != coordinator.index and index in range(len(contacts)):
            return await coordinator.endpoint.call(contacts[index], request, NodeAccount, REQUEST_TIMEOUT_S)

        def propose_appeal() -> Proposal | None:
            state = coordinator.state
            if not coordinator.is_leader:
                raise UnavailableError(f"coordinator {coordinator.index} is not the leader")
            previous = state.appeals.get(node_id)
            if previous and (not previous.answer or previous.command_id == statement.command_id):
                return None
            flag_reason = flag.reason if (flag := state.get_verdict(node_id)) else ""
            fields = statement.message, coordinator.get_unix_time(), state.step, flag_reason
            return AppealFiled(Appeal(node_id, *fields, command_id=statement.command_id)), []

        # The requester may disconnect, which must not cancel the append between the log and the state.
        if propose_appeal():  # A repeated appeal must not queue ahead of the leader's entries.
            await complete_despite_cancellation(coordinator.log.append(propose_appeal))
        return self._describe_account(node_id)
