"""Open bugs of `data prepare`, and of reading a mix."""

import asyncio
import json
import subprocess
import sys
import threading
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data import remote_files
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import Evaluation
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.stages import AccountedThread
from tests.cli.commands import run_command
from tests.data import mock_hub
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
@mark_open("inputs-13: each range opens the file again, with a read-ahead of 5 MiB")
def test_corpus_is_downloaded_from_the_hub_about_once(tmp_path, monkeypatch):
    byte_counts, send_reply = [], mock_hub.Handler.send_reply

    def count_bytes(handler, value, status=200):
        byte_counts.append(len(value) * (status == 206))
        send_reply(handler, value, status)

    monkeypatch.setattr(mock_hub.Handler, "send_reply", count_bytes)
    with mock_hub.serve_hub(tmp_path) as hub:
        hub.files["a.jsonl"] = corpus = encode_json_lines(f"{index} {'word ' * 60}" for index in range(25_000))
        result = hub.run_command(*PREPARE, "hf://datasets/org/name", "--output-directory=dataset")
    require_setup(result.returncode == 0, f"a dataset: {result.stderr}")
    assert sum(byte_counts) <= 1.5 * len(corpus)


@mark_open("inputs-15: only a marker with children is skipped")
def test_marker_of_an_empty_directory_is_no_file_of_the_corpus(monkeypatch):
    sizes = {"corpus/2026": 0, "corpus/2026/a.jsonl": 100, "corpus/2027": 0}  # obstore strips a marker's slash
    items = [{"path": path, "size": size, "e_tag": "1"} for path, size in sizes.items()]
    monkeypatch.setattr(remote_files, "_open_bucket", lambda _: Mock(list=lambda _: Mock(collect=lambda: items)))
    assert [path.name for path, _ in remote_files.list_remote_files("s3://bucket/corpus")] == ["a.jsonl"]


@mark_open("inputs-16: no variable is validated, and obstore panics")
def test_endpoint_without_a_scheme_gives_an_error_that_names_its_variable():
    environment = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"}
    with mock_hub.serve_hub(Path()) as server:
        environment["AWS_ENDPOINT_URL"] = server.url.removeprefix("http://")
        command = [sys.executable, "-m", "swarmpipe", *PREPARE, "s3://bucket/corpus", "--output-directory=dataset"]
        errors = subprocess.run(command, env=environment, capture_output=True, text=True).stderr
    assert "AWS_ENDPOINT_URL" in errors and "Traceback" not in errors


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
