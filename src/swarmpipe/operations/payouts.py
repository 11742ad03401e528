"""Computes a payout, logs it, and only then writes its file."""

import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from swarmpipe.ledger.payouts import LoggedPayout, Payout, PayoutRow, divide_budget, select_latest_payouts
from swarmpipe.operations.payout_history import PayoutHistory, create_totals, get_payee, is_covered, subtract_payout
from swarmpipe.protocol.encoding import encode
from swarmpipe.reports.payout_files import PaidTotals, format_payout, get_decimal_count, parse_amount
from swarmpipe.reports.statements import Period, Statements
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import OperatorEntry, PayoutLogged, PayoutWritten
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import write_durably
from swarmpipe.storage.log import MAX_ENTRY_BYTES

EntryCommitter = Callable[[Sequence[OperatorEntry]], None]


@dataclass(frozen=True, kw_only=True)
class PayoutRequest:
    budget: str
    currency: str
    output_path: Path
    minimum: str = "0"
    paid_through: int | Literal["none"] | None = None
    last_payouts: Sequence[Path] | None = None  # It is empty if the operator says that the log lacks no payout.
    is_confirmed: bool = False  # The periods that follow the last step and paid_through are unpaid.


def make_payout(
    statements: Statements, request: PayoutRequest, commit_entries: EntryCommitter
) -> tuple[Payout, list[PayoutRow]]:
    """Return the new payout, or the interrupted one of the same request."""
    state, book, path = statements.state, statements.state.ledger.payouts, request.output_path.absolute()
    decimal_count = get_decimal_count(currency := request.currency.upper())
    budget = parse_amount(request.budget, decimal_count, "budget")
    minimum = parse_amount(request.minimum, decimal_count, "minimum")
    if state.step < 0:
        raise UserError("the run has saved no step, so there is no credit to pay")
    history = PayoutHistory(state, [path, *(request.last_payouts or ())])
    given = {item: history.read_totals(item) for item in request.last_payouts or ()}
    logged = _read_totals(statements, book.items[-1]) if book.items else PaidTotals()
    earlier, is_unconfirmed = subtract_payout(logged), book.items and not book.items[-1].is_confirmed
    if is_unconfirmed and not all(is_covered(totals, earlier) for totals in given.values()):
        logged.rows = earlier.rows  # The given files include that payout if it was paid.
    elif not book.is_written:
        latest = book.items[-1].payout
        if (latest.output_path, latest.currency, latest.budget, latest.minimum) != (
            str(path),
            currency,
            budget,
            minimum,
        ):
            raise UserError(
                f"payout {latest.number} is logged, but its command has not confirmed the file {latest.output_path}; "
                f"repeat that command, or write the file again with --reprint {latest.number}"
            )
        return reprint_payout(statements, latest.number, path, commit_entries)
    if path.is_file() and book.items and _is_file_of(statements, book.items[-1], path):
        number = book.items[-1].payout.number
        raise UserError(
            f"--output {path} must be a new file for a further payout; it is payout {number}, which was logged "
            "earlier, so pay it unless you have"
        )
    if path.exists() or not path.parent.is_dir():
        raise UserError(f"--output {path} must be a new file in an existing directory; nothing was paid")
    if not 0 < budget >= minimum:
        raise UserError(f"budget={request.budget} must be positive, and at least minimum={request.minimum}")
    paid = _merge_totals(statements, request, logged, given)
    history.check_coverage(paid)
    _cover_periods(statements, request, paid)
    _convert_currency(statements, history, paid, currency)
    rows = divide_budget(sum_earned_credit(state)[0], paid.rows, budget, minimum)
    terms = currency, decimal_count, budget, minimum, str(path)
    payout = Payout(paid.number + 1, state.entry_count, state.step, time.time(), *terms)
    if is_unconfirmed and any(_is_file_of(statements, book.items[-1], item) for item in given):
        commit_entries([PayoutWritten(logged.number)])
    parts = _split_rows(rows)
    commit_entries([PayoutLogged(payout, index, index == len(parts) - 1, part) for index, part in enumerate(parts)])
    _write_file(state, payout, rows, path, history)
    commit_entries([PayoutWritten(payout.number)])
    return payout, rows


