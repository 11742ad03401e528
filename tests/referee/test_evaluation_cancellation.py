"""A cancelled evaluation releases the thread that the next evaluation needs."""

import asyncio
import threading
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import Evaluation
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.stages import AccountedThread


def test_cancelled_evaluation_stops_after_the_current_microbatch(monkeypatch):
    pass_started, task_cancelled = threading.Event(), threading.Event()

    def run_pass(*_):
        pass_started.set()
        assert task_cancelled.wait(60)
        return np.zeros(1, np.float32)

    executor = Mock(forward=Mock(side_effect=run_pass), compute_loss=run_pass)
    monkeypatch.setattr("swarmpipe.model.evaluation.StageExecutor", lambda *_: executor)
    config, endpoint = create_config({"model": "tiny", "stage_count": 2}), Mock()
    endpoint.credentials.peer.node_id = 7
    monitor = SimpleNamespace(referees=[Contact(7, "127.0.0.1", 1)])
    tokens = np.zeros((10 * config.pipeline.microbatch_size, 2), np.uint32)
    dataset, thread = Mock(read_heldout=Mock(return_value=tokens)), AccountedThread(defaultdict(float))
    stages = [Mock(step=0, layout=Mock(stage_index=index), open_step=AsyncMock()) for index in range(2)]
    evaluator = Evaluator(endpoint, monitor, lambda _: config, stages, lambda _: dataset, {"report": thread})

    async def cancel_evaluation():
        task = asyncio.create_task(evaluator.compute_loss(Evaluation(0, 0, "report", 0, len(tokens))))
        assert await asyncio.to_thread(pass_started.wait, 60)
        task.cancel()
        await asyncio.wait([task])
        task_cancelled.set()
        await thread.run("heldout", lambda: None)

    asyncio.run(cancel_evaluation())
    thread.stop()
    assert executor.forward.call_count == 1
