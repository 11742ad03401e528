"""Rows as CSV or JSON Lines, and the escapes that keep an account's name intact in a spreadsheet."""

import csv
import re
from collections.abc import Iterable
from typing import TextIO

import msgspec

# A spreadsheet evaluates a cell that starts with one of the first four. The apostrophe keeps the escape reversible.
_FORMULA_PREFIXES = ("=", "+", "-", "@", "'")
# Numbers, amounts, times and error values start with another character than a letter. Booleans and dates may not.
_VALUE_PATTERN = re.compile(
    r"[\W\d].*|true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\W*\d.*", re.IGNORECASE | re.DOTALL
)


def escape_formula(text: str) -> str:
    return "'" + text if text.startswith(_FORMULA_PREFIXES) or text[:1].isspace() else text


def escape_value(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate, or convert to a number, date or boolean."""
    return "'" + text if _VALUE_PATTERN.fullmatch(text) else text


def is_csv_lossless(account: str) -> bool:
    """Return whether a spreadsheet shows this name unchanged in the format "csv"."""
    return account.isascii() and escape_formula(account) == escape_value(account)


def write_rows(rows: Iterable[msgspec.Struct], row_type: type[msgspec.Struct], row_format: str, output: TextIO) -> None:
    if row_format == "jsonl":
        encoder = msgspec.json.Encoder()
        output.writelines(encoder.encode(row).decode() + "\n" for row in rows)
        return
    if row_format == "excel":
        output.write("\N{BYTE ORDER MARK}")  # Without it, Excel decodes the file in the locale's code page.
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(row_type.__struct_fields__)
    cells = map(msgspec.structs.astuple, rows)
    if row_type.__struct_fields__[0] == "account":
        escape_account = escape_value if row_format == "excel" else escape_formula
        writer.writerows((escape_account(account), *values) for account, *values in cells)
    else:
        writer.writerows(cells)
