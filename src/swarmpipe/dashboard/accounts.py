"""The credit and the flags of accounts, for the operator. No I/O."""

import asyncio
import heapq
import itertools
import re
import unicodedata
from collections.abc import Mapping

import msgspec

from swarmpipe.dashboard.status import AccountDetails, AccountMatches, AppealRow, FlagRow, NodeDetails
from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.reports.explanation import list_balance_reasons
from swarmpipe.runlog.ancestry import list_ancestor_ranges
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState

MAX_ACCOUNT_COUNT = 10
MAX_NODE_COUNT = 32  # of one account


async def find_accounts(state: RunState, stage_statuses: Mapping[int, StageStatus], query: str) -> AccountMatches:
    query = _fold_name(query)
    match = re.fullmatch(r"(?:node)?\s*(\d{1,10})", query)
    node = state.nodes.get(int(match[1])) if match else None
    owner, queried_id = (node.account, node.node_id) if node else (None, None)
    owner = owner and canonicalize_account_name(owner)
    all_names = list(state.accounts.spellings) if query else []

    def match_names() -> tuple[int, list[str]]:
        names = [name for name in all_names if query in _fold_name(name) or name == owner]
        exact_names = [name for name in names if len(name) <= len(query)]
        return len(names), [*filter(None, [owner]), *exact_names, *heapq.nsmallest(MAX_ACCOUNT_COUNT, names)]

    match_count, listed_names = await asyncio.to_thread(match_names)
    conditions = {
        replica.contact.node_id: replica.condition for status in stage_statuses.values() for replica in status.replicas
    }
    accounts = []
    for name in map(state.accounts.resolve_name, list(dict.fromkeys(listed_names))[:MAX_ACCOUNT_COUNT]):
        account = state.accounts.get_account(name)
        credit = msgspec.structs.asdict(account.credit)
        listed_ids = sorted(account.node_ids, key=lambda node_id: (node_id != queried_id, node_id not in state.flags))
        nodes = [_describe_node(state, node_id, conditions) for node_id in listed_ids[:MAX_NODE_COUNT]]
        accounts.append(AccountDetails(account=name, credit=credit, node_count=len(listed_ids), nodes=nodes))
    return AccountMatches(match_count, accounts)


def create_flag_row(state: RunState, node_id: int) -> FlagRow:
    flag, balance = state.flags[node_id], state.ledger.get_balance(node_id)
    appeal = create_appeal_row(state, node_id)
    actions = [
        "The node is excluded, and its pending credit is void.",
        *(
            f"The {rejection}."
            for rejection in [state.get_account_rejection(state.nodes[node_id].account)]
            if rejection
        ),
        *([] if appeal and appeal.actions else _list_review_actions(node_id)),
    ]
    # A passed audit vouches for one update only. Others can save its activations K steps before its own update.
    first_steps = [first - state.config.pipeline.max_staleness for first, _ in balance.saved_steps.values()]
    if node_id in state.ledger.first_dependent_steps:
        first_steps.append(state.ledger.first_dependent_steps[node_id])
    clean_step = max(0, min(first_steps, default=0) - 1)
    ancestors = list_ancestor_ranges(state, state.step)
    is_in_weights = any(steps.start <= balance.flag_step and steps.stop > clean_step + 1 for steps in ancestors)
    if first_steps and state.rollbacks and not is_in_weights:
        actions.append("A rollback has undone its work.")
    elif first_steps and not state.has_training_ended:
        choice = " or an earlier one of `swarmpipe admin steps RUN`" if clean_step else ""
        actions.append(f"To undo its work, roll back to step {clean_step}{choice}.")
    return FlagRow(
        node_id=node_id,
        account=state.nodes[node_id].account,
        reason=flag.reason,
        evidence_id=flag.evidence_id.hex(),
        step=balance.flag_step,
        unix_time=balance.flag_unix_time,
        saved_steps=dict(balance.saved_steps),
        last_pass_step=balance.last_pass_step,
        appeal=appeal,
        actions=actions,
    )


def create_appeal_row(state: RunState, node_id: int) -> AppealRow | None:
    if (appeal := state.appeals.get(node_id)) is None:
        return None
    actions = _list_review_actions(node_id) if state.is_convicted(node_id) else []
    if (credit := state.sum_compensable_credit(node_id, includes_forfeited=True)) > 0:
        actions.append(
            f"To pay {credit:,} held or void credits: `swarmpipe admin compensate RUN --node {node_id} --reason TEXT`"
        )
    actions.append(f"To close the appeal: `swarmpipe admin answer RUN {node_id} TEXT`")
    account = state.nodes[node_id].account
    *earlier_rows, row = (
        AppealRow(node_id, account, item.message, item.unix_time, item.answer, [] if item.answer else actions)
        for item in [*state.earlier_appeals.get(node_id, ()), appeal]
    )
    return msgspec.structs.replace(row, earlier_appeals=earlier_rows)


def _list_review_actions(node_id: int) -> list[str]:
    return [
        f"To repeat the replay: `swarmpipe admin evidence RUN {node_id}`",
        f"If the flag is wrong: `swarmpipe admin overturn RUN {node_id}`",
    ]


def _fold_name(name: str) -> str:
    """Return the canonical name without diacritics."""
    if (name := canonicalize_account_name(name)).isascii():
        return name
    return "".join(itertools.filterfalse(unicodedata.combining, unicodedata.normalize("NFD", name)))


def _get_credit(state: RunState, node_id: int) -> dict[str, int]:
    credit = state.ledger.get_credit(node_id)
    refused = sum(credit.refused.values())
    return {
        "final": credit.final,
        "pending": credit.pending,
        "held": credit.held,
        "void": credit.void,
        "refused": refused,
        "compensation": state.ledger.get_balance(node_id).totals.compensated,
    }


def _describe_node(state: RunState, node_id: int, conditions: Mapping[int, str]) -> NodeDetails:
    is_flagged = node_id in state.flags
    return NodeDetails(
        node_id=node_id,
        stage_index=state.nodes[node_id].stage_index,
        condition="flagged" if state.is_convicted(node_id) else conditions.get(node_id, "offline"),
        credit=_get_credit(state, node_id),
        reasons=list_balance_reasons(state, node_id),
        appeal=None if is_flagged else create_appeal_row(state, node_id),
        flag=create_flag_row(state, node_id) if is_flagged else None,
    )
