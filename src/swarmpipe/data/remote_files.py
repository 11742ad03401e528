"""Files of a corpus in an S3-compatible bucket or a Hugging Face repository. They are streamed, and never stored."""

import functools
import io
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import PurePosixPath
from typing import Any, BinaryIO, cast

from swarmpipe.data.locations import redact_location
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.s3_client import create_s3_client, describe_s3_error

MIN_RANGE_BYTES = 1 << 16  # The checks before the encoding read only the start of each file.
MAX_RANGE_BYTES = 1 << 24


@dataclass(frozen=True)
class RemotePath:
    """Has the part of Path's interface that the readers use. Every read is of the version that was listed."""

    root: str  # s3://BUCKET, or hf://REPOSITORY@COMMIT
    key: PurePosixPath
    byte_count: int = field(compare=False)
    version: str = field(compare=False)  # an ETag, or the id of a Git blob

    def __str__(self) -> str:
        return f"{self.root}/{self.key}"

    @property
    def name(self) -> str:
        return self.key.name

    @property
    def suffix(self) -> str:
        return self.key.suffix

    def with_suffix(self, suffix: str) -> "RemotePath":
        return replace(self, key=self.key.with_suffix(suffix))

    def open(self, mode: str) -> BinaryIO:
        return cast(BinaryIO, io.BufferedReader(_RangeReader(self)))

    def fetch_range(self, start: int, stop: int) -> bytes:
        with _report_errors(str(self)):
            if self.root.startswith("hf://"):
                data = bytes(_open_hub().cat_file(str(self), start, stop, cache_type="none"))  # no read-ahead
            else:
                options = {"range": (start, stop)} | ({"if_match": self.version} if self.version else {})
                data = bytes(_open_bucket(self.root).get(str(self.key), options=options).bytes())
        if len(data) != stop - start:
            raise UserError(f"the server of {self} sent {len(data):,} bytes; expected bytes {start:,} to {stop:,}")
        return data


class _RangeReader(io.RawIOBase):
    """Each request of a sequential read has twice the size of the previous one."""

    def __init__(self, path: RemotePath) -> None:
        self._path = path
        self._position = self._block_start = 0
        self._block = b""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = max(0, offset + (0, self._position, self._path.byte_count)[whence])
        return self._position

    def readinto(self, buffer: Any) -> int:
        if self._position >= self._path.byte_count:
            return 0
        if not 0 <= (offset := self._position - self._block_start) < len(self._block):
            size = max(MIN_RANGE_BYTES, len(buffer), 2 * offset if offset == len(self._block) else 0)
            stop = min(self._path.byte_count, self._position + min(size, MAX_RANGE_BYTES))
            self._block, self._block_start, offset = self._path.fetch_range(self._position, stop), self._position, 0
        data = memoryview(self._block)[offset : offset + len(buffer)]
        buffer[: len(data)] = data
        self._position += len(data)
        return len(data)


def list_remote_files(url: str) -> list[tuple[RemotePath, tuple[str, ...]]]:
    """Return each file at or under url, with the parts of its name below url, in the order of a local directory."""
    if not url.startswith(("s3://", "hf://")) or (url.startswith("s3://") and "@" in url.split("/")[2]):
        raise UserError(
            f"input {redact_location(url)} must be a path, s3://BUCKET/PREFIX or hf://datasets/OWNER/NAME[/PATH]"
        )
    with _report_errors(url):
        prefix, paths = (_list_repository if url.startswith("hf://") else _list_bucket)(url.rstrip("/"))
    if not paths:
        raise UserError(f"input {url} does not exist or has no file")
    return sorted(((path, path.key.relative_to(prefix).parts) for path in paths), key=lambda item: item[1])


def _list_bucket(url: str) -> tuple[str, list[RemotePath]]:
    bucket, _, prefix = url.removeprefix("s3://").partition("/")
    if prefix.startswith("/"):
        raise UserError(f"input {url} has two consecutive slashes after its bucket; remove one")
    client = _open_bucket(root := f"s3://{bucket}")
    items = [item for item in client.list(prefix or None).collect() if item["path"] != prefix]
    directories = {str(parent) for item in items for parent in PurePosixPath(item["path"]).parents}
    # Consoles write an empty object for each directory.
    items = [item for item in items if item["size"] or item["path"] not in directories]
    if prefix and not items:
        items = [client.head(prefix)]
    return prefix, [RemotePath(root, PurePosixPath(item["path"]), item["size"], item["e_tag"] or "") for item in items]


def _list_repository(url: str) -> tuple[str, list[RemotePath]]:
    from huggingface_hub import HfApi
    from huggingface_hub.constants import REPO_TYPES_URL_PREFIXES

    resolved = _open_hub().resolve_path(url)
    commit = HfApi().repo_info(resolved.repo_id, repo_type=resolved.repo_type, revision=resolved.revision).sha
    root = f"{REPO_TYPES_URL_PREFIXES.get(resolved.repo_type, '')}{resolved.repo_id}@{commit}"
    items = _open_hub().find(f"{root}/{resolved.path_in_repo}".rstrip("/"), detail=True).values()
    return resolved.path_in_repo, [
        RemotePath(f"hf://{root}", PurePosixPath(item["name"]).relative_to(root), item["size"], item["blob_id"])
        for item in items
    ]


@functools.cache
def _open_bucket(root: str) -> Any:
    return create_s3_client(root, root.removeprefix("s3://"), is_batch_job=True)


@functools.cache
def _open_hub() -> Any:
    from huggingface_hub import HfFileSystem

    return HfFileSystem()  # It keeps its listings, so opening a listed file needs no request.


@contextmanager
def _report_errors(location: str) -> Iterator[None]:
    import httpx2
    from obstore.exceptions import BaseError

    try:
        yield
    except (BaseError, OSError, ValueError, NotImplementedError, httpx2.HTTPError) as error:
        reason = describe_s3_error(error) if location.startswith("s3://") else " ".join(str(error).split())
        raise UserError(f"cannot read {location}: {type(error).__name__}: {reason}") from None
