"""Rows as CSV or JSON Lines."""

import csv
from collections.abc import Iterable
from typing import TextIO

import msgspec

# A spreadsheet evaluates a cell that starts with one of the first six. The apostrophe keeps the escape reversible.
_ESCAPED_PREFIXES = ("=", "+", "-", "@", "\t", "\r", "'")


def escape_cell(text: str) -> str:
    return "'" + text if text.startswith(_ESCAPED_PREFIXES) or text[:1].isspace() else text


def write_rows(rows: Iterable[msgspec.Struct], row_type: type[msgspec.Struct], row_format: str, output: TextIO) -> None:
    if row_format == "jsonl":
        encoder = msgspec.json.Encoder()
        output.writelines(encoder.encode(row).decode() + "\n" for row in rows)
        return
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(row_type.__struct_fields__)
    cells = map(msgspec.structs.astuple, rows)
    if row_type.__struct_fields__[0] == "account":
        writer.writerows((escape_cell(account), *values) for account, *values in cells)
    else:
        writer.writerows(cells)
