"""`swarmpipe evaluate` on a stopped and on a live run."""

import contextlib
import json
import os

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import StoredLab
from tests.evaluation.tasks import write_tasks


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    prepare_stdlib_corpus(directory := tmp_path_factory.mktemp("dataset"))
    return directory


def test_retained_step_of_a_backup_is_scored_and_sampled(tmp_path, dataset):
    (tmp_path / "prompts.txt").write_bytes(b"\xef\xbb\xbfimport\r\n\r\ndef \r\n")
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).save_work()
        lab.back_up()
    command = (
        "evaluate",
        lab.backup,
        "--task-directory",
        write_tasks(tmp_path / "tasks"),
        "--scratch-directory",
        tmp_path,
    )
    options = "--tasks=local_rolling", "--prompts", tmp_path / "prompts.txt", "--new-tokens=2"
    result = json.loads(run_command(*command, *options, "--step=0", "--limit=3", "--json"))
    # Equal weights give each byte the same probability.
    metric = {"name": "local_rolling/bits_per_byte, first 3", "value": pytest.approx(8), "standard_error": None}
    samples = [{"prompt": prompt, "continuation": "\0\0"} for prompt in ("import", "def ")]
    assert result == {"step": 0, "metrics": [metric], "samples": samples}
    assert "> import\nimport\\x00\\x00" in run_command(*command, *options[1:])
    assert "no task absent" in get_error(*command, "--tasks=absent")
    assert "not a live run" in get_error(*command, *options[1:], "--every=1")
    assert not any(tmp_path.glob(".evaluate-*"))


def disable_downloads():
    os.environ["HF_HUB_OFFLINE"] = "1"


@pytest.mark.swarm
def test_scheduled_scores_reach_the_dashboard_and_tensorboard(tmp_path, dataset):
    tasks, name = write_tasks(tmp_path / "tasks"), "local_rolling/bits_per_byte"
    with Deployment(tmp_path, dataset) as deployment:
        deployment.start_lab("coordinator-0", "referee", "relay-0")
        options = "--every=2", "--tasks=local_rolling", "--task-directory", tasks, "--scratch-directory", tmp_path
        deployment.start_command(
            "evaluate", "evaluate", deployment.lab, *options, "--threads=1", prepare=disable_downloads
        )
        deployment.start_lab_workers()
        deployment.wait_for_status(lambda status: len(status["benchmarks"].get(name, [])) >= 2)
        run_command("admin", "finish", deployment.lab)
        assert deployment.wait_for_exit("evaluate") == 0
        status = deployment.get_status()
        points = status["benchmarks"][name]
        assert points[-1][0] == status["step"] and points[-1][1] < 7  # Step 0 has about 8 bits a byte.

        def list_steps():
            events = EventAccumulator(str(deployment.lab / "referee/tensorboard"), {"tensors": 0}).Reload()
            return [event.step for event in events.Tensors(f"benchmarks/{name}")]

        deployment.wait_until(lambda: list_steps() == [step for step, _ in points])
        for step, score in (points[0], points[-1]):
            result = json.loads(run_command("evaluate", deployment.lab, *options[1:], f"--step={step}", "--json"))
            assert [item["value"] for item in result["metrics"] if item["name"] == name] == [pytest.approx(score)]
        deployment.check_logs()
