"""Open bugs by which a rehearsal or a failed restore affects the healthy lab."""

import contextlib
import shutil
import signal
import time

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.runlog.stored_log import read_generation, write_marker
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import StoredLab, use_store
from tests.known_bugs.marks import mark_open

FENCE_TIMEOUT_S = 15


@pytest.fixture
def dataset(tmp_path):
    prepare_stdlib_corpus(directory := tmp_path / "dataset")
    return directory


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


@mark_open("r-copies-3: each opening indexes every intact file")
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


@pytest.mark.parametrize("has_rehearsal", [False, pytest.param(True, marks=mark_open("r-restore-4: its record stays"))])
def test_restore_of_a_healthy_lab_is_lossless_after_a_discarded_restore_of_its_backup(lab, has_rehearsal):
    if has_rehearsal:
        unreachable = lab.lab.rename(lab.root / "unreachable")
        run_command(*lab.get_restore_command("--yes", name="rehearsal"))
        shutil.rmtree(lab.root / "rehearsal")
        unreachable.rename(lab.lab)
    lab.save_work()
    lab.back_up()
    assert "with every entry" in run_command(*lab.get_restore_command("--yes"))


@pytest.mark.known_bug
@pytest.mark.swarm
@mark_open("r-restore-3: nothing retracts the record of a divergent cache")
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


@pytest.mark.known_bug
@pytest.mark.swarm
@mark_open("r-restore-2: a lab that the old authority has endorsed ends the old lab once it reaches it")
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
