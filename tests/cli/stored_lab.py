"""A stopped lab whose stores hold a made-up run."""

import contextlib

import numpy as np

from swarmpipe.data.dataset import Dataset
from swarmpipe.model.layout import create_layout
from swarmpipe.operations.runs import locate_run
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.stored_steps import put_snapshot
from swarmpipe.runlog.entries import StepSaved
from swarmpipe.runlog.replica import iterate_entries, load_state
from swarmpipe.runlog.stored_log import put_entry, put_records, write_marker
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.store.locations import open_store
from swarmpipe.store.original import mark_original
from tests.cli.commands import run_command
from tests.cli.deployment import reserve_ports
from tests.ledger.run_log import RunLog


def read_state(location):
    with contextlib.closing(locate_run(str(location)).open_stored_archive()) as archive:
        return load_state(archive)


def use_store(location, operation):
    async def run_operation():
        async with open_store(location, writable=True) as store:
            return await operation(store)

    return run_event_loop(run_operation())


class StoredLab(RunLog):
    """Every weight of a step equals its number. write_stores makes the log's entries durable."""

    def __init__(self, root, dataset, stack, coordinator_count=1, **values):
        self.root, self.lab, self.path, self.backup = root, root / "lab", root / "run.toml", root / "backup"
        port = reserve_ports(stack)  # A restore dials the old addresses, so no other process may have them.
        addresses = [f"--coordinator=127.0.0.1:{port + 4 * index}" for index in range(coordinator_count)]
        options = "--dataset", dataset, "--model=tiny", "--stage-count=2", f"--referee=127.0.0.1:{port + 12}"
        run_command("init", self.path, *options, *addresses, "--output-directory", self.lab)
        self.coordinators = sorted(self.lab.glob("coordinator-*"))
        self._stored_count = 0
        super().__init__(
            root / "log", list("abcd"), Dataset.open(str(dataset)).digest, audit_rate=1.0, holding_steps=2, **values
        )
        stack.callback(self.archive.close)

    def create_weights(self, step):
        for stage_index in range(2):
            saved = SavedWeights(create_layout(self.config, stage_index))
            saved.reset(step, np.full(saved.layout.parameter_count, step, np.float32))
            yield saved

    def save_step(self, *work, **fields):
        roots = [saved.root for saved in self.create_weights(self.state.next_step)]
        super().save_step(*work, weights_roots=roots, **fields)

    def save_work(self):
        self.save_step(*(self.create_work(n, [2]) for n in self.state.nodes if n not in self.state.flags))

    def write_stores(self, stop=None):
        async def put_entries(store):
            await write_marker(store, 0)
            for index, (entry, _) in zip(indices, iterate_entries(self.archive, indices.start), strict=False):
                if isinstance(entry, StepSaved):
                    await put_records(store, list(map(self.archive.require_blob, entry.record_digests)))
                    for saved in self.create_weights(entry.step):
                        await put_snapshot(store, saved.layout, entry.step, saved.get_snapshot())
                await put_entry(store, 0, self.archive.read_position(index), self.archive.read_entries(index, 1)[0])

        indices = range(self._stored_count, stop or self.state.entry_count)
        for directory in self.coordinators:
            use_store(directory, put_entries)
            mark_original(directory / "store")
        self._stored_count = indices.stop

    def back_up(self):
        self.write_stores()
        return run_command("admin", "backup", self.lab, "--output-directory", self.backup)

    def get_restore_command(self, *options, source=None, name="new"):
        return "admin", "restore", source or self.backup, self.path, "--output-directory", self.root / name, *options
