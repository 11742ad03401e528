"""A Store in an S3-compatible service."""

import contextlib
import os
import re
from collections.abc import Iterator, Mapping
from datetime import timedelta
from typing import Any
from urllib.parse import urlsplit

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.store.objects import check_key, compute_checksum, extract_data, is_valid_key

_URL_PATTERN = re.compile(r"s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.*?))?/?")
_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
CONNECT_TIMEOUT_S = 5.0
REQUEST_TIMEOUT_S = 30.0


def parse_url(url: str) -> tuple[str, str]:
    """Return the bucket and the prefix. The error omits url, which may contain a secret."""
    if not (match := _URL_PATTERN.fullmatch(url)) or (match[2] and not is_valid_key(match[2])):
        raise UserError(
            "a store's URL must be s3://BUCKET/PREFIX, with letters, digits, '.', '_' and '-'; "
            f"credentials belong in {' and '.join(_CREDENTIAL_VARIABLES)}"
        )
    return match[1], match[2] or ""


class S3Store:
    """It relies on read-after-write consistency of GET and LIST, and on no conditional write."""

    def __init__(self, url: str, environment: Mapping[str, str] = os.environ) -> None:
        from obstore import store  # Workers do not install it.

        bucket, prefix = parse_url(url)
        if missing_names := [name for name in _CREDENTIAL_VARIABLES if not environment.get(name)]:
            # Without explicit keys, obstore would ask the instance metadata service.
            raise UserError(f"the store {url} needs the environment variable {' and '.join(missing_names)}")
        config: Any = {
            "access_key_id": environment["AWS_ACCESS_KEY_ID"],
            "secret_access_key": environment["AWS_SECRET_ACCESS_KEY"],
            "session_token": environment.get("AWS_SESSION_TOKEN"),
            "endpoint": environment.get("AWS_ENDPOINT_URL"),
            "region": environment.get("AWS_REGION"),
        }
        self._url = url
        self._secrets = [
            config[name] for name in ("secret_access_key", "session_token", "access_key_id") if config[name]
        ]
        self._client = store.S3Store(
            bucket,
            prefix=prefix or None,
            config={name: value for name, value in config.items() if value},  # type: ignore[arg-type]
            client_options={
                "allow_http": urlsplit(config["endpoint"] or "").scheme == "http",
                "connect_timeout": timedelta(seconds=CONNECT_TIMEOUT_S),
                "timeout": timedelta(seconds=REQUEST_TIMEOUT_S),
            },
            retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=CONNECT_TIMEOUT_S)},
        )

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
            text = _summarize_error(str(error).partition("\n\nDebug source")[0])
            for secret in self._secrets:
                text = text.replace(secret, "***")
            raise UnavailableError(f"the store {self._url} failed to {operation}: {text[:400]}") from None


def _summarize_error(text: str) -> str:
    """Omit durations and request ids, so that equal failures have equal messages."""
    if match := re.search(r"status code: ([^:]+):(?:.*<Code>(.*)</Code>\s*<Message>(.*)</Message>)?", text, re.DOTALL):
        return ": ".join(filter(None, match.groups()))
    return text.rpartition(" - ")[2]
