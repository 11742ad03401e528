"""When the leader stores the run's state, from which a new process, a restore or a command on a backup starts."""

import contextlib
from collections.abc import Awaitable, Callable

from swarmpipe.coordinator.leader.retention_service import ALERT_FAILURE_COUNT
from swarmpipe.runlog.entries import Entry, Proposal
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_writing import delete_replaced_states, delete_unlogged_states, is_state_due, put_state
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.store.base import Store


class StateService:
    """A failed attempt is repeated after the next step. No step waits for one."""

    def __init__(
        self,
        store: Store,
        replica: LogReplica,
        state: RunState,
        append_entry: Callable[[Callable[[], Proposal | None]], Awaitable[Entry | None]],
        events: EventLog,
    ) -> None:
        self._store, self._replica, self._state = store, replica, state
        self._append_entry, self._events = append_entry, events
        self._attempt_step = -1
        self._failure_count, self._failure_reason = 0, ""  # of the attempts since the latest success

    def get_fault(self) -> str:
        """Return why the latest attempts have failed, or ""."""
        return self._failure_reason if self._failure_count >= ALERT_FAILURE_COUNT and is_state_due(self._state) else ""

    async def run(self, is_leader: Callable[[], bool], changes: Notifier) -> None:
        state = self._state
        while True:
            await changes.wait_until(lambda: is_leader() and state.step > self._attempt_step and is_state_due(state))
            self._attempt_step = state.step
            try:
                await self._store_state()
                self._failure_count = 0
            except (UnavailableError, OSError) as error:
                self._failure_count, self._failure_reason = self._failure_count + 1, str(error)
                self._events.emit("state_storage_failed", reason=str(error))

    async def _store_state(self) -> None:
        state = self._state
        await self._replica.save_snapshot()
        entry_count = state.entry_count
        try:
            entry = await put_state(self._store, self._replica.archive)
        except (UnavailableError, OSError):
            if not state.backups.is_pinned(state.step):  # These parts may have filled the store, which stops the steps.
                with contextlib.suppress(UnavailableError, OSError):
                    await delete_unlogged_states(self._store, state, entry_count)
            raise
        if await self._append_entry(lambda: (entry, []) if is_state_due(state) else None):
            self._events.emit("state_stored", entry_count=entry.entry_count)
            if not state.backups.is_pinned(state.step):
                await delete_replaced_states(self._store, state)
