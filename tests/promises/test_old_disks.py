"""A process with an old or empty disk catches up or refuses. It never answers first."""

import shutil
import signal

import pytest

from swarmpipe.data.writer import write_dataset
from swarmpipe.runlog.replica import load_state
from swarmpipe.storage.archive import Archive
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


@pytest.fixture
def dataset(tmp_path):
    documents = (bytes([index]) * 4096 for index in range(100))
    write_dataset(tmp_path / "dataset", documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=0.3)
    return tmp_path / "dataset"


def count_invites(directory):
    archive = Archive(directory / "archive.sqlite", read_only=True)
    return len(state.invites) if (state := load_state(archive)) else 0


def test_coordinator_with_an_old_disk_waits_for_the_referee_and_then_refuses(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("coordinator-0", "referee")
        run.create_invite("ada")
        run.stop_process("coordinator-0")
        shutil.copytree(run.lab / "coordinator-0", tmp_path / "image")
        run.start_lab("coordinator-0")
        run.create_invite("bob")
        run_command("ledger", "export", run.lab / "admin")
        run.wait_until(lambda: count_invites(run.lab / "referee") == 2)
        for name in ("coordinator-0", "referee"):
            run.stop_process(name)

        run.start_command("image", "coordinator", tmp_path / "image")
        run.wait_until(lambda: "waiting for the referee" in run.read_log("image"))
        assert "waiting for the referee" in get_error("status", run.lab / "admin")
        run.start_lab("referee")
        assert run.wait_for_exit("image") == 1
        assert "lacks some of them" in run.read_log("image")

        # An empty referee cannot object, but the operator's cache does, and so does the referee that returns.
        run.stop_process("referee")
        run.start_command("image", "coordinator", tmp_path / "image")
        options = "--index=0", f"--address=127.0.0.1:{run.port + 12}", "--output-directory", tmp_path / "empty"
        run_command("admin", "add-referee", tmp_path / "image", *options)
        run.start_command("empty", "referee", tmp_path / "empty")
        run.create_invite("eve")
        assert "If the lab was restored since, move" in get_error("ledger", "export", run.lab / "admin")
        run.stop_process("empty")
        run.start_lab("referee")
        assert run.wait_for_exit("image") == 1
        run.check_logs()


def test_referee_at_a_new_address_confirms_the_log_of_a_waiting_coordinator(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run.start_without_referee("coordinator-0")
        run.create_invite("ada")
        run.stop_process("coordinator-0")
        run.start_lab("coordinator-0")
        run.wait_until(lambda: "waiting for the referee" in run.read_log("coordinator-0"))
        options = "--index=1", f"--address=127.0.0.1:{run.port + 14}", "--output-directory", run.lab / "referee-1"
        run_command("admin", "add-referee", run.lab / "coordinator-0", *options)
        run.start_lab("referee-1")
        run.create_invite("bob")
        run.check_logs()


def test_etcd_member_without_its_data_does_not_start(tmp_path, dataset):
    with Deployment(tmp_path, dataset, coordinator_count=3) as run:
        run.start_lab("coordinator-0", "coordinator-1", "coordinator-2", "referee")
        run.create_invite("ada")
        run.wait_until(lambda: "replace-coordinator" in (run.lab / "coordinator-1/etcd/etcd.yaml").read_text())
        for name in ("coordinator-1", "etcd-coordinator-1"):
            run.stop_process(name)
        shutil.rmtree(run.lab / "coordinator-1/etcd/data")
        run.start_lab("coordinator-1")
        assert run.wait_for_exit("etcd-coordinator-1") != 0
        assert "RUN-swarmpipe-admin-replace-coordinator" in run.read_log("etcd-coordinator-1")
        for name in ("coordinator-2", "etcd-coordinator-2"):
            run.stop_process(name)
        run.start_lab("coordinator-2")  # The quorum needs this member, which has its data.
        run.create_invite("bob")


def test_coordinator_copies_its_lost_archive_from_the_referee(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        options = "--index=1", f"--address=127.0.0.1:{run.port + 14}", "--output-directory", run.lab / "referee-1"
        run_command("admin", "add-referee", run.lab / "coordinator-0", *options)  # Only the log names this referee.
        run.start_without_referee("coordinator-0", "referee-1", "relay-0")
        run.start_lab_workers()
        run.wait_for_steps(2)
        run_command("admin", "pause", run.lab)
        for index in range(6):
            run.stop_process(f"worker-{index}", signal.SIGKILL)

        def get_step(name):
            return load_state(Archive(run.lab / name / "archive.sqlite", read_only=True)).step

        run.wait_for_status(lambda status: not any(stage["replicas"] for stage in status["stages"]))
        step = run.wait_until(lambda: get_step("referee-1") == get_step("coordinator-0") and get_step("referee-1"))
        run.stop_process("coordinator-0")
        for path in (run.lab / "coordinator-0").glob("archive.sqlite*"):
            path.unlink()
        run.start_lab("coordinator-0")
        assert run.wait_for_status(bool)["step"] == step
        run.check_logs()
