"""A restore keeps the operator's rollbacks and a pause for divergence, and finds the stages of every referee."""

import math
import re
import shutil
import time
from types import SimpleNamespace

import numpy as np
import pytest

from swarmpipe.coordinator.leader.rebalancing import Rebalancer
from swarmpipe.protocol.contact import Contact
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.retention import list_contestable_flags, list_return_steps
from swarmpipe.runlog import entries
from swarmpipe.runlog.divergence import CONFIRMATION_COUNT, find_divergence
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from swarmpipe.runlog.replica import create_rollback, read_summaries
from tests.cli.commands import get_error, run_command
from tests.ledger.paying_lab import PayingLab
from tests.ledger.run_log import RunLog


class TrainingLab(PayingLab):
    """Each trained step has other weights, and the referee retains all of them."""

    def create_weights(self, stage_index, step):
        saved = super().create_weights(stage_index, step)
        source_step = self.state.rollback.step if self.state.rollback and step > self.state.step else step
        saved.reset(step, np.full(saved.layout.parameter_count, self.state.get_trained_step(source_step), np.float32))
        return saved

    def open_checkpoints(self, stage_index):
        directory = get_checkpoint_directory(self.directory / "referee", stage_index)
        return Checkpoints(directory, self.create_weights(stage_index, 0).layout)

    def save_step(self):
        weights = [self.create_weights(index, self.state.next_step) for index in range(2)]
        for index, saved in enumerate(weights):
            self.open_checkpoints(index).put_candidate(saved.step, saved.get_snapshot())
        RunLog.save_step(self, unix_time=time.time(), weights_roots=[saved.root for saved in weights])

    def write_backup(self):
        shutil.rmtree(self.directory / "admin", ignore_errors=True)
        run_command("admin", "backup", self.directory, "--output-directory", path := self.create_output_path("backup"))
        return path

    def request_rollback(self, step, is_saved=False):
        self.append_entry(create_rollback(self.archive, step))
        for _ in range(2 * is_saved):
            self.save_step()

    def assert_restored_step(self, step):
        assert self.state.rollback.step == step
        for index in range(2):
            history = read_summaries(self.archive, index, range(step, step + 1))
            assert set(self.open_checkpoints(index).restore(history)) == {step}


@pytest.fixture
def lab(tmp_path, small_dataset):
    with TrainingLab(tmp_path, small_dataset) as lab:
        for _ in range(5):
            lab.save_step()
        yield lab


def test_unsaved_rollback_is_restored_from_the_backup_alone(lab):
    lab.request_rollback(2)
    backup = lab.write_backup()
    shutil.rmtree(lab.directory)
    lab.restore_backup(backup)
    lab.assert_restored_step(2)


@pytest.mark.parametrize("is_saved", [False, True])
def test_rollback_after_the_backup_survives_two_restores(lab, is_saved):
    backup = lab.write_backup()
    lab.request_rollback(2, is_saved)
    for _ in range(2):
        assert "target of a rollback" in lab.restore_backup(backup, "--log", lab.coordinator_directory)
        lab.assert_restored_step(2)
        lab.save_step()


@pytest.mark.parametrize("is_saved", [False, True])
def test_restore_of_discarded_weights_needs_confirmation(lab, is_saved):
    backup = lab.write_backup()
    lab.request_rollback(2, is_saved)
    shutil.rmtree(lab.directory / "referee/stage-1")
    assert "a rollback to step 2 has discarded" in get_error(*lab.get_restore_command(backup))
    assert "rollback to step 2 is undone" in lab.restore_backup(backup, "--yes")
    lab.assert_restored_step(5)


def test_rollbacks_that_keep_the_weights_of_the_backup_do_not_change_the_restore(lab):
    backup = lab.write_backup()
    lab.save_step()
    lab.request_rollback(2, is_saved=True)
    lab.request_rollback(6, is_saved=True)
    lab.request_rollback(3)
    lab.append_entry(entries.RollbackCancelled())
    lab.restore_backup(backup)
    lab.assert_restored_step(5)


def test_restored_lab_is_backed_up_before_its_first_step(lab):
    backup = lab.write_backup()
    lab.save_step()
    lab.restore_backup(backup)
    lab.restore_backup(lab.write_backup())
    lab.assert_restored_step(5)


@pytest.mark.parametrize(("best_step", "is_paused"), [(2, True), (5, False)])
def test_pause_for_divergence_ends_only_with_weights_from_before_it(lab, best_step, is_paused):
    backup = lab.write_backup()
    lab.append_entry(entries.HeldoutMeasured(best_step, 2.0))
    lab.save_step()
    lab.append_entry(entries.HeldoutMeasured(6, 9.0, "the held-out loss diverged"))
    lab.restore_backup(backup)
    lab.save_step()
    assert bool(lab.state.stop_reason) == is_paused


