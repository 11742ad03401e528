"""`admin update` neither causes a pause for divergence nor hides one."""

import numpy as np
import pytest

from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.replication.retention import list_return_steps
from swarmpipe.runlog.entries import SettingsChanged
from tests.testbed.copy_cases import start_copy_case

BEST_STEP = 2


@pytest.mark.parametrize(("shift", "rise"), [(1.0, 0.0), (-1.0, 1.0), (1.0, 1.0)])
def test_only_a_rise_on_one_sample_pauses_after_a_new_mix_and_sample(tmp_path, monkeypatch, shift, rise):
    async def compute_losses(_, evaluation):
        loss = 2.0 - 0.1 * (evaluation.step == BEST_STEP) + shift * (evaluation.sequence_count == 1)
        return np.full(evaluation.sequence_count, loss + rise * (evaluation.step > 3))

    monkeypatch.setattr(Evaluator, "compute_sequence_losses", compute_losses)
    with start_copy_case(tmp_path, heldout_token_count=1024, pause_on_divergence=True) as case:
        case.wait_until(lambda: case.state.evaluated_step == 3, lambda: "the loss of step 3")
        datasets = case.state.data_phases[-1].datasets
        case.operate_run(SettingsChanged({"heldout_token_count": 1}, datasets))
        case.wait_until(lambda: case.state.evaluated_step >= 7 or case.state.divergence, lambda: "four further losses")
    assert BEST_STEP in list_return_steps(case.state) and case.state.progress.losses[-1].loss == 2 + shift + rise
    assert f"at step {BEST_STEP} to" in case.state.divergence if rise else not case.state.divergence
