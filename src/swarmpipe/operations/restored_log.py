"""The first start of a coordinator that `admin restore` created."""

from contextlib import closing
from pathlib import Path

from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runlog.replica import READ_LIMIT
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.log import OrderedLog

RESTORED_MARKER_NAME = "restored"


async def refill_log(coordinator_directory: Path, log: OrderedLog) -> None:
    """Append a restored archive to the new, empty log. Coordinators may do so concurrently: their entries are equal.

    Only a restored directory may do this. An archive that merely lags would take the run back to an earlier step.
    """
    marker_path = coordinator_directory / RESTORED_MARKER_NAME
    entry_count = int(marker_path.read_bytes())
    with closing(Archive(coordinator_directory / ARCHIVE_FILE_NAME, read_only=True)) as archive:
        for start in range(0, entry_count, READ_LIMIT):
            for index, entry in enumerate(archive.read_entries(start, min(READ_LIMIT, entry_count - start)), start):
                await log.append(index, entry)  # False: another coordinator has finished and compacted the log.
    marker_path.unlink()