@pytest.mark.parametrize("keeps_baseline", [False, True])
def test_pause_for_divergence_continues_after_a_new_mix(lab, keeps_baseline):
    lab.append_entry(entries.HeldoutMeasured(2, 2.0))
    lab.append_entry(entries.HeldoutMeasured(5, 9.0, "the held-out loss diverged"))
    lab.append_entry(entries.SettingsChanged({}, lab.state.data_phases[-1].datasets, keeps_baseline=keeps_baseline))
    lab.restore_backup(lab.write_backup())
    lab.save_step()
    assert lab.state.stop_reason


@pytest.mark.parametrize("has_last_step", [False, True])
def test_restore_during_the_settlement_copies_the_last_step(lab, has_last_step):
    backup = lab.write_backup()
    lab.save_step()
    lab.append_entry(entries.TrainingEnded())
    if not has_last_step:
        shutil.rmtree(lab.directory / "referee")
    lab.restore_backup(backup)
    step = 5 + has_last_step
    for index in range(2):
        history = read_summaries(lab.archive, index, range(step, step + 1))
        assert set(lab.open_checkpoints(index).restore(history)) == {step}


def test_backup_of_one_referee_has_the_stages_of_the_others(lab):
    lab.archive.close()
    shutil.copy(lab.archive.path, lab.directory / "referee")
    (lab.directory / "referee-2").mkdir()
    shutil.move(lab.directory / "referee/stage-1", lab.directory / "referee-2")
    run_command("admin", "backup", lab.directory / "referee", "--output-directory", lab.root / "backup")
    shutil.rmtree(lab.directory)
    lab.restore_backup(lab.root / "backup")
    lab.assert_restored_step(5)


def test_restored_run_that_finished_without_a_step_is_backed_up_and_exported(lab):
    backup = lab.write_backup()
    lab.save_step()
    lab.restore_backup(backup)
    lab.finish_run()
    assert "step 5" in run_command("export", lab.write_backup(), "--output-directory", lab.root / "model")


def test_restored_lab_moves_a_spare_replica_that_lacks_the_last_step(lab):
    lab.restore_backup(lab.write_backup())
    replicas = [ReplicaStatus(Contact(100 + index, "", 0), f"host-{index}", -1, 0.0, "syncing") for index in range(6)]
    statuses = {
        index: StageStatus(index, items, "", 0.0, 0.0) for index, items in enumerate([replicas[:4], replicas[4:]])
    }
    assert list(Rebalancer(lab.state, statuses, 0.0).propose_entry(1e6).stage_indices.values()) == [1]


def test_skipped_steps_do_not_make_an_appeal_late(lab):
    lab.flag_node(100)
    lab.restore_backup(lab.write_backup())
    lab.save_step()
    lab.state.appeals[100], lab.state.open_appeal_ids = SimpleNamespace(step=lab.state.step), {100}
    lab.state.recent_flag_steps.clear()  # as after flag_lifetime_steps
    assert [flag.node_id for flag in list_contestable_flags(lab.state)] == [100]


def delete_step(lab, step):
    """Leave the referee with every saved step except this one."""
    shutil.rmtree(lab.directory / "referee/stage-1")
    for kept_step in set(range(lab.state.step + 1)) - {step}:
        lab.open_checkpoints(1).put_candidate(kept_step, lab.create_weights(1, kept_step).get_snapshot())


def test_restore_uses_the_step_that_copied_the_rollback_target(lab):
    backup = lab.write_backup()
    lab.request_rollback(2, is_saved=True)
    delete_step(lab, 2)
    assert "target of a rollback" in lab.restore_backup(backup)
    assert lab.state.rollback.weights_roots == create_rollback(lab.archive, 2).weights_roots
    for index in range(2):
        steps = range(lab.state.rollback.step, lab.state.rollback.step + 1)
        assert set(lab.open_checkpoints(index).restore(read_summaries(lab.archive, index, steps))) == {2}


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize(
    "entry", [entries.FinishRequested(), *(entries.SettingsChanged({"total_steps": step}) for step in (6, 7))]
)
def test_restore_that_ends_training_uses_the_latest_weights_or_needs_confirmation(lab, entry, is_stored):
    backup = lab.write_backup()
    lab.save_step()
    lab.append_entry(entry)
    if not is_stored:
        delete_step(lab, 6)
        assert "ends training" in get_error(*lab.get_restore_command(backup))
    lab.restore_backup(backup, *["--yes"] * (not is_stored))
    lab.assert_restored_step(5 + is_stored)


@pytest.mark.parametrize("has_log", [False, True])
def test_weights_that_a_restore_discarded_need_confirmation_once(lab, has_log):
    older_backup = lab.write_backup()
    lab.save_step()
    newer_backup = lab.write_backup()
    lab.restore_backup(older_backup)
    lab.save_step()
    options = ["--log", lab.coordinator_directory] * has_log
    assert "an earlier restore returned to step 5" in get_error(*lab.get_restore_command(newer_backup, *options))
    lab.restore_backup(newer_backup, *options, "--yes")
    lab.save_step()
    lab.restore_backup(newer_backup, *["--log", lab.coordinator_directory] * has_log)
    lab.assert_restored_step(6)


