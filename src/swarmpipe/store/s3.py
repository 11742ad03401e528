"""A Store in an S3-compatible service."""

import asyncio
import contextlib
import os
import re
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from typing import Any

from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage import s3_client
from swarmpipe.storage.s3_client import CREDENTIAL_VARIABLES, create_s3_client, describe_s3_error
from swarmpipe.store.base import (
    MAX_OBJECT_BYTES,
    MAX_STORED_BYTES,
    DamagedObjectError,
    check_key,
    compute_checksum,
    extract_data,
    is_valid_key,
)
from swarmpipe.store.messages import DAMAGE_REPORT_S, MIN_BYTES_PER_S, PAGE_KEY_COUNT, SMALL_OBJECT_BYTES

# SeaweedFS lists the keys under "a/" before "a-b". No two files with such names have this many parts.
REORDERED_KEY_COUNT = 10_000
_URL_PATTERN = re.compile(r"s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.*?))?/?")


def parse_url(url: str) -> tuple[str, str]:
    """Return the bucket and the prefix. The error omits url, which may contain a secret."""
    if not (match := _URL_PATTERN.fullmatch(url)) or (match[2] and not is_valid_key(match[2])):
        raise UserError(
            "a store's URL must be s3://BUCKET/PREFIX, with letters, digits, '.', '_' and '-'; "
            f"credentials belong in {' and '.join(CREDENTIAL_VARIABLES)}"
        )
    return match[1], match[2] or ""


@contextlib.contextmanager
def _suppress_absent_key() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        if "NoSuchKey" not in str(error):  # A missing bucket, or a proxy's 404, proves nothing.
            raise


class S3Store:
    """It relies on read-after-write consistency of GET and LIST, and on no conditional write."""

    def __init__(self, url: str, environment: Mapping[str, str] = os.environ) -> None:
        self._url, self._environment = url, dict(environment)
        self._timeout_s = s3_client.REQUEST_TIMEOUT_S  # as its client has it
        self._damage_times: dict[str, float] = {}  # of the latest read, by key
        self._client = create_s3_client(
            f"the store {url}", *parse_url(url), environment, transfer_timeout_s=MAX_OBJECT_BYTES / MIN_BYTES_PER_S
        )

    def list_damaged_keys(self) -> list[str]:
        """Return the keys that a recent read has found damaged."""
        min_time = time.monotonic() - DAMAGE_REPORT_S
        self._damage_times = {key: read_time for key, read_time in self._damage_times.items() if read_time > min_time}
        return list(self._damage_times)

    async def put(self, key: str, data: bytes) -> None:
        check_key(key)
        async with self._run_request(f"put {key}", len(data)):  # obstore does not report the progress of an upload.
            await self._client.put_async(key, data + compute_checksum(key, data), use_multipart=False)

    async def get(self, key: str) -> bytes | None:
        async with self._run_request(f"get {key}") as restart_timeout:
            if (response := await self._open_object(key)) is None:
                return None
            chunks = []
            if int(response.meta["size"]) - DIGEST_SIZE <= MAX_STORED_BYTES:
                async for chunk in response.stream(min_chunk_size=4 * SMALL_OBJECT_BYTES):
                    chunks.append(chunk)
                    restart_timeout()
        if (data := extract_data(key, b"".join(chunks))) is None:
            self._damage_times[key] = time.monotonic()
            raise DamagedObjectError(f"{key} in the store {self._url} is damaged")
        return data

    async def get_byte_count(self, key: str) -> int | None:
        async with self._run_request(f"get {key}"):
            response = await self._open_object(key)  # The 404 of a HEAD request has no error code.
        return None if response is None else max(0, int(response.meta["size"]) - DIGEST_SIZE)

    async def list_keys(self, prefix: str, start_after: str = "", limit: int = sys.maxsize) -> list[str]:
        # The offset ends before any name could differ that SeaweedFS lists out of order.
        offset = re.split("[-.]", start_after)[0].rstrip("/")[:-1] + "!" if start_after else None
        keys: list[str] = []
        async with self._run_request(f"list {prefix}") as restart_timeout:
            async for page in self._client.list(prefix or None, offset=offset, chunk_size=PAGE_KEY_COUNT):
                keys += (key for item in page if (key := item["path"]) > start_after and is_valid_key(key))
                if len(keys) >= limit + REORDERED_KEY_COUNT:
                    break
                restart_timeout()
        return sorted(keys)[:limit]

    async def delete(self, key: str) -> None:
        check_key(key)
        async with self._run_request(f"delete {key}"):
            with _suppress_absent_key():
                await self._client.delete_async(key)

    async def close(self) -> None:
        """obstore closes its connections when it is collected."""

    async def _open_object(self, key: str) -> Any:
        """Return the response before its body has been read, or None."""
        check_key(key)
        with _suppress_absent_key():
            return await self._client.get_async(key)
        return None

    @contextlib.asynccontextmanager
    async def _run_request(self, operation: str, byte_count: int = 0) -> AsyncIterator[Callable[[], None]]:
        """Turn each failure into UnavailableError. Yield a function that restarts the timeout after some progress."""
        from obstore.exceptions import BaseError

        timeout_s = self._timeout_s + byte_count // MIN_BYTES_PER_S
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                yield lambda: timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
        except (BaseError, OSError) as error:
            is_timeout = isinstance(error, TimeoutError)
            text = f"timed out after {timeout_s:g} s" if is_timeout else describe_s3_error(error, self._environment)
            raise UnavailableError(f"the store {self._url} failed to {operation}: {text}") from None
