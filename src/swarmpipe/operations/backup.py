"""Backup of a run's log, evidence and latest step to a directory outside the swarm, and restoration as a new run."""

import contextlib
import dataclasses
import functools
import math
import os
import shutil
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing
from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.ledger.statements import require_state
from swarmpipe.operations.client import LOG_CACHE_FILE_NAME, AdminClient
from swarmpipe.operations.former_lab import (
    RestoreRecord,
    check_coordinator_logs,
    check_labs_stopped,
    list_successor_nodes,
    lock_coordinators,
    read_coordinators,
    read_restore_records,
    record_restore,
)
from swarmpipe.operations.provisioning import create_output_directory, write_lab
from swarmpipe.operations.restore_target import get_backup_step, select_restore_target
from swarmpipe.operations.restored_log import RESTORED_MARKER_NAME
from swarmpipe.operations.run_file import RunFile, load_run_file
from swarmpipe.operations.runs import RunLocation, list_sibling_referees
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.operations.unlogged_dates import read_common_dates, read_dates, write_date
from swarmpipe.operations.update import find_changes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode, encode_json
from swarmpipe.replication.initial_step import list_owner_directories
from swarmpipe.replication.retention import list_contestable_flags
from swarmpipe.runlog.entries import (
    Entry,
    Flag,
    KeysRetired,
    OperatorEntry,
    RunCreated,
    RunRestored,
    StepSaved,
)
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, AUTHORITY_DIRECTORY_NAME, DESCRIPTION_FILE_NAME
from swarmpipe.runlog.migration import decode_entry
from swarmpipe.runlog.replica import READ_LIMIT, Replay, iterate_entries
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import create_directory, sync_file, write_durably
from swarmpipe.transport.certificates import (
    AUTHORITY_FILE,
    AUTHORITY_KEY_FILE,
    CertificateAuthority,
    compute_fingerprint,
    list_fingerprints,
)
from swarmpipe.verification.evidence_directory import (
    fetch_evidence,
    find_evidence_path,
    get_evidence_path,
    has_intact_evidence,
    locate_evidence,
)

ORIGIN_FILE_NAME = "origin"  # the directory that the backup was read through; it may hold a later log
STEP_RATE_MARGIN = 2  # step_interval_s is a minimum, but a failover or a rollback can shorten one interval


def back_up_run(location: RunLocation, output_directory: Path, report_progress: Callable[[str], None]) -> int:
    """Return the step that was backed up. The backup holds no key."""
    archive = location.open_archive()
    latest = SavedStep.open(location, archive)
    state, step = latest.state, get_backup_step(latest.state)
    with create_output_directory(output_directory) as directory:
        _copy_weights(latest.select_step(archive, step), lambda stage_index: [directory], report_progress)
        if state.rollback and state.rollback.step != step:  # Copied last, since a snapshot deletes older segments.
            try:
                _copy_weights(latest.select_step(archive, state.rollback.step), lambda _: [directory], report_progress)
            except UserError as error:
                report_progress(f"This backup lacks the target of the unsaved rollback: {error}")
        _copy_evidence(location, state, lambda stage_index: [directory], report_progress)
        _copy_log(archive, state, directory / ARCHIVE_FILE_NAME)
        write_durably(
            directory / DESCRIPTION_FILE_NAME, [encode_json(location.load_description().remove_credentials())]
        )
        for date in read_common_dates(path.parent for path in location.archive_paths):
            write_date([directory], date)
        origin = location.live.admin.path if location.live and not location.archive_paths else Path(location.name)
        write_durably(directory / ORIGIN_FILE_NAME, [os.fsencode(origin.resolve())])
        for path in _find_files(origin, AUTHORITY_FILE)[:1]:
            write_durably(directory / AUTHORITY_FILE, [path.read_bytes()])
    return step


