"""Prepares the replay of one period, which `ledger export --hops` and `--transfers` need."""

import contextlib

from swarmpipe.config.pipeline import MAX_STALENESS
from swarmpipe.operations.live_archive import LiveArchive
from swarmpipe.operations.runs import RunLocation, require_records
from swarmpipe.operations.saved_steps import read_store
from swarmpipe.operations.stored_archive import StoredArchive
from swarmpipe.reports.statements import Period, Statements
from swarmpipe.runlog.history_copy import copy_entry_records
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_loading import fetch_earlier_state
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store

LEAD_STEP_COUNT = MAX_STALENESS + 2  # An update can pass its audit this long before the step that saves it.


def prepare_replay(location: RunLocation, statements: Statements, period: Period) -> RunState | None:
    """Return a stored state from which to replay period, or None for entry 0, and copy the records after it."""
    archive, end = statements.index.archive, statements.find_end(period.first_step - LEAD_STEP_COUNT - 1)
    max_entry_count = end.entry_index + 1 if end and statements.state.stored_states else 0
    lacks_records = isinstance(archive, LiveArchive | StoredArchive)

    async def fetch_state(store: Store) -> RunState | None:
        state = await fetch_earlier_state(store, archive, max_entry_count)
        if lacks_records:
            indices = range(state.entry_count if state else 0, statements.find_entries(period).stop)
            with contextlib.closing(Archive(archive.path)) as writer:
                await copy_entry_records(store, writer, indices)
        return state

    if lacks_records or (max_entry_count and location.store_location):
        return read_store(location, fetch_state)
    require_records(archive)
    return None
