"""Files in the worker's directory through which `join` remembers traffic and other commands reach it."""

import contextlib
import os
import time
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from swarmpipe import START_UNIX_TIME
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import LOCK_FILE_NAME, check_format_version, lock_directory, open_shared, write_durably
from swarmpipe.volunteer.limits import get_billing_period

TRAFFIC_FORMAT_VERSION = 1
LOCK_RETRY_DELAY_S = 0.13
LAUNCHER_EXIT_TIMEOUT_S = 2.0  # after its worker has drained


class WorkerStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The launcher of an earlier release reads it too, so every field needs a default, and none may change its type."""

    state: str = "starting"  # a WorkerProgress.condition, "suspended" or "stopped"
    activity: str = "starting"  # in words, with the reason
    release: str = ""
    is_outdated: bool = False  # The lab refuses this release.
    node_id: int | None = None
    stage_index: int | None = None
    step: int = -1
    hop_count: int = 0
    open_audit_count: int = 0
    credit: dict[str, Any] | None = None  # the fields of Credit
    month_traffic_bytes: int = 0
    is_ahead_of_lab: bool = False  # This release refuses the lab's wire version.


class VolunteerFiles:
    def __init__(self, worker_directory: Path) -> None:
        self.directory = worker_directory / "volunteer"  # locked while `join` runs
        self.program = worker_directory / "program"  # the builds; locked while a launcher runs
        self.pause_request = self.directory / "pause"
        self.drain_request = self.directory / "drain"
        self.audits_closed = self.directory / "audits_closed"  # exists if the latest worker ended without open audits
        self.progress = self.directory / "progress.txt"
        self.status = self.directory / "status.json"  # a WorkerStatus
        self.caps = self.directory / "caps.json"  # overrides the options of any command; see saved_caps.py
        self.command_caps = self.directory / "command_caps.json"  # the caps that the latest command line named
        self.min_caps = self.directory / "min_caps.json"  # the lowest memory and disk caps that hold a stage
        self.finished = self.directory / "finished"  # exists once the run has ended and the credit is settled
        self.update_notice = self.directory / "updates.txt"
        self.traffic = self.directory / "traffic.json"
        self.update_traffic = self.directory / "update_traffic.json"  # The launcher writes it.
        self.settings = self.directory / "settings.json"  # the options of the latest `join`, without its invite
        self.autostart = self.directory / "autostart.json"  # the options and invite of `volunteer install`
        self.service = self.directory / "service.json"  # the name and directory of the registered login service
        self.error_log = self.directory / "errors.log"  # of `volunteer run`
        self._lock: BinaryIO | None = None

    def create_directory(self) -> None:
        self.directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory.mkdir(exist_ok=True)

    def acquire_lock(self) -> BinaryIO:
        """is_running holds the lock for an instant, so only a second failure means that a worker runs."""
        self.create_directory()
        try:
            self._lock = lock_directory(self.directory)
        except UserError:
            time.sleep(LOCK_RETRY_DELAY_S)
            self._lock = lock_directory(self.directory)
        return self._lock

    def check_stopped(self) -> None:
        """Raise UserError if a worker runs, or a launcher that is about to start one."""
        deadline = time.monotonic() + LAUNCHER_EXIT_TIMEOUT_S
        while any(_is_locked(path) for path in (self.directory, self.program) if (path / LOCK_FILE_NAME).exists()):
            if time.monotonic() > deadline:
                raise UserError(
                    f"{self.directory.parent} is in use by another process: a worker is running; "
                    "stop it first with `swarmpipe volunteer drain`"
                )
            time.sleep(LOCK_RETRY_DELAY_S)

    def measure_data(self) -> int:
        """Return the bytes that count against the disk cap. Builds do not, since an update would then stop the work."""
        return measure_directory(self.directory.parent, excluded_directory=self.program)

    def describe_start(self) -> str:
        """Return how to start the worker, while it is stopped."""
        option = f'--directory "{self.directory.parent.absolute()}"'
        if self.finished.exists():
            return ""
        if self.autostart.exists():
            return f"It starts at your next login, or now with `swarmpipe volunteer run {option}`."
        return f"Start it with `swarmpipe join INVITE {option}`."

    def check_location(self) -> None:
        """Raise UserError unless the path still names the directory that this process has locked."""
        with contextlib.suppress(FileNotFoundError):
            if self._lock is None or os.path.samestat(os.fstat(self._lock.fileno()), os.stat(self._lock.name)):
                return
        raise UserError(f"{self.directory.parent} was moved or deleted; join again with its new path as --directory")

    def request_drain(self) -> None:
        """The request has the start time of this program, for a worker that has not acquired its lock yet."""
        with contextlib.suppress(OSError):  # on a full disk, the empty file suffices for a running worker
            self.drain_request.write_text(str(START_UNIX_TIME))
        if self.is_running():
            self.drain_request.touch()

    def discard_earlier_drain(self) -> None:
        """Keep a request only if its command started after this program."""
        with contextlib.suppress(OSError, ValueError):
            if START_UNIX_TIME < float(self.drain_request.read_text()) <= time.time():
                return
        self.drain_request.unlink(missing_ok=True)

    def read_status(self) -> WorkerStatus:
        with contextlib.suppress(OSError, msgspec.DecodeError), open_shared(self.status) as file:
            return msgspec.json.decode(file.read(), type=WorkerStatus)
        return WorkerStatus()

    def describe_worker(self) -> dict[str, Any]:
        """Return the document of `volunteer status --json`."""
        is_running, status = self.is_running(), self.read_status()
        return msgspec.structs.asdict(status) | {
            "state": status.state if is_running else "stopped",
            "is_running": is_running,
            "is_paused": self.pause_request.exists(),
            "updated_unix_time": self.progress.stat().st_mtime if self.progress.exists() else None,
            "update_notice": read_optional_text(self.update_notice),
            "start_advice": "" if is_running else self.describe_start(),
            "options": read_options(self.settings) | read_options(self.caps),
        }

    def is_running(self) -> bool:
        if not self.directory.is_dir():
            raise UserError(f"no worker has run in {self.directory.parent}; give the --directory that `join` has")
        return _is_locked(self.directory)


def _is_locked(directory: Path) -> bool:
    try:
        lock_directory(directory).close()
    except UserError:
        return True
    return False


def read_optional_text(path: Path) -> str:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), open_shared(path) as file:
        return file.read().decode(errors="replace").strip()
    return ""


def read_options(path: Path) -> dict[str, Any]:
    try:
        return msgspec.json.decode(read_optional_text(path) or "{}", type=dict[str, Any])
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged ({error}); delete it") from error


def write_despite_full_disk(path: Path, text: bytes, replace_file: Callable[[Path, list[bytes]], None]) -> None:
    """Replace path, or on a full disk overwrite it in the blocks that it has. Its readers ignore trailing spaces."""
    try:
        replace_file(path, [text])
    except OSError:
        with path.open("r+b") as file:
            file.write(b" " * (len(text) - file.seek(0, os.SEEK_END)))
            file.flush()  # If the file cannot grow, its old content is still intact.
            size = file.tell()
            file.seek(0)
            file.write(text.ljust(size))


class _TrafficRecord(msgspec.Struct):
    format_version: int = TRAFFIC_FORMAT_VERSION
    byte_counts: dict[str, int] = {}  # by local date; up to 0.4.0, by the month in which the billing period starts


class TrafficMeter:
    """Bytes sent and received in each billing period, across restarts."""

    def __init__(self, path: Path, billing_day: int = 1) -> None:
        self._path = path
        self._billing_day = billing_day
        try:
            text = read_optional_text(path) if path.exists() else "{}"
            self._record = msgspec.json.decode(text, type=_TrafficRecord)
        except msgspec.DecodeError as error:
            raise UserError(f"{path} is damaged ({error}); delete it to count this month's traffic from 0") from error
        check_format_version(path, self._record.format_version, TRAFFIC_FORMAT_VERSION)

    def get_byte_count(self, time: datetime) -> int:
        start, end = get_billing_period(time, self._billing_day)
        keys = [f"{start:%Y-%m}", *(str(start + timedelta(index)) for index in range((end - start).days))]
        return sum(self._record.byte_counts.get(key, 0) for key in keys)

    def add_bytes(self, time: datetime, byte_count: int) -> None:
        key = str(time.date())
        self._record.byte_counts[key] = self._record.byte_counts.get(key, 0) + byte_count

    def save(self) -> None:
        with contextlib.suppress(OSError):  # The count stays in memory until a later call succeeds.
            write_despite_full_disk(self._path, msgspec.json.encode(self._record), write_durably)


def measure_directory(directory: Path, excluded_directory: Path | None = None) -> int:
    """Return the size of the files under directory, which may be deleted meanwhile."""
    byte_count = 0
    for parent, directory_names, names in os.walk(directory):
        directory_names[:] = [name for name in directory_names if Path(parent, name) != excluded_directory]
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += os.stat(os.path.join(parent, name)).st_size
    return byte_count
