"""Which step's weights a backup holds, and which a restore continues from."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from swarmpipe.operations.former_lab import RestoreRecord
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.divergence import find_best_loss
from swarmpipe.runlog.entries import (
    Entry,
    HeldoutMeasured,
    LearningRateChanged,
    PauseChanged,
    RollbackCancelled,
    RollbackRequested,
    RunRestored,
    SettingsChanged,
    StepSaved,
)
from swarmpipe.runlog.replica import READ_LIMIT, create_rollback
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive


@dataclass
class RestoreTarget:
    saved_step: SavedStep
    entries: list[Entry] = field(default_factory=list)  # These follow RunRestored.
    doubts: list[str] = field(default_factory=list)  # These require --yes.
    notices: list[str] = field(default_factory=list)


def get_backup_step(state: RunState) -> int:
    """Return the latest step, unless a restored lab has not saved yet: that has only the target of its rollback."""
    return state.requested_step if state.requested_step >= 0 and state.next_step > state.step + 1 else state.step


def select_restore_target(
    archive: Archive, state: RunState, backup: SavedStep, records: Sequence[RestoreRecord]
) -> RestoreTarget:
    """state is that of archive, and records are the restores that archive lacks."""
    target, backup_step = _select_weights(archive, state, backup), get_backup_step(backup.state)
    step = target.saved_step.state.step
    if records:
        previous_step = max(records, key=lambda record: record.next_step).trained_step
    elif _is_restore_final(state) and step != backup_step:
        previous_step = step  # These weights descend from every restore in archive.
    else:
        previous_step = state.get_trained_step(_find_restore_step(archive, backup.state, includes_restores=True))
    if not target.doubts and 0 <= previous_step < min(map(state.get_trained_step, (step, backup_step))):
        target.doubts.append(
            f"an earlier restore returned to step {previous_step}, and so discarded the weights of step {step}; "
            f"restore a backup of step {previous_step} or of that lab, or confirm those of step {step} with --yes"
        )
    if not state.has_training_ended:
        _add_rollback(target, archive, state)
    return target


def _select_weights(archive: Archive, state: RunState, backup: SavedStep) -> RestoreTarget:
    backup_step, is_final = get_backup_step(backup.state), _is_restore_final(state)
    if is_final:
        step = state.rollback.step if state.rollback else get_backup_step(state)
    else:
        step = _find_restore_step(archive, backup.state, includes_restores=True)
        if step != backup_step:  # An earlier restore may only have lacked this backup, so it does not select the step.
            step = _find_restore_step(archive, backup.state, includes_restores=False)
    if step == backup_step:
        return RestoreTarget(backup.select_step(archive, step))
    if saved_step := _find_stored_weights(archive, state, backup, step):
        notice = f"That is the target of a rollback, which has discarded the backup's step {backup_step}."
        return RestoreTarget(saved_step, notices=[notice] if step < backup_step else [])
    target = RestoreTarget(backup.select_step(archive, backup_step))
    if state.has_training_ended:
        target.notices.append(
            f"No copy of the last step {step} was found; put the referees' directories beside --log, and repeat this. "
            f"Unless a worker returns with it, this lab needs `admin finish --force` and `export --step {backup_step}`."
        )
    elif is_final:
        target.doubts.append(
            f"the first step of the restored run ends training, and no intact copy of the latest weights (step {step}) "
            "was found; put the referees' directories beside --log, or confirm with --yes that the run ends with the "
            f"backup's weights of step {backup_step}"
        )
    else:
        target.doubts.append(
            f"a rollback to step {step} has discarded the backup's weights of step {backup_step}, and no intact copy "
            f"of step {step} was found; restore an earlier backup, put the referees' directories beside --log, "
            "or confirm with --yes that the run continues from the discarded weights"
        )
        target.notices.append(f"The rollback to step {step} is undone, because no copy of that step was found.")
    return target


def _is_restore_final(state: RunState) -> bool:
    """Return whether the run would end with the restored weights, without a further command of the operator."""
    is_last_step = 0 < state.config.optimizer.total_steps <= state.next_step - state.skipped_step_count
    return state.phase != "training" or (is_last_step and not state.is_paused and not state.divergence)


def _find_stored_weights(archive: Archive, state: RunState, backup: SavedStep, step: int) -> SavedStep | None:
    """Return a step with an intact copy in backup.location: step itself, or another that has the same weights."""
    trained_step = state.get_trained_step(step)
    copy_steps = [other for other in reversed(state.rollbacks) if state.get_trained_step(other) == trained_step]
    for candidate in [step] if state.has_training_ended else dict.fromkeys([step, *copy_steps, trained_step]):
        latest = backup if candidate <= backup.state.step else SavedStep(backup.location, state)
        if (saved_step := latest.select_step(archive, candidate)).is_stored():
            return saved_step
    return None


def _add_rollback(target: RestoreTarget, archive: Archive, state: RunState) -> None:
    """Unlike the operator's rollback, this one accepts no loss and changes no rate, unless it ends a divergence."""
    step, best, pending = target.saved_step.state.step, find_best_loss(state), state.rollback
    trained_step = state.get_trained_step(step)
    is_accepted = pending and not pending.keeps_baseline and state.get_trained_step(pending.step) == trained_step
    keeps_baseline = best is not None and step >= best[0] and not state.divergence and not is_accepted
    target.entries.append(replace(create_rollback(archive, step), keeps_baseline=keeps_baseline))
    rate, earlier_rate = state.base_learning_rate, state.get_base_rate(trained_step)
    if state.divergence and not is_accepted and (best is None or step > best[0]):
        target.entries.append(PauseChanged(True))
        target.notices.append(f"The run stays paused until `swarmpipe admin resume`, because {state.divergence}.")
    if earlier_rate < rate and (reason := _find_later_divergence(archive, trained_step)):
        target.notices.append(f"The learning rate returns from {rate:g} to {earlier_rate:g}, because {reason}.")
    elif earlier_rate < rate or state.revertible_rate not in (None, rate):
        target.entries.append(LearningRateChanged(rate))


