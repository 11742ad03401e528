"""Answers a volunteer's requests about their whole account: its machines, its pay and its public name."""

from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable

import msgspec

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.ledger.payouts import select_latest_payouts
from swarmpipe.operations.payout_history import get_payee
from swarmpipe.operations.payouts import read_rows
from swarmpipe.operations.volunteer_messages import AccountAction, AccountSummary, MachineRow, ManageAccount
from swarmpipe.protocol.account_names import (
    MAX_ACCOUNT_LENGTH,
    canonicalize_account_name,
    clean_account_name,
    find_account_name_rejection,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.reports.payout_files import format_amount
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import ReplicaStatus
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.coalescing import CoalescedCall
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import complete_despite_cancellation
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.transport.endpoint import Connection

MAX_LISTED_MACHINE_COUNT = 200
MAX_NAME_COUNT = 16  # of one account and leader, so that it cannot fill the log
MAX_REMOVAL_COUNT = 100  # of one account; each allows another admission, which the log keeps for ever


class AccountService:
    def __init__(self, coordinator: Coordinator, read_state: Callable[[], Awaitable[RunState]]) -> None:
        """read_state returns once the coordinator has applied every committed entry."""
        self._coordinator = coordinator
        self._read_state = read_state
        self._name_counts: Counter[str] = Counter()  # by canonical account name
        self._payout_count = 0
        self._payments: dict[str, tuple[int, str]] = {}  # by payee: paid_credit and paid_amount
        self._payment_read = CoalescedCall(self._read_payments)
        coordinator.endpoint.register(ManageAccount, self._handle_request, ["anonymous", "coordinator"])

    async def _handle_request(self, connection: Connection, request: ManageAccount) -> AccountSummary:
        coordinator, state = self._coordinator, await self._read_state()

        def propose() -> entries.Proposal | None:
            """A revocation or a flag may precede the entry, so each proposal checks the sender again."""
            return self._propose_action(*authorize_request(coordinator.state, request)[:2])

        try:
            account, action, may_read = authorize_request(state, request)
            if propose():
                contacts, index = coordinator.lab.description.coordinators, state.leader_index
                if connection.peer.role == "anonymous" and index != coordinator.index and index in range(len(contacts)):
                    leader = contacts[index]
                    return await coordinator.endpoint.call(leader, request, AccountSummary, REQUEST_TIMEOUT_S)
                if not coordinator.is_leader:
                    raise UnavailableError(f"coordinator {coordinator.index} is not the leader")
                self._name_counts[canonicalize_account_name(account)] += bool(action.public_name)
                # The requester may disconnect, which must not cancel the append between the log and the state.
                await complete_despite_cancellation(coordinator.log.append(propose))
        except UserError as error:
            return AccountSummary(rejection=str(error))
        if not may_read:
            return AccountSummary()
        await self._payment_read.request_call()
        return self._summarize_account(account)

    def _propose_action(self, account: str, action: AccountAction) -> entries.Proposal | None:
        """Return None if the log already has the action. Raises UserError if the action is refused."""
        state = self._coordinator.state
        if (node_id := action.removed_node_id) is not None:
            node_ids = state.accounts.get_account(account).node_ids
            if node_id not in node_ids:
                raise UserError(f"account {account!r} has no node {node_id}; `swarmpipe volunteer machines` lists them")
            if node_id in state.removed_node_ids:
                return None
            if node_id in self._list_replicas():
                raise UserError(f"node {node_id} is connected; stop it first with `swarmpipe volunteer drain`")
            if check_count := len(state.ledger.read_balance(node_id).open_checks):
                raise UserError(
                    f"node {node_id} has {check_count} open checks; start it again, so that it answers them"
                )
            if len(state.removed_node_ids.intersection(node_ids)) >= MAX_REMOVAL_COUNT:
                raise UserError(f"an account can remove {MAX_REMOVAL_COUNT} machines; this one stops counting in a day")
            return entries.NodeRemoved(node_id), []
        if action.public_name is None or (name := clean_account_name(action.public_name)) == _get_public_name(
            state, account
        ):
            return None
        if name and find_account_name_rejection(name):
            raise UserError(f"a public name has at most {MAX_ACCOUNT_LENGTH} printable characters")
        if name and self._name_counts[canonicalize_account_name(account)] >= MAX_NAME_COUNT:
            raise UserError(
                f"account {account!r} has chosen {MAX_NAME_COUNT} public names, so it can only hide this one"
            )
        return entries.PublicNameChanged(account, name), []

    def _list_replicas(self) -> dict[int, ReplicaStatus]:
        statuses = self._coordinator.stage_statuses.values()
        return {replica.contact.node_id: replica for status in statuses for replica in status.replicas}

    async def _read_payments(self) -> None:
        archive, payouts = self._coordinator.replica.archive, self._coordinator.state.ledger.payouts.items
        if (payout_count := len(payouts)) != self._payout_count:
            credits, amounts = Counter[str](), defaultdict[str, list[str]](list)
            for currency, logged in select_latest_payouts(payouts).items():
                for row in await archive.run_in_thread(read_rows, archive, logged):
                    credits[row.account] = max(credits[row.account], row.total_credit)
                    amounts[row.account] += [
                        f"{format_amount(row.total_amount, logged.payout.decimal_count)} {currency}"
                    ]
            self._payout_count = payout_count
            self._payments = {name: (credit, " and ".join(amounts[name])) for name, credit in credits.items()}

    def _summarize_account(self, name: str) -> AccountSummary:
        state, replicas = self._coordinator.state, self._list_replicas()
        account, active_ids = state.accounts.get_account(name), set(state.list_active_ids(name))
        node_ids = sorted(account.node_ids, key=lambda node_id: (node_id not in active_ids, -node_id))
        paid_credit, paid_amount = self._payments.get(get_payee(state, name), (0, ""))
        return AccountSummary(
            account=state.accounts.resolve_name(name),
            public_name=_get_public_name(state, name),
            step=state.step,
            max_node_count=account.max_node_count,
            active_count=len(active_ids),
            credit=msgspec.structs.asdict(account.credit),
            paid_credit=paid_credit,
            paid_amount=paid_amount,
            machines=[
                MachineRow(
                    node_id,
                    replica.condition if (replica := replicas.get(node_id)) else _describe_absence(state, node_id),
                    replica.release if replica else "",
                    node_id in active_ids,
                    state.ledger.read_balance(node_id).last_work_step,
                    state.ledger.get_credit(node_id),
                )
                for node_id in node_ids[:MAX_LISTED_MACHINE_COUNT]
            ],
        )


def _get_public_name(state: RunState, account: str) -> str:
    return state.accounts.public_names.get(state.accounts.resolve_name(account), "")


def _describe_absence(state: RunState, node_id: int) -> str:
    if state.is_convicted(node_id):
        return "flagged"
    return "removed" if node_id in state.removed_node_ids else "revoked" if state.is_revoked(node_id) else "offline"


def authorize_request(state: RunState, request: ManageAccount) -> tuple[str, AccountAction, bool]:
    """Return the account, the action, and whether the sender may read the account. Raises UserError for a refusal.

    An excluded invite or key may have changed owner. It can only hide the name of an account without a valid invite.
    """
    if request.token:
        rejection = state.get_invite_rejection(invite_id := hash_bytes(request.token))
        if (invite := state.invites.get(invite_id)) is None:
            raise UserError(rejection)
        account, action, is_trusted = invite.account, request.statement.read(AccountAction), invite.is_trusted
        may_read, changes_nothing = not rejection, action == AccountAction() and not rejection
    else:
        if (node := state.nodes.get(node_id := request.statement.signer_id)) is None:
            raise UnavailableError(f"node {node_id} is not in this coordinator's log")
        account, action = node.account, request.statement.verify(AccountAction, node.public_key)
        is_trusted, may_read, rejection = state.is_trusted(node_id), True, ""
        if state.is_retired(node_id) or state.is_convicted(node_id):
            cause = "flagged" if state.is_convicted(node_id) else "removed or revoked"
            rejection = f"node {node_id} was {cause}; use another machine of the account, or --invite"
        is_repetition = action == AccountAction(node_id) and node_id in state.removed_node_ids
        changes_nothing = action == AccountAction() or is_repetition
    if changes_nothing:
        rejection = ""
    elif action != AccountAction(public_name=""):
        rejection = rejection or ("" if is_trusted else state.get_account_rejection(account))
    elif all(map(state.get_invite_rejection, state.accounts.list_invite_ids(account))):
        rejection = ""
    if rejection:
        raise UserError(rejection)
    return account, action, may_read
