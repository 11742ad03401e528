"""Stores each stage's next step before the leader commits it."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass

from swarmpipe.protocol.audit_messages import ProxyFetch
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.referee_messages import StoreCandidate, StoreStatus
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.referee.stages import StageCopy
from swarmpipe.referee.subjects import call_proxy
from swarmpipe.replication.download import Source, create_sources
from swarmpipe.runlog.referees import REPLY_INTERVAL_S
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.transport.endpoint import Connection, Endpoint

RETRY_DELAY_S = 0.25


@dataclass
class Attempt:
    key: tuple[bytes, StepSummary, int]  # with the round id and the supervisor id of its StoreCandidate
    task: asyncio.Task[StoreStatus]


class CandidateStore:
    """After a step has missed its timeout, later steps are declined until the stage has caught up with that step."""

    def __init__(
        self, stages: Sequence[StageCopy], endpoint: Endpoint, tasks: TaskSet, events: EventLog, changes: Notifier
    ) -> None:
        self._stages = stages
        self._endpoint = endpoint
        self._tasks = tasks
        self._events = events
        self._changes = changes
        self._requests: dict[int, StoreCandidate] = {}  # the latest, by stage index; it has the current sources
        self._attempts: dict[int, Attempt] = {}
        self._missed_steps = [-1] * len(stages)

    async def handle_request(self, connection: Connection, request: StoreCandidate) -> StoreStatus:
        index, attempt = request.stage_index, self._attempts.get(request.stage_index)
        if attempt and not attempt.task.done() and attempt.key[1].step < request.summary.step:
            self._missed_steps[index] = attempt.key[1].step  # It was saved without this referee.
        if self._stages[index].step < self._missed_steps[index] < request.summary.step:
            return StoreStatus("declined")
        self._requests[index], key = request, (request.round_id, request.summary, request.supervisor_id)
        if attempt is None or attempt.key != key:
            if attempt:
                attempt.task.cancel()
            self._attempts[index] = attempt = Attempt(key, self._tasks.spawn(self._store_step(request)))
        await asyncio.wait([attempt.task], timeout=REPLY_INTERVAL_S)
        if not attempt.task.done() or attempt.task.cancelled():
            return StoreStatus("pending")
        if attempt.task.result().outcome != "declined" and self._attempts.get(index) is attempt:
            del self._attempts[index]  # A repeated request reads the disk again.
        return attempt.task.result()

    async def _store_step(self, request: StoreCandidate) -> StoreStatus:
        index, summary, reason = request.stage_index, request.summary, f"timeout_s={request.timeout_s:.3g} has passed"
        stage, awaits_holders = self._stages[index], bool(request.supervisor_id)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(request.timeout_s) as timeout:
                while True:
                    try:
                        await stage.fetch_candidate(summary, self._create_sources(self._requests[index]))
                        if awaits_holders:  # A late upload must not leave too little time for the root.
                            timeout.reschedule(asyncio.get_running_loop().time() + request.timeout_s)
                            awaits_holders = False
                        await stage.verify_candidate(summary, self._changes)
                        if request.supervisor_id:
                            root = await asyncio.to_thread(stage.compute_candidate_root, summary)
                            if root != summary.weights_root:
                                return self._reject_step(request, "reported a false weights root")
                    except (UnavailableError, OSError) as error:
                        reason, awaits_holders = str(error), awaits_holders and not isinstance(error, OSError)
                        await asyncio.sleep(RETRY_DELAY_S)
                    else:
                        self._missed_steps[index] = -1
                        return StoreStatus("stored")
        if awaits_holders and self._endpoint.get_connection(request.supervisor_id):
            return self._reject_step(request, f"did not serve its update to the referee: {reason}")
        self._missed_steps[index] = summary.step
        self._events.emit("store_failed", stage_index=index, step=summary.step, reason=reason)
        return StoreStatus("declined")

    def _create_sources(self, request: StoreCandidate) -> list[Source]:
        """Every holder has a session with its supervisor, so no broken link excuses a failure on that route."""

        def request_chunks(node_id: int, message: FetchChunks, timeout_s: float) -> Awaitable[Chunks]:
            return call_proxy(self._endpoint, request.supervisor_id, ProxyFetch(node_id, message), timeout_s)

        if not request.supervisor_id:
            return create_sources(request.sources)
        return [Source(contact, functools.partial(request_chunks, contact.node_id)) for contact in request.sources]

    def _reject_step(self, request: StoreCandidate, failure: str) -> StoreStatus:
        reason = f"the minority of the replicas that prepared step {request.summary.step} {failure}"
        return StoreStatus("rejected", reason)
