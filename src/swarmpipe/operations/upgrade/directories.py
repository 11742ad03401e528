"""Upgrades the directories of a stopped run, so that an interruption at any point loses nothing.

1. Each directory gets its new files in STAGING_NAME, which no release reads.
2. Each moves its run.json into before-upgrade/. Then no release starts there, so the converted log stays the latest.
3. Each moves its other old files there, and then its new ones into place, run.json last.

A repeated command starts again from 1 while a coordinator still has its old run.json, and otherwise continues.
"""

import contextlib
import shutil
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from swarmpipe.config.model import replace_inexact
from swarmpipe.config.run import RUN_KEYS
from swarmpipe.operations.upgrade.run_keys import migrate_values
from swarmpipe.operations.upgrade.source_log import LOG_FILE_NAMES, SourceLog
from swarmpipe.operations.upgrade.stored_run import Report, extend_retention, write_evidence, write_log, write_weights
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.encoding import decode_json, encode_json
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog.lab_directories import (
    ARCHIVE_FILE_NAME,
    DESCRIPTION_FILE_NAME,
    LAB_FORMAT_VERSION,
    SECRET_FILE_NAME,
    UPGRADE_DIRECTORY_NAME,
    RunDescription,
)
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import (
    check_format_version,
    create_directory,
    lock_directory,
    sync_directory,
    sync_file,
    write_durably,
)
from swarmpipe.store.directory import STORE_DIRECTORY_NAME, ObjectDirectory
from swarmpipe.store.majority import MajorityStore
from swarmpipe.store.members import LocalMember
from swarmpipe.transport.certificates import AUTHORITY_FILE, Credentials
from swarmpipe.transport.stream import MAGIC

STAGING_NAME = ".upgrade"
MOVED_MARKER_NAME = "moved"  # With it, an archive in the directory is the new one.
OLD_PATTERNS = (*(f"{name}*" for name in LOG_FILE_NAMES), "stage-*", "evidence", "restored")


@dataclass(frozen=True)
class Node:
    """The directory of a lab's process or of its operator, or a backup."""

    path: Path
    description: RunDescription
    is_current: bool
    is_fenced: bool  # Step 2 is done.
    coordinator_index: int | None
    role: str  # "" for a backup

    @classmethod
    def open(cls, path: Path) -> "Node":
        is_fenced = not (path / DESCRIPTION_FILE_NAME).exists()
        description_path = path / (UPGRADE_DIRECTORY_NAME if is_fenced else "") / DESCRIPTION_FILE_NAME
        try:
            fields = decode_json(description_path.read_bytes(), dict[str, Any])
            check_format_version(path, version := fields["format_version"], LAB_FORMAT_VERSION)
            fields |= {"format_version": LAB_FORMAT_VERSION, "config": migrate_values(fields["config"])}
            description = decode_json(encode_json(fields), RunDescription)
        except (msgspec.DecodeError, KeyError, TypeError) as error:
            raise UserError(f"{description_path} is damaged: {error}") from error
        peer = Credentials.load(path).peer if Credentials.is_stored(path) else None
        is_coordinator = peer and peer.role == "coordinator" and not description.supervisor_host
        index = peer.node_id - FIRST_COORDINATOR_ID if peer and is_coordinator else None
        return cls(path, description, version == LAB_FORMAT_VERSION, is_fenced, index, peer.role if peer else "")

    @property
    def is_backup(self) -> bool:
        return not self.role

    @property
    def has_store(self) -> bool:
        return self.is_backup or self.coordinator_index is not None

    def list_logs(self) -> list[Path]:
        """A referee that was upgraded alone still has its old files."""
        directory = self.path / (UPGRADE_DIRECTORY_NAME if self.is_current else "")
        return [directory / name for name in LOG_FILE_NAMES if (directory / name).exists()]


