"""Hash-checked access to the files of a dataset in a directory or on an HTTP server."""

import contextlib
import copy
import http.client
import os
import shutil
import tempfile
import threading
import time
import zlib
from array import array
from collections import OrderedDict
from pathlib import Path
from typing import NamedTuple

from swarmpipe.data.http_client import open_url
from swarmpipe.data.locations import create_request, is_url, redact_location
from swarmpipe.data.manifest import Versioned, compute_digest, decode_manifest
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_atomically

MAX_CORRUPT_RETRY_DELAY_S = 60.0
MAX_OPEN_FILES = 192
MAX_CACHED_FILES = 512  # eight shuffle windows; a coordinator's cache shares its disk with the log
MAX_CACHE_FRACTION = 0.8  # of the space that is free or cached; the rest is reserved for the log
MAX_FILE_BYTES = 256 << 20  # a manifest of 2.5M shards; a shard has at most 64 MiB
BLOCK_BYTES = 4096  # zlib keeps the GIL for a checksum of this size


class _CorruptFileError(UserError):
    """The file could be opened, but its content is incomplete or has another digest."""


class _Corruption(NamedTuple):
    error: Exception
    first_time: float
    retry_time: float


class _VerifiedFile:
    """An open file with the checksums of its verified content. Another process may truncate or rewrite it."""

    def __init__(self, path: Path, content: bytes) -> None:
        view = memoryview(content)
        self._size = len(content)
        self._checksums = array("L", (zlib.crc32(view[i : i + BLOCK_BYTES]) for i in range(0, self._size, BLOCK_BYTES)))
        self._file = path.open("rb", buffering=0)

    def close(self) -> None:
        self._file.close()

    def read_range(self, offset: int, byte_count: int) -> bytes:
        start, stop = offset - offset % BLOCK_BYTES, offset + byte_count
        if stop > self._size:
            raise OSError(f"it has fewer than {stop} bytes")
        blocks = os.pread(self._file.fileno(), -(-(stop - start) // BLOCK_BYTES) * BLOCK_BYTES, start)
        for position in range(0, stop - start, BLOCK_BYTES):
            checksum = zlib.crc32(blocks[position : position + BLOCK_BYTES])
            if checksum != self._checksums[(start + position) // BLOCK_BYTES]:
                raise OSError("it has changed since its digest was verified")
        return blocks[offset - start : stop - start]


class DatasetSource:
    """Reads files by their path relative to location. The latest downloads are kept in cache_directory."""

    def __init__(self, location: str, cache_directory: Path | None) -> None:
        self.location = redact_location(location)
        self._private_location = location
        self._is_remote = is_url(location)
        self._files: OrderedDict[str, _VerifiedFile] = OrderedDict()  # the most recently read is last
        self._corruptions: dict[str, _Corruption] = {}  # by file name
        self._lock = threading.Lock()
        if self._is_remote and cache_directory is None:
            self._temporary_directory = tempfile.TemporaryDirectory(prefix="swarmpipe-shards-")
            cache_directory = Path(self._temporary_directory.name)
        self._directory = cache_directory if self._is_remote and cache_directory else Path(location).absolute()

    def read_file(self, name: str, expected_digest: str | None = None) -> bytes:
        error_type = UserError
        try:
            with (
                open_url(create_request(self._private_location, name))
                if self._is_remote
                else (self._directory / name).open("rb")
            ) as stream:
                error_type = _CorruptFileError
                content: bytes = stream.read(MAX_FILE_BYTES + 1)
                if len(content) > MAX_FILE_BYTES:
                    raise UserError(f"{name} of dataset {self.location} exceeds {MAX_FILE_BYTES} bytes")
                content += stream.read()  # Only a read without a size raises for a body below its Content-Length.
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise error_type(f"cannot read {name} of dataset {self.location}: {error}") from error
        if expected_digest is not None and compute_digest(content) != expected_digest:
            raise _CorruptFileError(
                f"{name} of dataset {self.location} is corrupt: its digest differs from the manifest's"
            )
        return content

    def read_manifest(self, name: str, expected_digest: str | None = None) -> bytes:
        """Read a manifest. While a server fails, return the copy that was last read from it."""
        if not self._is_remote:
            return self.read_file(name, expected_digest)
        path = self._directory / f"{compute_digest(f'{self._private_location}/{name}'.encode())}.json"
        try:
            content = self.read_file(name, expected_digest)
            decode_manifest(content, Versioned, self.location)  # An error page can have status 200.
        except UserError:
            with contextlib.suppress(OSError):
                if expected_digest in (None, compute_digest(content := path.read_bytes())):
                    return content
            raise
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            write_atomically(path, [content])
        return content

    def read_range(self, name: str, expected_digest: str, offset: int, byte_count: int) -> bytes:
        """Read part of a file, from any thread. A new or changed file is verified whole, and downloaded if needed."""
        with self._lock:
            if file := self._files.get(name):
                self._files.move_to_end(name)
                with contextlib.suppress(OSError):
                    return file.read_range(offset, byte_count)
                self._files.pop(name).close()
            try:
                file = self._files[name] = self._open_with_backoff(name, expected_digest)
                if len(self._files) > MAX_OPEN_FILES:
                    self._files.popitem(last=False)[1].close()
                return file.read_range(offset, byte_count)
            except OSError as error:
                raise UserError(f"cannot read {name} of dataset {self.location}: {error}") from error

    def _open_with_backoff(self, name: str, expected_digest: str) -> _VerifiedFile:
        """Each attempt transfers the whole file, so the next one waits for as long as they have failed."""
        if (corruption := self._corruptions.get(name)) and time.monotonic() < corruption.retry_time:
            raise copy.copy(corruption.error)
        try:
            file = self._open_file(name, expected_digest)
        except (_CorruptFileError, OSError) as error:  # OSError: the cache cannot store the download
            now = time.monotonic()
            first_time = corruption.first_time if corruption else now
            delay_s = min(now - first_time, MAX_CORRUPT_RETRY_DELAY_S)
            self._corruptions[name] = _Corruption(copy.copy(error), first_time, now + delay_s)
            raise
        self._corruptions.pop(name, None)
        return file

    def _open_file(self, name: str, expected_digest: str) -> _VerifiedFile:
        path = self._directory / name
        if not self._is_remote:
            return _VerifiedFile(path, self.read_file(name, expected_digest))
        with contextlib.suppress(OSError):
            if compute_digest(content := path.read_bytes()) == expected_digest:
                return _VerifiedFile(path, content)
        content = self.read_file(name, expected_digest)
        path.parent.mkdir(parents=True, exist_ok=True)
        self._trim_cache(path, len(content))
        write_atomically(path, [content])
        return _VerifiedFile(path, content)

    def _trim_cache(self, new_path: Path, byte_count: int) -> None:
        """Delete the oldest downloads beside new_path, so that with it the cache is within MAX_CACHE_FRACTION."""
        statuses = {}
        for path in new_path.parent.glob(f"*{new_path.suffix}"):
            with contextlib.suppress(FileNotFoundError):  # another dataset of the mix may be trimming them too
                statuses[path] = path.stat()
        paths = sorted(statuses, key=lambda path: statuses[path].st_mtime_ns, reverse=True)
        cached_bytes = sum(status.st_size for status in statuses.values())
        max_bytes = MAX_CACHE_FRACTION * (shutil.disk_usage(new_path.parent).free + cached_bytes)
        if byte_count > max_bytes:
            required_bytes = byte_count / MAX_CACHE_FRACTION
            raise OSError(f"the disk of its cache {new_path.parent} has under {required_bytes:,.0f} bytes free")
        while len(paths) >= MAX_CACHED_FILES or cached_bytes + byte_count > max_bytes:
            cached_bytes -= statuses[path := paths.pop()].st_size
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                path.unlink()
                file.truncate()  # An open file of any dataset would keep its blocks. Its reader fetches it again.
