"""The dates that were exported while no leader could log them. Each is a file beside a copy of the log."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from swarmpipe.protocol.encoding import decode_json, encode_json
from swarmpipe.runlog.entries import PeriodClosed
from swarmpipe.runlog.period_ends import PeriodEnds
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably

DATE_FILE_PATTERN = "period-end-*.json"


def get_date_file_name(entry: PeriodClosed) -> str:
    return DATE_FILE_PATTERN.replace("*", str(entry.unix_time))


def write_date(directories: Iterable[Path], entry: PeriodClosed) -> None:
    """Store entry in each of directories that is writable."""
    for directory in directories:
        with contextlib.suppress(OSError):
            write_durably(directory / get_date_file_name(entry), [encode_json(entry)])


def read_dates(directories: Iterable[Path]) -> list[PeriodClosed]:
    entries = []
    for path in (path for directory in directories for path in sorted(directory.glob(DATE_FILE_PATTERN))):
        try:
            entries.append(decode_json(path.read_bytes(), PeriodClosed))
        except (OSError, msgspec.DecodeError) as error:
            raise UserError(
                f"{path} records an exported date, but is unreadable ({error}); repair it, or delete it and select "
                "the next period with --from-step"
            ) from error
    return entries


def read_common_dates(directories: Iterable[Path]) -> list[PeriodClosed]:
    """Return the dates that all of directories have. Any other was exported from a single copy, which may lag."""
    first, *others = [read_dates([directory]) for directory in directories] or [[]]
    return [entry for entry in first if all(entry in other for other in others)]


def is_date_loggable(period_ends: PeriodEnds, entry: PeriodClosed) -> bool:
    """Return whether period_ends lacks the date of entry, and has no date that contradicts its first_step."""
    is_ordered = period_ends.clamp_step(entry.unix_time, entry.first_step) == entry.first_step
    return is_ordered and entry.unix_time not in period_ends.date_steps
