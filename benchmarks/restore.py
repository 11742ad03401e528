"""Times a command on a backup, a restore and the first start of its processes, on a made-up run with a whole log.

python -m benchmarks.restore write DIR --steps 511 [--workers 4008] [--without-states]
python -m benchmarks.restore measure DIR

A multiple of 128 minus 1 is the worst case: 127 steps follow the stored state. The store has two steps of `tiny`.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.commands import print_durations, run_coordinator, time_command
from benchmarks.stored_run import UnsyncedStore, create_lab, create_weights
from benchmarks.synthetic_log import SyntheticLog
from swarmpipe.data.dataset import Dataset
from swarmpipe.operations.store_copy import Manifest, put_manifest
from swarmpipe.protocol.encoding import encode
from swarmpipe.replication.stored_steps import put_snapshot
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, ObjectsReleased, RunCreated
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runlog.replica import Replay
from swarmpipe.runlog.stored_log import put_entry, put_records, write_marker
from swarmpipe.storage.archive import Archive
from swarmpipe.store.directory import OBJECTS_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ObjectDirectory

STAGE_COUNT = 24
JOINER_COUNT = 3  # in each step


class BackupFiles(UnsyncedStore):
    async def get(self, key):
        path = self.path / OBJECTS_DIRECTORY_NAME / key
        return path.read_bytes()[:-32] if path.exists() else None

    async def list_keys(self, prefix):
        root = self.path / OBJECTS_DIRECTORY_NAME
        return sorted(str(path.relative_to(root)) for path in (root / prefix).rglob("*") if path.is_file())

    async def delete(self, key):
        (self.path / OBJECTS_DIRECTORY_NAME / key).unlink()


async def write_backup(directory, step_count, worker_count, has_states):
    if has_states:  # The measured release may lack this module.
        from swarmpipe.runlog.state_writing import delete_replaced_states, is_state_due, put_state
    lab, dataset = create_lab(directory, STAGE_COUNT), Dataset.open(str(directory / "dataset"))
    config, store = lab.description.config, BackupFiles(directory / "backup" / STORE_DIRECTORY_NAME)
    weights = [create_weights(config, index) for index in range(STAGE_COUNT)]
    replay = Replay(archive := Archive(lab.path / ARCHIVE_FILE_NAME))

    async def append_entry(entry, records=()):
        position, blobs = archive.read_position(), list(map(encode, records))
        await put_records(store, blobs)
        await put_entry(store, lab.description.generation, position, data := encode(entry))
        archive.append_entries(position.entry_count, [data])
        replay.apply_entry(entry, records)

    await append_entry(RunCreated(LOG_FORMAT_VERSION, config, dataset.count_batches(config), dataset.digest))
    log = SyntheticLog(replay.state, worker_count, JOINER_COUNT, step_count, [item.root for item in weights])
    for _ in range(step_count + 1):
        for entry, records in log.iterate_step(is_full=True):
            await append_entry(entry, records)
        if replay.is_snapshot_due:
            replay.save_snapshot()
        if has_states and is_state_due(replay.state):
            replay.save_snapshot()
            start_time = time.perf_counter()
            await append_entry(await put_state(store, archive))
            await delete_replaced_states(store, replay.state)
            duration_s = time.perf_counter() - start_time
    if has_states:
        print_durations("storing the last state", [duration_s])
    await append_entry(ObjectsReleased([[(0, 0), (step_count, step_count)]] * STAGE_COUNT, []))
    for item in weights:
        for step in (0, step_count):
            await put_snapshot(store, item.layout, step, item.get_snapshot())
    await write_marker(store, lab.description.generation)
    await put_manifest(store, Manifest(archive.read_position(), {}))
    archive.close()
    shutil.rmtree(directory / "lab")
    with contextlib.closing(ObjectDirectory(store.path)) as objects:
        objects.set_complete(True)


def time_referee(lab):
    """Until it has every entry that its coordinator had at the start."""
    with contextlib.closing(Archive(lab / "coordinator-0" / ARCHIVE_FILE_NAME, read_only=True)) as archive:
        entry_count, path, start_time = (
            archive.count_entries(),
            lab / "referee" / ARCHIVE_FILE_NAME,
            time.perf_counter(),
        )
    command = [sys.executable, "-m", "swarmpipe", "referee", lab / "referee"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as job:
        try:
            while count_entries(path) < entry_count:
                assert job.poll() is None, f"the referee exited with status {job.returncode}"
                time.sleep(0.2)
            print_durations("referee, until it has the log", [time.perf_counter() - start_time])
        finally:
            job.kill()


def count_entries(path):
    with contextlib.suppress(Exception), contextlib.closing(Archive(path, read_only=True)) as archive:
        return archive.count_entries()
    return 0


def measure_restore(directory, scratch):
    backup, lab = scratch / "backup", scratch / "lab"
    ignored = shutil.ignore_patterns("index.sqlite*")  # A restore leaves its records in the backup.
    shutil.copytree(directory / "backup", backup, copy_function=os.link, ignore=ignored)
    shutil.copy(directory / "backup/store/index.sqlite", backup / "store")
    time_command("ledger", "export", backup, repeat_count=1)
    options = directory / "run.toml", "--yes", "--output-directory", lab
    time_command("admin", "restore", backup, *options, label="admin restore", repeat_count=1)
    with run_coordinator(lab):
        time_referee(lab)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["write", "measure"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--steps", type=int, default=255)
    parser.add_argument("--workers", type=int, default=4008)
    parser.add_argument("--without-states", action="store_true", help="write the log of a release up to 0.6.0")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if arguments.action == "write":
        asyncio.run(write_backup(directory, arguments.steps, arguments.workers, not arguments.without_states))
    else:
        with tempfile.TemporaryDirectory(dir=directory) as name:
            measure_restore(directory, Path(name))


if __name__ == "__main__":
    main()
