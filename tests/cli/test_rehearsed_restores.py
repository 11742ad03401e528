"""A rehearsal, a failed restore or a misplaced cache does not affect the healthy lab."""

import contextlib
import shutil
import signal
import time
from unittest import mock

import pytest

from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.operations import fencing
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.entries import NodeRecord, NodesAdmitted
from swarmpipe.runlog.lab_records import fetch_missing_positions
from swarmpipe.runlog.stored_log import read_generation, write_marker
from swarmpipe.runtime.event_loop import run_event_loop
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import StoredLab, read_state, use_store
from tests.ledger.run_log import create_restore
from tests.store.memory import MemoryStore

FENCE_TIMEOUT_S = 15


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).save_work()
        lab.back_up()
        yield lab


def run_lab(run, account):
    """Start the lab, and return once it has logged an invite."""
    run.start_lab("coordinator-0", "referee")
    run.create_invite(account)


def test_marker_that_a_failed_restore_left_without_its_row_fences_nothing(lab):
    """A restore of 0.6.0 leaves that on a full disk."""
    store = lab.coordinators[0] / "store"
    index_files = {path: path.read_bytes() for path in store.glob("index.sqlite*")}
    use_store(lab.coordinators[0], lambda opened: write_marker(opened, 1))
    for path in store.glob("index.sqlite*"):
        path.unlink()
    for path, data in index_files.items():
        path.write_bytes(data)
    assert use_store(lab.coordinators[0], read_generation) == 0


@pytest.mark.swarm
def test_restore_is_lossless_after_a_referee_has_started_once_with_the_cache_of_another_run(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run_lab(run, "ada")
        run.kill_processes()
        other = run.lab.rename(tmp_path / "other")
        run_command("init", run.path, "--output-directory", run.lab)
        run_lab(run, "ada")
        run.kill_processes()
        for path in run.lab.glob("referee/archive.sqlite*"):
            path.unlink()
        for path in other.glob("referee/archive.sqlite*"):
            shutil.copy(path, run.lab / "referee")
        run.start_lab("referee", "coordinator-0")
        run.wait_for_exit("coordinator-0")
        run.stop_process("referee", signal.SIGKILL)
        for path in run.lab.glob("referee/archive.sqlite*"):
            path.unlink()
        run_lab(run, "bob")
        _, output, errors = capture_command(
            "admin", "restore", run.lab, run.path, "--output-directory", tmp_path / "new"
        )
    assert "lacks entries" not in output + errors


@pytest.mark.swarm
def test_rehearsed_lab_that_is_started_later_does_not_end_the_healthy_lab(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run_lab(run, "ada")
        run_command("admin", "backup", run.lab, "--output-directory", backup := tmp_path / "backup")
        run.kill_processes()
        unreachable, path = run.lab.rename(tmp_path / "unreachable"), tmp_path / "rehearsal.toml"
        path.write_text(run.path.read_text().replace(f':{run.port}"', f':{run.port + 4}"'))
        options = "--authority", unreachable / "coordinator-0", "--yes", "--output-directory", tmp_path / "rehearsal"
        run_command("admin", "restore", backup, path, *options)
        unreachable.rename(run.lab)
        run_lab(run, "bob")
        run.start_command("rehearsal", "coordinator", tmp_path / "rehearsal/coordinator-0")
        time.sleep(FENCE_TIMEOUT_S)
        assert capture_command("invite", "create", run.lab, "--account=eve")[0] == 0


def test_old_index_gains_the_marker_of_a_restore_that_has_finished(lab):
    store = lab.coordinators[0] / "store"
    index_files = {path: path.read_bytes() for path in store.glob("index.sqlite*")}
    run_command(*lab.get_restore_command())
    for path in store.glob("index.sqlite*"):
        path.unlink()
    for path, data in index_files.items():
        path.write_bytes(data)
    assert use_store(lab.coordinators[0], read_generation) == read_state(lab.root / "new").backups.generation


def test_restored_lab_announces_itself_once_a_worker_of_the_lost_lab_has_saved_work_in_it(lab, monkeypatch):
    async def advance_run(_):
        announce_succession.assert_not_called()
        lab.save_step(lab.create_work(node_ids.pop(0), [2]))

    lab.append_entry(NodesAdmitted([NodeRecord(104, b"idle", "e", b"", "", 0)]))
    lab.append_entry(create_restore(is_complete=False))
    lab.append_entry(NodesAdmitted([NodeRecord(105, b"new", "f", b"", "", 0)]))
    node_ids = [105, 105, 104, 100]
    monkeypatch.setattr(fencing, "announce_succession", announce_succession := mock.AsyncMock())
    monkeypatch.setattr(fencing, "asyncio", mock.Mock(sleep=advance_run))
    run_event_loop(fencing.fence_predecessors(coordinator := mock.Mock(state=lab.state)))
    announce_succession.assert_awaited_once_with(coordinator.lab)
    assert not node_ids


@pytest.mark.parametrize(
    ("grant_keys", "is_recorded"),
    [([b"former", b"own"], True), ([b"former", b"own", b"later"], True), ([b"former"], False), ([b"other"], False)],
)
def test_only_a_cache_with_entries_of_this_lab_disproves_its_store(grant_keys, is_recorded):
    run_event_loop(write_marker(store := MemoryStore(), 0))
    log = ReplicatedLog(None, store, None, None, mock.Mock(coordinators=[], generation=0), b"own")
    run_event_loop(log.record_missing_position(LogPosition(9), grant_keys))
    assert run_event_loop(fetch_missing_positions(store, 0)) == [LogPosition(9)] * is_recorded
