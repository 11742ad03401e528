"""After rollbacks, each figure describes the steps that the current weights descend from."""

import pytest

from swarmpipe.dashboard.accounts import create_flag_row
from swarmpipe.operations.model_card import render_model_card
from swarmpipe.runlog import entries
from tests.dashboard.synthetic_run import SyntheticRun


@pytest.fixture
def run(tmp_path):
    (run := SyntheticRun(tmp_path, stage_count=2, replica_count=8)).save_steps(12)
    return run


def roll_back(run, step):
    run.log.append_entry(entries.RollbackRequested(step, [b"", b""]))
    run.log.save_step(unix_time=run.log.state.last_saved.unix_time + 600)


def get_card_tokens(run, step):
    (row,) = [line for line in render_model_card(run.log.state, step, "").splitlines() if "Tokens trained" in line]
    return int(row.split("|")[2].replace(",", ""))


def test_token_counts_omit_abandoned_steps(run):
    expected, last_step = get_card_tokens(run, 4), run.log.state.step
    saved_count = get_card_tokens(run, last_step)
    roll_back(run, 4)
    assert 0 < get_card_tokens(run, run.log.state.step) == expected < saved_count
    run.save_steps(3)
    expected += run.log.state.token_count - saved_count
    assert get_card_tokens(run, run.log.state.step) == expected == run.get_status().trained_token_count
    roll_back(run, last_step)
    assert get_card_tokens(run, run.log.state.step) == saved_count
    roll_back(run, 0)
    assert get_card_tokens(run, run.log.state.step) == 0


def test_flag_advises_a_rollback_again_once_its_steps_are_back_in_the_weights(run):
    log = run.log
    log.save_step(log.create_work(102, [5]), unix_time=log.state.last_saved.unix_time + 600)
    log.flag_node(102)
    forged_step = log.state.step
    for step, is_undone in ((0, True), (forged_step, False), (forged_step + 1, True), (forged_step + 2, False)):
        roll_back(run, step)
        actions = "".join(create_flag_row(log.state, 102).actions)
        assert ("has undone its work" in actions, "roll back to step" in actions) == (is_undone, not is_undone)


def test_datasets_have_no_loss_of_abandoned_weights(run):
    def record_loss(loss):
        datasets = [entries.DatasetLoss(0, loss, 0.1)]
        run.log.append_entry(entries.HeldoutMeasured(step=run.log.state.step, loss=loss, datasets=datasets))
        return run.get_status().datasets[0].heldout_loss

    assert record_loss(2.0) == 2.0
    roll_back(run, 4)
    assert run.get_status().datasets[0].heldout_loss is None
    assert record_loss(3.0) == 3.0