def upgrade_directory(directory: Path, report: Report) -> None:
    """directory is a lab, a backup, the output of `local`, or that of one node other than a coordinator."""
    paths = _list_node_paths(directory)
    with contextlib.ExitStack() as stack:
        for path in paths:
            stack.enter_context(lock_directory(path))
        nodes = [Node.open(path) for path in paths]
        if not (old_nodes := [node for node in nodes if not node.is_current]):
            _upgrade_scenario(directory / "testbed.json")
            return report(f"{directory} is already in the current format.")
        holders = [node for node in nodes if node.has_store]
        needs_store = not all(node.is_fenced or node.is_current for node in holders)
        if not all(node.is_current for node in holders):
            _check_completeness(directory, nodes, holders)
        if needs_store:
            _check_lab(directory, nodes, holders)
        for path in (
            n.path / name
            for n in old_nodes
            if not n.is_fenced
            for name in (UPGRADE_DIRECTORY_NAME, STORE_DIRECTORY_NAME)
        ):
            if path.exists() and (path.name == STORE_DIRECTORY_NAME or any(path.iterdir())):
                raise UserError(f"the upgrade writes {path}, which exists; move it away")
        staged_nodes = [node for node in old_nodes if needs_store or not node.is_fenced]
        with contextlib.ExitStack() as staging:
            for node in staged_nodes:
                _remove_staging(node)
                staging.callback(_remove_staging, node)
                create_directory(node.path / STAGING_NAME)
            if needs_store:
                state = run_event_loop(_stage_store(directory, nodes, holders, report))
                report(_describe_run(state))
            for node in staged_nodes:
                write_durably(node.path / STAGING_NAME / DESCRIPTION_FILE_NAME, [encode_json(node.description)])
            staging.pop_all()
        for node in old_nodes:
            create_directory(node.path / UPGRADE_DIRECTORY_NAME)
            _move_files(
                [] if node.is_fenced else [node.path / DESCRIPTION_FILE_NAME], node.path / UPGRADE_DIRECTORY_NAME
            )
        _upgrade_scenario(directory / "testbed.json")
        for node in old_nodes:
            _switch_node(node)
    report(f"Upgraded {', '.join(node.path.absolute().name for node in old_nodes)}.")
    report(f"The old files are in {UPGRADE_DIRECTORY_NAME}/ of each. Delete those once the upgraded run works.")


def _list_node_paths(directory: Path) -> list[Path]:
    for candidates in ([directory], directory.glob("lab/*/"), directory.glob("*/")):
        names = DESCRIPTION_FILE_NAME, f"{UPGRADE_DIRECTORY_NAME}/{DESCRIPTION_FILE_NAME}"
        if paths := [path for path in sorted(candidates) if any((path / name).exists() for name in names)]:
            return paths
    raise UserError(
        f"{directory} holds no run; expected a lab, one of its directories, a backup or the output of `local`"
    )


def _check_completeness(directory: Path, nodes: Sequence[Node], holders: Sequence[Node]) -> None:
    count = len(holders[0].description.coordinators)
    if any(node.is_backup for node in nodes):
        if len(nodes) > 1:
            raise UserError(f"{directory} holds a backup among other directories; give each backup or lab by itself")
    elif sorted(node.coordinator_index or 0 for node in holders) != list(range(count)) or nodes[0].path == directory:
        raise UserError(
            f"DIR must hold the referees' directories and that of each of the run's {count} coordinators once, because "
            "any can have the latest entries. Copy or mount them side by side, and give their parent"
        )


def _check_lab(directory: Path, nodes: Sequence[Node], holders: Sequence[Node]) -> None:
    """Raise UserError unless holders have the latest log, and no coordinator can extend it."""
    if holders[0].is_backup:
        return
    for node in holders:
        if node.is_current:
            raise UserError(
                f"{node.path} is upgraded already; create the other coordinators with `admin replace-coordinator`"
            )
        if not node.list_logs() and any(item.list_logs() for item in nodes):
            raise UserError(
                f"{node.path} has no log; start the lab with its release until this coordinator has caught up"
            )
    if len({(node.path / AUTHORITY_FILE).read_bytes() for node in nodes}) > 1:
        raise UserError(f"{directory} holds the directories of several labs, since their {AUTHORITY_FILE} differ")
    for node in holders:
        if (path := node.path / "replaced").exists() and path.read_bytes() == (node.path / AUTHORITY_FILE).read_bytes():
            raise UserError(
                f"`admin restore` has replaced the lab of {node.path}; upgrade the restored lab instead. "
                f"If that lab has never run and never will, delete {path}"
            )
    for contact in holders[0].description.coordinators:  # The directories may be copies, whose locks prove nothing.
        with (
            contextlib.suppress(OSError),
            socket.create_connection((contact.host, contact.port), REQUEST_TIMEOUT_S) as peer,
        ):
            if peer.recv(len(MAGIC), socket.MSG_WAITALL) == MAGIC:
                raise UserError(f"a coordinator is running at {contact.host}:{contact.port}; stop the lab first")


