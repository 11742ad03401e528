"""Resolves the RUN argument of a command: a directory that holds a run's state, or a live run."""

import sys
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec

from swarmpipe.operations.client import LOG_CACHE_FILE_NAME, AdminClient, LiveRun, update_log_cache
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode_json
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog.lab_directories import (
    ARCHIVE_FILE_NAME,
    DESCRIPTION_FILE_NAME,
    LabDirectory,
    RunDescription,
    parse_address,
)
from swarmpipe.runlog.messages import CountEntries
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.transport.certificates import Credentials


@dataclass(frozen=True)
class RunLocation:
    name: str
    live: LiveRun | None
    archive_paths: list[Path]
    node_directories: list[Path]  # those that may hold checkpoints

    def require_live(self) -> LiveRun:
        if self.live is None:
            raise UserError(f"{self.name} is not a live run; give its lab or admin directory, or its address")
        return self.live

    def load_description(self) -> RunDescription:
        path = (self.live.admin.path if self.live else self.archive_paths[0].parent) / DESCRIPTION_FILE_NAME
        try:
            return decode_json(path.read_bytes(), RunDescription)
        except msgspec.DecodeError as error:
            raise UserError(f"{path} is damaged: {error}") from error

    def open_archive(self) -> Archive:
        """Return the log of the live run, or the longest one on disk if no coordinator answers. It never grows."""
        if self.live is not None:
            try:
                return self.live.execute(self._copy_live_log)
            except UnavailableError:
                if not self.archive_paths:
                    raise
                notice = f"no coordinator answered; reading the log in {self.name}, which may lack later steps"
                print(f"swarmpipe: {notice}", file=sys.stderr)
        elif self._is_follower_directory():
            print(f"swarmpipe: {self.name} is one node's copy of the log, and may lack later steps", file=sys.stderr)
        return self.open_stored_archive()

    def open_stored_archive(self) -> Archive:
        if not self.archive_paths:
            raise UserError(f"{self.name} holds no coordinator's log")
        positions = {path: _read_position(path) for path in self.archive_paths}
        archive = Archive.open_pinned(max(positions, key=lambda path: positions[path].entry_count))
        for path, position in positions.items():
            if not archive.contains_position(position):
                archive.close()
                raise DivergedLogError(
                    f"{archive.path} and {path} hold different histories; give the directory of the valid one as RUN"
                )
        return archive

    def _is_follower_directory(self) -> bool:
        """Return whether this directory is a referee's, a supervisor host's, or one of several coordinators'."""
        if not Credentials.is_stored(Path(self.name)):
            return False
        lab = LabDirectory.open(Path(self.name))
        return lab.role in ("referee", "supervisor") or len(lab.description.coordinators) > 1

    async def _copy_live_log(self, client: AdminClient) -> Archive:
        await client.query(CountEntries(), int)
        path = self.require_live().admin.path / LOG_CACHE_FILE_NAME
        await update_log_cache(client, path)
        return Archive.open_pinned(path)


def locate_run(run: str, admin_directory: Path = Path("lab/admin")) -> RunLocation:
    """run is the output of `local`, `init` or `admin backup`, one node's directory, or a coordinator's address."""
    path = Path(run)
    if not path.is_dir():
        if ":" not in run:
            raise UserError(f"RUN={run!r} is neither a directory nor the HOST:PORT of a coordinator")
        return RunLocation(run, _locate_address(run, admin_directory), [], [])
    lab_directory = path / "lab" if (path / "lab").is_dir() else path
    is_single_node = (path / DESCRIPTION_FILE_NAME).exists()
    lab_nodes = [path] if is_single_node else sorted(lab_directory.glob("*/"))
    archive_paths = [node / ARCHIVE_FILE_NAME for node in lab_nodes if (node / ARCHIVE_FILE_NAME).exists()]
    admin_directory = path if is_single_node else lab_directory / "admin"
    is_finished = (path / "report.json").exists()
    live = None
    if admin_directory.is_dir() and not is_finished and not (is_single_node and archive_paths):
        admin = LabDirectory.open(admin_directory, "admin")
        live = LiveRun(admin, admin.description.coordinators)
    elif not archive_paths:
        raise UserError(f"{run} holds no run; expected the output directory of `swarmpipe local` or `swarmpipe init`")
    return RunLocation(run, live, archive_paths, lab_nodes + sorted(path.glob("workers/*/")))


def open_archive(run: str) -> Archive:
    return locate_run(run).open_archive()


def _locate_address(address: str, admin_directory: Path) -> LiveRun:
    host, port = parse_address(address)
    if not admin_directory.is_dir():
        raise UserError(
            f"a live run needs its admin credentials, and {admin_directory} is absent; set --admin-directory"
        )
    admin = LabDirectory.open(admin_directory, "admin")
    contacts = admin.description.coordinators
    if matches := [contact for contact in contacts if (contact.host, contact.port) == (host, port)]:
        return LiveRun(admin, matches + [contact for contact in contacts if contact not in matches])
    # An alias or a tunnel: any coordinator of the run may answer there.
    return LiveRun(admin, [Contact(contact.node_id, host, port) for contact in contacts])


def _read_position(archive_path: Path) -> LogPosition:
    with closing(Archive(archive_path, read_only=True)) as archive:
        return archive.read_position()
