"""A dataset whose reads hang delays only its own held-out loss."""

import asyncio
import threading
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import Evaluation
from swarmpipe.referee import heldout_reader
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.stages import AccountedThread
from swarmpipe.runtime.errors import UnavailableError


def test_dataset_that_hangs_does_not_stop_the_heldout_loss_of_another(monkeypatch):
    monkeypatch.setattr("swarmpipe.referee.evaluation.forward_stages", lambda *_, **__: np.ones(1, np.float32))
    config, endpoint, has_ended = create_config({"model": "tiny", "stage_count": 2}), Mock(), threading.Event()
    endpoint.credentials.peer.node_id = 7
    monitor = SimpleNamespace(referees=[Contact(7, "127.0.0.1", 1)])
    datasets = [Mock(), Mock(read_heldout=lambda *_, **__: has_ended.wait())]
    stages, threads = [Mock(step=0, open_step=AsyncMock())] * 2, {"report": AccountedThread(defaultdict(float))}
    evaluator = Evaluator(endpoint, monitor, lambda _: config, stages, datasets.__getitem__, threads)

    async def is_measured(dataset_index, timeout_s):
        task = asyncio.create_task(
            evaluator.compute_loss(Evaluation(0, 0, "report", 0, 1, dataset_index=dataset_index))
        )
        return bool((await asyncio.wait([task], timeout=timeout_s))[0]) and task.result() == 1

    async def measure_datasets():
        assert await is_measured(0, 30), "a loss before the fault"
        await is_measured(1, 1)
        result = await is_measured(0, 30)
        has_ended.set()
        return result

    assert asyncio.run(measure_datasets())


def test_dataset_is_not_awaited_after_a_timeout_until_a_read_succeeds(monkeypatch):
    reader, has_ended, read = heldout_reader.HeldoutReader(), threading.Event(), Mock(return_value="tokens")

    def fail_late():
        has_ended.wait(60)
        raise OSError("timed out")

    async def read_datasets():
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="dataset_index=1"):
            patch.setattr(heldout_reader, "READ_TIMEOUT_S", 0.01)
            await reader.read_tokens(1, fail_late)
        for expected_call_count in (0, 1):
            with pytest.raises(UnavailableError):
                await reader.read_tokens(1, read)
            has_ended.set()
            await asyncio.wait([reader._overdue_reads[1]])
            assert read.call_count == expected_call_count
        assert (await reader.read_tokens(1, read), reader.overdue_s) == ("tokens", 0.01)

    asyncio.run(read_datasets())
