"""Refuses an upgrade that would void credit, while the earlier release can still open the node's directory."""

import asyncio
import shutil
from contextlib import AsyncExitStack, closing
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from swarmpipe.coordinator.process import LOG_FILE_NAME, open_log
from swarmpipe.operations.former_lab import PROBE_TIMEOUT_S
from swarmpipe.operations.lab_processes import create_coordinator_settings, log_line
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, LogUpgraded, RunCreated
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.messages import GetLogPosition
from swarmpipe.runlog.migration import decode_entry
from swarmpipe.runlog.referees import is_confirmed_by_any
from swarmpipe.runlog.replica import load_state, read_records
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.archive import Archive, DamagedArchiveError
from swarmpipe.storage.log import CompactedError
from swarmpipe.storage.sqlite_log import needs_conversion
from swarmpipe.transport.endpoint import Endpoint

RETRY_DELAY_S = 1.0


def check_audits_closed(directory: Path) -> None:
    """Raise UserError if LogUpgraded would void credit. Call it before any file in directory is opened for writing.

    An archive may lag, so only a coordinator that reads the whole log decides. Any other process waits for one.
    """
    if not (directory / ARCHIVE_FILE_NAME).exists() and needs_conversion(directory / LOG_FILE_NAME):
        raise UserError(  # It would wait for the stage records of a referee, which waits for its decision.
            f"{directory} has the {LOG_FILE_NAME} of an earlier release but no {ARCHIVE_FILE_NAME}, so its open audits "
            f"are unknown. Copy {ARCHIVE_FILE_NAME}* from a stopped referee's directory, or start the lab once with "
            "the earlier release"
        )
    if (state := _load_earlier_state(directory / ARCHIVE_FILE_NAME)) and state.needs_upgrade:
        run_event_loop(_wait_for_decision(LabDirectory.open(directory), state))


async def is_upgrade_accepted(lab: LabDirectory) -> bool:
    """Return whether another coordinator of this release has archived as many entries as lab.

    One that starts without an archive skips the check, but gets no stage record until another process has passed it.
    """
    peers = [contact for contact in lab.description.coordinators if contact != lab.get_own_contact()]
    with closing(Archive(lab.path / ARCHIVE_FILE_NAME, read_only=True)) as archive:
        entry_count = archive.count_entries()
    async with AsyncExitStack() as stack:
        endpoint = Endpoint(lab.credentials)
        stack.push_async_callback(endpoint.close)

        async def has_entries(contact: Contact) -> bool:
            position = await endpoint.call(contact, GetLogPosition(), LogPosition, PROBE_TIMEOUT_S)
            return position.entry_count >= entry_count

        return bool(peers) and await is_confirmed_by_any(peers, has_entries)


async def _wait_for_decision(lab: LabDirectory, state: RunState) -> None:
    logged_reason, reason = "", "only a coordinator has the whole log"
    while not await is_upgrade_accepted(lab):
        if lab.role == "coordinator":
            try:
                await _apply_unarchived_entries(lab, state)
            except (UnavailableError, CompactedError) as error:
                reason = f"this one cannot read the whole log: {error}"
            else:
                return _check_void_credit(lab.path, state)
        if reason != logged_reason:
            log_line(f"waiting until a coordinator accepts the upgrade from 0.3.0 or earlier, because {reason}")
            logged_reason = reason
        await asyncio.sleep(RETRY_DELAY_S)


async def _apply_unarchived_entries(lab: LabDirectory, state: RunState) -> None:
    """Opening a SQLite log converts it, so this reads a copy."""
    with TemporaryDirectory() as copy, closing(Archive(lab.path / ARCHIVE_FILE_NAME, read_only=True)) as archive:
        for path in lab.path.glob(f"{LOG_FILE_NAME}*"):
            shutil.copy(path, copy)
        log = open_log(replace(create_coordinator_settings(lab), directory=Path(copy)), lab)
        try:
            while encoded_entries := await log.read(state.entry_count):
                for entry in map(decode_entry, encoded_entries):
                    state.apply_entry(entry, read_records(archive, entry))
        except DamagedArchiveError as error:
            raise UnavailableError(f"{archive.path} lacks the records of step {state.next_step}") from error
        finally:
            await log.close()


def _check_void_credit(directory: Path, state: RunState) -> None:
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
