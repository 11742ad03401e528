"""Writes the directories of a made-up run that a real coordinator can serve: its archive, store and keys."""

import contextlib
import os
import subprocess
import sys

import numpy as np

from benchmarks.synthetic_log import write_log
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.encoding import encode
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.stored_steps import StepFile, put_snapshot
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, RunCreated
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.replica import iterate_entries, read_saves
from swarmpipe.runlog.stored_log import put_entry, put_records, write_marker
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import compute_checksum
from swarmpipe.store.blobs import put_file
from swarmpipe.store.directory import OBJECTS_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ObjectDirectory
from tests.cli.deployment import reserve_ports

SNAPSHOT_INTERVAL = 32  # in steps, as in a store that has released the others
RUN_KEYS = "step_interval_s = 200\nheartbeat_timeout_s = 15\ntotal_tokens = 0\n"


class UnsyncedStore:
    """Writes the files of an ObjectDirectory, which indexes them when it is first opened."""

    def __init__(self, path):
        self.path = path

    async def put(self, key, data):
        (path := self.path / OBJECTS_DIRECTORY_NAME / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data + compute_checksum(key, data))


def create_lab(directory, stage_count):
    prepare_stdlib_corpus(directory / "dataset")
    with contextlib.ExitStack() as stack:
        port = reserve_ports(stack)
    command = [sys.executable, "-m", "swarmpipe", "init", directory / "run.toml"]
    options = [f"--coordinator=127.0.0.1:{port}", f"--referee=127.0.0.1:{port + 4}", f"--stage-count={stage_count}"]
    subprocess.run([*command, "--dataset", directory / "dataset", "--model=tiny", *options], check=True)
    with (directory / "run.toml").open("a") as file:
        file.write(RUN_KEYS)
    subprocess.run([*command, "--output-directory", directory / "lab"], check=True)
    return LabDirectory.open(directory / "lab/coordinator-0")


def create_weights(config, stage_index):
    weights = SavedWeights(layout := create_layout(config, stage_index))
    weights.reset(0, np.random.default_rng(stage_index).normal(0, 0.02, layout.parameter_count).astype(np.float32))
    return weights


async def write_run(directory, stage_count, worker_count, joiner_count, step_count, full_step_count):
    """All workers work in the last full_step_count steps. The store has the log only for the retained steps."""
    lab = create_lab(directory, stage_count)
    dataset = Dataset.open(str(directory / "dataset"))
    config, store = lab.description.config, UnsyncedStore(lab.path / STORE_DIRECTORY_NAME)
    weights = [create_weights(config, index) for index in range(stage_count)]
    creation = RunCreated(LOG_FORMAT_VERSION, config, dataset.count_batches(config), dataset.digest)
    with contextlib.closing(Archive(lab.path / ARCHIVE_FILE_NAME)) as archive:
        roots = [item.root for item in weights]
        write_log(archive, creation, worker_count, joiner_count, step_count, full_step_count, roots)
        first_step = max(0, step_count - config.retained_step_count) // SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL
        position = archive.read_position(find_entry_index(archive, first_step) if first_step else 0)
        for entry, records in iterate_entries(archive, position.entry_count):
            await put_records(store, list(map(encode, records)))
            position = await put_entry(store, lab.description.generation, position, encode(entry))
            for record, item in zip(records, weights, strict=False):
                if record.step % SNAPSHOT_INTERVAL == 0:
                    await put_snapshot(store, item.layout, record.step, item.get_snapshot())
                if record.step:
                    name = StepFile(record.stage_index, record.step, "update", record.update_root).name
                    await put_file(store, name, [os.urandom(64)])
    await write_marker(store, lab.description.generation)
    with contextlib.closing(ObjectDirectory(store.path)) as objects:
        objects.set_complete(True)


def find_entry_index(archive, step):
    data = encode(read_saves(archive, range(step, step + 1))[0])
    return archive.read_entries(0, archive.count_entries()).index(data)
