"""Reads the weights of a saved step from a run's disks or from its live replicas, checked against the log."""

import contextlib
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Self

from swarmpipe.model.layout import create_layout
from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.runs import RunLocation
from swarmpipe.protocol.session_messages import GetSources, Sources
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.reports.statements import Period, iterate_states, require_period, require_state
from swarmpipe.runlog.referees import COPY_COUNT
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.checked_blobs import DamagedFileError

DOWNLOAD_ATTEMPT_COUNT = 3


@dataclass(frozen=True)
class SavedStep:
    location: RunLocation
    state: RunState

    @classmethod
    def open(cls, location: RunLocation, archive: Archive, step: int | None = None) -> Self:
        """No step selects the latest one."""
        state = require_period(require_state(archive), Period(last_step=step or 0))
        return cls(location, state).select_step(archive, state.step if step is None else step)

    def select_step(self, archive: Archive, step: int) -> Self:
        """Return this step or an earlier one of the same location."""
        if step >= self.state.step:
            return self
        state = next(state for state in iterate_states(archive) if state.step >= step)
        if state.step != step:
            raise UserError(f"step {step} was skipped; the next saved step is {state.step}")
        return replace(self, state=state)

    def is_stored(self) -> bool:
        """Return whether intact files on this machine rebuild every stage."""
        return all(
            any(
                self.state.step in self._open_checkpoints(index, directory).list_held_steps(stage.history, "all")
                for directory in self.location.list_copy_directories()
            )
            for index, stage in enumerate(self.state.stages)
        )

    def load_weights(self, stage_index: int, scratch_directory: Path) -> Floats:
        """A download is spooled under scratch_directory."""
        for node_directory in self.location.list_copy_directories():
            if (weights := self._restore_weights(stage_index, node_directory)) is not None:
                return weights
        with tempfile.TemporaryDirectory(prefix=".download-", dir=scratch_directory) as directory:
            return self._download_weights(stage_index, Path(directory)).read_weights(self.state.step)

    def copy_checkpoints(self, stage_index: int, target_directory: Path) -> None:
        """Store the stage durably under target_directory, as a replica would. Every copy is verified."""
        for node_directory in self.location.list_copy_directories():
            with contextlib.suppress(DamagedFileError):
                if self._copy_files(stage_index, node_directory, target_directory):
                    return
        self._download_weights(stage_index, target_directory)

    def _open_checkpoints(self, stage_index: int, node_directory: Path) -> Checkpoints:
        directory = get_checkpoint_directory(node_directory, stage_index)
        return Checkpoints(directory, create_layout(self.state.config, stage_index))

    def _restore_weights(self, stage_index: int, node_directory: Path) -> Floats | None:
        return self._open_checkpoints(stage_index, node_directory).restore(self.state.stages[stage_index].history)

    def _copy_files(self, stage_index: int, node_directory: Path, target_directory: Path) -> bool:
        """Return whether node_directory held an intact copy. A referee rebuilds a step from its own segment only."""
        history = self.state.stages[stage_index].history
        source = self._open_checkpoints(stage_index, node_directory)
        target = self._open_checkpoints(stage_index, target_directory)
        saved = SavedWeights(source.layout)
        if not source.load_snapshot(saved, history):
            return False
        target.put_snapshot(saved)
        for summary in [summary for summary in history if summary.step > saved.step]:
            if (update := source.get_update(summary)) is None:
                return False
            saved.advance(summary, update)
            target.put_update(summary.step, update)
            if target.is_snapshot_step(summary.step):
                target.put_snapshot(saved)
        return saved.root == history[-1].weights_root and saved.step in target.list_held_steps(history, "changed")

    def _download_weights(self, stage_index: int, target_directory: Path) -> SavedWeights:
        subject = f"stage {stage_index} at step {self.state.step}"
        hint = "nodes keep only their latest snapshots and the steps since"
        if (live := self.location.live) is None:
            if len(self.location.list_referees(self.state)) > COPY_COUNT:
                hint += ", and a referee stores only some stages, so put the other referees' directories beside it"
            raise UserError(f"{self.location.name} holds no intact copy of {subject}; {hint}")
        checkpoints = self._open_checkpoints(stage_index, target_directory)

        async def download(client: AdminClient) -> SavedWeights:
            follower = StageFollower(client.endpoint, SavedWeights(checkpoints.layout), checkpoints)
            for _ in range(DOWNLOAD_ATTEMPT_COUNT):  # Each attempt resumes the previous one, with current sources.
                failure = ""
                try:
                    contacts = (await client.query(GetSources(stage_index), Sources)).contacts
                    contacts = list(dict.fromkeys([*contacts, *await client.fetch_referees()]))
                except UnavailableError as error:
                    failure = f"{error}; its replicas are unknown until a coordinator answers, so try again"
                    contacts = self.location.list_referees(self.state)
                try:
                    await follower.catch_up(Sources(self.state.stages[stage_index].history, contacts))
                except UnavailableError as error:
                    failure = failure or f"{error}; its holders may be offline, and {hint}"
                else:
                    return follower.saved
            raise UserError(f"cannot download {subject}: {failure}")

        return live.execute(download)