def reprint_payout(
    statements: Statements, number: int, path: Path, commit_entries: EntryCommitter
) -> tuple[Payout, list[PayoutRow]]:
    state, book = statements.state, statements.state.ledger.payouts
    if (logged := next((item for item in book.items if item.payout.number == number), None)) is None:
        latest = f"the latest is {book.items[-1].payout.number}" if book.items else "it has none"
        raise UserError(f"the log has no payout {number}; {latest}")
    rows = read_rows(statements.index.archive, logged)
    if path.exists() and not _is_file_of(statements, logged, path):
        raise UserError(f"--output {path} exists, and is not payout {number}; give a new file with --reprint {number}")
    _write_file(state, logged.payout, rows, path, None if logged.is_confirmed else PayoutHistory(state, [path]))
    if logged is book.items[-1] and not book.is_written:
        commit_entries([PayoutWritten(number)])
    return logged.payout, rows


def read_rows(archive: Archive, logged: LoggedPayout) -> list[PayoutRow]:
    parts = (decode_entry(archive.read_entries(index, 1)[0]) for index in logged.entry_indices)
    return [row for part in parts if isinstance(part, PayoutLogged) for row in part.rows]


def list_lab_node_ids(state: RunState) -> set[int]:
    """Return the nodes that a trusted invite has admitted under its own account. Every other node is paid."""
    invites = [invite for invite in map(state.invites.read_value, state.invites) if invite.is_trusted]
    return {
        node_id
        for invite in invites
        for node_id in state.accounts.get_account(invite.account).node_ids
        if ((node := state.nodes.read_value(node_id)).first_invite_id or node.invite_id) == invite.invite_id
    }


def sum_earned_credit(state: RunState) -> tuple[Counter[str], Counter[str]]:
    """Return the final credit and compensation by payee: that which is paid, and that of the lab's own nodes."""
    credits, lab_credits = Counter[str](), Counter[str]()
    for name in state.accounts.table:
        credit = state.accounts.table.read_value(name).credit
        credits[get_payee(state, name)] += credit.final + credit.compensation
    for node_id in list_lab_node_ids(state):
        totals = state.ledger.read_balance(node_id).totals
        lab_credits[get_payee(state, state.nodes.read_value(node_id).account)] += totals.final + totals.compensated
    return credits - lab_credits, +lab_credits


def list_omissions(state: RunState, rows: Sequence[PayoutRow]) -> list[tuple[str, int, str]]:
    """Return each account, credit and reason that the payout of rows, which was computed from state, leaves unpaid."""
    (credits, lab_credits), covered = sum_earned_credit(state), Counter({row.account: row.total_credit for row in rows})
    reasons = {
        "its share is below the minimum, so it carries over": credits - covered,
        "a trusted invite of this account admitted these nodes, so they are the lab's own": lab_credits,
    }
    return [(name, items[name], reason) for reason, items in reasons.items() for name in sorted(items)]


def _is_file_of(statements: Statements, logged: LoggedPayout, path: Path) -> bool:
    rows = read_rows(statements.index.archive, logged)
    return path.read_bytes() == format_payout(statements.state, logged.payout, rows)


def _read_totals(statements: Statements, logged: LoggedPayout) -> PaidTotals:
    rows = read_rows(statements.index.archive, logged)
    return create_totals(statements.state, logged.payout.number, logged.payout.currency, rows)


def _merge_totals(
    statements: Statements, request: PayoutRequest, logged: PaidTotals, given: Mapping[Path, PaidTotals]
) -> PaidTotals:
    """Return what logged and the given files cover together."""
    book = statements.state.ledger.payouts
    if book.has_lost_history and request.last_payouts is None:
        raise UserError(
            "this run was restored, so another of its labs may have made payouts that the log lacks; give the file of "
            "the last payout as --last-payout FILE, or say that there is none with --last-payout none"
        )
    if book.has_imported_history and request.paid_through is None and not given:
        raise UserError(
            "the release that started this run logged no payments; give the last step that you have paid as "
            "--paid-through STEP, or say that you have paid nothing with --paid-through none"
        )
    if book.items and not book.items[-1].is_confirmed and any(row.amount for row in logged.rows.values()):
        raise UserError(
            f"payout {logged.number} is logged, but its file may never have been written; write it with "
            f"--reprint {logged.number}, pay it unless you have, and give it as --last-payout"
        )
    paid = logged
    for path, totals in sorted(given.items(), key=lambda item: item[1].number):
        lacks_credit = not is_covered(PaidTotals(rows=logged.rows), totals)
        if totals.number < logged.number and lacks_credit and is_covered(totals, logged):
            raise UserError(
                f"{path} is payout {totals.number}, but the log has payout {logged.number}; give the last one"
            )
        credits = {name: row.total_credit for name, row in paid.rows.items()}
        paid = PaidTotals(max(paid.number, totals.number), totals.currency, dict(totals.rows))
        _cover_credit(paid, credits)
    return paid


