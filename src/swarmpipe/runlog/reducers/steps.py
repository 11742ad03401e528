"""Applies the entries of training: leases, saved steps, their evaluation, and the settings that they follow."""

from collections.abc import Sequence

from swarmpipe.config.changes import PASS_KEYS, apply_changes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.progress import LossPoint, StepPoint, append_point
from swarmpipe.runlog.state import MAX_COUNTED_INTERVALS, RunState


def reduce_steps(state: RunState, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
    match entry:
        case entries.BatchesLeased():
            if entry.omitted_indices != (phase := state.data_phases[-1]).omitted_indices:
                state.add_data_phase(state.batches.next_batch_id, phase.datasets, entry.omitted_indices)
            state.batches.open_lease(state.step, entry.batch_ids)
        case entries.StepSaved():
            _apply_step(state, entry, records)
        case entries.ObjectsReleased():
            for stage, segments in zip(state.stages, entry.segments, strict=True):
                stage.segments = segments
        case entries.HeldoutMeasured():
            state.progress.record_sample(entry)
            state.progress.add_loss(LossPoint(entry.step, entry.loss), state.baseline_step)
            state.progress.dataset_losses = entry.datasets
            state.divergence = state.divergence or entry.pause_reason
        case entries.BenchmarksMeasured():
            state.progress.add_scores(entry.step, entry.scores)
        case entries.LearningRateChanged():
            set_base_rate(state, entry.learning_rate)
        case entries.SettingsChanged():
            _apply_settings(state, entry)


def set_base_rate(state: RunState, learning_rate: float) -> None:
    state.revertible_rate = None
    if learning_rate != state.base_learning_rate:
        state.rate_changes.append((state.step, state.base_learning_rate))
        state.base_learning_rate = learning_rate


def _apply_step(state: RunState, entry: entries.StepSaved, records: Sequence[StageRecord]) -> None:
    config = state.config
    if state.rollback:
        state.rollbacks[entry.step], state.progress.was_paused = state.rollback.step, True
        state.baseline_step, state.divergence = entry.step, ""
        state.rollback, state.min_version = None, entry.step
    for stage, record in zip(state.stages, records, strict=True):
        if entry.step > state.step + 1:  # a history has consecutive steps
            stage.history.clear()
        stage.history.append(StepSummary(entry.step, state.next_learning_rate, record.update_root, record.weights_root))
        del stage.history[: -2 * config.membership.snapshot_steps - config.pipeline.max_staleness]
        stage.holders, stage.worker_count, stage.scores = record.holders, len(record.work), record.scores
        stage.commitments = [*stage.commitments, record.audits.commitments][-config.revertible_step_count :]
        stage.unmatched_gradients = record.audits.unmatched_gradients
        stage.optimizer.apply_record(record)
        for work in record.work:
            batch_ids = [batch_id for update in work.updates for batch_id in update.batch_ids]
            state.batches.mark_saved(record.stage_index, batch_ids)
            stage.token_count += len(batch_ids) * config.microbatch_tokens * work.delivered_share
    if state.last_saved:
        elapsed_s = entry.unix_time - state.last_saved.unix_time
        state.training_s += min(max(0.0, elapsed_s), MAX_COUNTED_INTERVALS * entry.step_interval_s)
    state.last_saved = entry
    figures = state.token_count, entry.worker_count, entry.round_trip_s, entry.training_loss
    point = StepPoint(entry.step, entry.unix_time, *figures, state.progress.was_paused, entry.step_interval_s)
    append_point(state.progress.steps, point)
    state.progress.was_paused = False
    state.batches.close_leases(
        max(state.min_version, entry.step - config.pipeline.max_staleness), config.model.stage_count
    )
    min_flag_step = entry.step - state.flag_lifetime_steps
    state.recent_flag_steps = {n: step for n, step in state.recent_flag_steps.items() if step >= min_flag_step}
    state.ledger.record_training_time(state.training_s)
    state.ledger.apply_step(entry.step, records)
    if state.pending_values:
        _apply_pending_values(state)


def _apply_settings(state: RunState, entry: entries.SettingsChanged) -> None:
    values = dict(entry.values)
    if "learning_rate" in values:
        state.file_learning_rate = values.pop("learning_rate")
        set_base_rate(state, state.file_learning_rate)
    state.pending_values.update({key: values.pop(key) for key in PASS_KEYS if key in values})
    state.config = apply_changes(state.config, values)
    if entry.datasets:
        state.add_data_phase(state.batches.next_batch_id, entry.datasets)
        state.mix_step = max(0, state.step)


def _apply_pending_values(state: RunState) -> None:
    previous, state.config = state.config, apply_changes(state.config, state.pending_values)
    state.earlier_configs.append((state.step, previous))
    state.pending_values, state.min_version = {}, state.step
    state.batches.close_leases(state.step, previous.model.stage_count)
    if any(
        previous.get_values()[key] != state.config.get_values()[key] for key in ("sequence_length", "microbatch_size")
    ):
        state.batches.skip_unsaved()
        state.add_data_phase(state.batches.next_batch_id, state.data_phases[-1].datasets)
