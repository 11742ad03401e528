"""Applies one entry of the log to a RunState, through each reducer and the ledger. Nothing else changes that state."""

from collections.abc import Sequence

from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.reducers.checks import reduce_checks
from swarmpipe.runlog.reducers.lifecycle import reduce_lifecycle
from swarmpipe.runlog.reducers.membership import reduce_accounts, reduce_lab, reduce_workers
from swarmpipe.runlog.reducers.steps import reduce_steps
from swarmpipe.runlog.state import RunState


def apply_entry(state: RunState, entry: entries.Entry, records: Sequence[StageRecord] = ()) -> None:
    """Apply the entry at index entry_count. records are those that a StepSaved names."""
    begin_entry(state, entry, records)
    complete_entry(state, entry)


def begin_entry(state: RunState, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
    """Apply all of an entry that decisions depend on. complete_entry must follow before the next entry."""
    state.ledger.clear_entry()
    if isinstance(entry, entries.CreditEntry):
        state.ledger.apply_entry(entry, state.step, state.entry_count)
    was_paused = state.is_paused or state.divergence
    reduce_steps(state, entry, records)
    reduce_checks(state, entry, records)
    reduce_workers(state, entry)
    reduce_accounts(state, entry.lab_change or entry if isinstance(entry, entries.SettingsChanged) else entry)
    reduce_lab(state, entry)
    reduce_lifecycle(state, entry)
    is_step_forbidden = state.has_training_ended or state.has_last_step or state.step < 0
    if is_step_forbidden or not (state.is_paused or state.divergence) or isinstance(entry, entries.StepSaved):
        state.pause_entry_count = 0
    elif not was_paused:
        state.pause_entry_count = state.entry_count + 1
    state.period_ends.apply_entry(entry, state.entry_count, state.step, state.has_last_step)
    state.entry_count += 1


def complete_entry(state: RunState, entry: entries.Entry) -> None:
    """Release the credit that has left escrow, and update the sums. For a step, this is half of the work."""
    ledger, is_finished = state.ledger, state.phase == "finished"
    is_due = is_finished or isinstance(entry, entries.StepSaved)
    release_credit(state, ledger.list_due_ids(state.config, state.step, is_finished) if is_due else [], is_finished)
    if is_finished and ledger.entry_transfers and not isinstance(entry, entries.RunFinished):
        state.period_ends.add_late_entry(state.entry_count - 1, getattr(entry, "unix_time", 0.0))


def release_credit(state: RunState, node_ids: Sequence[int], is_finished: bool) -> None:
    """End an entry, or one part of RunFinished."""
    state.ledger.release_credit(state.config, state.step, is_finished, node_ids)
    changes = [
        (node.account, previous, current)
        for node_id, previous, current in state.ledger.list_changes()
        if (node := state.nodes.get(node_id))
    ]
    if changes:
        state.accounts.add_changes(changes)
