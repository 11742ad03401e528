import math

import msgspec
import pytest

from swarmpipe.coordinator.leader.decisions import MIN_LAST_STEP_TIMEOUT_S, Leader
from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus
from swarmpipe.replication.retention import list_milestones
from swarmpipe.runlog import entries
from swarmpipe.runlog.divergence import find_divergence
from swarmpipe.runlog.messages import StagePrepared, StageStatus
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from tests.runlog.test_state import CONFIG, create_record, save_step

ROOTS = [b"first", b"second"]


def create_state(**settings):
    config = CONFIG.replace_values(**settings)
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 1000, b""))
    apply_entry(state, entries.RunStarted())
    save_step(state)
    apply_entry(state, entries.BatchesLeased(state.batches.select_batches(4), b""))
    return state


def create_rollback_records(state):
    fields = {"step": state.next_step, "update_root": b"", "work": []}
    return [
        msgspec.structs.replace(create_record(state, index), weights_root=root, **fields)
        for index, root in enumerate(ROOTS)
    ]


def create_prepared(state, record, entry_count=0):
    """Return the message of a supervisor whose tiles have passed, and whose step a referee has stored."""
    record = msgspec.structs.replace(record, weights_root=record.weights_root or b"root")
    candidate = Candidate(record.stage_index, record.step, state.next_learning_rate, record.update_root)
    status = CandidateStatus(candidate, record.weights_root, "", is_unserved=False)
    return StagePrepared(record.stage_index, record, entry_count, status, [tile.aggregator_id for tile in record.tiles])


def propose_entry(leader, records=(), now=0.0):
    for record in records:
        leader.handle_prepared(create_prepared(leader.state, record), now)
    proposal = leader.propose_entry(now, 0.0)
    return proposal and proposal[0]


def save_rollback(state, step):
    apply_entry(state, entries.RollbackRequested(step, ROOTS))
    records = create_rollback_records(state)
    apply_entry(state, propose_entry(Leader(state, {}, 0.0), records), records)


def measure_losses(state, losses):
    for loss in losses:
        save_step(state)
        apply_entry(state, entries.HeldoutMeasured(state.step, loss, find_divergence(state, state.step, loss)))


def test_step_is_saved_only_if_some_stage_has_work():
    state = create_state()
    leader = Leader(state, {}, 0.0)
    assert propose_entry(leader, [create_record(state, 0), create_record(state, 1)]) is None
    assert propose_entry(leader, [create_record(state, 1, [0])]).step == 1


def test_rollback_closes_leases_and_refuses_earlier_work():
    state = create_state()
    save_step(state, [0], [0, 1])
    save_rollback(state, 0)
    assert (state.step, state.rollbacks) == (2, {2: 0})
    assert state.batches.select_batches(3) == [2, 3, 4]
    apply_entry(state, entries.BatchesLeased([2, 3], b""))
    assert "stale" in state.find_record_fault(create_record(state, 0, [2], version=1))
    assert state.find_record_fault(create_record(state, 0, [2], version=2)) == ""


def test_only_the_requested_weights_are_saved_until_the_rollback_is_cancelled():
    state = create_state()
    apply_entry(state, entries.RollbackRequested(0, ROOTS))
    record = create_rollback_records(state)[0]
    assert state.find_record_fault(record) == ""
    assert "weights of step 0" in state.find_record_fault(create_record(state, 0, [0]))
    assert "weights of step 0" in state.find_record_fault(msgspec.structs.replace(record, weights_root=b"other"))
    assert "2 hosts" in state.find_record_fault(msgspec.structs.replace(record, holders=record.holders[:2]))
    apply_entry(state, entries.RollbackCancelled())
    assert "cancelled" in state.find_record_fault(record)


@pytest.mark.parametrize(("rate", "expected_rate"), [(0.9, CONFIG.optimizer.learning_rate), (1e-3, 1e-3)])
def test_rollback_reverts_only_a_raised_learning_rate(rate, expected_rate):
    state = create_state(warmup_steps=0)
    apply_entry(state, entries.LearningRateChanged(rate))
    measure_losses(state, [3.0] * 3)
    save_rollback(state, 1)
    assert state.next_learning_rate == expected_rate


