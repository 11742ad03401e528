"""Quantities and tables as text for a terminal."""

from collections.abc import Sequence
from datetime import UTC, datetime

MAX_UNIX_TIME = 32_503_680_000.0  # the year 3000; Windows cannot convert much later times


def format_bytes(byte_count: float) -> str:
    for unit, size in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if byte_count >= size:
            return f"{byte_count / size:,.1f} {unit}"
    return f"{byte_count:.0f} B"


def format_duration(seconds: float) -> str:
    for unit, size in (("years", 365.25 * 86400), ("days", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * size:
            return f"{seconds / size:,.1f} {unit}"
    return f"{1000 * seconds:.0f} ms" if seconds < 1 else f"{seconds:.1f} s"


def format_time(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(min(max(0.0, unix_time), MAX_UNIX_TIME), UTC):%Y-%m-%d %H:%M} UTC"


def format_table(rows: Sequence[Sequence[object]], alignments: str) -> str:
    """Return aligned columns. alignments has one of "<" and ">" a column."""
    widths = [max(len(str(cell)) for cell in column) for column in zip(*rows, strict=True)]
    formats = [f"{alignment}{width}" for alignment, width in zip(alignments, widths, strict=True)]
    return "\n".join("  ".join(map(format, map(str, row), formats)).rstrip() for row in rows)


def escape_text(text: str) -> str:
    """Replace control characters, so that a name chosen by a volunteer cannot drive the terminal."""
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)
