"""Downloads the evidence of a task across attempts, from the store or from the worker that the supervisor names."""

import contextlib
from collections.abc import Awaitable
from pathlib import Path

from msgspec.structs import replace

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.audit_messages import Attestation, AuditAssignment, ProxyFetch, Verdict
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.download import Source
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import EVIDENCE_TIMEOUT_S
from swarmpipe.store.base import Store
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.verification.materials import ChunkFetcher, UnansweredError, create_requester
from swarmpipe.verification.stored_evidence import open_accusations, put_accusation

MAX_FETCHER_COUNT = 32  # of undecided checks, between their attempts


async def call_proxy(endpoint: Endpoint, supervisor_id: int, message: ProxyFetch, timeout_s: float) -> Chunks:
    if (connection := endpoint.get_connection(supervisor_id)) is None:
        raise UnavailableError(f"supervisor {supervisor_id} is not connected")
    return await connection.call(message, Chunks, timeout_s)


def _list_accuser_ids(assignment: AuditAssignment) -> list[int]:
    return [signed.signer_id for signed in assignment.attestations if not signed.read(Attestation).witness]


class SubjectClient:
    def __init__(self, endpoint: Endpoint, store: Store, spill_directory: Path) -> None:
        self._endpoint = endpoint
        self._store = store
        self._spill_directory = spill_directory
        self._fetchers: dict[tuple[bytes, Contact | None, int], ChunkFetcher] = {}  # by task id and route, oldest first

    async def take_fetcher(self, assignment: AuditAssignment, config: RunConfig) -> ChunkFetcher:
        """Return the fetcher of the previous attempt, or a new one. Raises UnavailableError if the store is down."""
        if fetcher := self._fetchers.pop((assignment.task_id, assignment.contact, assignment.proxy_id), None):
            return fetcher
        request_stored = None
        if _list_accuser_ids(assignment):
            request_stored = await open_accusations(self._store, assignment.task_id, self._spill_directory)

        async def request_chunks(request: FetchChunks) -> Chunks:
            if request_stored and (reply := await request_stored(request)).chunks:
                return reply
            return await self._call_worker(assignment, request, EVIDENCE_TIMEOUT_S)

        # A save waits for the replays of tiles, so even a dispute's gigabyte must not share their priority.
        is_logged = assignment.task_id == assignment.task.statement.compute_id()
        return ChunkFetcher(request_chunks, config, self._spill_directory, is_logged or not assignment.is_urgent)

    async def download_step(self, assignment: AuditAssignment, stage: StageCopy, step: int) -> None:
        """Store a step that the lab no longer retains. A subject keeps the steps of its open checks."""
        errors: list[UnavailableError] = []

        async def request_chunks(request: FetchChunks, timeout_s: float) -> Chunks:
            if errors:  # One timeout for each step of the segment would exceed assignment.timeout_s.
                raise errors[0]
            try:
                return await self._call_worker(assignment, request, timeout_s)
            except UnavailableError as error:
                errors.append(error)
                raise

        sources = [Source(assignment.contact, request_chunks)] if assignment.contact else []
        await stage.download_step(self._endpoint, step, sources)
        if errors and not await stage.is_step_cached(step):
            raise UnansweredError(f"step {step} is unavailable: {errors[0]}")

    async def observe_attempt(
        self, assignment: AuditAssignment, fetcher: ChunkFetcher, attempt: Awaitable[Verdict]
    ) -> Verdict:
        """Return the verdict of attempt. Without a result, keep its downloads, and an accuser's in the store."""
        verdict = await attempt
        is_copy = assignment.contact and assignment.contact.node_id in _list_accuser_ids(assignment)
        if is_copy and fetcher.ranges and verdict.outcome not in ("passed", "failed"):
            with contextlib.suppress(UnavailableError):  # The accuser keeps its copy for the next attempt.
                await put_accusation(self._store, assignment.task_id, fetcher)
                for key in [key for key in self._fetchers if key[0] == assignment.task_id]:
                    self._fetchers.pop(key).cancel_downloads()  # It does not read the stored copy.
        if verdict.outcome in ("unanswered", "deferred") and fetcher.byte_count:
            self._fetchers[assignment.task_id, assignment.contact, assignment.proxy_id] = fetcher
            if len(self._fetchers) > MAX_FETCHER_COUNT:
                self._fetchers.pop(next(iter(self._fetchers))).cancel_downloads()
        return verdict

    async def _call_worker(self, assignment: AuditAssignment, request: FetchChunks, timeout_s: float) -> Chunks:
        """Every request of an attempt takes the route that the supervisor has selected."""
        if assignment.contact is None:
            raise UnavailableError("neither the subject nor an accuser is connected")
        if not assignment.proxy_id:
            return await create_requester(self._endpoint, assignment.contact, timeout_s)(request)
        message = ProxyFetch(assignment.contact.node_id, replace(request, is_evidence=True))
        return await call_proxy(self._endpoint, assignment.proxy_id, message, timeout_s)
