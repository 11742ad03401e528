"""A process with an old or empty disk catches up or refuses. It never answers first."""

import contextlib
import shutil

import pytest

from swarmpipe.data.writer import write_dataset
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.replica import load_state
from swarmpipe.runlog.stored_log import fetch_entries
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


@pytest.fixture
def dataset(tmp_path):
    documents = (bytes([index]) * 4096 for index in range(100))
    write_dataset(tmp_path / "dataset", documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=0.3)
    return tmp_path / "dataset"


def read_position(directory):
    return Archive(directory / "archive.sqlite", read_only=True).read_position()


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
        status = run.wait_for_status(lambda status: "waiting for a referee" in status["pause_reasons"][0])
        assert not status["is_current"]
        shutil.copytree(run.lab / "admin", tmp_path / "admin", ignore=shutil.ignore_patterns("log-cache.sqlite*"))
        assert "waiting for a referee" in get_error("ledger", "export", tmp_path / "admin")
        position = read_position(tmp_path / "image")
        run.start_lab("referee")
        assert run.wait_for_exit("image") == 1
        assert "lacks some of them" in run.read_log("image") and read_position(tmp_path / "image") == position

        # An empty referee cannot object, but the operator's cache does, and so does the referee that returns.
        run.stop_process("referee")
        shutil.copytree(run.lab / "referee", tmp_path / "empty", ignore=shutil.ignore_patterns("archive.sqlite*"))
        run.start_command("image", "coordinator", tmp_path / "image")
        run.start_command("empty", "referee", tmp_path / "empty")
        run.create_invite("eve")
        assert "is no copy of the live log" in get_error("ledger", "export", run.lab / "admin")
        run.stop_process("empty")
        run.start_lab("referee")
        assert run.wait_for_exit("image") == 1
        run.check_logs()


def test_added_referee_confirms_the_log_of_a_waiting_coordinator(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run.start_without_referee("coordinator-0")
        run.create_invite("ada")
        run.stop_process("coordinator-0")
        run.start_lab("coordinator-0")
        run.wait_for_status(lambda status: "waiting for a referee" in status["pause_reasons"][0])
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


def test_single_coordinator_rebuilds_each_file_that_is_lost_old_or_damaged(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        directory, image = run.lab / "coordinator-0", tmp_path / "image"
        run.start_lab("coordinator-0", "referee")
        run.create_invite("first")
        run.stop_process("coordinator-0")
        shutil.copytree(directory, image)
        run.start_lab("coordinator-0")
        changes = {
            "lost": lambda path: path.unlink(),
            "old": lambda path: shutil.copy(image / path.relative_to(directory), path),
            "damaged": lambda path: path.write_bytes(b"damaged" * 1000),
        }
        cases = [(names, change) for names in (["log"], ["archive", "log"]) for change in changes]
        cases += [(["archive", "log", "store/index"], change) for change in ("lost", "damaged")]
        for index, (names, change) in enumerate(cases):
            run.create_invite(f"account-{index}")
            run.stop_process("coordinator-0")
            for name in names:
                changes[change](directory / f"{name}.sqlite")
            run.start_lab("coordinator-0")
        run.create_invite("last")
        assert count_invites(directory) == len(cases) + 2

        (path,) = directory.glob("store/objects/log/*/0000000002-*")
        intact = path.read_bytes()
        path.write_bytes(intact[1:])
        with contextlib.suppress(UnavailableError):
            locate_run(str(run.lab)).live.execute(lambda client: fetch_entries(client.store, LogPosition()))
        run.wait_until(lambda: path.read_bytes() == intact)
        run.check_logs()
