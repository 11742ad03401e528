"""The referees of a run: who they are, which of them answer, and which one a stage tries first."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Sequence

from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.protocol.referee_messages import GetRefereeStatus, RefereeStatus
from swarmpipe.runlog.client import ATTEMPT_TIMEOUT_S
from swarmpipe.runlog.lab_directories import RunDescription, format_address
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.transport.endpoint import Endpoint

POLL_INTERVAL_S = 0.5
SILENCE_TIMEOUT_S = 4.0
REMOVAL_TIMEOUT_S = ATTEMPT_TIMEOUT_S / 2  # The leader answers the operator within one attempt.
MIN_STABLE_LINK_S = 2 * SILENCE_TIMEOUT_S  # All processes notice a referee's stop or start within this time.


def list_referees(description: RunDescription, state: RunState) -> list[Contact]:
    """Return them by index, so that their stages do not depend on the order in which they started."""
    initial = [contact for contact in description.referees if contact.node_id not in state.removed_referee_ids]
    return sorted([*initial, *state.added_referees], key=lambda contact: contact.node_id)


def find_referee_rejection(referees: Sequence[Contact], contact: Contact) -> str:
    """Return why contact may not be one of referees, or ""."""
    for other in referees:
        if (other.node_id == contact.node_id) != ((other.host, other.port) == (contact.host, contact.port)):
            address = format_address(other.host, other.port)
            return (
                f"the referee with index={REFEREE_IDS.index(other.node_id)} has address={address}; "
                "`swarmpipe admin remove-referee` frees both"
            )
    return ""


async def find_removal_rejection(endpoint: Endpoint, referees: Sequence[Contact], node_id: int) -> str:
    """Return why the referee with node_id must stay, or "". It asks them, since one may just have stopped."""

    async def check_answer(contact: Contact) -> bool:
        with contextlib.suppress(UnavailableError):
            await endpoint.call(contact, GetRefereeStatus(), RefereeStatus, REMOVAL_TIMEOUT_S)
            return True
        return False

    answers = await asyncio.gather(*map(check_answer, referees))
    if len(referees) > 1 and [item.node_id for item in itertools.compress(referees, answers)] == [node_id]:
        return (
            f"the referee with index={REFEREE_IDS.index(node_id)} is the only one that answers, and no step is saved "
            "without one; `swarmpipe status` names the silent ones"
        )
    return ""


def order_referees(referees: Sequence[Contact], stage_count: int, stage_index: int) -> list[Contact]:
    """Each referee is the first of consecutive stages, and the others share those when it fails.

    Any referee serves any stage. Asking in the same order only saves it from loading the stage from the store.
    """
    first = stage_index * len(referees) // stage_count
    others = [*referees[first + 1 :], *referees[:first]]
    shift = stage_index % max(1, len(others))
    return [*referees[first : first + 1], *others[shift:], *others[:shift]]


class RefereeMonitor:
    """Polls the other referees."""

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

    def rank_referees(self, stage_index: int) -> list[Contact]:
        """Return all referees in the order in which to ask them for the stage, those that have failed last."""
        contacts = order_referees(self.referees, self._state.config.model.stage_count, stage_index)
        return sorted(contacts, key=lambda contact: contact.node_id in self.failed_ids)

    def list_available(self) -> list[Contact]:
        return [contact for contact in self.referees if contact.node_id in self.statuses]

    def get_step(self, contact: Contact, stage_index: int) -> int:
        """Return the latest step of the stage at an available referee, or -1."""
        status = self.statuses.get(contact.node_id)
        return status.steps.get(stage_index, -1) if status else -1

    def get_stage_links(self) -> dict[int, bool]:
        """Return AnnouncePresence.referee_links."""
        links = {self._links.get(contact) for contact in self.referees}
        is_known = True in links or links == {False}
        return dict.fromkeys(range(self._state.config.model.stage_count), True in links) if is_known else {}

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
        while contact in self.referees:  # A restore or RefereeRemoved ends this.
            status = None
            with contextlib.suppress(UnavailableError):
                status = await self._endpoint.call(contact, GetRefereeStatus(), RefereeStatus, SILENCE_TIMEOUT_S)
            has_changed = contact.node_id not in (self.statuses if status else self.failed_ids)
            (self.failed_ids.discard if status else self.failed_ids.add)(contact.node_id)
            if had_reply != bool(status):
                had_reply, change_time = bool(status), time.monotonic()
            self._links[contact] = had_reply if time.monotonic() > change_time + MIN_STABLE_LINK_S else None
            self.statuses.pop(contact.node_id, None)
            if status:
                self.statuses[contact.node_id] = status
            if has_changed:
                self._on_change(contact.node_id)
            await asyncio.sleep(POLL_INTERVAL_S)
        self._polled.discard(contact)
        self.statuses.pop(contact.node_id, None)
        self._on_change(contact.node_id)
