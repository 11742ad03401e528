"""The CSV file of a payout. A lab that has lost entries reads its totals back."""

import csv
import io
import re
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path

import msgspec

from swarmpipe.ledger.payouts import Payout, PayoutRow
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.reports.formats import write_rows
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError

MAX_DIGIT_COUNT = 15  # A spreadsheet rounds longer numbers.


class FileRow(msgspec.Struct, gc=False):
    account: str
    credit: int
    amount: str
    currency: str
    total_credit: int
    total_amount: str
    payout: int
    checksum: str  # of the run and of all rows' totals


class PaidTotals(msgspec.Struct):
    """What the payouts up to number have covered."""

    number: int = 0
    currency: str = ""
    rows: dict[str, PayoutRow] = {}  # by account


def get_decimal_count(currency: str) -> int:
    import iso4217  # It parses its table on import.

    try:
        if (decimal_count := iso4217.Currency(currency).exponent) is not None:
            return int(decimal_count)
    except ValueError:
        pass
    raise UserError(f"{currency=} is not an ISO 4217 code with a minor unit, such as USD, EUR or JPY")


def parse_amount(text: str, decimal_count: int, name: str) -> int:
    """Return a count of minor units."""
    if match := re.fullmatch(r"([0-9]{1,15})(?:\.([0-9]*?)0*)?", text.strip()):
        digits = match[1] + (match[2] or "").ljust(decimal_count, "0")
        if len(match[2] or "") <= decimal_count and int(digits) < 10**MAX_DIGIT_COUNT:
            return int(digits)
    raise UserError(
        f"{name}={text!r} is not an amount like {format_amount(1500 * 10**decimal_count, decimal_count)}, without "
        f"separators, and with at most {decimal_count} decimals and {MAX_DIGIT_COUNT} digits"
    )


def format_amount(amount: int, decimal_count: int) -> str:
    return f"{Decimal(amount).scaleb(-decimal_count):f}"


def format_payout(state: RunState, payout: Payout, rows: Sequence[PayoutRow]) -> bytes:
    checksum, output = _compute_checksum(state, payout.number, payout.currency, rows), io.StringIO()
    file_rows = (
        FileRow(
            row.account,
            row.credit,
            format_amount(row.amount, payout.decimal_count),
            payout.currency,
            row.total_credit,
            format_amount(row.total_amount, payout.decimal_count),
            payout.number,
            checksum,
        )
        for row in rows
    )
    write_rows(file_rows, FileRow, "csv", output)
    return output.getvalue().encode()


def read_payout(state: RunState, path: Path) -> PaidTotals:
    """Accept the file as a spreadsheet saves it, if its totals are those of a payout of this run."""
    advice = "give the file as `ledger payout` wrote it"
    try:
        text = path.read_text("utf-8-sig")
    except UnicodeError as error:
        raise UserError(f"{path} is not UTF-8 ({error}); {advice}") from error
    delimiter = max(",;\t", key=text.partition("\n")[0].count)
    try:
        reader = csv.DictReader(io.StringIO(text), delimiter=delimiter, restval="")
        if not (lines := [line for line in reader if line["checksum"]]):
            advice += ", or --last-payout none if that command paid no account"
            raise UserError("it has no rows")
        number, currency, checksum = int(lines[0]["payout"]), lines[0]["currency"], lines[0]["checksum"]
        decimal_count, rows = get_decimal_count(currency), {}
        for line in lines:
            account = line["account"].removeprefix("'")
            total_amount = parse_amount(line["total_amount"].replace(",", "."), decimal_count, "total_amount")
            rows[account] = PayoutRow(account, 0, 0, int(line["total_credit"]), total_amount)
        is_intact = checksum == _compute_checksum(state, number, currency, [rows[name] for name in sorted(rows)])
    except KeyError as error:
        raise UserError(f"{path} has no column {error}; {advice}") from error
    except (UserError, ValueError, OverflowError, csv.Error) as error:
        raise UserError(f"{path} is not a payout: {error}; {advice}") from error
    if not is_intact:
        raise UserError(f"{path} belongs to another run, or its rows were changed or removed; {advice}")
    return PaidTotals(number, currency, rows)


def _compute_checksum(state: RunState, number: int, currency: str, rows: Sequence[PayoutRow]) -> str:
    """The time of step 0 identifies the run across restores. The prefix keeps the checksum text in a spreadsheet."""
    totals = [(row.account, row.total_credit, row.total_amount) for row in rows]
    return "x" + hash_bytes(encode([state.progress.steps[0].unix_time, number, currency, totals]))[:8].hex()