def test_learning_rate_warms_up_again_after_a_rollback():
    state = create_state(warmup_steps=2)
    measure_losses(state, [3.0] * 5)
    save_rollback(state, 1)
    assert state.next_learning_rate == pytest.approx(CONFIG.optimizer.learning_rate / 3)


@pytest.mark.parametrize(("factor", "is_plausible"), [(50, False), (3, False), (2, True), (0.2, True), (0.01, False)])
def test_implausible_learning_rate_needs_a_confirmation(factor, is_plausible):
    state, entry = create_state(), entries.LearningRateChanged(factor * CONFIG.optimizer.learning_rate)
    assert ("--yes" not in find_operator_rejection(state, entry, False)) == is_plausible
    assert find_operator_rejection(state, entry, True) == ""
    apply_entry(state, entry)
    rejection = find_operator_rejection(state, entries.LearningRateChanged(CONFIG.optimizer.learning_rate), False)
    assert (rejection == "") == (0.5 <= factor <= 10), "the initial rate is no exception"


@pytest.mark.parametrize(
    ("losses", "has_diverged"),
    [
        ([5.5, 3.0, 2.0, 9.0, 7.0, 2.2, 8.0, 2.1], False),
        ([5.5, 3.3, 3.9, 4.0, 3.8, 3.2], False),
        ([1.5 + index / 1000 for index in range(1000)], False),
        ([5.5, 3.0, 2.0, 2.7, 3.1, 3.0], True),
        ([5.5, 3.0, math.nan], True),
    ],
)
def test_only_a_lasting_rise_of_the_loss_pauses(losses, has_diverged):
    state = create_state()
    measure_losses(state, losses)
    assert ("diverged" in state.stop_reason) == has_diverged
    save_step(state)  # the last one of a pause
    assert bool(state.find_record_fault(create_record(state, 0))) == has_diverged


@pytest.mark.parametrize(("later_loss", "has_diverged"), [(1.67, False), (1.75, True), (2.15, True)])
def test_divergence_from_the_warmup_after_a_rollback_pauses_and_names_the_warmup(later_loss, has_diverged):
    state = create_state(warmup_steps=4)
    measure_losses(state, [1.6] * 6)
    for _ in range(2):
        save_rollback(state, state.step)
        measure_losses(state, [1.3, 1.18, 1.2, 1.45])
    measure_losses(state, [later_loss] * 3)
    assert ("diverged from 1.180" in state.stop_reason) == ("of a warmup" in state.stop_reason) == has_diverged


def test_resume_accepts_a_diverged_loss_and_a_rollback_ends_the_pause():
    state = create_state()
    measure_losses(state, [2.0, 9.0, 9.0, 9.0])
    apply_entry(state, entries.PauseChanged(False))
    measure_losses(state, [9.0, 9.0, 9.0, 30.0, 30.0, 30.0])
    assert "from 9.000" in state.stop_reason
    save_rollback(state, 1)
    assert find_divergence(state, state.step - 1, math.inf) == state.stop_reason == ""


def test_run_ends_at_total_steps_once_every_stage_is_settled_and_the_last_step_is_evaluated():
    state = create_state(total_steps=3)
    measure_losses(state, [3.0] * 2)
    save_step(state)
    assert "training ended" in state.find_record_fault(create_record(state, 0))
    leader = Leader(state, statuses := {}, 0.0)
    apply_entry(state, propose_entry(leader))
    assert state.phase == "settling"
    for index in range(CONFIG.model.stage_count):
        assert propose_entry(leader) is None
        statuses[index] = StageStatus(index, [], "", 0.0, 0.0, is_settled=True)
    assert propose_entry(leader) is None and "held-out loss" in state.stop_reason
    apply_entry(state, entries.HeldoutMeasured(3, 3.0))
    apply_entry(state, propose_entry(leader))
    assert state.phase == "finished" and propose_entry(leader) is None
    assert "training ended" in find_operator_rejection(state, entries.RollbackRequested(1), True)


def test_run_that_is_paused_at_total_steps_can_be_extended():
    state = create_state(total_steps=3)
    measure_losses(state, [3.0] * 3)
    apply_entry(state, entries.PauseChanged(True))
    assert propose_entry(Leader(state, {}, 0.0)) is None and state.find_record_fault(create_record(state, 0))
    apply_entry(state, entries.SettingsChanged({"total_steps": 10}))
    apply_entry(state, entries.PauseChanged(False))
    assert state.find_record_fault(create_record(state, 0)) == ""


