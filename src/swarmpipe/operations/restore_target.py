"""Which step's weights a backup holds, and which a restore continues from."""

from swarmpipe.runlog.entries import RollbackCancelled, RollbackRequested, RunRestored, StepSaved
from swarmpipe.runlog.migration import decode_entry
from swarmpipe.runlog.replica import READ_LIMIT
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive


def get_backup_step(state: RunState) -> int:
    """Return the latest step, unless a restored lab has not saved yet: that has only the target of its rollback."""
    return state.requested_step if state.requested_step >= 0 and state.next_step > state.step + 1 else state.step


def find_restore_step(archive: Archive, backup_state: RunState) -> int:
    """Return the backup's step, or the earlier target of the operator's saved or unsaved rollback that discards it."""
    backup_step, previous = get_backup_step(backup_state), None
    target = backup_state.rollback.step if backup_state.rollback else None
    rollbacks: list[tuple[int, int]] = []  # (saved step, target)
    for start in range(backup_state.entry_count, archive.count_entries(), READ_LIMIT):
        for entry in map(decode_entry, archive.read_entries(start, READ_LIMIT)):
            if isinstance(entry, RollbackRequested) and not isinstance(previous, RunRestored):
                target = entry.step
            elif isinstance(entry, StepSaved) and target is not None:
                rollbacks.append((entry.step, target))
            if isinstance(entry, StepSaved | RollbackCancelled):
                target = None
            previous = entry
    for saved_step, earlier_target in reversed(rollbacks):
        if target is None or saved_step <= target:
            target = earlier_target
    if target is None or target > backup_state.step:
        return backup_step
    has_same_weights = backup_state.get_trained_step(target) == backup_state.get_trained_step(backup_step)
    return backup_step if has_same_weights else target
