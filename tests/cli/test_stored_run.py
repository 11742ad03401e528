"""Export, backup and restore of a stopped run whose disks are damaged."""

import contextlib
import os
import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from swarmpipe.data.dataset import Dataset
from swarmpipe.model.layout import create_layout
from swarmpipe.operations.run_file import load_run_file
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog.entries import LearningRateChanged, StepSaved
from swarmpipe.runlog.lab_directories import create_lab_directories
from swarmpipe.runlog.replica import iterate_entries, load_state, read_records
from swarmpipe.storage.archive import Archive
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import reserve_ports
from tests.ledger.run_log import RunLog


@pytest.fixture
def coordinator_port():
    """A restore dials the old coordinator's address, so no other process may have it."""
    with contextlib.ExitStack() as stack:
        yield reserve_ports(stack)


@pytest.fixture
def run(tmp_path, dataset, coordinator_port):
    """Workers a and b hold step 1, in which every weight of stage i is i + 1."""
    directory, path = tmp_path / "run", tmp_path / "run.toml"
    options = "--model=tiny", "--stage-count=2", f"--coordinator=127.0.0.1:{coordinator_port}"
    run_command("init", path, "--dataset", dataset, *options, "--output-directory", directory)
    path.write_text(path.read_text() + "snapshot_steps = 1")
    shutil.rmtree(directory / "admin")
    log = RunLog(directory, ["a", "b"], Dataset.open(str(dataset)).digest, snapshot_steps=1)
    roots = []
    for stage_index in range(2):
        saved = SavedWeights(create_layout(log.config, stage_index))
        saved.reset(1, np.full(saved.layout.parameter_count, stage_index + 1, np.float32))
        roots.append(saved.root)
        for name in "ab":
            checkpoint_directory = get_checkpoint_directory(directory / "workers" / name, stage_index)
            Checkpoints(checkpoint_directory, saved.layout).put_snapshot(saved)
    log.save_step(weights_roots=roots)
    return directory


def corrupt_copy(run, name):
    (path,) = (run / "workers" / name / "stage-1").rglob("*.blob")
    path.write_bytes(path.read_bytes()[:-1] + b"\0")


def test_corrupt_copy_is_skipped(run, tmp_path):
    corrupt_copy(run, "a")
    run_command("admin", "backup", run, "--output-directory", tmp_path / "backup")
    for source in (run, tmp_path / "backup"):
        run_command("export", source, "--output-directory", directory := tmp_path / f"model-of-{source.name}")
        assert (load_file(directory / "model-00002-of-00002.safetensors")["lm_head.weight"] == 2).all()


def test_nothing_usable_is_written_without_an_intact_copy(run, tmp_path):
    corrupt_copy(run, "a")
    corrupt_copy(run, "b")
    for command in (["export"], ["admin", "backup"]):
        output_directory = tmp_path / command[-1]
        assert "no intact copy of stage 1 at step 1" in get_error(*command, run, "--output-directory", output_directory)
    assert not (tmp_path / "export/config.json").exists()
    assert not list(tmp_path.glob("*backup*"))


def test_referee_that_is_one_step_behind_never_passes_for_the_latest_step(run, tmp_path):
    shutil.rmtree(run / "workers/b")
    for path in (run / "workers/a").iterdir():
        shutil.move(path, run / "referee")
    with contextlib.closing(Archive(run / "coordinator-0/archive.sqlite")) as archive:
        with contextlib.closing(Archive(run / "referee/archive.sqlite")) as copy:
            copy.append_entries(0, archive.read_entries(0, 100))
            saves = [entry for entry, _ in iterate_entries(archive) if isinstance(entry, StepSaved)]
            copy.put_blobs([archive.get_blob(digest) for entry in saves for digest in entry.record_digests])
        records = [replace(record, step=2, weights_root=bytes(32)) for record in read_records(archive, saves[-1])]
        blobs = list(map(encode, records))
        archive.put_blobs(blobs)
        entry = replace(saves[-1], step=2, record_digests=list(map(hash_bytes, blobs)))
        archive.append_entries(archive.count_entries(), [encode(entry)])
    for command in (["export"], ["admin", "backup"]):
        options = ["--output-directory", tmp_path / command[-1]]
        assert "no intact copy of stage 0 at step 2" in get_error(*command, run, *options)
        exit_status, output, errors = capture_command(*command, run / "referee", *options)
        assert exit_status == 0 and "step 1" in output and "may lack later steps" in errors
    assert "step 1" in run_command("export", run, "--step=1", "--output-directory", tmp_path / "model")


