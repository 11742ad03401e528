"""Reads saved steps and evidence from the store of a live or stopped run, checked against the log."""

import tempfile
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Self, TypeVar

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.operations.runs import RunLocation
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.retention import is_step_retained
from swarmpipe.replication.stored_steps import MissingStepError, list_stored_steps, load_step
from swarmpipe.reports.statements import Period, require_period, require_state
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.replica import read_saves
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.locations import open_store
from swarmpipe.verification.evidence_keys import fetch_evidence_file

T = TypeVar("T")


def read_store(location: RunLocation, operation: Callable[[Store], Awaitable[T]]) -> T:
    """Use the store of the live run, or else the one that its directory holds or names."""

    async def read_stopped_store() -> T:
        async with open_store(location.store_location or location.load_description().store or location.name) as store:
            return await operation(store)

    try:
        if location.live:
            try:
                return location.live.execute(lambda client: operation(client.store))
            except UnavailableError:
                if not location.store_location:
                    raise
        return run_event_loop(read_stopped_store())
    except MissingStepError as error:
        raise UserError(f"{error}; `swarmpipe admin steps` lists the retained steps") from error


def list_retained_steps(location: RunLocation, archive: Archive, state: RunState) -> list[int]:
    async def list_steps(store: Store) -> list[set[int]]:
        return [await list_stored_steps(store, archive, index, state.step) for index in range(len(state.stages))]

    steps = set.intersection(*read_store(location, list_steps))
    return [step for step in sorted(steps) if all(is_step_retained(state, i, step) for i in range(len(state.stages)))]


def download_evidence(location: RunLocation, archive: Archive, flag: Flag, path: Path) -> None:
    """Write the evidence with its weights, which anyone can replay offline. A failure leaves path unchanged."""
    with tempfile.TemporaryDirectory(prefix=".download-", dir=path.absolute().parent) as name:
        arguments = archive, flag.evidence_id, Path(name, "evidence"), Path(name)
        if not read_store(location, lambda store: fetch_evidence_file(store, *arguments)):
            raise UserError(f"the store does not retain the evidence against node {flag.node_id}")
        Path(name, "evidence").replace(path)


@dataclass(frozen=True)
class SavedStep:
    location: RunLocation
    archive: Archive
    state: RunState  # after the whole log
    step: int

    @classmethod
    def open(cls, location: RunLocation, archive: Archive, step: int | None = None) -> Self:
        """No step selects the latest one."""
        state = require_period(require_state(archive), Period(last_step=step or 0))
        if step is not None and not read_saves(archive, range(step, step + 1)):
            next_step = read_saves(archive, range(step, state.step + 1))[0].step
            raise UserError(f"step {step} was skipped by a restore; the next saved step is {next_step}")
        return cls(location, archive, state, state.step if step is None else step)

    @property
    def config(self) -> RunConfig:
        return self.state.get_config(self.step)

    def load_weights(self, stage_index: int, scratch_directory: Path) -> Floats:
        """The step's files are spooled under scratch_directory."""
        layout = create_layout(self.config, stage_index)
        with tempfile.TemporaryDirectory(prefix=".download-", dir=scratch_directory) as directory:
            cache = Checkpoints(Path(directory), layout, is_durable=False)
            weights = read_store(self.location, lambda store: load_step(store, self.archive, cache, self.step))
            return weights.read_weights(self.step)
