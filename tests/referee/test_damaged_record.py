"""A damaged stage record postpones an evaluation, and does not end the referee."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.storage.archive import DamagedArchiveError
from swarmpipe.verification.materials import MissingWeightsError


def test_evaluation_without_an_intact_record_counts_as_missing_weights(tmp_path):
    stage = mock.Mock(open_step=mock.AsyncMock(side_effect=DamagedArchiveError(tmp_path, "a stage record")))
    threads = {"report": mock.Mock(run=lambda kind, function: asyncio.to_thread(function))}
    evaluator = Evaluator(mock.Mock(), mock.Mock(), mock.Mock(), [stage], mock.Mock(), threads)
    with pytest.raises(MissingWeightsError, match="a stage record"):
        asyncio.run(evaluator._compute_locally(mock.Mock(split="report", is_backward=False), range(1), []))
