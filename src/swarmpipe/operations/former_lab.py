"""Keeps a restored lab the only one that continues its run: the former lab is stopped, and each restore is recorded."""

import asyncio
import contextlib
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.protocol.encoding import decode_json, encode_json
from swarmpipe.runlog.lab_directories import (
    ARCHIVE_FILE_NAME,
    DESCRIPTION_FILE_NAME,
    LabDirectory,
    RunDescription,
    format_address,
)
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import LOCK_FILE_NAME, lock_directory, write_durably
from swarmpipe.transport.anonymous import AuthorityCertificate, GetAuthority, call_anonymously
from swarmpipe.transport.certificates import AUTHORITY_FILE, compute_fingerprint

REPLACED_MARKER_NAME = "replaced"  # It holds the authority of the lab that a restore replaced.
PROBE_TIMEOUT_S = 3.0
SUCCESSOR_POLL_INTERVAL_S = 10.0
STOP_ADVICE = "stop every coordinator of the old lab first, or both labs would save the same steps and pay twice"


class RestoreRecord(msgspec.Struct, frozen=True):
    """Each restore leaves one beside the backup and beside every copy of the log that it found."""

    next_step: int
    unix_time: float
    output_directory: str
    trained_step: int = -1  # The step that computed the restored weights, or -1 if it was not recorded.


def read_restore_records(directories: Iterable[Path]) -> set[RestoreRecord]:
    records = set()
    for path in (path for directory in directories for path in directory.glob("restore-*.json")):
        try:
            records.add(decode_json(path.read_bytes(), RestoreRecord))
        except msgspec.DecodeError as error:
            raise UserError(f"{path} records an earlier restore, but is damaged: {error}") from error
    return records


def record_restore(directories: Iterable[Path], record: RestoreRecord) -> list[Path]:
    """Store record, and mark the coordinators among directories as replaced. Return those that are not writable."""
    failed_directories = []
    for directory in directories:
        try:
            write_durably(directory / f"restore-{record.next_step}.json", [encode_json(record)])
            if _is_coordinator(directory):
                write_durably(directory / REPLACED_MARKER_NAME, [(directory / AUTHORITY_FILE).read_bytes()])
        except OSError:
            failed_directories.append(directory)
    return failed_directories


def check_not_replaced(coordinator: LabDirectory) -> None:
    path = coordinator.path / REPLACED_MARKER_NAME
    if path.exists() and path.read_bytes() == coordinator.credentials.authority_pem:
        raise UserError(
            f"`swarmpipe admin restore` has replaced the lab of {coordinator.path}; start the restored lab instead. "
            f"If that lab has never run and never will, delete {path}"
        )


@contextlib.contextmanager
def lock_coordinators(directories: Iterable[Path]) -> Iterator[None]:
    """Raise UserError if a coordinator runs in one of directories, and keep any from starting there."""
    with contextlib.ExitStack() as stack:
        for directory in directories:
            if os.access(directory / LOCK_FILE_NAME, os.W_OK) and _is_coordinator(directory):
                try:
                    stack.enter_context(lock_directory(directory))
                except UserError as error:
                    raise UserError(f"a coordinator is running in {directory}; {STOP_ADVICE}") from error
        yield


def read_coordinators(directory: Path) -> tuple[Contact, ...]:
    """Return the coordinators in the directory's run.json, or none if that is unreadable."""
    try:
        return tuple(decode_json((directory / DESCRIPTION_FILE_NAME).read_bytes(), RunDescription).coordinators)
    except (OSError, msgspec.DecodeError):
        return ()


def list_successor_nodes(directories: Iterable[Path]) -> list[Path]:
    """Return the node directories of the labs whose restores are recorded in directories."""
    labs = {Path(record.output_directory) for record in read_restore_records(directories)}
    return sorted(path.parent for lab in labs for path in lab.glob(f"*/{DESCRIPTION_FILE_NAME}"))


def check_coordinator_logs(archive: Archive, step: int, backup_entry_count: int) -> None:
    """A period can have been exported from any coordinator, so archive must include the log of each in its lab."""
    node_directory = archive.path.parent
    for index in range(max(1, len(read_coordinators(node_directory)))):
        path = node_directory.parent / f"coordinator-{index}" / ARCHIVE_FILE_NAME
        with contextlib.suppress(UserError), contextlib.closing(Archive(path, read_only=True)) as log:
            if log.count_entries() >= backup_entry_count and archive.contains_position(log.read_position()):
                continue
        raise UserError(
            f"{path} is missing, unreadable or older than the backup. That coordinator may have had later payouts "
            f"than {archive.path}, which reaches step {step}. If you exported no later period, give "
            f"--log {node_directory}; otherwise omit --log"
        )


def check_labs_stopped(node_directories: Iterable[Path]) -> None:
    """Raise UserError if a coordinator answers that one of node_directories names."""
    paths = filter(Path.exists, (directory / AUTHORITY_FILE for directory in node_directories))
    for contacts, pem in dict.fromkeys((read_coordinators(path.parent), path.read_bytes()) for path in paths):
        with contextlib.suppress(ValueError):  # This copy of the certificate is damaged.
            check_coordinators_stopped(contacts, pem)


def check_coordinators_stopped(contacts: Sequence[Contact], authority_pem: bytes) -> None:
    """Raise UserError if a coordinator of this authority, or of one that it endorsed, answers at one of contacts."""
    if addresses := run_event_loop(probe_coordinators(contacts, authority_pem)):
        raise UserError(f"a coordinator of this run answers at {', '.join(addresses)}; {STOP_ADVICE}")


async def probe_coordinators(
    contacts: Sequence[Contact], authority_pem: bytes, role: Role = "coordinator"
) -> dict[str, bytes]:
    """Return by address the authority of each node with role that answers, and has or succeeds authority_pem."""
    fingerprint, pems = compute_fingerprint(authority_pem), {}

    async def probe_coordinator(contact: Contact) -> None:
        with contextlib.suppress(UnavailableError):
            _, pems[format_address(contact.host, contact.port)] = await call_anonymously(
                contact.host,
                contact.port,
                fingerprint,
                GetAuthority(),
                AuthorityCertificate,
                PROBE_TIMEOUT_S,
                role=role,
            )

    await asyncio.gather(*map(probe_coordinator, contacts))
    return dict(sorted(pems.items()))


async def check_no_successor(coordinator: LabDirectory) -> None:
    """Mark coordinator as replaced and raise UserError if a restored lab answers at one of its lab's addresses."""
    own_pem = coordinator.credentials.authority_pem
    for address, pem in (await probe_coordinators(coordinator.description.coordinators, own_pem)).items():
        if compute_fingerprint(pem) != compute_fingerprint(own_pem):
            with contextlib.suppress(OSError):
                write_durably(coordinator.path / REPLACED_MARKER_NAME, [own_pem])
            raise UserError(
                f"`swarmpipe admin restore` has replaced the lab of {coordinator.path}, and the restored lab answers "
                f"at {address}; {STOP_ADVICE}"
            )


async def watch_successors(coordinator: LabDirectory) -> None:
    """A restore cannot mark a coordinator that is cut off, so that one detects the restored lab when the link heals."""
    while True:
        await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)
        await check_no_successor(coordinator)


def _is_coordinator(directory: Path) -> bool:
    try:
        return LabDirectory.open(directory).role == "coordinator"
    except UserError:
        return False