def restore_run(
    backup: RunLocation,
    run_path: Path,
    log_directory: Path | None,
    authority_directory: Path | None,
    output_directory: Path,
    report_progress: Callable[[str], None],
    is_confirmed: bool = False,
) -> None:
    """Create a lab that rolls the longest known log back to the backup's weights, unless a rollback discarded those.

    The lab gets a new certificate authority, so no process of the old lab can join it. The old authority endorses the
    new one, so workers follow. Step numbers start above any that the old lab can have reached. Only the operator knows
    which periods were exported, so a log covers the payouts only if it is in log_directory.
    """
    backup_archive = backup.open_archive()
    backup_state = SavedStep.open(backup, backup_archive).state
    named_paths = [  # A backup that merely lies below log_directory is not the log that the operator vouches for.
        path
        for path in _find_logs(backup_archive, log_directory)
        if path.parent == log_directory or not path.with_name(ORIGIN_FILE_NAME).exists()
    ]
    if log_directory and not named_paths:
        raise UserError(f"--log {log_directory} holds no log that continues that of {backup.name}")
    other_paths = [path for item in _list_log_directories(backup) for path in _find_logs(backup_archive, item)]
    former_directories = sorted({path.parent.resolve() for path in named_paths + other_paths})
    with lock_coordinators(former_directories):
        successor_nodes = list_successor_nodes(former_directories)
        check_labs_stopped([*former_directories, *successor_nodes])
        # The log of a restored lab that has not started ends with the decisions of an earlier attempt.
        other_paths = [path for path in other_paths if not path.with_name(RESTORED_MARKER_NAME).exists()]
        logs = (Archive(path, read_only=True) for path in named_paths or other_paths)
        archive = max(logs, key=Archive.count_entries, default=backup_archive)
        state, doubts = require_state(archive), []
        if state.phase == "finished":
            raise UserError(f"the run finished at step {state.step}; `ledger export` reads {archive.path.parent}")
        if log_directory and archive.path.parent != log_directory:
            check_coordinator_logs(archive, state.step, backup_archive.count_entries())
        records = [item for item in read_restore_records(former_directories) if item.next_step > state.restored_step]
        successors = ", ".join(sorted({record.output_directory for record in records}))
        if records and log_directory:
            doubts.append(
                f"this run was already restored to {successors}, whose payouts --log {log_directory} lacks; give that "
                "lab's log as --log, omit --log, or confirm with --yes that it has paid nothing and will not run"
            )
        if later_path := _find_later_credit(archive, state, other_paths):
            doubts.append(
                f"{later_path} continues the log of --log {log_directory}, and has commands such as revocations, "
                f"flags, or pending or final credit that would be lost; give --log {later_path.parent}, or confirm "
                "that loss with --yes"
            )
        survivors = [
            path.parent
            for directory in (log_directory, _read_origin(backup))
            for path in _find_files(directory, DESCRIPTION_FILE_NAME)
        ]
        survivors += [sibling for directory in survivors for sibling in list_sibling_referees(directory)]
        node_directories = list(dict.fromkeys(backup.node_directories + survivors + successor_nodes))
        sources = dataclasses.replace(backup, node_directories=node_directories)
        target = select_restore_target(archive, state, SavedStep(sources, backup_state), records)
        step = target.saved_step.state.step
        doubts += target.doubts
        if doubts and not is_confirmed:
            raise UserError(". Also, ".join(doubts))
        run_file = _load_lab_file(run_path, state)
        key_directories = [log_directory, _read_origin(backup), Path(backup.name), *successor_nodes]
        key_directories = [authority_directory] if authority_directory else key_directories
        latest_authority = _find_authority(archive.path.parent, key_directories)
        predecessor = latest_authority or _find_authority(Path(backup.name), key_directories)
        if authority_directory and predecessor is None:
            raise UserError(
                f"--authority {authority_directory} holds no intact {AUTHORITY_KEY_FILE} of the backup's lab"
            )
        unix_time = time.time()
        next_step = get_unused_step(state, unix_time, records)
        record = RestoreRecord(next_step, unix_time, str(output_directory.resolve()), state.get_trained_step(step))
        new_entries: list[Entry] = [
            RunRestored(
                record.next_step,
                bool(log_directory),
                revokes_invites=predecessor is None,
                ends_period=True,
                extends_holding=True,
            ),
            *target.entries,
        ]
        with create_output_directory(output_directory) as directory:
            _provision_successor(run_file, archive, directory, predecessor)
            counts = state.config.model.stage_count, len(run_file.referees)
            list_directories = functools.partial(list_owner_directories, directory, *counts)
            _copy_weights(target.saved_step, list_directories, report_progress)
            _copy_evidence(sources, state, list_directories, report_progress)
            for node_directory in directory.glob("coordinator-*"):
                _copy_log(archive, state, node_directory / ARCHIVE_FILE_NAME, list(map(encode, new_entries)))
                write_durably(node_directory / RESTORED_MARKER_NAME, [b"%d" % (state.entry_count + len(new_entries))])
            for date in read_dates(former_directories):
                if date.first_step <= state.step:  # A later one belongs to a longer log than archive.
                    write_date(directory.glob("coordinator-*"), date)
            for path in record_restore(former_directories, record):
                report_progress(f"This restore cannot be recorded in {path}; never start or continue that log again.")
    if state.has_training_ended:
        outcome = f"Training has ended, so the new lab only settles the credit. It has the weights of step {step}."
    else:
        outcome = f"Step {record.next_step} will have the weights of step {step}."
    report_progress(f"The log reaches step {state.step}. {outcome}")
    for notice in target.notices:
        report_progress(notice)
    report_progress(_describe_invites(archive.path.parent, run_file, predecessor, predecessor is latest_authority))
    if records:
        report_progress(f"This run was also restored to {successors}. That lab must not run, and its log is not used.")
    if not log_directory:
        report_progress(
            "The old lab may have paid its pending credit, so that credit is void, and `swarmpipe ledger unverified` "
            f"lists it as uncertain. If {archive.path.parent} has every period that you exported, delete this output "
            f"and keep that credit pending: repeat the command with --log {archive.path.parent} --yes."
        )
    report_progress(
        f"Invites, admissions, flags and revocations that {archive.path} lacks are lost. Repeat any after step "
        f"{state.step}; a worker that first joined after it rejoins as a new node."
    )
    report_progress("Start the next payout period directly after the last step that you paid, even if it is skipped.")