def _find_later_divergence(archive: Archive, step: int) -> str:
    """Return the reason of a pause for divergence after step, or "". The state loses it at each restore.

    A divergence does not count once the operator has set another learning rate after its rollback.
    """
    reason, rate, has_new_rate = "", None, False
    is_rollback_pending = is_rollback_saved = False
    for start in range(0, archive.count_entries(), READ_LIMIT):
        for entry in map(decode_entry, archive.read_entries(start, READ_LIMIT)):
            match entry:
                case HeldoutMeasured() if entry.pause_reason and entry.step > step:
                    reason, has_new_rate, is_rollback_saved = entry.pause_reason, False, False
                case RollbackRequested() | RollbackCancelled() | StepSaved():
                    is_rollback_saved |= is_rollback_pending and isinstance(entry, StepSaved)
                    is_rollback_pending = isinstance(entry, RollbackRequested)
                case LearningRateChanged(new_rate) | SettingsChanged({"learning_rate": new_rate}):
                    rate, has_new_rate = new_rate, has_new_rate or new_rate != rate  # A restore repeats the rate.
            has_new_rate &= is_rollback_pending or is_rollback_saved
    return "" if has_new_rate else reason


def _find_restore_step(archive: Archive, backup_state: RunState, includes_restores: bool) -> int:
    """Return the backup's step, or the earlier target of a saved or unsaved rollback that discards it."""
    backup_step, previous = get_backup_step(backup_state), None
    target = backup_state.rollback.step if backup_state.rollback else None
    rollbacks: list[tuple[int, int]] = []  # (saved step, target)
    for start in range(backup_state.entry_count, archive.count_entries(), READ_LIMIT):
        for entry in map(decode_entry, archive.read_entries(start, READ_LIMIT)):
            if isinstance(entry, RollbackRequested) and (includes_restores or not isinstance(previous, RunRestored)):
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
