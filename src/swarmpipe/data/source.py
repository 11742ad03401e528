"""Hash-checked access to the files of a dataset in a directory or on an HTTP server."""

import contextlib
import functools
import http.client
import mmap
import os
import tempfile
import urllib.request
from pathlib import Path

from swarmpipe.data.manifest import compute_digest
from swarmpipe.runtime.errors import UserError

HTTP_TIMEOUT_S = 30.0
MAX_MAPPED_FILES = 192
MAX_CACHED_FILES = 512  # eight shuffle windows; a coordinator's cache shares its disk with the log
MAX_FILE_BYTES = 256 << 20  # a manifest of 2.5M shards; a shard has at most 64 MiB


class DatasetSource:
    """Reads files by their path relative to location. The latest downloads are kept in cache_directory."""

    def __init__(self, location: str, cache_directory: Path | None) -> None:
        self.location = location
        self._is_remote = location.startswith(("http://", "https://"))
        self._verified_paths: dict[str, Path] = {}
        self._map_file = functools.lru_cache(MAX_MAPPED_FILES)(self._open_mapping)
        if self._is_remote and cache_directory is None:
            self._temporary_directory = tempfile.TemporaryDirectory(prefix="swarmpipe-shards-")
            cache_directory = Path(self._temporary_directory.name)
        self._directory = cache_directory if self._is_remote and cache_directory else Path(location).absolute()

    def read_file(self, name: str, expected_digest: str | None = None) -> bytes:
        try:
            with (
                urllib.request.urlopen(f"{self.location.rstrip('/')}/{name}", timeout=HTTP_TIMEOUT_S)
                if self._is_remote
                else (self._directory / name).open("rb")
            ) as stream:
                content: bytes = stream.read(MAX_FILE_BYTES + 1)
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise UserError(f"cannot read {name} of dataset {self.location}: {error}") from error
        if len(content) > MAX_FILE_BYTES:
            raise UserError(f"{name} of dataset {self.location} exceeds {MAX_FILE_BYTES} bytes")
        if expected_digest is not None and compute_digest(content) != expected_digest:
            raise UserError(f"{name} of dataset {self.location} is corrupt: its digest differs from the manifest's")
        return content

    def read_range(self, name: str, expected_digest: str, offset: int, byte_count: int) -> bytes:
        """Read part of a file. The first call for each name verifies the whole file, and downloads it if needed.

        Files are mapped, because a system call for each sample makes a reading thread contend for the GIL.
        """
        try:
            content = self._map_file(name, expected_digest)[offset : offset + byte_count]
        except (OSError, ValueError) as error:
            self._verified_paths.pop(name, None)
            raise UserError(f"cannot read {name} of dataset {self.location}: {error}") from error
        if len(content) != byte_count:
            raise UserError(f"{name} of dataset {self.location} has fewer than {offset + byte_count} bytes")
        return content

    def _open_mapping(self, name: str, expected_digest: str) -> mmap.mmap:
        if name not in self._verified_paths or not self._verified_paths[name].exists():
            self._verified_paths[name] = self._fetch_file(name, expected_digest)
        with self._verified_paths[name].open("rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def _fetch_file(self, name: str, expected_digest: str) -> Path:
        path = self._directory / name
        if not self._is_remote:
            self.read_file(name, expected_digest)
        elif not path.is_file() or compute_digest(path.read_bytes()) != expected_digest:
            content = self.read_file(name, expected_digest)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
            self._trim_cache(path)
        return path

    def _trim_cache(self, new_path: Path) -> None:
        """Delete the oldest downloads beside new_path. Those that are mapped stay readable."""
        with contextlib.suppress(OSError):  # another dataset of the mix may be trimming them too
            paths = sorted(set(new_path.parent.glob(f"*{new_path.suffix}")) - {new_path}, key=os.path.getmtime)
            for path in paths[: max(0, len(paths) + 1 - MAX_CACHED_FILES)]:
                path.unlink()