def test_backup_without_a_coordinator_does_not_report_lost_weights(run, tmp_path):
    shutil.rmtree(run / "workers")
    with contextlib.ExitStack() as stack:
        address = ("127.0.0.1", reserve_ports(stack))
        create_lab_directories(tmp_path / "lab", load_run_file(tmp_path / "run.toml").config, "", [address], [address])
        shutil.move(tmp_path / "lab/admin", run)
        message = get_error("admin", "backup", run, "--output-directory", tmp_path / "backup")
    assert message.startswith("cannot download stage 0 at step 1: no coordinator answered")
    assert message.endswith("try again")


def test_restore_refuses_another_configuration(run, tmp_path):
    path = tmp_path / "run.toml"
    path.write_text(path.read_text() + "\nseed = 7")
    assert "seed=7; the backup has 0" in get_error(
        "admin", "restore", run, path, "--output-directory", tmp_path / "lab"
    )


@pytest.mark.parametrize("is_log_lost", [False, True])
def test_restore_continues_the_longest_log_with_unused_step_numbers(run, tmp_path, is_log_lost):
    run_command("admin", "backup", run, "--output-directory", tmp_path / "backup")
    with contextlib.closing(Archive(run / "coordinator-0/archive.sqlite")) as archive:
        archive.append_entries(archive.count_entries(), [encode(LearningRateChanged(0.001))])
    if is_log_lost:
        shutil.rmtree(run)
    command = ["admin", "restore", tmp_path / "backup", tmp_path / "run.toml", "--output-directory", tmp_path / "lab"]
    assert "holds no log that continues" in get_error(*command, "--log", tmp_path / "absent")
    assert "credit is void" in run_command(*command)
    with contextlib.closing(Archive(tmp_path / "lab/coordinator-0/archive.sqlite")) as archive:
        state = load_state(archive)
    assert state.rollback.step == 1 and state.next_step > 2
    assert (state.base_learning_rate == 0.001) != is_log_lost
    if not is_log_lost:
        assert "credit is void" not in run_command(*command[:-1], tmp_path / "other", "--log", run, "--yes")


def test_backup_in_a_directory_without_write_access_opens_unchanged(run, tmp_path, monkeypatch):
    backup = tmp_path / "backup"
    run_command("admin", "backup", run, "--output-directory", backup)
    paths = set(backup.rglob("*"))
    monkeypatch.setattr(os, "access", lambda path, mode: False)  # permissions do not restrict root
    assert "step 1" in run_command("export", backup, "--output-directory", tmp_path / "model")
    assert set(backup.rglob("*")) == paths


def test_restore_gives_each_of_several_referees_only_its_stages(run, tmp_path):
    path, names = tmp_path / "run.toml", ["referee", "referee-1", "referee-2"]
    path.write_text(path.read_text().replace('"127.0.0.1:7450"', '["127.0.0.1:7450", "b:7450", "c:7450"]'))
    run_command("admin", "restore", run, path, "--output-directory", tmp_path / "lab")
    stages = [sorted(blob.parts[-4] for blob in (tmp_path / "lab" / name).rglob("*.blob")) for name in names]
    assert stages == [["stage-0"], ["stage-0", "stage-1"], ["stage-1"]]
