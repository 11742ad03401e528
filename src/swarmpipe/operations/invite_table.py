"""Reads the CSV file of `invite import`."""

import csv
import io
import re
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.operations.invites import parse_account
from swarmpipe.protocol.account_names import canonicalize_account_name, clean_account_name
from swarmpipe.reports.formats import escape_value
from swarmpipe.runtime.errors import UserError

DELIMITERS = ",;\t"
MAX_NODE_COUNT = 1 << 30
NON_ACCOUNT_PATTERN = re.compile(r"\W+|(grand |sub)?totals?:?|sum:?", re.IGNORECASE)
MONTH_PATTERN = "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)"
# What a spreadsheet saves in place of a cell that it did not keep as text. It rounds numbers to 15 digits.
CONVERTED_PATTERNS = {
    "a rounded number": r"-?\d([.,]\d+)?E[+-]\d+|\d{15}0+",
    "the error of a formula": r"#[A-Z\W\d]+[?!]|#N/[A-Z]|#NV|Err:\d+",
    "a date": rf"\d\d?-{MONTH_PATTERN}|{MONTH_PATTERN}-\d\d|\d{{1,4}}[-/.]\d\d?[-/.]\d{{2,4}}",
    "a boolean": "TRUE|FALSE",
}


@dataclass(frozen=True)
class InviteRow:
    account: str
    max_node_count: int
    cells: list[str]  # For the output file: one for each column of the header, with the account escaped.


@dataclass(frozen=True)
class InviteTable:
    header: list[str]
    rows: list[InviteRow]
    delimiter: str
    has_limits: bool  # whether there is a column max_nodes


def read_invite_table(path: Path, encoding: str, default_node_count: int) -> InviteTable:
    """The header is the first row with a cell "account". Blank rows and repetitions of the header are skipped."""
    try:
        text = path.read_bytes().decode(encoding).replace("\ufeff", "")
        delimiter, (_, header), records = _find_header(text)
    except (UnicodeError, LookupError) as error:
        raise UserError(f"{path} is not {encoding} text ({error}); set --encoding, such as cp1252 or utf-16") from error
    except csv.Error as error:
        raise UserError(f"{path}: {error}") from error
    names = list(map(_normalize_name, header))
    for name, max_count in (("account", 1), ("maxnodes", 1), ("invite", 0)):
        if names.count(name) > max_count:
            raise UserError(f"{path} has {names.count(name)} columns named {name}; expected at most {max_count}")
    rows: list[InviteRow] = []
    line_numbers: dict[str, int] = {}  # by canonical account name
    for line_number, cells in records:
        if not any(cells) or list(map(_normalize_name, cells)) == names:
            continue
        try:
            row = _parse_row(names, cells, default_node_count)
            first_number = line_numbers.setdefault(canonicalize_account_name(row.account), line_number)
            if first_number != line_number:
                raise UserError(f"account={row.account!r} repeats line {first_number}")
        except UserError as error:
            raise UserError(f"{path}, line {line_number}: {error}") from error
        rows.append(row)
    if not rows:
        raise UserError(f"{path} has no row below its header")
    return InviteTable(header, rows, delimiter, "maxnodes" in names)


def _find_header(text: str) -> tuple[str, tuple[int, list[str]], list[tuple[int, list[str]]]]:
    """Return the delimiter, the header and the later rows, with their line numbers."""
    candidates, failure = [], csv.Error("no row has a column named account; add a header such as account,max_nodes")
    for delimiter in DELIMITERS:
        reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=True)
        records: list[tuple[int, list[str]]] = []
        try:
            for cells in reader:
                if records or "account" in map(_normalize_name, cells):
                    records.append((reader.line_num, [cell.strip() for cell in cells]))
        except csv.Error as error:
            if records:
                failure = csv.Error(f"invalid CSV after line {records[-1][0]}: {error}")
            continue
        if records:
            candidates.append((delimiter, records[0], records[1:]))
    if not candidates:
        raise failure
    return min(candidates, key=lambda candidate: (candidate[1][0], -len(candidate[1][1])))


def _parse_row(names: list[str], cells: list[str], default_node_count: int) -> InviteRow:
    if any(cells[len(names) :]):
        raise UserError(f"{len(cells)} cells under a header of {len(names)}; quote values that contain the delimiter")
    cells = (cells + [""] * len(names))[: len(names)]
    values = dict(zip(names, cells, strict=True))
    account = clean_account_name(values["account"])
    if not account.startswith("'"):
        _check_unescaped_account(account)
    account = parse_account(values["account"].replace("'", "", account.startswith("'")))
    cells[names.index("account")] = escape_value(account)
    limit = values.get("maxnodes") or str(default_node_count)
    if not (match := re.fullmatch(r"\+?(\d{1,10})([.,]00?)?", limit)) or not 0 < int(match[1]) <= MAX_NODE_COUNT:
        raise UserError(f"max_nodes={limit!r} is not a positive integer without separators")
    return InviteRow(account, int(match[1]), cells)


def _check_unescaped_account(account: str) -> None:
    hint = "if it is the real name, write an apostrophe before it"
    if NON_ACCOUNT_PATTERN.fullmatch(account):
        raise UserError(f"{account=} looks like a total or a separator; delete the row, or, {hint}")
    for description, pattern in CONVERTED_PATTERNS.items():
        if re.fullmatch(pattern, account):
            raise UserError(
                f"{account=} looks like {description} that a spreadsheet saved in place of the name; "
                f"format the column as text and enter the name again, or, {hint}"
            )


def _normalize_name(cell: str) -> str:
    return re.sub(r"[\s_-]", "", cell).casefold()
