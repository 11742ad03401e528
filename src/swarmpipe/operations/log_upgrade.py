"""Refuses an upgrade that would void credit, while the earlier release can still open the node's directory."""

from contextlib import closing
from pathlib import Path

from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, LogUpgraded, RunCreated
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runlog.migration import decode_entry
from swarmpipe.runlog.replica import load_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive


def check_audits_closed(directory: Path) -> None:
    """Raise UserError if LogUpgraded would void credit. Call it before any file in directory is opened for writing."""
    if (state := _load_earlier_state(directory / ARCHIVE_FILE_NAME)) is None:
        return
    node_ids = list(state.ledger.audited_ids)
    previous_credit = sum(map(state.ledger.get_unverified_credit, node_ids))
    state.apply_entry(LogUpgraded(LOG_FORMAT_VERSION))
    if credit := sum(map(state.ledger.get_unverified_credit, node_ids)) - previous_credit:
        raise UserError(
            f"the log in {directory} has open audits of {credit:,} credits, which only the release that wrote it "
            "(0.3.0 or earlier) can replay. Start the lab and its workers with that release, run `admin pause`, wait "
            "for the audits, and log their results with `admin rollback --step` and the latest step. Or start with "
            "--void-open-audits, which makes that credit unverified until `admin compensate` pays it"
        )


def _load_earlier_state(path: Path) -> RunState | None:
    """Return the state of a log that 0.3.0 or earlier created, unless this release has already converted its file."""
    if not path.exists():
        return None
    try:
        archive = Archive(path, read_only=True)
    except UserError:  # The node initializes an empty file, and reports any other error itself.
        return None
    with closing(archive):
        for entry in map(decode_entry, [] if archive.is_converted else archive.read_entries(0, 1)):
            if isinstance(entry, RunCreated) and entry.format_version < LOG_FORMAT_VERSION:
                return load_state(archive)
    return None
