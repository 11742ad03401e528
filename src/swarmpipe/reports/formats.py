"""Rows as CSV or JSON Lines, and the escapes that keep an account's name intact in a spreadsheet."""

import csv
import itertools
import re
from collections.abc import Iterable
from typing import Any, TextIO

import msgspec

# Formulas, numbers, times and error values start with another character than a letter. Booleans and dates may not.
_VALUE_PATTERN = re.compile(
    r"[\W\d].*|true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\W*\d.*", re.IGNORECASE | re.DOTALL
)


def escape_value(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate, or convert to a number, date or boolean."""
    return "'" + text if _VALUE_PATTERN.fullmatch(text) else text


def write_rows(rows: Iterable[msgspec.Struct], row_type: type[msgspec.Struct], row_format: str, output: TextIO) -> None:
    if row_format == "jsonl":
        encoder = msgspec.json.Encoder()
        output.writelines(encoder.encode(row).decode() + "\n" for row in rows)
        return
    writer, header = csv.writer(output, lineterminator="\n"), row_type.__struct_fields__
    table: Iterable[tuple[Any, ...]] = itertools.chain([header], map(msgspec.structs.astuple, rows))
    if header[0] == "account":
        table = [(escape_value(account), *values) for account, *values in table]
        if not all(cells[0].isascii() for cells in table):
            # Excel decodes UTF-8 only after this mark. A program that decodes plain UTF-8 takes it for a part of the
            # first column's name, and finds "account" in the last column instead.
            output.write("\N{BYTE ORDER MARK}")
            table = [(*cells, cells[0]) for cells in table]
    writer.writerows(table)
