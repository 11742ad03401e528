"""Backup of a run's log and latest step to a directory outside the swarm, and restoration as a new run."""

from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import msgspec

from swarmpipe.data.dataset import Dataset
from swarmpipe.operations.provisioning import create_output_directory, provision_lab
from swarmpipe.operations.run_file import RunFile
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.entries import StepSaved, decode_entry
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, DESCRIPTION_FILE_NAME
from swarmpipe.runlog.replica import READ_LIMIT
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import write_durably
from swarmpipe.storage.log import OrderedLog

RESTORED_MARKER_NAME = "restored"


def back_up_run(location: RunLocation, output_directory: Path, report_progress: Callable[[str], None]) -> int:
    """Return the step that was backed up. The backup holds no key."""
    archive = location.open_archive()
    saved_step = SavedStep.open(location, archive)
    with create_output_directory(output_directory) as directory:
        _copy_weights(saved_step, directory, report_progress)
        _copy_log(archive, saved_step.state, directory / ARCHIVE_FILE_NAME)
        write_durably(directory / DESCRIPTION_FILE_NAME, [msgspec.json.encode(location.load_description())])
    return saved_step.state.step


def restore_run(
    backup: RunLocation, run_file: RunFile, output_directory: Path, report_progress: Callable[[str], None]
) -> int:
    """Create a lab that continues from the backup, and return its step.

    The lab gets a new certificate authority. No process of the old run can join it, so steps and node ids that the
    old run issued after the backup never meet the ones that replace them.
    """
    archive = backup.open_archive()
    saved_step = SavedStep.open(backup, archive)
    state = saved_step.state
    for key, value in msgspec.structs.asdict(state.config).items():
        if getattr(run_file.config, key) != value:
            raise UserError(f"the configuration has {key}={getattr(run_file.config, key)!r}; the backup has {value!r}")
    if Dataset.open(run_file.dataset).digest != state.dataset_digest:
        raise UserError(f"dataset={run_file.dataset} is not the one that the backed-up run trained on")
    with create_output_directory(output_directory) as directory:
        provision_lab(run_file, directory)
        _copy_weights(saved_step, directory / "referee", report_progress)
        for node_directory in directory.glob("coordinator-*"):
            _copy_log(archive, state, node_directory / ARCHIVE_FILE_NAME)
            write_durably(node_directory / RESTORED_MARKER_NAME, [b"%d" % state.entry_count])
    return state.step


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


def _copy_weights(saved_step: SavedStep, directory: Path, report_progress: Callable[[str], None]) -> None:
    stage_count = saved_step.state.config.stage_count
    for stage_index in range(stage_count):
        saved_step.copy_checkpoints(stage_index, directory)
        report_progress(f"step {saved_step.state.step}: verified {stage_index + 1} of {stage_count} stages")


def _copy_log(source: Archive, state: RunState, path: Path) -> None:
    """Copy the entries that state reflects; source may have grown since."""
    with closing(Archive(path)) as target:
        for start in range(0, state.entry_count, READ_LIMIT):
            encoded_entries = source.read_entries(start, min(READ_LIMIT, state.entry_count - start))
            steps = [entry for entry in map(decode_entry, encoded_entries) if isinstance(entry, StepSaved)]
            blobs = [source.get_blob(digest) for entry in steps for digest in entry.record_digests]
            if None in blobs:
                raise UserError(f"the log lacks a stage record among entries {start} to {start + READ_LIMIT - 1}")
            target.put_blobs([blob for blob in blobs if blob is not None])
            target.append_entries(start, encoded_entries)
        target.save_snapshot(state.entry_count, encode(state))
