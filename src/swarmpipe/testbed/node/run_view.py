"""A read-only summary of the run, which the testbed adds to its coordinators and launchers request as clients."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Endpoint

INVITE_ACCOUNT = "testbed"
REQUEST_TIMEOUT_S = 3.0
# After the first reply, how long to wait for a coordinator with a longer log. A frozen one never answers.
STRAGGLER_TIMEOUT_S = 0.25


class GetRunView(msgspec.Struct, frozen=True):
    """Reply: RunView. The details of 10,000 workers take 300 KB, and 1,000 launchers may ask at once."""

    with_details: bool = False
    names: tuple[str, ...] | None = None  # restricts the details to these workers, and to those of stage_index
    stage_index: int | None = None


class RunView(msgspec.Struct, frozen=True):
    entry_count: int = 0
    has_invite: bool = False
    leader_index: int = -1
    step: int = -1
    step_zero_age_s: float | None = None
    token_count: float = 0.0
    working_count: int = 0
    training_loss: float = 0.0
    heldout_losses: list[float] = []  # the latest
    pause_reasons: list[str] = []
    flags: dict[str, str] = {}  # reasons by name
    is_finished: bool = False
    is_stopped: bool = False  # The log allows no training step, as during a pause.
    # Only with_details:
    node_ids: dict[str, int] = {}
    stage_indices: dict[str, int] = {}
    holder_names: set[str] = set()
    histories: list[list[StepSummary]] = []  # the latest saved steps of each stage


class RunObserver:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact], machine_count: int) -> None:
        self.endpoint = endpoint
        self.coordinators = coordinators
        self._timeout_s = REQUEST_TIMEOUT_S + machine_count / 100
        self._views: defaultdict[GetRunView, RunView] = defaultdict(RunView)

    async def fetch_view(
        self, with_details: bool = False, names: Iterable[str] | None = None, stage_index: int | None = None
    ) -> RunView:
        """Return the view with the longest log, which is an earlier one while no coordinator answers."""
        request = GetRunView(with_details, None if names is None else tuple(names), stage_index)

        async def request_view(contact: Contact) -> None:
            with contextlib.suppress(UnavailableError):
                view = await self.endpoint.call(contact, request, RunView, self._timeout_s)
                if view.entry_count >= self._views[request].entry_count:
                    self._views[request] = view
                timeout.reschedule(asyncio.get_running_loop().time() + STRAGGLER_TIMEOUT_S)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                await asyncio.gather(*map(request_view, self.coordinators))
        return self._views[request]
