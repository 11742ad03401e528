"""Makes the leader wait for the referees' copies and verdicts, before each step's commit and before the run's end."""

import asyncio
import contextlib
import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from swarmpipe.coordinator.referee_routes import RefereeRoutes
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact
from swarmpipe.protocol.referee_messages import CandidateRejected, StoreCandidate, StoreStatus
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.runlog.entries import Entry, RunFinished, StageRecord, StepSaved
from swarmpipe.runlog.lab_directories import RunDescription
from swarmpipe.runlog.messages import ListSteps, StagePrepared, StageStatus
from swarmpipe.runlog.referees import (
    POLL_INTERVAL_S,
    SILENCE_TIMEOUT_S,
    VERIFICATION_TIMEOUT_S,
    is_confirmed_by_any,
    list_owners,
    list_referees,
)
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.transport.endpoint import Endpoint

MAX_SOURCE_COUNT = 32
CONFIRMATION_LIFETIME_S = 1.0
RECHECK_TIMEOUT_S = 30.0
SAVE_DELAY_LIFETIME_S = 2.5  # A referee repeats DelaySaves every second.
MIN_SAVE_DELAY_LIMIT_S = 60.0
SAVE_DELAY_MEMORY_RATIO = 10  # A node's limit starts anew after this many times its length without a request.
MAX_COPY_TIMEOUT_COUNT = 3  # for all rounds of one step, since a new round starts a new attempt at the referee
MAX_TIMEOUT_RATIO = 16  # of the timeout for a minority's update to get_copy_timeout_s


def get_copy_timeout_s(state: RunState) -> float:
    """It exceeds heartbeat_timeout_s, so a record whose holders have vanished is withdrawn before it ends."""
    return 2 * (state.config.membership.heartbeat_timeout_s + state.step_interval_s)


def get_delay_limit_s(state: RunState) -> float:
    """Return for how long one conviction can delay saves. Its evidence is written, hashed and copied meanwhile."""
    return max(MIN_SAVE_DELAY_LIMIT_S, get_copy_timeout_s(state))


@dataclass
class HeldRecord:
    record: StageRecord
    arrival_time: float  # of its latest repetition
    start_time: float = 0.0  # of task
    task: asyncio.Task[None] | None = None
    has_minority_root: bool = False
    rejection: StoreStatus | None = None  # from a referee


