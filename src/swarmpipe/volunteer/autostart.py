"""Starts a worker at login, with each system's mechanism that needs no administrator rights."""

import contextlib
import hashlib
import json
import os
import plistlib
import re
import subprocess
import sys
from abc import ABC, abstractmethod
from pathlib import Path

from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably
from swarmpipe.volunteer.state_files import VolunteerFiles, read_optional_text, read_options

DEFAULT_SERVICE_NAME = "swarmpipe-worker"
RESTART_DELAY_S = 300
LAUNCHD_EXIT_TIMEOUT_S = 3600  # from SIGTERM to SIGKILL; a drain of 20b takes up to 6 steps of several minutes
WINDOWS_RUN_KEY = r"Software\Microsoft\Windows\CurrentVersion\Run"
MAX_WINDOWS_COMMAND_LENGTH = 260


class Service(ABC):
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        is_default = self.directory == _get_default_directory().resolve()
        self.name = DEFAULT_SERVICE_NAME if is_default else _get_hashed_name(self.directory)
        # Neither imports from the working directory. A build is isolated, and `pip install` may need the user site.
        self.arguments = [
            "-I" if sys.flags.isolated else "-P",
            "-m",
            "swarmpipe",
            "volunteer",
            "run",
            "--directory",
            str(self.directory),
        ]

    @abstractmethod
    def install(self) -> str:
        """Register the worker and start it. Return where it is registered."""

    @abstractmethod
    def uninstall(self) -> None:
        """Remove the registration. A running worker continues."""

    @abstractmethod
    def read_registration(self) -> str:
        """Return a text that contains the registered command, or ""."""

    def check_command(self) -> None:  # noqa: B027
        """Raise UserError if this system cannot register the command."""

    def starts_build(self, version: str) -> bool:
        return bool(re.search(rf"builds[/\\]{re.escape(version)}[/\\]", self.read_registration()))


class SystemdService(Service):
    def install(self) -> str:
        # systemd refuses quotes and backslashes in the path of an executable, but accepts them in arguments.
        arguments = ("/bin/sh", "-c", 'exec "$@"', "sh", sys.executable, *self.arguments)
        words = (json.dumps(word, ensure_ascii=False) for word in arguments)
        command = " ".join(words).replace("%", "%%").replace("$", "$$")
        unit = (
            "[Unit]\nDescription=swarmpipe volunteer\n\n"
            f"[Service]\nExecStart={command}\nRestart=on-failure\nRestartSec={RESTART_DELAY_S}\n"
            "TimeoutStopSec=infinity\n"  # SIGTERM starts a drain, which has its own timeout of several steps.
            "CPUWeight=10\n\n"  # Niceness has no effect between cgroups.
            "[Install]\nWantedBy=default.target\n"
        )
        _write_registration(self._get_path(), unit.encode())
        _run_program("systemctl", "--user", "daemon-reload")
        _run_program("systemctl", "--user", "enable", "--now", self.name)
        return str(self._get_path())

    def uninstall(self) -> None:
        if self._get_path().exists():
            with contextlib.suppress(UserError):  # Without its unit file, the service cannot start anyway.
                _run_program("systemctl", "--user", "disable", self.name)
            self._get_path().unlink()

    def read_registration(self) -> str:
        return read_optional_text(self._get_path())

    def _get_path(self) -> Path:
        return Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config", f"systemd/user/{self.name}.service")


class LaunchdService(Service):
    def install(self) -> str:
        agent = {
            "Label": self.name,
            "ProgramArguments": [sys.executable, *self.arguments],
            "RunAtLoad": True,
            "KeepAlive": {"SuccessfulExit": False},
            "ThrottleInterval": RESTART_DELAY_S,
            "ExitTimeOut": LAUNCHD_EXIT_TIMEOUT_S,
            "ProcessType": "Interactive",  # launchd throttles every other type; the worker lowers its own priority.
        }
        _write_registration(self._get_path(), plistlib.dumps(agent))
        subprocess.run(["launchctl", "remove", self.name], capture_output=True)  # an earlier version, if it is loaded
        _run_program("launchctl", "load", "-w", str(self._get_path()))
        return str(self._get_path())

    def uninstall(self) -> None:
        self._get_path().unlink(missing_ok=True)

    def read_registration(self) -> str:
        return read_optional_text(self._get_path())

    def _get_path(self) -> Path:
        return Path.home() / f"Library/LaunchAgents/{self.name}.plist"


