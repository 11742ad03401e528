"""A coordinator that has lost its log must not start the run again from step 0."""

import shutil

import pytest

from swarmpipe.data.writer import write_dataset
from swarmpipe.storage.archive import Archive
from tests.cli.commands import get_error
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def test_single_coordinator_refuses_an_emptied_or_reinstalled_directory(tmp_path):
    documents = (bytes([index]) * 4096 for index in range(100))
    write_dataset(tmp_path / "dataset", documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=0.3)
    with Deployment(tmp_path, tmp_path / "dataset") as run:
        directory = run.lab / "coordinator-0"
        shutil.copytree(directory, tmp_path / "fresh")
        run.start_lab("coordinator-0", "referee")
        run.create_invite("ada")
        path, events_path = run.lab / "referee/archive.sqlite", run.lab / "referee/events.jsonl"
        run.wait_until(lambda: path.exists() and events_path.exists() and "started" in events_path.read_text())
        run.wait_until(Archive(path, read_only=True).count_entries)
        run.stop_process("coordinator-0")

        run.start_command("reinstalled", "coordinator", tmp_path / "fresh")
        assert run.wait_for_exit("reinstalled") == 1
        assert "has archived" in run.read_log("reinstalled") and "the log of 0 entries" in run.read_log("reinstalled")

        run.stop_process("referee")
        run.start_command("waiting", "coordinator", tmp_path / "fresh")
        run.wait_until(lambda: f"has no log, so start 127.0.0.1:{run.port + 12};" in run.read_log("waiting"))
        assert "has no log, so start" in get_error("status", run.lab / "admin")
        run.start_lab("referee")
        assert run.wait_for_exit("waiting") == 1
        assert "the log of 0 entries lacks some of them" in run.read_log("waiting")

        run.stop_process("referee")
        shutil.rmtree(directory / "store")
        run.start_command("emptied", "coordinator", directory)
        assert run.wait_for_exit("emptied") == 1
        assert "the store lacks entry" in run.read_log("emptied")
        run.check_logs()
