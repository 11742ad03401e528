"""Hedged requests to etcd's HTTP gateway."""

import asyncio
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import msgspec

from swarmpipe.runtime.errors import UnavailableError, UserError

Json = dict[str, Any]

# A request is sent again, to the next endpoint, after each 1 / _HEDGE_COUNT of its timeout without a reply.
_HEDGE_COUNT = 5
_RETRY_DELAY_S = 0.05
# An iteration of the event loop counts at most this long toward a timeout. A busy caller reads replies late, and would
# otherwise take its own delay for an outage of etcd.
_POLL_INTERVAL_S = 0.1
_GRPC_OUT_OF_RANGE = 11
_NO_SPACE_MESSAGE = "database space exceeded"
_NO_SPACE_REASON = (
    f"NOSPACE alarm, {_NO_SPACE_MESSAGE}; with etcdctl (package etcd-client), run `compact --physical REVISION` with "
    "the revision of `endpoint status -w json`, then `defrag --cluster`, then `alarm disarm`"
)


@dataclass(frozen=True)
class EtcdTls:
    """PEM files for mutual TLS with https:// endpoints."""

    ca_file: Path | str
    certificate_file: Path | str
    key_file: Path | str

    def create_context(self) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(cafile=self.ca_file)
            context.load_cert_chain(self.certificate_file, self.key_file)
        except OSError as error:
            raise UserError(
                f"Cannot load the etcd TLS files {self.ca_file}, {self.certificate_file} and {self.key_file}: {error}"
            ) from error
        return context


class RevisionCompactedError(Exception):
    """The request names a revision that is outside etcd's retained history."""


class EtcdClient:
    """Sends idempotent requests: one call may be executed several times, also after it has returned.

    etcd silently drops a proposal that was forwarded to a dead leader, and a frozen member accepts connections
    without answering. Neither can be distinguished from a slow member, so earlier attempts stay open while later
    ones start, and the first reply wins.
    """

    def __init__(self, endpoints: Sequence[str], tls: EtcdTls | None = None, needs_leader: bool = True) -> None:
        """With needs_leader, a member without a leader rejects a request at once instead of queueing it."""
        if not endpoints:
            raise UserError("At least one etcd endpoint is required")
        schemes = ("http", "https") if tls is None else ("https",)
        for endpoint in endpoints:
            _check_endpoint(endpoint, schemes)
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self.failure_count = 0  # of the attempts that ended in an error, unlike those that were merely slow
        self._preferred_index = 0
        self._headers = {"Content-Type": "application/json", "Grpc-Metadata-hasleader": str(needs_leader).lower()}
        self._ssl_context = None if tls is None else tls.create_context()
        self._session: aiohttp.ClientSession | None = None

    async def call(self, method: str, request: Json, timeout_s: float) -> Json:
        """POST request to /v3/{method}, with bytes encoded as base64, and return the first successful reply."""
        body = msgspec.json.encode(request)
        loop, remaining_s = asyncio.get_running_loop(), timeout_s
        attempts: dict[asyncio.Task[Json | str], int] = {}
        failures: dict[str, str] = {}
        endpoint_index = self._preferred_index
        try:
            while remaining_s > 0:
                endpoint = self._endpoints[endpoint_index]
                attempts[loop.create_task(self._post_request(f"{endpoint}/v3/{method}", body))] = endpoint_index
                failures.setdefault(endpoint, "no reply")
                endpoint_index = (endpoint_index + 1) % len(self._endpoints)
                finished: set[asyncio.Task[Json | str]] = set()
                hedge_remaining_s = max(0.0, remaining_s - timeout_s / _HEDGE_COUNT)
                while not finished and remaining_s > hedge_remaining_s:
                    start_time = loop.time()
                    finished, _ = await asyncio.wait(
                        attempts, timeout=_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                    )
                    remaining_s -= min(loop.time() - start_time, _POLL_INTERVAL_S)
                for attempt in finished:
                    attempt_index = attempts.pop(attempt)
                    result = attempt.result()
                    if not isinstance(result, str):
                        self._preferred_index = attempt_index
                        return result
                    failures[self._endpoints[attempt_index]] = result
                    self.failure_count += 1
                if finished and len(failures) == len(set(self._endpoints)):
                    await asyncio.sleep(_RETRY_DELAY_S)
                    remaining_s -= _RETRY_DELAY_S
        finally:
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled():
                    attempt.exception()
        reasons = "; ".join(f"{endpoint}: {reason}" for endpoint, reason in failures.items())
        raise UnavailableError(f"etcd did not complete {method} within {timeout_s:.1f} s ({reasons})")

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    async def _post_request(self, url: str, body: bytes) -> Json | str:
        """Return the reply, or the reason for a failure that another attempt may not have."""
        if self._session is None:  # A session needs a running event loop, which the constructor does not require.
            connector = aiohttp.TCPConnector(ssl=self._ssl_context or True)
            self._session = aiohttp.ClientSession(connector=connector, headers=self._headers)
        if self._session.closed:
            raise UnavailableError("the etcd client is closed, since the process is stopping")
        try:
            async with self._session.post(url, data=body, allow_redirects=False) as response:
                content = await response.read()
            reply = msgspec.json.decode(content, type=Json)
        except (aiohttp.ClientError, OSError) as error:
            return str(error) or type(error).__name__
        except msgspec.DecodeError:
            return f"HTTP {response.status} with a body that is not an etcd reply: {content[:200]!r}"
        if response.status == 200 and "header" in reply:
            return reply
        if reply.get("code") == _GRPC_OUT_OF_RANGE:
            raise RevisionCompactedError(reply.get("message"))
        if _NO_SPACE_MESSAGE in str(reply.get("message")):
            return _NO_SPACE_REASON
        return f"HTTP {response.status}: {reply.get('message', 'not an etcd reply')}"


def _check_endpoint(endpoint: str, schemes: Sequence[str]) -> None:
    try:
        parts = urlsplit(endpoint)
        is_valid = parts.scheme in schemes and bool(parts.hostname) and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        expected = " or ".join(f"{scheme}://HOST:PORT" for scheme in schemes)
        raise UserError(f"Invalid etcd endpoint {endpoint!r}: expected {expected}")