async def _stage_store(directory: Path, nodes: Sequence[Node], holders: Sequence[Node], report: Report) -> RunState:
    sources = [path for node in nodes for path in (node.path, node.path / UPGRADE_DIRECTORY_NAME)]
    sources += sorted(directory.glob("workers/*/"))
    secret_path = holders[0].path / SECRET_FILE_NAME
    grant_key = RunSecret(secret_path.read_bytes()).grant_signer.public_key if secret_path.exists() else b""
    async with contextlib.AsyncExitStack() as stack:
        source = stack.enter_context(contextlib.closing(SourceLog([path for n in nodes for path in n.list_logs()])))
        if not source.entry_count:
            raise UserError(f"the run in {directory} has never started; create it again with `swarmpipe init`")
        report(f"Converting {source.entry_count:,} entries.")
        copies = [ObjectDirectory(node.path / STAGING_NAME / STORE_DIRECTORY_NAME) for node in holders]
        stack.push_async_callback((store := MajorityStore(list(map(LocalMember, copies)), len(copies))).close)
        archive_path = holders[0].path / STAGING_NAME / ARCHIVE_FILE_NAME
        archive = stack.enter_context(contextlib.closing(Archive(archive_path)))
        state = await write_log(store, archive, source, grant_key, report)
        report("Copying the weights and the evidence.")
        await write_weights(store, archive, state, sources, report)
        await extend_retention(store, archive, state, report)
        referee_count = len(holders[0].description.referees) + len(state.added_referees)
        if not holders[0].is_backup and (count := sum(node.role == "referee" for node in nodes)) < referee_count:
            report(
                f"warning: DIR has {count} of {referee_count} referees, so earlier steps and evidence may be omitted"
            )
        await write_evidence(store, archive, state, sources, report)
        followers = [node for node in nodes if node.role in ("coordinator", "referee") and not node.is_current]
        for node in (node for node in followers if node is not holders[0]):
            archive.copy_file(node.path / STAGING_NAME / ARCHIVE_FILE_NAME)
            sync_file(node.path / STAGING_NAME / ARCHIVE_FILE_NAME)
        for copy in copies:
            copy.set_complete(True)
    return state


def _describe_run(state: RunState) -> str:
    held_credit = sum(state.ledger.read_balance(node_id).totals.held for node_id in state.nodes)
    return f"Verified step {state.step} and the credit of {len(state.nodes):,} nodes; open audits hold {held_credit:,}."


def _switch_node(node: Node) -> None:
    if not (marker_path := node.path / STAGING_NAME / MOVED_MARKER_NAME).exists():
        _move_files(
            [path for pattern in OLD_PATTERNS for path in node.path.glob(pattern)], node.path / UPGRADE_DIRECTORY_NAME
        )
        write_durably(marker_path, [])
    for name in (STORE_DIRECTORY_NAME, *[ARCHIVE_FILE_NAME] * (not node.is_backup), DESCRIPTION_FILE_NAME):
        _move_files(list((node.path / STAGING_NAME).glob(name)), node.path)
    _remove_staging(node)


def _upgrade_scenario(path: Path) -> None:
    """Drop the run keys and the kernels that no longer exist from the manifest of `local`."""
    if path.exists() and (manifest := decode_json(path.read_bytes(), dict[str, Any]))["format_version"] == 1:
        values = replace_inexact(manifest["scenario"]["run"])
        manifest["scenario"]["run"] = {key: value for key, value in values.items() if key in RUN_KEYS}
        for profile in manifest["scenario"].get("profiles", []):
            if profile.get("kernels", "").startswith("torch"):
                profile["kernels"] = "native"
        write_durably(path, [encode_json(manifest | {"format_version": 2})])


def _move_files(paths: Sequence[Path], target_directory: Path) -> None:
    for path in paths:
        path.rename(target_directory / path.name)
    for directory in {target_directory, *(path.parent for path in paths)}:
        sync_directory(directory)


def _remove_staging(node: Node) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(node.path / STAGING_NAME)
