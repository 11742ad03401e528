"""Downloads a subject's evidence across attempts, and decides whether a timeout is the subject's fault."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.audit_messages import NO_ROUTE_REASON, AuditAssignment, ProxyFetch, Verdict
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import GetSources, Sources
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.download import Source, create_sources
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.errors import CallTimeoutError
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.transport.relay_messages import KeepAttached
from swarmpipe.verification.materials import ChunkFetcher, UnansweredError, create_requester
from swarmpipe.verification.verifier import MAX_REASON_LENGTH

REQUEST_TIMEOUT_S = 180.0  # for a few megabytes; a silent subject occupies a slot no longer
PROBE_TIMEOUT_S = 2.5  # It is below the supervisor's REPORT_DELAY_S, and is also the interval between probes.
MIN_UPLOAD_BYTES_PER_S = 20_000  # A slower subject counts as silent, or it could prolong a settlement for days.
MIN_DOWNLINK_SHARE = 0.25  # of the mean upload. It suffices if all uploads, which share the downlink, reach that rate.
MAX_FETCHER_COUNT = 32  # of undecided checks, between their attempts
PROBE_REQUEST = FetchChunks(b"", 0, 0, False)


async def call_proxy(endpoint: Endpoint, supervisor_id: int, message: ProxyFetch, timeout_s: float) -> Chunks:
    if (connection := endpoint.get_connection(supervisor_id)) is None:
        raise UnavailableError(f"supervisor {supervisor_id} is not connected")
    return await connection.call(message, Chunks, timeout_s)


@dataclass
class Upload:
    """What one subject has sent for all of its checks, which share its uplink."""

    byte_count: int = 0


class SubjectClient:
    def __init__(self, client: CoordinatorClient, stage_count: int, spill_directory: Path) -> None:
        self._stage_count = stage_count
        self._client = client
        self._spill_directory = spill_directory
        self._fetchers: dict[tuple[bytes, Contact, int], ChunkFetcher] = {}  # by task id and route, oldest first
        self._uploads = weakref.WeakValueDictionary[int, Upload]()
        self._total_byte_count = 0  # of all uploads

    def take_fetcher(self, assignment: AuditAssignment, config: RunConfig) -> ChunkFetcher:
        """Return the fetcher of the previous attempt, or a new one."""
        upload = self._uploads.setdefault(assignment.task.node_id, Upload())

        async def request_chunks(request: FetchChunks) -> Chunks:
            reply = await self._call_subject(assignment, request, REQUEST_TIMEOUT_S)
            upload.byte_count += (byte_count := sum(map(len, reply.chunks)))
            self._total_byte_count += byte_count
            return reply

        fetcher = self._fetchers.pop((assignment.task_id, assignment.contact, assignment.proxy_id), None)
        return fetcher or ChunkFetcher(request_chunks, config, self._spill_directory, not assignment.is_urgent)

    async def download_step(
        self, assignment: AuditAssignment, stage: StageCopy, referees: Sequence[Contact], step: int
    ) -> None:
        """Store a step that stage lacks. Raises UnansweredError if that fails after a timeout of the subject."""
        timeout_errors: list[CallTimeoutError] = []

        async def request_chunks(request: FetchChunks, timeout_s: float) -> Chunks:
            if timeout_errors:  # One timeout for each step of the segment would exceed assignment.timeout_s.
                raise UnavailableError(str(timeout_errors[0]))
            try:
                return await self._call_subject(assignment, request, timeout_s)
            except CallTimeoutError as error:
                timeout_errors.append(error)
                raise

        await stage.download_step(step, [*create_sources(referees), Source(assignment.contact, request_chunks)])
        if timeout_errors and not await asyncio.to_thread(stage.list_held_steps, step, step):
            raise UnansweredError(f"step {step} is unavailable: {timeout_errors[0]}")

    async def observe_attempt(
        self, assignment: AuditAssignment, fetcher: ChunkFetcher, attempt: Awaitable[Verdict]
    ) -> Verdict:
        """Return the verdict of attempt. It stays "unanswered" only if this referee's routes worked throughout."""
        upload = self._uploads[assignment.task.node_id]
        start_time, initial_byte_count = time.monotonic(), upload.byte_count
        initial_total_count = self._total_byte_count
        outage = asyncio.create_task(self._wait_for_outage(assignment))
        try:
            if (verdict := await attempt).outcome == "missing_step":
                verdict = await self._confirm_missing_step(assignment, verdict)
            if verdict.outcome == "unanswered":
                min_byte_count = MIN_UPLOAD_BYTES_PER_S * (time.monotonic() - start_time)
                if (total_count := self._total_byte_count - initial_total_count) > min_byte_count:
                    min_byte_count = min(min_byte_count, MIN_DOWNLINK_SHARE * total_count / len(self._uploads))
                verdict = replace(verdict, has_progress=upload.byte_count - initial_byte_count > min_byte_count)
                if not verdict.has_progress and (outage.done() or not await self._probe_routes(assignment)):
                    verdict = Verdict("deferred", NO_ROUTE_REASON)
        finally:
            outage.cancel()
        if verdict.outcome in ("unanswered", "deferred") and fetcher.byte_count:
            self._fetchers[assignment.task_id, assignment.contact, assignment.proxy_id] = fetcher
            if len(self._fetchers) > MAX_FETCHER_COUNT:
                self._fetchers.pop(next(iter(self._fetchers))).cancel_downloads()
        return verdict

    async def _call_subject(self, assignment: AuditAssignment, request: FetchChunks, timeout_s: float) -> Chunks:
        """Every request of an attempt to assignment.contact takes the route that the supervisor has selected."""
        if not assignment.proxy_id:
            return await create_requester(self._client.endpoint, assignment.contact, timeout_s)(request)
        message = ProxyFetch(assignment.contact.node_id, replace(request, is_evidence=True))
        return await call_proxy(self._client.endpoint, assignment.proxy_id, message, timeout_s)

    async def _confirm_missing_step(self, assignment: AuditAssignment, verdict: Verdict) -> Verdict:
        """The subject holds the steps of its open checks, so a step is missing only if the subject answers."""
        try:
            await self._call_subject(assignment, PROBE_REQUEST, PROBE_TIMEOUT_S)
        except UnavailableError as error:
            return Verdict(
                "unanswered", f"{verdict.reason}, and the subject is unavailable: {error}"[:MAX_REASON_LENGTH]
            )
        return verdict

    def _probe_worker(self, contact: Contact) -> Awaitable[Chunks]:
        return create_requester(self._client.endpoint, contact, PROBE_TIMEOUT_S)(PROBE_REQUEST)

    async def _wait_for_outage(self, assignment: AuditAssignment) -> None:
        upload = self._uploads[assignment.task.node_id]
        while True:
            byte_count, start_time = upload.byte_count, time.monotonic()
            await asyncio.sleep(PROBE_TIMEOUT_S)
            if time.monotonic() > start_time + 2 * PROBE_TIMEOUT_S:  # This process was paused, and read no reply.
                return
            if upload.byte_count == byte_count and not await self._probe_routes(assignment):
                return

    async def _probe_routes(self, assignment: AuditAssignment) -> bool:
        """Return whether another worker answers, and the subject's relay and the attempt's proxy, if any."""
        endpoint, subject = self._client.endpoint, assignment.contact
        if assignment.proxy_id and endpoint.get_connection(assignment.proxy_id) is None:
            return False
        with contextlib.suppress(UnavailableError, UserError, TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                if subject.relay:
                    await endpoint.call(subject.relay, KeepAttached(), type(None), PROBE_TIMEOUT_S)
                for index in dict.fromkeys([assignment.stage_index, *range(self._stage_count)]):
                    sources = await self._client.call(GetSources(index), Sources, affinity=index)
                    if others := [contact for contact in sources.contacts if contact.node_id != subject.node_id]:
                        await call_first_available(others, self._probe_worker)
                        return True
        return False
