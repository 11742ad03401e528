"""A dataset that cannot be read fails an evaluation, which is repeated, and never ends the referee."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import Evaluation
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.stages import AccountedThread
from swarmpipe.runtime.errors import UserError
from swarmpipe.verification.materials import MissingWeightsError


@pytest.mark.parametrize("split", ["report", "scoring"])
def test_failed_read_of_the_first_dataset_is_a_failed_evaluation(split):
    config, endpoint = create_config({"model": "tiny", "stage_count": 2}), Mock()
    endpoint.credentials.peer.node_id = 7
    monitor = SimpleNamespace(referees=[Contact(7, "127.0.0.1", 1)])
    dataset = Mock(read_heldout=Mock(side_effect=UserError("HTTP Error 503")))
    stages, threads = [Mock(step=0, open_step=AsyncMock())] * 2, {split: AccountedThread(defaultdict(float))}
    evaluator = Evaluator(endpoint, monitor, lambda _: config, stages, lambda _: dataset, threads)
    with pytest.raises(MissingWeightsError, match="503"):
        asyncio.run(evaluator.compute_loss(Evaluation(0, 0, split, 0, 1)))