def _cover_periods(statements: Statements, request: PayoutRequest, paid: PaidTotals) -> None:
    state, book = statements.state, statements.state.ledger.payouts
    if isinstance(request.paid_through, int):
        # The lost lab may have paid later steps, and with them all that was pending when this log lost its entries.
        is_lost = book.has_lost_entries and request.paid_through > state.backups.lost_step
        last_step = state.backups.lost_step if is_lost else request.paid_through  # An upgraded log may have skipped it.
        if not (is_lost or request.is_confirmed):
            _check_no_later_period(statements, last_step)
        credits, lab_node_ids = Counter[str](), list_lab_node_ids(state)
        for row in statements.compute_node_rows(Period(0, last_step)):
            if row.node_id not in lab_node_ids:
                credits[get_payee(state, row.account)] += row.payable + row.compensation + row.pending * is_lost
        _cover_credit(paid, +credits)


def _convert_currency(statements: Statements, history: PayoutHistory, paid: PaidTotals, currency: str) -> None:
    """Give paid the total amounts of currency. After a restore, only a file may have its latest payout."""
    if paid.currency != currency:
        logged = select_latest_payouts(statements.state.ledger.payouts.items).get(currency)
        candidates = [_read_totals(statements, logged) if logged else PaidTotals(), *history.list_totals(currency)]
        latest = max(candidates, key=lambda totals: totals.number)
        amounts = Counter({name: row.total_amount for name, row in latest.rows.items()})
        paid.rows = {name: PayoutRow(name, 0, 0, row.total_credit, amounts[name]) for name, row in paid.rows.items()}


def _check_no_later_period(statements: Statements, paid_step: int) -> None:
    """The run's last step is ambiguous: a finish or a late decision has a later number, which an export may include."""
    if statements.state.step <= paid_step < (last_step := statements.last_closed_step):
        rows = statements.compute_node_rows(Period(paid_step + 1, last_step))
        if credit := sum(row.payable + row.compensation for row in rows):
            raise UserError(
                f"after step {paid_step}, the finish or later decisions have made {credit:,} credits payable, and an "
                f"export without an end included them; give --paid-through {last_step} if you have paid them, or add "
                "--yes to pay them now"
            )


def _cover_credit(paid: PaidTotals, credits: Mapping[str, int]) -> None:
    """Raise each total_credit of paid to at least credits."""
    for name, credit in credits.items():
        row = paid.rows.get(name) or PayoutRow(name)
        paid.rows[name] = PayoutRow(name, 0, 0, max(row.total_credit, credit), row.total_amount)


def _split_rows(rows: list[PayoutRow]) -> list[list[PayoutRow]]:
    """Return at least one part. Each leaves half of an entry for the other fields."""
    if len(rows) < 2 or len(encode(rows)) <= MAX_ENTRY_BYTES // 2:
        return [rows]
    return _split_rows(rows[: len(rows) // 2]) + _split_rows(rows[len(rows) // 2 :])


def _write_file(
    state: RunState, payout: Payout, rows: Sequence[PayoutRow], path: Path, history: PayoutHistory | None
) -> None:
    """history is None for a payout whose file the operator has had."""
    data = format_payout(state, payout, rows)
    try:
        if history:
            history.add_copy(create_totals(state, payout.number, payout.currency, rows), data)
        write_durably(path, [data])
    except OSError as error:
        raise UserError(
            f"payout {payout.number} is logged, but {path} or its copy cannot be written ({error}); "
            f"write it elsewhere with --reprint {payout.number}"
        ) from error
