"""Between a verdict and its flag, a step could save the convicted node's work, so the leader delays saves.

A referee announces a verdict while it stores the evidence. It may fail at any time, so the leader also reads the store.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection

from swarmpipe.runlog.entries import Entry, Flag, NodesFlagged, RunFinished, StepSaved, VerdictsFound
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import RESEND_INTERVAL_S
from swarmpipe.store.base import LostObjectError, Store
from swarmpipe.store.blobs import confirm_file
from swarmpipe.verification.evidence_keys import VERDICTS_PREFIX, fetch_verdict, get_evidence_name, parse_verdict_key

DELAY_LIFETIME_S = 2.5 * RESEND_INTERVAL_S  # A referee repeats DelaySaves.


class SaveDelays:
    def __init__(self, state: RunState) -> None:
        self._state = state
        self._requests: dict[int, tuple[Flag, float]] = {}  # by the id of a convicted node, with the time of arrival

    def add_request(self, node_id: int, entry_count: int, now: float) -> None:
        self._requests[node_id] = Flag(node_id, "", b"", entry_count), now
        self.list_awaited_ids((), now)

    def list_awaited_ids(self, pending_flag_ids: Collection[int], now: float) -> list[int]:
        """Return the convicted nodes whose flag the leader still lacks."""
        self._requests = {
            node_id: (flag, arrival_time)
            for node_id, (flag, arrival_time) in self._requests.items()
            if now < arrival_time + DELAY_LIFETIME_S and self._state.accepts_flag(flag)
        }
        return sorted(self._requests.keys() - pending_flag_ids)


class StoredVerdicts:
    """Reads the store's verdicts after a step or the finish is ready, and before its append.

    add_flag gets each verdict that has its evidence, and on_read is called once that entry may be proposed again.
    """

    def __init__(
        self,
        store: Store,
        state: RunState,
        delays: SaveDelays,
        add_flag: Callable[[Flag], None],
        on_read: Callable[[], None],
    ) -> None:
        self.incomplete_flags: dict[int, Flag] = {}  # By node id. These lack their evidence, and may not be logged.
        self._store = store
        self._state = state
        self._delays = delays
        self._add_flag = add_flag
        self._on_read = on_read
        self._read_request = asyncio.Event()
        self._error = ""  # of the latest read
        self._is_read = False  # Only flags have been proposed since a read.

    async def run(self) -> None:
        while True:
            await self._read_request.wait()
            try:
                await self.read_verdicts()
                self._is_read, self._error = True, ""
                self._read_request.clear()
                self._on_read()
            except (UnavailableError, OSError) as error:
                self._error = str(error)
                self._read_request.clear()
                await asyncio.sleep(RESEND_INTERVAL_S)

    def delays_entry(self, entry: Entry | None, pending_flag_ids: Collection[int], now: float) -> bool:
        """Return whether entry waits for a verdict or for a read. Call it for each proposal, even an empty one."""
        is_read = self._is_read
        self._is_read &= isinstance(entry, NodesFlagged)
        if not isinstance(entry, StepSaved | RunFinished):
            self._error = ""
            return False
        is_delayed = bool(self._delays.list_awaited_ids(pending_flag_ids, now))
        if not (is_delayed or is_read):
            self._read_request.set()
        return is_delayed or not is_read

    def propose_entry(self) -> VerdictsFound | None:
        """The log keeps a verdict without evidence, since the store may also lose the verdict."""
        ledger = self._state.ledger
        self.incomplete_flags = {
            node_id: flag
            for node_id, flag in self.incomplete_flags.items()
            if self._state.accepts_flag(flag) and not ledger.get_balance(node_id).has_unflagged_verdict
        }
        return VerdictsFound(list(self.incomplete_flags.values())) if self.incomplete_flags else None

    def list_wait_reasons(self, pending_flag_ids: Collection[int], now: float) -> list[str]:
        node_ids = self._delays.list_awaited_ids(pending_flag_ids, now)
        reasons = [f"the next step waits for a referee to store its evidence against node {item}" for item in node_ids]
        return reasons + [f"the next step waits for the verdicts in the store: {self._error}"] * bool(self._error)

    async def read_verdicts(self) -> None:
        """Raises UnavailableError or OSError if it cannot tell whether the log lacks a verdict."""
        for key in await self._store.list_keys(VERDICTS_PREFIX):
            flag = parse_verdict_key(key)
            if flag and flag.node_id in self._state.nodes and self._state.accepts_flag(flag):
                await self._read_verdict(key, flag)

    async def _read_verdict(self, key: str, flag: Flag) -> None:
        """A verdict without intact evidence needs another replay, which is awaited until its check is held."""
        with contextlib.suppress(LostObjectError):
            flag = await fetch_verdict(self._store, key)
            if await confirm_file(self._store, get_evidence_name(flag.evidence_id)):
                return self._add_flag(flag)
        self.incomplete_flags[flag.node_id] = flag
        checks = self._state.ledger.get_balance(flag.node_id).open_checks.items()
        if any((check_id == flag.check_id or check.is_disputed) and not check.is_held for check_id, check in checks):
            self._delays.add_request(flag.node_id, flag.entry_count, time.monotonic())
        return None
