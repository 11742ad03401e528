"""Compares a log's payouts with the run's payout files, since no log shows what a lab with another copy of it has paid.

The user's state directory keeps a copy of each payout, so that the comparison does not depend on --output.
"""

import contextlib
import os
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

from swarmpipe.ledger.payouts import PayoutRow
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.reports.payout_files import PaidTotals, read_payout
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import format_time
from swarmpipe.storage.files import LOCK_FILE_NAME, create_directory, lock_directory, write_durably


def get_payee(state: RunState, account: str) -> str:
    """Return the one spelling under which account is paid. An upgraded log can have several."""
    spellings = state.accounts.list_spellings(account)
    return state.accounts.resolve_name(spellings[0]) if spellings[1:] else next(iter(spellings), account)


def create_totals(state: RunState, number: int, currency: str, rows: Iterable[PayoutRow]) -> PaidTotals:
    return PaidTotals(number, currency, {get_payee(state, row.account): row for row in rows})


def subtract_payout(totals: PaidTotals) -> PaidTotals:
    """Return what had been paid before the payout whose logged rows totals has."""
    rows = {
        name: PayoutRow(name, 0, 0, row.total_credit - row.credit, row.total_amount - row.amount)
        for name, row in totals.rows.items()
    }
    return PaidTotals(totals.number - 1, totals.currency, rows)


def is_covered(totals: PaidTotals, paid: PaidTotals) -> bool:
    """Return whether paid includes the payout of totals. Two labs can give one number to different payouts."""
    return totals.number <= paid.number and all(
        row.total_credit <= (paid.rows[name].total_credit if name in paid.rows else 0)
        for name, row in totals.rows.items()
    )


class PayoutHistory:
    """The payout files in the state directory, and beside paths and the logged payouts."""

    def __init__(self, state: RunState, paths: Sequence[Path]) -> None:
        self._state = state
        run_name = hash_bytes(encode(state.progress.steps[0].unix_time))[:8].hex()  # as in a file's checksum
        state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
        self._directory = state_directory / "swarmpipe" / "payouts" / run_name
        logged_paths = [Path(item.payout.output_path) for item in state.ledger.payouts.items]
        self._other_directories = sorted({path.parent for path in [*paths, *logged_paths]})
        self._totals: dict[bytes, PaidTotals] = {}  # by the hash of a file

    def read_totals(self, path: Path) -> PaidTotals:
        if (digest := hash_bytes(path.read_bytes())) not in self._totals:
            totals = read_payout(self._state, path)
            self._totals[digest] = create_totals(self._state, totals.number, totals.currency, totals.rows.values())
        return self._totals[digest]

    def list_totals(self, currency: str) -> list[PaidTotals]:
        """Return those of the files that have been read."""
        return [totals for totals in self._totals.values() if totals.currency == currency]

    def check_coverage(self, paid: PaidTotals, own_data: bytes = b"") -> None:
        """Raise UserError if paid lacks the payout of a file, other than one with own_data."""
        try:
            create_directory(self._directory)
            with (self._directory / LOCK_FILE_NAME).open("ab"), tempfile.TemporaryFile(dir=self._directory):
                pass  # add_copy needs both, and runs only after the payout is logged.
        except OSError as error:
            raise UserError(
                f"{self._directory} must keep a copy of each payout, but cannot be written ({error.strerror}); set "
                "XDG_STATE_HOME to a writable and permanent directory"
            ) from error
        numbers: dict[Path, int] = {}
        # Unlike Path.is_dir and Path.is_file, these functions skip the directories of other users.
        for directory in filter(os.path.isdir, [*self._other_directories, self._directory]):
            for path in sorted(filter(os.path.isfile, directory.glob("*.[cC][sS][vV]"))):
                with contextlib.suppress(UserError, OSError), path.open("rb") as file:
                    if b"checksum" in file.readline() and path.read_bytes() != own_data:  # An export can be large.
                        numbers |= {} if is_covered(totals := self.read_totals(path), paid) else {path: totals.number}
        if numbers:
            path = max(numbers, key=numbers.__getitem__)
            raise UserError(
                f"{path} is payout {numbers[path]} of this run, which the log lacks; the file was written on "
                f"{format_time(path.stat().st_mtime)}. First compare that date and its amounts with your payment "
                "records. If nobody has paid it or will, as after a rehearsal, delete it, because deducting it would "
                "leave its credit unpaid. Otherwise give it as --last-payout"
            )

    def add_copy(self, totals: PaidTotals, data: bytes) -> None:
        """Keep data, the file of the logged totals. Raises UserError if another payout has replaced it."""
        path = self._directory / f"{totals.number}-{hash_bytes(data)[:8].hex()}.csv"
        with lock_directory(self._directory):
            self.check_coverage(subtract_payout(totals), data)
            write_durably(path, [data])
