"""The nodes that may be on a claimed path. A permit outlasts its holder's session, and an absent node has no check."""

from collections.abc import Iterable, Mapping

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.stage_wiring import list_unwired_ids
from swarmpipe.runlog.messages import StageStatus


class RecentSenders:
    def __init__(self, stage: StageEnvironment, offenses: OffenseTracker, statuses: Mapping[int, StageStatus]) -> None:
        self._stage = stage
        self._offenses = offenses
        self._statuses = statuses
        self._read_statuses: dict[int, StageStatus] = {}
        self._rosters: dict[int, tuple[int, set[int]]] = {}  # by stage: the step and the working ids of that status
        self._steps: dict[int, dict[int, int]] = {}  # By stage and node id, this is the latest step with its wiring.

    def contains_path(self, node_ids: Iterable[int]) -> bool:
        """A node that has left or lost its wiring counts for max_staleness more steps, for its hops in flight."""
        self._add_new_statuses()
        return all(node_id in self._steps[index] for index, node_id in enumerate(node_ids) if index in self._steps)

    def _add_new_statuses(self) -> None:
        step = self._stage.state.step
        oldest_step = step - self._stage.config.pipeline.max_staleness
        for index, status in self._statuses.items():
            if status is not self._read_statuses.get(index):
                self._read_statuses[index] = status
                working_ids = {item.contact.node_id for item in status.replicas if item.condition == "working"}
                if (step, working_ids) == self._rosters.get(index):
                    continue
                self._rosters[index] = step, set(working_ids)
                steps = {node_id: item for node_id, item in self._steps.get(index, {}).items() if item >= oldest_step}
                working_ids -= list_unwired_ids(self._stage.state, self._offenses, working_ids)
                self._steps[index] = steps | dict.fromkeys(working_ids, step)
