"""The builds in a worker's directory: how one is verified, unpacked and tested, and which one is current."""

import hashlib
import os
import platform
import subprocess
import sys
import tarfile
import tempfile
from collections import Counter
from dataclasses import dataclass
from datetime import date
from importlib.metadata import version as get_package_version
from pathlib import Path

import msgspec
from tuf.api.exceptions import DownloadError, RepositoryError
from tuf.api.metadata import Metadata, Root, TargetFile, Targets
from tuf.ngclient import Updater

from swarmpipe.protocol.releases import TERMS_FIELD, URL_FIELD, ReleaseTerms, get_build_name, parse_version
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import create_directory, delete_directory, sync_directory, sync_file, write_durably
from swarmpipe.volunteer.state_files import read_optional_text

MAX_DAILY_DOWNLOAD_COUNT = 4
SELF_TEST_TIMEOUT_S = 600.0
INSTALLED_FILE_NAME = "installed"  # The installer's build has it. The login service starts that one, so it stays.
HIDDEN_WINDOW_FLAGS = getattr(subprocess, "CREATE_NO_WINDOW", 0)


@dataclass(frozen=True)
class Build:
    version: str
    python: Path

    def get_command(self, *arguments: str | Path) -> list[str]:
        return [str(self.python), "-I", "-m", "swarmpipe", *map(str, arguments)]

    def is_newer(self, other: "Build") -> bool:
        return parse_version(self.version) > parse_version(other.version)


def get_own_build() -> Build:
    return Build(get_package_version("swarmpipe"), Path(sys.executable))


def get_platform() -> str:
    """The installers and scripts/create_build.py derive the same name."""
    return f"{platform.system()}-{platform.machine()}".lower()


def read_root(path: Path) -> tuple[bytes, str]:
    """Return the root metadata that the volunteer trusts, and the URL of its releases."""
    try:
        data = path.read_bytes()
        return data, str(Metadata[Root].from_bytes(data).signed.unrecognized_fields[URL_FIELD])
    except (OSError, RepositoryError, KeyError) as error:
        raise UserError(f"--auto-update {path} is not the root.json of a run's releases: {error!r}") from error


class BuildDirectory:
    def __init__(self, worker_directory: Path, root_path: Path) -> None:
        self.path = worker_directory.absolute() / "program"
        self._root, self._url = read_root(root_path)
        self._platform = get_platform()
        self._tested_version = ""
        self._download_counts: Counter[tuple[str, date]] = Counter()  # by hash and day

    def get_build(self, version: str) -> Build:
        name = Path(sys.executable).name if sys.platform == "win32" else "bin/python3"  # pythonw.exe has no console
        return Build(version, self._get_prefix(version) / name)

    def get_current(self) -> Build:
        """Return the newest build that has worked here, which may be the running program."""
        own, current = get_own_build(), self.get_build(read_optional_text(self.path / "current"))
        return current if current.is_newer(own) and current.python.exists() else own

    def confirm_build(self, build: Build, previous: Build) -> None:
        """Make build the current one, and delete the older ones that nothing starts."""
        write_durably(self.path / "current", [build.version.encode()])
        for prefix in (self.path / "builds").iterdir():
            is_kept = (
                prefix.name in (previous.version, get_own_build().version) or (prefix / INSTALLED_FILE_NAME).exists()
            )
            if not is_kept and prefix.name[0].isdigit() and build.is_newer(self.get_build(prefix.name)):
                delete_directory(prefix)

    def stage_release(self, running: Build) -> ReleaseTerms | None:
        """Return the latest release, unpacked and tested, if it is newer than running. Raises UserError."""
        # The cache makes TUF refuse metadata that is older than its own. A new install may trust another key.
        cache = self.path / "metadata" / hashlib.sha256(self._root).hexdigest()[:16]
        try:
            create_directory(cache)
            updater = Updater(str(cache), self._url, target_base_url=self._url, bootstrap=self._root)
            updater.refresh()
            targets = Metadata[Targets].from_file(str(cache / "targets.json")).signed
            terms = msgspec.convert(targets.unrecognized_fields.get(TERMS_FIELD), ReleaseTerms)
            if terms.url != self._url:
                raise UserError(f"refused a release of another run, which is signed for {terms.url}")
            if not (build := self.get_build(terms.version)).is_newer(running):
                return None
            if (target := updater.get_targetinfo(get_build_name(terms.version, self._platform))) is None:
                raise UserError(f"release {terms.version} has no build for {self._platform}")
            if not build.python.exists():
                self._count_download(target)
                self._unpack_build(updater, target, self._get_prefix(terms.version))
        except (RepositoryError, msgspec.ValidationError, tarfile.TarError) as error:
            raise UserError(f"refused the release at {self._url}: {error}") from error
        except (DownloadError, OSError) as error:
            reason = str(error) or error.__cause__  # SlowRetrievalError, also for a refused connection, has no text.
            raise UserError(f"cannot get the release from {self._url}: {reason}") from error
        if self._tested_version != build.version:
            self._test_build(build)
            self._tested_version = build.version
        return terms

    def _count_download(self, target: TargetFile) -> None:
        """A server that keeps sending a damaged build must not spend the volunteer's traffic at every check."""
        key = target.hashes["sha256"], date.today()
        self._download_counts[key] += 1
        if self._download_counts[key] > MAX_DAILY_DOWNLOAD_COUNT:
            raise UserError(f"{MAX_DAILY_DOWNLOAD_COUNT} downloads of {target.path} have failed; the next is tomorrow")

    def _get_prefix(self, version: str) -> Path:
        return self.path / "builds" / version

    def _unpack_build(self, updater: Updater, target: TargetFile, prefix: Path) -> None:
        """prefix appears only once all of its files are durable."""
        create_directory(prefix.parent)
        for leftover in prefix.parent.glob("staging-*"):
            delete_directory(leftover)
        with tempfile.TemporaryDirectory(prefix="staging-", dir=prefix.parent) as staging:
            with tarfile.open(updater.download_target(target, os.path.join(staging, "archive"))) as archive:
                archive.extractall(unpacked := Path(staging, "build"), filter="data")
            for path in unpacked.rglob("*"):
                if path.is_file() and not path.is_symlink():
                    sync_file(path)
            delete_directory(prefix)
            unpacked.rename(prefix)
            sync_directory(prefix.parent)

    def _test_build(self, build: Build) -> None:
        command, failure = build.get_command("volunteer", "self-test", "--directory", self.path.parent), ""
        try:
            result = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=SELF_TEST_TIMEOUT_S,
                creationflags=HIDDEN_WINDOW_FLAGS,
            )
            if result.returncode or result.stdout.strip() != build.version:
                failure = result.stderr.strip().rpartition("\n")[2] or f"{result.returncode=}, {result.stdout=}"
        except (OSError, subprocess.TimeoutExpired) as error:
            failure = str(error)
        if failure:
            raise UserError(f"release {build.version} failed its self-test: {failure}")