def get_unused_step(state: RunState, unix_time: float, records: Iterable[RestoreRecord] = ()) -> int:
    """Return a snapshot step that neither a lab with this log nor those of records can have reached by unix_time."""
    assert state.last_saved is not None
    config, starts = state.config, [(state.next_step, state.last_saved.unix_time)]
    starts += [(record.next_step + 1, record.unix_time) for record in records]
    step = max(
        next_step + math.ceil(STEP_RATE_MARGIN * abs(unix_time - start_time) / config.optimizer.step_interval_s)
        for next_step, start_time in starts  # either clock may be wrong
    )
    return (step // config.membership.snapshot_steps + 1) * config.membership.snapshot_steps


def _load_lab_file(path: Path, state: RunState) -> RunFile:
    """The file supplies the addresses and the first dataset. The log decides every run key, and the mix."""
    run_file = load_run_file(path, state.config)
    find_changes(run_file, state.config, "backup")
    if (dataset := Dataset.open(run_file.dataset)).digest != state.dataset_digest:
        raise UserError(f"dataset={dataset.location} is not the one that the backed-up run trained on")
    return run_file


def _provision_successor(
    run_file: RunFile, archive: Archive, directory: Path, predecessor: CertificateAuthority | None
) -> None:
    """A new referee or supervisor host replays every retirement in the log, so none may apply to the new keys."""
    creation, key_generation = decode_entry(archive.read_entries(0, 1)[0]), 0
    assert isinstance(creation, RunCreated)
    for start in range(0, archive.count_entries(), READ_LIMIT):
        for entry in map(decode_entry, archive.read_entries(start, READ_LIMIT)):
            if isinstance(entry, KeysRetired):
                key_generation = max(key_generation, entry.generation)
    write_lab(dataclasses.replace(run_file, config=creation.config), directory, predecessor, key_generation)


def _describe_invites(
    log_directory: Path, run_file: RunFile, predecessor: CertificateAuthority | None, is_latest_authority: bool
) -> str:
    if predecessor is None:
        return (
            "The old lab's authority key was not found, so every invite is revoked, and volunteers need new invites "
            "and empty directories. To keep both, repeat this command with --authority."
        )
    if not is_latest_authority:
        return (
            f"The authority key of the restored lab of {log_directory} was not found, so the volunteers that it "
            "invited need new invites and empty directories. To keep both, repeat this command with --authority."
        )
    if {(item.host, item.port) for item in read_coordinators(log_directory)}.isdisjoint(run_file.coordinators):
        return "No coordinator has its old address, so volunteers need new invites. They keep their directories."
    return "Invites and worker directories stay valid, and running workers rejoin by themselves."


def _read_origin(backup: RunLocation) -> Path | None:
    path = Path(backup.name) / ORIGIN_FILE_NAME
    return Path(os.fsdecode(path.read_bytes())) if path.exists() else None


def _list_log_directories(backup: RunLocation) -> list[Path]:
    """The origin can be one node's directory, and the admin directory beside it then has the later commands."""
    origin = _read_origin(backup)
    return [Path(backup.name), *((origin, origin.parent / "admin") if origin else ())]


def _find_files(directory: Path | None, name: str) -> list[Path]:
    """Search a node's directory, a lab's directory or the output of `local`."""
    return [path for depth in range(3) for path in sorted(directory.glob("*/" * depth + name))] if directory else []


def _find_authority(log_directory: Path, directories: Iterable[Path | None]) -> CertificateAuthority | None:
    """Return the authority of the lab of log_directory, or a successor. A backup of 0.3.0 or earlier accepts any."""
    expected_pems = [path.read_bytes() for path in _find_files(log_directory, AUTHORITY_FILE)[:1]]
    for directory in directories:
        for name in (AUTHORITY_KEY_FILE, f"{AUTHORITY_DIRECTORY_NAME}/{AUTHORITY_KEY_FILE}"):
            for path in _find_files(directory, name):
                with contextlib.suppress(UserError, ValueError):  # A key or a certificate is damaged.
                    authority = CertificateAuthority.load(path.parent)
                    if set(map(compute_fingerprint, expected_pems)) <= set(
                        list_fingerprints(authority.certificate_pem)
                    ):
                        return authority
    return None


def _find_logs(archive: Archive, directory: Path | None) -> list[Path]:
    """Return the logs in directory that start with archive."""
    position, paths = archive.read_position(), []
    for name in (ARCHIVE_FILE_NAME, LOG_CACHE_FILE_NAME):
        for path in _find_files(directory, name):
            # The failure that made the restore necessary may have damaged it.
            with contextlib.suppress(UserError), closing(Archive(path, read_only=True)) as log:
                if log.contains_position(position):
                    paths.append(path)
    return paths


def _find_later_credit(archive: Archive, state: RunState, paths: Iterable[Path]) -> Path | None:
    """Return the longest readable log among paths that continues archive, if it adds a command or changes credit."""
    logs = [Archive(path, read_only=True) for path in paths]
    for log in sorted(logs, key=Archive.count_entries, reverse=True):
        with contextlib.suppress(UserError):
            if log.count_entries() > state.entry_count and log.contains_position(archive.read_position()):
                ledgers = require_state(log).ledger, state.ledger
                totals = ([item.read_balance(key).compute_totals() for item in ledgers] for key in ledgers[0].balances)
                has_changes = any(later != earlier for later, earlier in totals) or any(
                    isinstance(entry, OperatorEntry) for entry, _ in iterate_entries(log, state.entry_count)
                )
                return log.path if has_changes else None
    return None


def _copy_weights(
    saved_step: SavedStep, list_directories: Callable[[int], list[Path]], report_progress: Callable[[str], None]
) -> None:
    stage_count = saved_step.state.config.model.stage_count
    for stage_index in range(stage_count):
        for directory in list_directories(stage_index):
            saved_step.copy_checkpoints(stage_index, directory)
        report_progress(f"step {saved_step.state.step}: verified {stage_index + 1} of {stage_count} stages")


def _copy_evidence(
    source: RunLocation,
    state: RunState,
    list_directories: Callable[[int], list[Path]],
    report_progress: Callable[[str], None],
) -> None:
    """Copy the evidence that source retains. Referees delete the oldest first, unless its flag can be contested."""

    async def locate_files(client: AdminClient) -> dict[bytes, list[Contact]]:
        return await locate_evidence(client.endpoint, [*source.list_referees(state), *client.contacts])

    def copy_flag(flag: Flag) -> bool:
        directories, holders = (
            list_directories(state.nodes[flag.node_id].stage_index),
            locations.get(flag.evidence_id, []),
        )
        return all(
            has_intact_evidence(path, flag) or _copy_evidence_file(source, holders, flag, path) for path in directories
        )

    locations: dict[bytes, list[Contact]] = {}  # A long run has thousands of flags whose evidence is deleted.
    with contextlib.suppress(UnavailableError):
        locations = source.live.execute(locate_files) if source.live and state.flags else {}

    if node_ids := [flag.node_id for flag in list_contestable_flags(state) if not copy_flag(flag)]:
        report_progress(f"No evidence was found for the flags of {len(node_ids)} nodes, such as node {node_ids[0]}.")
    if old_ids := [n for n in reversed(state.flags) if n not in node_ids and not copy_flag(state.flags[n])]:
        report_progress(f"The evidence of {len(old_ids)} older flags is gone or unavailable, as for node {old_ids[0]}.")


def _copy_evidence_file(source: RunLocation, holders: Sequence[Contact], flag: Flag, directory: Path) -> bool:
    """Return whether the disks of source, or holders, had the evidence of flag."""
    create_directory((path := get_evidence_path(directory, flag.node_id)).parent)
    if holder := next((holder for holder in source.list_copy_directories() if has_intact_evidence(holder, flag)), None):
        sync_file(shutil.copyfile(find_evidence_path(holder, flag.node_id, flag), path))
    elif source.live and holders:
        with contextlib.suppress(UnavailableError):
            source.live.execute(lambda client: fetch_evidence(client.endpoint, holders, directory, flag))
    return has_intact_evidence(directory, flag)


def _copy_log(source: Archive, state: RunState, path: Path, new_entries: Sequence[bytes] = ()) -> None:
    """Copy the entries that state reflects, then new_entries; source may have grown since."""
    with closing(Archive(path)) as target:
        for start in range(0, state.entry_count, READ_LIMIT):
            encoded_entries = source.read_entries(start, min(READ_LIMIT, state.entry_count - start))
            steps = [entry for entry in map(decode_entry, encoded_entries) if isinstance(entry, StepSaved)]
            blobs = [source.get_blob(digest) for entry in steps for digest in entry.record_digests]
            if None in blobs:
                raise UserError(f"the log lacks a stage record among entries {start} to {start + READ_LIMIT - 1}")
            target.put_blobs([blob for blob in blobs if blob is not None])
            target.append_entries(start, encoded_entries)
        target.append_entries(state.entry_count, new_entries)
        Replay(target).save_snapshot()
