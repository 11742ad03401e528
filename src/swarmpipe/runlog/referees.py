"""The referees of a run: who they are, which stages each stores, and which of them answer."""

import asyncio
import contextlib
import functools
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol, TypeVar

from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.referee_messages import GetRefereeStatus, RefereeStatus
from swarmpipe.runlog.lab_directories import RunDescription, format_address
from swarmpipe.runlog.messages import ListSteps
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.hedging import call_first_available

T = TypeVar("T")

COPY_COUNT = 2
POLL_INTERVAL_S = 0.5
SILENCE_TIMEOUT_S = 4.0
MIN_STABLE_LINK_S = 2 * SILENCE_TIMEOUT_S  # All processes notice a referee's stop or start within this time.
REPLY_INTERVAL_S = 1.0  # of a node whose copy is pending, so that it does not count as silent
VERIFICATION_TIMEOUT_S = 600.0  # A step of a stage of `20b` has up to 10 GB of files.


class RefereeCaller(Protocol):
    """An Endpoint, or a coordinator's RefereeRoutes."""

    async def call(self, referee: Contact, request: Message, reply_type: type[T], timeout_s: float, /) -> T: ...


def list_referees(description: RunDescription, state: RunState) -> list[Contact]:
    """The list only grows, and its order determines the owners of each stage."""
    return [*description.referees, *state.added_referees]


def get_max_referee_count(stage_count: int) -> int:
    """A further referee would have no stage, or no node id."""
    return min(len(REFEREE_IDS), COPY_COUNT * stage_count)


def find_referee_rejection(referees: Sequence[Contact], stage_count: int, contact: Contact) -> str:
    """Return why contact may not be one of referees, or ""."""
    for other in referees:
        if (other.node_id == contact.node_id) != ((other.host, other.port) == (contact.host, contact.port)):
            address = format_address(other.host, other.port)
            return f"the referee with index={REFEREE_IDS.index(other.node_id)} has address={address}"
    if contact not in referees and len(referees) >= (max_count := get_max_referee_count(stage_count)):
        return f"a run with stage_count={stage_count} can have at most {max_count} referees"
    return ""