@pytest.mark.parametrize("elevated_count", [0, 1, 2])
def test_divergence_that_begins_before_a_restore_pauses_the_restored_run(lab, elevated_count):
    lab.append_entry(entries.HeldoutMeasured(2, 2.0))
    for step in range(4, 4 + elevated_count):
        lab.append_entry(entries.HeldoutMeasured(step, 9.0))
    for _ in range(2):  # The second restore replaces the unsaved rollback of the first.
        lab.restore_backup(lab.write_backup())
    for _ in range(CONFIRMATION_COUNT - elevated_count):
        lab.save_step()
        lab.append_entry(entries.HeldoutMeasured(lab.state.step, 9.0, find_divergence(lab.state, lab.state.step, 9.0)))
    assert lab.state.divergence


def test_weights_from_before_the_best_loss_start_a_new_baseline(lab):
    backup = lab.write_backup()
    lab.save_step()
    lab.append_entry(entries.HeldoutMeasured(6, 2.0))
    lab.restore_backup(backup)
    lab.save_step()
    assert lab.state.baseline_step == lab.state.step


@pytest.mark.parametrize("pause_reason", ["", "the held-out loss diverged"])
def test_restore_keeps_a_raised_learning_rate_unless_it_ends_a_divergence(lab, pause_reason):
    backup, initial_rate = lab.write_backup(), lab.state.base_learning_rate
    lab.append_entry(entries.HeldoutMeasured(5, 2.0))
    lab.append_entry(entries.LearningRateChanged(2 * initial_rate))
    lab.save_step()
    lab.append_entry(entries.HeldoutMeasured(6, 9.0, pause_reason))
    assert ("learning rate returns" in lab.restore_backup(backup)) == bool(pause_reason)
    lab.save_step()
    assert lab.state.base_learning_rate == (initial_rate if pause_reason else 2 * initial_rate)


def test_rate_of_a_divergence_returns_in_a_second_restore(lab):
    backup, initial_rate = lab.write_backup(), lab.state.base_learning_rate
    lab.append_entry(entries.HeldoutMeasured(5, 2.0))
    lab.append_entry(entries.LearningRateChanged(2 * initial_rate))
    for _ in range(2):
        lab.save_step()
    lab.append_entry(entries.HeldoutMeasured(7, 9.0, "the held-out loss diverged"))
    lab.restore_backup(lab.write_backup())
    lab.save_step()
    assert "learning rate returns" in lab.restore_backup(backup, "--log", lab.coordinator_directory)
    assert lab.state.base_learning_rate == initial_rate


def add_divergence(lab, rate):
    lab.append_entry(entries.HeldoutMeasured(lab.state.step, 2.0))
    lab.append_entry(entries.LearningRateChanged(rate))
    lab.save_step()
    lab.append_entry(entries.HeldoutMeasured(lab.state.step, 9.0, "the held-out loss diverged"))


@pytest.mark.parametrize("is_from_run_file", [False, True])
def test_restores_keep_a_rate_that_was_set_after_the_rollback_of_a_divergence(lab, is_from_run_file):
    backup, rate = lab.write_backup(), 2 * lab.state.base_learning_rate
    add_divergence(lab, 10 * rate)
    lab.request_rollback(5, is_saved=True)
    lab.append_entry(
        entries.SettingsChanged({"learning_rate": rate}) if is_from_run_file else entries.LearningRateChanged(rate)
    )
    for _ in range(2):
        assert "learning rate returns" not in lab.restore_backup(backup, "--log", lab.coordinator_directory)
        lab.save_step()
        assert lab.state.base_learning_rate == rate


@pytest.mark.parametrize("case", ["no_rollback", "cancelled_rollback", "second_divergence"])
def test_rate_returns_unless_it_follows_the_rollback_of_the_latest_divergence(lab, case):
    backup, initial_rate = lab.write_backup(), lab.state.base_learning_rate
    add_divergence(lab, 10 * initial_rate)
    if case != "no_rollback":
        lab.request_rollback(5, is_saved=case == "second_divergence")
    lab.append_entry(entries.LearningRateChanged(9 * initial_rate))
    if case == "cancelled_rollback":
        lab.append_entry(entries.RollbackCancelled())
    elif case == "second_divergence":
        add_divergence(lab, 9 * initial_rate)
    lab.restore_backup(backup)
    assert lab.state.base_learning_rate == initial_rate


def test_divergence_alert_of_a_restored_lab_names_a_step_that_its_referees_retain(lab):
    lab.append_entry(entries.HeldoutMeasured(2, 2.0))
    lab.restore_backup(lab.write_backup())
    for _ in range(2):
        lab.save_step()
    step = int(re.search(r"step (\d+)", find_divergence(lab.state, lab.state.step, math.inf))[1])
    assert lab.open_checkpoints(0).restore(read_summaries(lab.archive, 0, range(step, step + 1))) is not None
    assert step in list_return_steps(lab.state)
