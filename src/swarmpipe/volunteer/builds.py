"""The builds in a worker's directory: how one is verified, unpacked and tested, and which one is current."""

import contextlib
import hashlib
import os
import platform
import subprocess
import sys
import tarfile
import tempfile
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date
from importlib.metadata import version as get_package_version
from pathlib import Path

import msgspec
from tuf.api.exceptions import DownloadError, RepositoryError
from tuf.api.metadata import Metadata, Root, TargetFile, Targets
from tuf.ngclient import Updater

from swarmpipe.protocol.releases import (
    COMMAND_SCRIPT,
    TERMS_FIELD,
    URL_FIELD,
    ReleaseTerms,
    get_build_name,
    parse_version,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import create_directory, delete_directory, sync_directory, sync_file, write_durably
from swarmpipe.volunteer.autostart import create_service, record_service, uninstall_former_service
from swarmpipe.volunteer.release_fetcher import ReleaseFetcher
from swarmpipe.volunteer.state_files import VolunteerFiles, read_optional_text

MAX_DAILY_DOWNLOAD_COUNT = 4
SELF_TEST_TIMEOUT_S = 600.0
MANIFEST_FILE_NAME = "manifest.json"  # a _Manifest, in each build that stage_release has unpacked
INSTALLED_FILE_NAME = "installed"  # in the build that has registered the login service
HIDDEN_WINDOW_FLAGS = getattr(subprocess, "CREATE_NO_WINDOW", 0)


@dataclass(frozen=True)
class Build:
    version: str
    python: Path
    digest: str = ""  # the signed SHA-256 of its archive, if this process has verified it

    def get_command(self, *arguments: str | Path) -> list[str]:
        return [str(self.python), "-I", "-m", "swarmpipe", *map(str, arguments)]

    def is_newer(self, other: "Build") -> bool:
        return parse_version(self.version) > parse_version(other.version)


class _Manifest(msgspec.Struct):
    archive_digest: str
    file_digests: dict[str, str]  # by relative path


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


def update_command(worker_directory: Path) -> None:
    """Replace the command that the installer of an earlier release has written."""
    path = VolunteerFiles(worker_directory).program / "swarmpipe"
    with contextlib.suppress(OSError):  # There is none, or the disk is full.
        if path.read_bytes() != COMMAND_SCRIPT.encode():
            write_durably(new_path := path.with_suffix(".new"), [COMMAND_SCRIPT.encode()])
            new_path.chmod(path.stat().st_mode)
            new_path.replace(path)


def install_service(worker_directory: Path) -> str:
    """Return where the service is registered. Its build gets a mark, since a move can hide the registration."""
    builds_path = VolunteerFiles(worker_directory).program / "builds"
    if (prefix := builds_path / get_own_build().version).is_dir():
        write_durably(prefix / INSTALLED_FILE_NAME, [])
    uninstall_former_service(worker_directory)
    record_service(worker_directory)
    location = create_service(worker_directory).install()
    for path in builds_path.glob(f"*/{INSTALLED_FILE_NAME}"):
        if path.parent != prefix:
            path.unlink(missing_ok=True)
    return location


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _is_unpacked(prefix: Path, digest: str) -> bool:
    """Return whether prefix has all files of the archive with this digest, unchanged."""
    try:
        manifest = msgspec.json.decode((prefix / MANIFEST_FILE_NAME).read_bytes(), type=_Manifest)
        return manifest.archive_digest == digest and all(
            _hash_file(prefix / name) == file_digest for name, file_digest in manifest.file_digests.items()
        )
    except (OSError, ValueError, msgspec.DecodeError):
        return False


class BuildDirectory:
    def __init__(self, worker_directory: Path, root_path: Path) -> None:
        files = VolunteerFiles(worker_directory.absolute())
        self.path = files.program
        self.signed_digest: str | None = None  # of this platform's build in the latest verified release; "" if none
        self._fetcher = ReleaseFetcher(files)
        self._root, self._url = read_root(root_path)
        self._platform = get_platform()
        self._tested_digest = ""
        self._download_counts: Counter[tuple[str, date]] = Counter()  # by hash and day

    def get_build(self, version: str, digest: str = "") -> Build:
        name = Path(sys.executable).name if sys.platform == "win32" else "bin/python3"  # pythonw.exe has no console
        return Build(version, self._get_prefix(version) / name, digest)

    def get_current(self) -> Build:
        """Return the newest build that has worked here, which may be the running program."""
        own, current = get_own_build(), self.get_build(read_optional_text(self.path / "current"))
        return current if current.is_newer(own) and current.python.exists() else own

    def confirm_build(self, build: Build, previous: Build) -> None:
        """Make build the current one, and delete the older ones that nothing starts."""
        write_durably(self.path / "current", [build.version.encode()])
        self._delete_builds(lambda other: build.is_newer(other) and other.version != previous.version)

    def discard_verification(self) -> None:
        """Make the next stage_release verify and test its build again."""
        self._tested_digest = ""

    def stage_release(self, running: Build) -> ReleaseTerms | None:
        """Return the latest release, unpacked and tested, if it is newer than running. Raises UserError."""
        # The cache makes TUF refuse metadata that is older than its own. A new install may trust another key.
        cache = self.path / "metadata" / hashlib.sha256(self._root).hexdigest()[:16]
        try:
            create_directory(cache)
            updater = Updater(
                str(cache), self._url, target_base_url=self._url, fetcher=self._fetcher, bootstrap=self._root
            )
            updater.refresh()
            targets = Metadata[Targets].from_file(str(cache / "targets.json")).signed
            terms = msgspec.convert(targets.unrecognized_fields.get(TERMS_FIELD), ReleaseTerms)
            if terms.url != self._url:
                raise UserError(f"refused a release of another run, which is signed for {terms.url}")
            target = updater.get_targetinfo(get_build_name(terms.version, self._platform))
            self.signed_digest = digest = target.hashes["sha256"] if target else ""
            current, needed_versions = self.get_current(), (running.version, terms.version)
            self._delete_builds(lambda other: other.is_newer(current) and other.version not in needed_versions)
            if not (build := self.get_build(terms.version)).is_newer(running):
                return None
            if target is None:
                raise UserError(f"release {terms.version} has no build for {self._platform}")
            if self._tested_digest != digest:
                self._tested_digest = ""
                if not _is_unpacked(prefix := self._get_prefix(terms.version), digest):
                    self._fetcher.check_traffic(target.length)
                    self._count_download(target)
                    self._unpack_build(updater, target, prefix)
                self._test_build(build)
                self._tested_digest = digest
        except (RepositoryError, msgspec.ValidationError, tarfile.TarError) as error:
            raise UserError(f"refused the release at {self._url}: {error}") from error
        except (DownloadError, OSError) as error:
            raise UserError(f"cannot get the release from {self._url}: {error}") from error
        return terms

    def _delete_builds(self, is_obsolete: Callable[[Build], bool]) -> None:
        """The builds of this process and of the login service stay."""
        service = create_service(self.path.parent)
        for prefix in self.path.glob("builds/[0-9]*"):
            is_needed = prefix.name == get_own_build().version or service.starts_build(prefix.name)
            is_needed |= (prefix / INSTALLED_FILE_NAME).exists()
            if not is_needed and is_obsolete(self.get_build(prefix.name)):
                self.discard_verification()
                delete_directory(prefix)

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
            manifest = _Manifest(target.hashes["sha256"], {})
            for path in unpacked.rglob("*"):
                if path.is_file():
                    manifest.file_digests[path.relative_to(unpacked).as_posix()] = _hash_file(path)
                    sync_file(path)
            write_durably(unpacked / MANIFEST_FILE_NAME, [msgspec.json.encode(manifest)])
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