@functools.cache
def assign_stages(stage_count: int, referee_count: int) -> tuple[frozenset[int], ...]:
    """Return the stages of each referee. Stored runs depend on this result.

    An added referee takes stages from those with the most, and at most one copy of each.
    """
    if referee_count <= COPY_COUNT:
        return (frozenset(range(stage_count)),) * referee_count
    previous = assign_stages(stage_count, referee_count - 1)
    counts = Counter({index: len(stages) for index, stages in enumerate(previous)})
    for _ in range(COPY_COUNT * stage_count // referee_count):
        counts[counts.most_common(1)[0][0]] -= 1
    assignments, taken = [], set[int]()
    for index, stages in enumerate(previous):
        moved = sorted(stages - taken, reverse=True)[: len(stages) - counts[index]]
        taken.update(moved)
        assignments.append(stages.difference(moved))
    return (*assignments, frozenset(taken))


def list_owners(referees: Sequence[Contact], stage_count: int, stage_index: int) -> list[Contact]:
    assignments = assign_stages(stage_count, len(referees))
    return [contact for contact, stages in zip(referees, assignments, strict=True) if stage_index in stages]


async def list_retained_steps(
    caller: RefereeCaller, referees: Sequence[Contact], stage_count: int, request: ListSteps, timeout_s: float
) -> list[int]:
    """Return the steps that the answering referees can rebuild together. Raises UnavailableError for a silent stage."""
    steps: dict[int, set[int]] = {}
    errors: list[str] = []

    async def add_steps(contact: Contact) -> None:
        try:
            for index, held in (await caller.call(contact, request, dict[int, list[int]], timeout_s)).items():
                steps.setdefault(index, set()).update(held)
        except UnavailableError as error:
            errors.append(str(error))

    await asyncio.gather(*map(add_steps, referees))
    if missing_indices := set(range(stage_count)) - steps.keys():
        raise UnavailableError(f"no referee of stage {min(missing_indices)} answers ({'; '.join(errors)})")
    return sorted(set.intersection(*steps.values()))


async def is_confirmed_by_any(referees: Sequence[Contact], ask: Callable[[Contact], Awaitable[bool]]) -> bool:
    """Ask all referees at once, and return at the first True. UnavailableError counts as False."""

    async def require_confirmation(contact: Contact) -> None:
        if not await ask(contact):
            raise UnavailableError(f"referee {contact.node_id} did not confirm")

    with contextlib.suppress(UnavailableError, UserError):
        await call_first_available(referees, require_confirmation, hedge_delay_s=0.0)
        return True
    return False


async def is_step_held(endpoint: Endpoint, referees: Sequence[Contact], request: ListSteps, timeout_s: float) -> bool:
    """Return whether one of referees holds the step and the stage that request names."""

    async def ask(contact: Contact) -> bool:
        await endpoint.connect(contact, min(timeout_s, SILENCE_TIMEOUT_S))
        return any((await endpoint.call(contact, request, dict[int, list[int]], timeout_s)).values())

    return await is_confirmed_by_any(referees, ask)


class RefereeMonitor:
    """Polls the other referees. A single referee has no entry in statuses, since nothing could take over from it."""

    def __init__(
        self, endpoint: Endpoint, description: RunDescription, state: RunState, on_change: Callable[[int], None]
    ) -> None:
        """on_change receives the node id of a referee that has become available or unavailable."""
        self.statuses: dict[int, RefereeStatus] = {}  # of the available referees, by node id
        self.failed_ids: set[int] = set()  # of the referees whose latest poll timed out or was refused
        self._endpoint = endpoint
        self._description = description
        self._state = state
        self._on_change = on_change
        self._polled: set[Contact] = set()
        self._links: dict[Contact, bool | None] = {}  # whether each answers; None after a recent change

    @property
    def referees(self) -> list[Contact]:
        return list_referees(self._description, self._state)

    def list_owners(self, stage_index: int) -> list[Contact]:
        return list_owners(self.referees, self._state.config.model.stage_count, stage_index)

    def list_available(self) -> list[Contact]:
        return [contact for contact in self.referees if contact.node_id in self.statuses]

    def list_holders(self, stage_index: int) -> list[Contact]:
        """Return the available referees that follow the stage. A former owner does, until the new one has copied it."""
        return [contact for contact in self.referees if self.get_step(contact, stage_index) >= 0]

    def get_step(self, contact: Contact, stage_index: int) -> int:
        """Return the latest step of the stage at an available referee, or -1."""
        status = self.statuses.get(contact.node_id)
        return status.steps.get(stage_index, -1) if status else -1

    def get_stage_links(self) -> dict[int, bool]:
        """Return AnnouncePresence.referee_links."""
        stage_links = {}
        for stage_index in range(self._state.config.model.stage_count):
            links = {self._links.get(owner) for owner in self.list_owners(stage_index)}
            if True in links or links == {False}:
                stage_links[stage_index] = True in links
        return stage_links

    async def run(self) -> None:
        tasks = TaskSet()

        async def follow_referees() -> None:
            while True:
                for contact in self.referees:
                    if contact not in self._polled and contact.node_id != self._endpoint.credentials.peer.node_id:
                        self._polled.add(contact)
                        tasks.spawn_service(self._poll_referee(contact))
                await asyncio.sleep(POLL_INTERVAL_S)

        tasks.spawn_service(follow_referees())
        await tasks.run()

    async def _poll_referee(self, contact: Contact) -> None:
        had_reply, change_time = False, time.monotonic()
        while contact in self.referees:  # a restore replaces them
            status = None
            with contextlib.suppress(UnavailableError):
                status = await self._endpoint.call(contact, GetRefereeStatus(), RefereeStatus, SILENCE_TIMEOUT_S)
            (self.failed_ids.discard if status else self.failed_ids.add)(contact.node_id)
            if had_reply != bool(status):
                had_reply, change_time = bool(status), time.monotonic()
            self._links[contact] = had_reply if time.monotonic() > change_time + MIN_STABLE_LINK_S else None
            was_available = self.statuses.pop(contact.node_id, None) is not None
            if status and len(self.referees) > 1:
                self.statuses[contact.node_id] = status
            if was_available != (contact.node_id in self.statuses):
                self._on_change(contact.node_id)
            await asyncio.sleep(POLL_INTERVAL_S)
        self._polled.discard(contact)
