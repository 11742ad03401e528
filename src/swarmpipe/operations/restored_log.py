"""The first start of a coordinator that `admin restore` created."""

from contextlib import closing
from pathlib import Path

from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.log import OrderedLog

RESTORED_MARKER_NAME = "restored"


async def refill_log(coordinator_directory: Path, log: OrderedLog) -> None:
    """Start the new, empty log at the end of a restored archive. Every coordinator has that archive, and may do so.

    Only a restored directory may do this. An archive that merely lags would take the run back to an earlier step.
    """
    marker_path = coordinator_directory / RESTORED_MARKER_NAME
    entry_count = int(marker_path.read_bytes())
    with closing(Archive(coordinator_directory / ARCHIVE_FILE_NAME, read_only=True)) as archive:
        await log.skip_entries(archive.read_position(entry_count))
    marker_path.unlink()
