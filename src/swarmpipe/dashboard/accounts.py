"""The credit and the flags of accounts, for the operator. No I/O."""

import heapq
from collections.abc import Mapping

import msgspec

from swarmpipe.dashboard.status import AccountDetails, AccountMatches, FlagRow, NodeDetails
from swarmpipe.ledger.explanation import list_balance_reasons
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState

MAX_ACCOUNT_COUNT = 10
MAX_NODE_COUNT = 32  # of one account
MAX_ID_DIGITS = 10


def find_accounts(state: RunState, stage_statuses: Mapping[int, StageStatus], query: str) -> AccountMatches:
    query = query.strip().casefold()
    node = state.nodes.get(int(query)) if query.isdecimal() and len(query) <= MAX_ID_DIGITS else None
    owner = node.account if node else None
    names = [name for name in state.accounts.table if query in name.casefold() or name == owner] if query else []
    exact_names = [name for name in names if len(name) <= len(query) and name != owner]
    listed_names = dict.fromkeys([*filter(None, [owner]), *exact_names, *heapq.nsmallest(MAX_ACCOUNT_COUNT, names)])
    conditions = {
        replica.contact.node_id: replica.condition for status in stage_statuses.values() for replica in status.replicas
    }
    accounts = []
    for name in list(listed_names)[:MAX_ACCOUNT_COUNT]:
        account = state.accounts.get_account(name)
        credit = msgspec.structs.asdict(account.credit)
        listed_ids = sorted(account.node_ids, key=lambda node_id: (str(node_id) != query, node_id not in state.flags))
        nodes = [_describe_node(state, node_id, conditions) for node_id in listed_ids[:MAX_NODE_COUNT]]
        accounts.append(AccountDetails(account=name, credit=credit, node_count=len(listed_ids), nodes=nodes))
    return AccountMatches(len(names), accounts)


def create_flag_row(state: RunState, node_id: int) -> FlagRow:
    flag, balance = state.flags[node_id], state.ledger.get_balance(node_id)
    actions = [
        "The node is excluded and its pending credit is void; nothing more is required.",
        f"To repeat the replay: swarmpipe admin evidence RUN {node_id}",
        f"If the flag is wrong: swarmpipe admin overturn RUN {node_id}",
    ]
    if balance.saved_steps:
        first_step = min(first for first, _ in balance.saved_steps.values())
        actions.append(
            f"If the held-out loss has suffered: swarmpipe admin steps RUN, and roll back. No step before {first_step} "
            "holds an update of this node."
        )
    return FlagRow(
        node_id=node_id,
        account=state.nodes[node_id].account,
        reason=flag.reason,
        evidence_id=flag.evidence_id.hex(),
        step=balance.flag_step,
        unix_time=balance.flag_unix_time,
        saved_steps=dict(balance.saved_steps),
        actions=actions,
    )


def _describe_appeal(state: RunState, node_id: int) -> list[str]:
    if (appeal := state.appeals.get(node_id)) is None:
        return []
    answer = appeal.answer or f"none yet; reply with swarmpipe admin answer RUN {node_id} TEXT"
    return [f"appeal at step {appeal.step}: {appeal.message}", f"answer: {answer}"]


def _get_credit(state: RunState, node_id: int) -> dict[str, int]:
    credit = state.ledger.get_credit(node_id)
    refused = sum(credit.refused.values())
    return {"final": credit.final, "pending": credit.pending, "void": credit.void, "refused": refused}


def _describe_node(state: RunState, node_id: int, conditions: Mapping[int, str]) -> NodeDetails:
    is_flagged = node_id in state.flags
    return NodeDetails(
        node_id=node_id,
        stage_index=state.nodes[node_id].stage_index,
        condition="flagged" if is_flagged else conditions.get(node_id, "offline"),
        credit=_get_credit(state, node_id),
        reasons=list_balance_reasons(state, node_id) + _describe_appeal(state, node_id),
        flag=create_flag_row(state, node_id) if is_flagged else None,
    )
