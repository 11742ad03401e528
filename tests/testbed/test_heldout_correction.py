"""A new heldout_token_count replaces the evaluation that is in progress."""

import asyncio

import numpy as np

from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.runlog.entries import SettingsChanged
from tests.testbed.copy_cases import start_copy_case


def test_lower_heldout_token_count_cancels_the_running_evaluation(tmp_path, monkeypatch):
    blocked_steps = []

    async def compute_losses(_, evaluation):
        if evaluation.sequence_count > 1024:
            blocked_steps.append(evaluation.step)
            await asyncio.sleep(10**6)
        return np.full(evaluation.sequence_count, 2.0)

    monkeypatch.setattr(Evaluator, "compute_sequence_losses", compute_losses)
    with start_copy_case(tmp_path, heldout_token_count=1024) as case:
        case.operate_run(SettingsChanged({"heldout_token_count": 10**9}))
        case.wait_until(lambda: blocked_steps, lambda: "an evaluation with heldout_token_count=10**9")
        case.operate_run(SettingsChanged({"heldout_token_count": 1}))
        case.wait_until(lambda: case.state.progress.sequence_count == 1, lambda: "a loss with sequence_count=1")