if sys.platform == "win32":
    import winreg

    class WindowsService(Service):
        def _get_command(self) -> list[str]:
            return [str(Path(sys.executable).with_name("pythonw.exe")), *self.arguments]  # opens no console

        def check_command(self) -> None:
            if len(command_line := subprocess.list2cmdline(self._get_command())) > MAX_WINDOWS_COMMAND_LENGTH:
                raise UserError(f"{command_line} exceeds {MAX_WINDOWS_COMMAND_LENGTH} characters; shorten --directory")

        def install(self) -> str:
            command_line = subprocess.list2cmdline(command := self._get_command())
            with winreg.CreateKey(winreg.HKEY_CURRENT_USER, WINDOWS_RUN_KEY) as key:
                winreg.SetValueEx(key, self.name, 0, winreg.REG_SZ, command_line)
            streams = subprocess.DEVNULL
            subprocess.Popen(
                command, stdin=streams, stdout=streams, stderr=streams, creationflags=subprocess.DETACHED_PROCESS
            )
            return rf"HKEY_CURRENT_USER\{WINDOWS_RUN_KEY}\{self.name}"

        def uninstall(self) -> None:
            with (
                winreg.CreateKey(winreg.HKEY_CURRENT_USER, WINDOWS_RUN_KEY) as key,
                contextlib.suppress(FileNotFoundError),
            ):
                winreg.DeleteValue(key, self.name)

        def read_registration(self) -> str:
            with (
                contextlib.suppress(FileNotFoundError),
                winreg.OpenKey(winreg.HKEY_CURRENT_USER, WINDOWS_RUN_KEY) as key,
            ):
                return str(winreg.QueryValueEx(key, self.name)[0])
            return ""


def create_service(directory: Path) -> Service:
    if sys.platform == "win32":
        return WindowsService(directory)
    return LaunchdService(directory) if sys.platform == "darwin" else SystemdService(directory)


def record_service(directory: Path) -> None:
    """A service's name follows from its directory, so only this record finds it after a move."""
    service = create_service(directory)
    record = {"name": service.name, "directory": str(service.directory)}
    write_durably(VolunteerFiles(directory).service, [json.dumps(record).encode()])


def uninstall_former_service(directory: Path) -> None:
    """Remove the service of the path from which directory has moved, unless another installation has that path."""
    with contextlib.suppress(UserError, KeyError, TypeError):  # The record is damaged or absent.
        record = read_options(VolunteerFiles(directory).service)
        name, paths = record["name"], [Path(record["directory"])]
        if name == DEFAULT_SERVICE_NAME:  # Every home has this name, and the record may come from another one.
            paths.append(_get_default_directory())
        elif name != _get_hashed_name(paths[0]):
            return
        service = create_service(directory)
        other_paths = {path.resolve() for path in paths} - {service.directory}
        if name != service.name and not any(os.path.exists(VolunteerFiles(path).autostart) for path in other_paths):
            service.name = name
            service.uninstall()


def _get_default_directory() -> Path:
    return Path.home() / ".swarmpipe"


def _get_hashed_name(directory: Path) -> str:
    return f"{DEFAULT_SERVICE_NAME}-{hashlib.sha256(os.fsencode(directory)).hexdigest()[:8]}"


def _write_registration(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_durably(path, [content])


def _run_program(*command: str) -> None:
    try:
        result = subprocess.run(command, capture_output=True, text=True)
    except FileNotFoundError:
        raise UserError(f"this system has no {command[0]}; start `swarmpipe volunteer run` by other means") from None
    if result.returncode:
        raise UserError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")
