"""A Store in an S3-compatible service."""

import contextlib
import os
import re
from collections.abc import Iterator, Mapping

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.s3_client import CREDENTIAL_VARIABLES, create_s3_client, describe_s3_error
from swarmpipe.store.base import check_key, compute_checksum, extract_data, is_valid_key

_URL_PATTERN = re.compile(r"s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.*?))?/?")


def parse_url(url: str) -> tuple[str, str]:
    """Return the bucket and the prefix. The error omits url, which may contain a secret."""
    if not (match := _URL_PATTERN.fullmatch(url)) or (match[2] and not is_valid_key(match[2])):
        raise UserError(
            "a store's URL must be s3://BUCKET/PREFIX, with letters, digits, '.', '_' and '-'; "
            f"credentials belong in {' and '.join(CREDENTIAL_VARIABLES)}"
        )
    return match[1], match[2] or ""


class S3Store:
    """It relies on read-after-write consistency of GET and LIST, and on no conditional write."""

    def __init__(self, url: str, environment: Mapping[str, str] = os.environ) -> None:
        self._url, self._environment = url, dict(environment)
        self._client = create_s3_client(f"the store {url}", *parse_url(url), environment)

    async def put(self, key: str, data: bytes) -> None:
        check_key(key)
        with self._translate_errors(f"put {key}"):
            await self._client.put_async(key, data + compute_checksum(key, data), use_multipart=False)

    async def get(self, key: str) -> bytes | None:
        check_key(key)
        with self._translate_errors(f"get {key}"):
            try:
                stored = bytes(await (await self._client.get_async(key)).bytes_async())
            except FileNotFoundError as error:
                if "NoSuchKey" in str(error):  # A missing bucket, or a proxy's 404, proves nothing.
                    return None
                raise
        if (data := extract_data(key, stored)) is None:
            raise UnavailableError(f"{key} in the store {self._url} is damaged")
        return data

    async def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        with self._translate_errors(f"list {prefix}"):
            # SeaweedFS puts the keys under "a/" before "a-b", so the offset ends before any such name could differ.
            offset = re.split("[-.]", start_after)[0].rstrip("/")[:-1] + "!" if start_after else None
            objects = await self._client.list(prefix or None, offset=offset).collect_async()
        return sorted(key for item in objects if (key := item["path"]) > start_after and is_valid_key(key))

    async def delete(self, key: str) -> None:
        check_key(key)
        with self._translate_errors(f"delete {key}"):
            await self._client.delete_async(key)

    async def close(self) -> None:
        """obstore closes its connections when it is collected."""

    @contextlib.contextmanager
    def _translate_errors(self, operation: str) -> Iterator[None]:
        from obstore.exceptions import BaseError

        try:
            yield
        except (BaseError, OSError) as error:
            text = describe_s3_error(error, self._environment)
            raise UnavailableError(f"the store {self._url} failed to {operation}: {text}") from None