class RefereeCopies:
    """A referee is available for a stage unless it is silent, or has missed a step's timeout and not caught up."""

    def __init__(
        self,
        description: RunDescription,
        state: RunState,
        endpoint: Endpoint,
        statuses: Mapping[int, StageStatus],
        events: EventLog,
        release_record: Callable[[StagePrepared, float], None],
    ) -> None:
        """release_record receives each message that the leader may act on, with its time of arrival."""
        self.tasks = TaskSet()
        self.send_rejection: Callable[[int, CandidateRejected], None] = lambda supervisor_id, message: None
        self._description = description
        self._state = state
        self._endpoint = endpoint
        self._routes = RefereeRoutes(endpoint, description.coordinators)
        self._statuses = statuses
        self._events = events
        self._release_record = release_record
        self._records: dict[int, HeldRecord] = {}  # by stage index
        self._silent_referees: set[Contact] = set()
        self._delay_times: dict[int, tuple[float, float]] = {}  # by convicted node: the first and the latest request
        self._waited_s: defaultdict[tuple[int, int], float] = defaultdict(float)  # in vain, by step and stage index
        self._rejection_durations: dict[int, float] = {}  # by stage index: the seconds of the latest rejected attempt
        self._awaited_ids: set[int] = set()  # These referees must send ConfirmVerdicts before the run ends.
        self._confirmation: asyncio.Task[None] | None = None
        self._confirmation_time = -math.inf
        self._unconfirmed_index = -1  # of the stage whose last step is being verified

    def handle_prepared(self, message: StagePrepared) -> None:
        """Release a record once a referee has stored its step, or none is available. Each repetition is checked."""
        index, record, now = message.stage_index, message.record, time.monotonic()
        if (held := self._records.get(index)) and (record is None or not _is_same_step(record, held.record)):
            del self._records[index]
            if held.task:
                held.task.cancel()
                self._waited_s[held.record.step, index] += now - held.start_time
            self._release_record(StagePrepared(index, None), now)
        if record is None or record.step == 0 or record.step <= self._state.step:  # The lab can create step 0.
            return self._release_record(message, now)
        held = self._records.setdefault(index, HeldRecord(record, now, has_minority_root=message.has_minority_root))
        held.record, held.arrival_time = record, now
        if record.has_work and not held.has_minority_root:
            self._rejection_durations.pop(index, None)
        if held.task is None:
            held.start_time, held.task = now, self.tasks.spawn(self._wait_for_copy(held))
        return None

    def discard_records(self) -> None:
        """Call this when the supervisors change. The current ones repeat their records."""
        for index in list(self._records):
            self.handle_prepared(StagePrepared(index, None))

    def delay_saves(self, node_id: int) -> None:
        now = time.monotonic()
        self._delay_times[node_id] = self._delay_times.get(node_id, (now, now))[0], now

    def prune_delays(self) -> None:
        """Every coordinator calls this, or after a failover an earlier conviction would shorten a new one's delay."""
        now, limit_s = time.monotonic(), get_delay_limit_s(self._state)
        self._delay_times = {
            node_id: (first_time, latest_time)
            for node_id, (first_time, latest_time) in self._delay_times.items()
            if node_id not in self._state.flags and now < latest_time + SAVE_DELAY_MEMORY_RATIO * limit_s
        }

    def _list_delaying_ids(self) -> list[int]:
        """Return the convicted nodes for whose flags the next step waits."""
        self.prune_delays()
        now, limit_s = time.monotonic(), get_delay_limit_s(self._state)
        return [
            node_id
            for node_id, (first_time, latest_time) in sorted(self._delay_times.items())
            if now < min(first_time + limit_s, latest_time + SAVE_DELAY_LIFETIME_S)
        ]

    def await_verdicts(self) -> None:
        """A failover loses the assignments of checks, and a referee that is down may store a flag from one."""
        referees = list_referees(self._description, self._state)
        self._awaited_ids = {contact.node_id for contact in referees}

    def confirm_verdicts(self, referee_id: int) -> None:
        self._awaited_ids.discard(referee_id)

    def permits_entry(self, entry: Entry, pending_flag_ids: Collection[int]) -> bool:
        """A step waits for the flags whose evidence is being stored. The run's end also waits for the last step."""
        if isinstance(entry, StepSaved):
            return all(node_id in pending_flag_ids for node_id in self._list_delaying_ids())
        if not isinstance(entry, RunFinished) or self._state.is_finish_forced:
            return True
        return not self._awaited_ids and not self._list_delaying_ids() and self._confirm_last_step()

    def _confirm_last_step(self) -> bool:
        """Return whether the referees have just hashed their copies of the latest step. Otherwise, ask them to."""
        if self._state.step < 0 or time.monotonic() < self._confirmation_time + CONFIRMATION_LIFETIME_S:
            return True
        if self._confirmation is None or self._confirmation.done():
            self._confirmation = self.tasks.spawn(self._verify_last_step())
        return False

    def list_wait_reasons(self) -> list[str]:
        state, min_time = self._state, time.monotonic() - SILENCE_TIMEOUT_S
        reasons = [
            f"stage {index}: a referee must store step {held.record.step} before it counts as saved"
            for index, held in sorted(self._records.items())
            if held.task and held.start_time < min_time
        ]
        reasons += [
            f"a referee must store the evidence against node {node_id} before the next step is saved"
            for node_id in self._list_delaying_ids()
            if self._delay_times[node_id][0] < min_time
        ]
        reasons += [
            f"the referee at {contact.host}:{contact.port} may store a flag that the log lacks; if this lasts, start "
            "or repair it, or give up its flags with `admin finish --force`"
            for contact in list_referees(self._description, state)
            if state.awaits_referees and contact.node_id in self._awaited_ids
        ]
        if self._unconfirmed_index >= 0 and state.phase == "settling":
            reasons.append(f"no referee has verified its copy of step {state.step} of stage {self._unconfirmed_index}")
        return reasons

    async def _wait_for_copy(self, held: HeldRecord) -> None:
        state, index = self._state, held.record.stage_index
        owners = list_owners(list_referees(self._description, state), len(state.stages), index)
        self._waited_s = defaultdict(float, {key: item for key, item in self._waited_s.items() if key[0] > state.step})
        is_overdue = self._waited_s[held.record.step, index] > MAX_COPY_TIMEOUT_COUNT * get_copy_timeout_s(state)
        is_overdue &= not held.has_minority_root
        available = [contact for contact in owners if not (is_overdue or contact in self._silent_referees)]
        is_missed = available and not await is_confirmed_by_any(available, lambda item: self._request_copy(item, held))
        held.task = None
        if held.rejection and (is_missed or not available):
            message = CandidateRejected(index, held.record.round_id, held.rejection.reason)
            self.send_rejection(self._get_supervisor_id(index), message)
            return
        if is_missed:
            self._events.emit("referee_copy_missed", stage_index=index, step=held.record.step)
        self._release_record(StagePrepared(index, held.record), held.arrival_time)

    def _get_supervisor_id(self, stage_index: int) -> int:
        return FIRST_COORDINATOR_ID + self._state.supervisor_indices[stage_index]

    def _get_timeout_s(self, held: HeldRecord) -> float:
        """Each round has another update, so a constant timeout would reject all of them on a slow link."""
        timeout_s = get_copy_timeout_s(self._state)
        duration_s = self._rejection_durations.get(held.record.stage_index, 0.0) if held.has_minority_root else 0.0
        return min(max(timeout_s, 2 * duration_s), MAX_TIMEOUT_RATIO * timeout_s)

    async def _request_copy(self, contact: Contact, held: HeldRecord) -> bool:
        record = held.record
        supervisor_id = self._get_supervisor_id(record.stage_index) if held.has_minority_root else 0
        summary = StepSummary(record.step, self._state.next_learning_rate, record.update_root, record.weights_root)
        timeout_s, answer_time = self._get_timeout_s(held), time.monotonic()
        timeout_count = 2 if supervisor_id else 1  # The download and the root each have one.
        deadline = answer_time + timeout_count * timeout_s + SILENCE_TIMEOUT_S  # in case the referee keeps restarting
        while time.monotonic() < deadline:
            sources = self._list_sources(record)
            request = StoreCandidate(record.stage_index, record.round_id, summary, sources, timeout_s, supervisor_id)
            try:
                status: StoreStatus = await self._routes.call(contact, request, StoreStatus, SILENCE_TIMEOUT_S)
            except UnavailableError:
                if time.monotonic() >= answer_time + SILENCE_TIMEOUT_S:
                    self._record_silence(contact)
                    break
                await asyncio.sleep(POLL_INTERVAL_S)
            else:
                if status.outcome == "rejected":
                    held.rejection = status
                    self._rejection_durations[record.stage_index] = time.monotonic() - held.start_time
                if status.outcome != "pending":
                    return status.outcome == "stored"
                answer_time = time.monotonic()
        return False

    def _list_sources(self, record: StageRecord) -> list[Contact]:
        """Return the proven holders, and a sample of the other replicas, most of which have stored the step too."""
        status, holder_ids = self._statuses.get(record.stage_index), {holder.node_id for holder in record.holders}
        replicas = random.sample(status.replicas, len(status.replicas)) if status else []
        replicas.sort(key=lambda replica: (replica.contact.node_id not in holder_ids, replica.condition != "working"))
        return [replica.contact for replica in replicas[:MAX_SOURCE_COUNT]]

    def _record_silence(self, contact: Contact) -> None:
        async def wait_for_answer() -> None:
            while contact in list_referees(self._description, self._state):
                with contextlib.suppress(UnavailableError):
                    await self._routes.find_route(contact)
                    break
                await asyncio.sleep(POLL_INTERVAL_S)
            self._silent_referees.discard(contact)

        if contact not in self._silent_referees:
            self._silent_referees.add(contact)
            self.tasks.spawn(wait_for_answer())

    async def _verify_last_step(self) -> None:
        """Hashing every stage can take minutes, so a second pass checks that no file has changed since."""
        state = self._state
        referees = list_referees(self._description, state)

        async def wait_for_hash(contact: Contact) -> bool:
            request = ListSteps(state.step, state.step, self._unconfirmed_index, "all")
            while referees == list_referees(self._description, state):
                with contextlib.suppress(UnavailableError):
                    if await self._routes.is_step_held(contact, request, VERIFICATION_TIMEOUT_S):
                        return True
                await asyncio.sleep(POLL_INTERVAL_S)
            return False

        for index in range(len(state.stages)):
            self._unconfirmed_index = index
            if not await is_confirmed_by_any(referees, wait_for_hash):
                return
        requests = [ListSteps(state.step, state.step, index, "changed") for index in range(len(state.stages))]
        checks = (self._routes.is_held_by_any(referees, request, RECHECK_TIMEOUT_S) for request in requests)
        if all(await asyncio.gather(*checks)):
            self._confirmation_time, self._unconfirmed_index = time.monotonic(), -1


def _is_same_step(first: StageRecord, second: StageRecord) -> bool:
    return (first.round_id, first.update_root) == (second.round_id, second.update_root)
