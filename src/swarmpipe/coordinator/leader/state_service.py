"""When the leader stores the run's state, from which a new process, a restore or a command on a backup starts."""

from collections.abc import Awaitable, Callable

from swarmpipe.runlog.entries import Entry, Proposal
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_writing import delete_replaced_states, is_state_due, put_state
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

    async def run(self, is_leader: Callable[[], bool], changes: Notifier) -> None:
        state = self._state
        while True:
            await changes.wait_until(lambda: is_leader() and state.step > self._attempt_step and is_state_due(state))
            self._attempt_step = state.step
            try:
                await self._store_state()
            except (UnavailableError, OSError) as error:
                self._events.emit("state_storage_failed", reason=str(error))

    async def _store_state(self) -> None:
        state = self._state
        await self._replica.save_snapshot()
        entry = await put_state(self._store, self._replica.archive)
        if await self._append_entry(lambda: (entry, []) if is_state_due(state) else None):
            self._events.emit("state_stored", entry_count=entry.entry_count)
            if not state.backups.is_pinned(state.step):
                await delete_replaced_states(self._store, state)
