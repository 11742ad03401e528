"""The credit that the lab could not verify, for the operator's decision."""

from collections.abc import Container, Iterable

import msgspec

from swarmpipe.runlog.credit.balance import UNVERIFIED_REASONS
from swarmpipe.runlog.state import RunState


class UnverifiedRow(msgspec.Struct):
    account: str
    node_id: int
    unverified: int
    compensation: int  # decided so far for the unverified credit
    reasons: str
    step: int | None  # of the latest such change, if the balance still lists it
    pass_count: int  # the node's passed audits, which tell the operator how far to trust it
    is_flagged: bool
    uncertain: int  # the unverified or expired credit without compensation that the lab before a restore may have paid
    needs_review: bool  # The node may have forged this work and avoided its audit.


def list_unverified_rows(state: RunState) -> list[UnverifiedRow]:
    rows = []
    for node_id in state.ledger.balances:
        balance = state.ledger.read_balance(node_id)
        amount = balance.sum_void_credit(UNVERIFIED_REASONS) if balance.void_lots else 0
        if amount or balance.uncertain_expired_credit:
            reasons = " ".join(reason for reason in UNVERIFIED_REASONS if balance.void_lots.get(reason))
            reasons = f"{reasons} expired".strip() if balance.uncertain_expired_credit else reasons
            step = max((notice.step for notice in balance.notices if notice.kind in UNVERIFIED_REASONS), default=None)
            compensation = amount - balance.sum_uncompensated_credit()
            uncertain = balance.uncertain_credit + balance.uncertain_expired_credit
            details = compensation, reasons, step, balance.pass_count, balance.is_flagged, uncertain
            needs_review = balance.needs_review or balance.is_flagged
            rows.append(UnverifiedRow(state.nodes[node_id].account, node_id, amount, *details, needs_review))
    return sorted(rows, key=lambda row: (row.account, row.node_id))


def list_review_ids(state: RunState) -> set[int]:
    """Return the nodes whose unverified credit a decision for all nodes leaves out."""
    return {
        row.node_id for row in list_unverified_rows(state) if row.needs_review and row.unverified > row.compensation
    }


def sum_uncertain_credit(state: RunState, node_ids: Iterable[int], excused_ids: Container[int]) -> int:
    """Return the part of a full compensation of node_ids that the lab before a restore may have paid."""
    balances = ((node_id, state.ledger.read_balance(node_id)) for node_id in node_ids)
    return sum(item.uncertain_credit + item.uncertain_expired_credit * (key in excused_ids) for key, item in balances)


def compute_compensation(
    state: RunState, node_ids: Iterable[int], excused_ids: Container[int], omits_uncertain: bool = False
) -> dict[int, int]:
    """Return the totals of a CreditCompensated for node_ids. Only excused_ids are paid their expired credit too."""
    totals = {}
    for node_id in node_ids:
        balance = state.ledger.read_balance(node_id)
        total = balance.sum_compensable_credit(node_id in excused_ids) - balance.uncertain_credit * omits_uncertain
        if total > balance.compensation:
            totals[node_id] = total
    return totals
