"""Open bugs of `data prepare`, and of reading a mix."""

import asyncio
import json
import threading
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import Evaluation
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.stages import AccountedThread
from tests.cli.commands import run_command
from tests.known_bugs.marks import mark_open, require_setup

PREPARE = ("data", "prepare", "--heldout-fraction=0.2", "--jobs=1")


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def encode_json_lines(texts):
    return "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()


def read_training_lines(directory):
    tokens = b"".join(path.read_bytes() for path in Path(directory).glob("*.tokens"))
    return {line for line in tokens.splitlines() if line}


@pytest.mark.parametrize(
    "ending", ["", pytest.param("\n", marks=mark_open("t-clients-2: only `files` trims newlines"))]
)
def test_text_has_the_same_split_as_a_file_and_in_json_lines(ending):
    texts = [f"document {index:03} {'word ' * 40}end{ending}" for index in range(200)]
    Path("sources").mkdir()
    for index, text in enumerate(texts):
        Path(f"sources/{index:03}.txt").write_text(text)
    Path("sources.jsonl").write_bytes(encode_json_lines(texts))
    run_command(*PREPARE, "sources", "--format=files", "--output-directory=files")
    run_command(*PREPARE, "sources.jsonl", "--output-directory=jsonl")
    require_setup(read_training_lines("files"), "training documents")
    assert read_training_lines("files") == read_training_lines("jsonl")


@pytest.mark.known_bug
@mark_open("t-clients-4: all datasets are read on one thread, without a timeout")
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
        require_setup(await is_measured(0, 30), "a loss before the fault")
        await is_measured(1, 1)
        result = await is_measured(0, 30)
        has_ended.set()
        return result

    assert asyncio.run(measure_datasets())