def test_finish_forgoes_a_last_step_that_is_empty_or_overdue():
    state = create_state()
    apply_entry(state, entries.FinishRequested())
    assert propose_entry(Leader(state, {}, 0.0)) is None
    assert propose_entry(Leader(state, {}, 0.0), now=MIN_LAST_STEP_TIMEOUT_S + 1) == entries.TrainingEnded()
    statuses = {index: StageStatus(index, [], "", 0.0, 0.0, empty_step=1) for index in range(2)}
    assert propose_entry(Leader(state, statuses, 0.0)) == entries.TrainingEnded()


def test_skipped_step_numbers_of_an_upgraded_log_do_not_advance_the_schedule():
    state = create_state(total_steps=10, warmup_steps=0)
    apply_entry(state, entries.StepsSkipped(next_step := 224))
    save_rollback(state, 0)
    assert (state.step, state.stop_reason, state.next_learning_rate) == (next_step, "", CONFIG.optimizer.learning_rate)


def test_milestones_are_few_and_include_an_old_step():
    previous = {0}
    for step in range(0, 60_000, 16):
        milestones = list_milestones(step, 16)
        assert len(milestones) <= 7 and milestones <= previous | {step}
        assert step < 256 or any(128 <= step - milestone < 256 for milestone in milestones)
        previous = milestones


def test_new_sequence_length_applies_from_a_saved_step_and_no_work_crosses_it():
    state = create_state()
    apply_entry(state, entries.SettingsChanged({"sequence_length": 256, "total_steps": 100}))
    assert (state.config.model.sequence_length, state.config.optimizer.total_steps) == (128, 100)
    save_step(state, [0], [0])
    assert [state.get_config(version).model.sequence_length for version in (0, 1)] == [128, 256]
    assert state.token_count == CONFIG.microbatch_tokens
    assert (state.batches.select_batches(1), state.batches.skipped_count) == ([4], 3)
    assert (state.data_phases[-1].first_batch_id, state.data_phases[-1].sequence_length) == (4, 256)
    apply_entry(state, entries.BatchesLeased([4], b""))
    assert "stale" in state.find_record_fault(create_record(state, 0, [4], version=0))


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({"total_steps": 2000}, ""),
        ({"total_steps": 30, "decay_start_step": 20}, ""),
        ({"total_steps": 22}, "jump by a factor"),
        ({"total_steps": 10}, "ends the run now"),
        ({"learning_rate": 0.9}, "needs --yes"),
        ({"decay_start_step": 1000}, "must be below total_steps"),
        ({"sequence_length": 100}, "must be a multiple"),
        ({"width": 128, "seed": 1}, "seed, width cannot change"),
        ({"audit_rate": 0.5, "step_interval_s": 9}, ""),
        ({"audit_rate": 0}, "to or from 0"),
        ({"min_wire_version": 99}, "upgrade the lab first"),
    ],
)
def test_settings_are_checked_against_the_run(values, expected):
    state = create_state(total_steps=1000)
    measure_losses(state, [3.0] * 20)
    rejection = find_operator_rejection(state, entries.SettingsChanged(values), False)
    assert expected in rejection and bool(rejection) == bool(expected)


def test_finish_ignores_a_status_from_before_the_latest_check_of_its_stage():
    state = create_state(total_steps=3)
    measure_losses(state, [3.0] * 3)
    apply_entry(state, entries.TrainingEnded())
    statuses = {index: StageStatus(index, [], "", 0.0, 0.0, is_settled=True) for index in range(len(state.stages))}
    leader = Leader(state, statuses, 0.0)
    assert isinstance(propose_entry(leader), entries.RunFinished)
    apply_entry(
        state,
        entry := entries.AuditsRecorded.create(0, entries.AuditOutcomes([entries.CheckOpened(b"", 100, 3, -1, b"")])),
    )
    leader.handle_entry(entry, 0.0)
    assert propose_entry(leader) is None
    statuses[0] = StageStatus(0, [], "", 0.0, 0.0, is_settled=True, entry_count=state.entry_count)
    assert isinstance(propose_entry(leader), entries.RunFinished)
