"""Stores each stage's next step before the leader commits it."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass

from swarmpipe.protocol.referee_messages import StoreCandidate, StoreOutcome, StoreStatus
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.referee.stages import StageCopy
from swarmpipe.runlog.referees import REPLY_INTERVAL_S
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.transport.endpoint import Connection

RETRY_DELAY_S = 0.25


@dataclass
class Attempt:
    key: tuple[bytes, StepSummary]  # with the round id
    task: asyncio.Task[bool]  # The result is whether the step was stored within its timeout.


class CandidateStore:
    """After a step has missed its timeout, later steps are declined until the stage has caught up with that step."""

    def __init__(self, stages: Sequence[StageCopy], tasks: TaskSet, events: EventLog, changes: Notifier) -> None:
        self._stages = stages
        self._tasks = tasks
        self._events = events
        self._changes = changes
        self._requests: dict[int, StoreCandidate] = {}  # the latest, by stage index; it has the current sources
        self._attempts: dict[int, Attempt] = {}
        self._missed_steps = [-1] * len(stages)

    async def handle_request(self, connection: Connection, request: StoreCandidate) -> StoreStatus:
        return StoreStatus(await self._poll_attempt(request))

    async def _poll_attempt(self, request: StoreCandidate) -> StoreOutcome:
        index, attempt = request.stage_index, self._attempts.get(request.stage_index)
        if attempt and not attempt.task.done() and attempt.key[1].step < request.summary.step:
            self._missed_steps[index] = attempt.key[1].step  # It was saved without this referee.
        if self._stages[index].step < self._missed_steps[index] < request.summary.step:
            return "declined"
        self._requests[index], key = request, (request.round_id, request.summary)
        if attempt is None or attempt.key != key:
            if attempt:
                attempt.task.cancel()
            self._attempts[index] = attempt = Attempt(key, self._tasks.spawn(self._store_step(request)))
        await asyncio.wait([attempt.task], timeout=REPLY_INTERVAL_S)
        if not attempt.task.done() or attempt.task.cancelled():
            return "pending"
        if not attempt.task.result():
            return "declined"
        if self._attempts.get(index) is attempt:
            del self._attempts[index]  # A repeated request reads the disk again.
        return "stored"

    async def _store_step(self, request: StoreCandidate) -> bool:
        index, summary, reason = request.stage_index, request.summary, f"timeout_s={request.timeout_s:.3g} has passed"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(request.timeout_s):
                while True:
                    try:
                        await self._stages[index].store_candidate(summary, self._requests[index].sources, self._changes)
                    except (UnavailableError, OSError) as error:
                        reason = str(error)
                        await asyncio.sleep(RETRY_DELAY_S)
                    else:
                        self._missed_steps[index] = -1
                        return True
        self._missed_steps[index] = summary.step
        self._events.emit("store_failed", stage_index=index, step=summary.step, reason=reason)
        return False
