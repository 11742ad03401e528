"""Which passed audits the referee repeats, and the queue in which they wait for it."""

from collections import Counter, defaultdict

from swarmpipe.coordinator.audit.open_task import OpenTask
from swarmpipe.coordinator.audit.reputation import NodeStates
from swarmpipe.coordinator.stage_context import StageContext

MAX_OWED_COUNT = 2
MAX_OPEN_COUNT = 16  # in all stages together, but at least one in each
MAX_WAITING_COUNT = 256
MAX_LARGE_STAGE_WAITING_COUNT = 2  # each waiting recheck keeps gigabytes on its holder's disk
MAX_WAITING_COUNT_PER_HOLDER = 2


class RecheckQueue:
    """A recheck is owed until one passes. If it cannot wait, or lapses, the auditor's next audit replaces it."""

    def __init__(self, stage: StageContext, node_states: NodeStates) -> None:
        self.waiting: dict[bytes, OpenTask] = {}  # by task id, oldest first
        self._stage = stage
        self._node_states = node_states
        self._waiting_by_holder: defaultdict[int, dict[bytes, OpenTask]] = defaultdict(dict)
        self._open_ids: set[bytes] = set()
        self._scheduled_counts: Counter[int] = Counter()  # waiting or open, by auditor

    def offer(self, recheck: OpenTask, is_sampled: bool) -> None:
        """Queue the recheck of a passed audit if it is sampled, or if its auditor owes one."""
        stage, auditor_id = self._stage, recheck.task.node_id
        node_state, holder_tasks = self._node_states[auditor_id], self._waiting_by_holder[recheck.holder_id]
        node_state.owed_recheck_count = min(node_state.owed_recheck_count + is_sampled, MAX_OWED_COUNT)
        if (
            node_state.owed_recheck_count > self._scheduled_counts[auditor_id]
            and len(self.waiting) < (MAX_LARGE_STAGE_WAITING_COUNT if stage.layout.is_large else MAX_WAITING_COUNT)
            and len(holder_tasks) < MAX_WAITING_COUNT_PER_HOLDER
            and recheck.task_id not in self.waiting
            and recheck.task_id not in self._open_ids
        ):
            self.waiting[recheck.task_id] = holder_tasks[recheck.task_id] = recheck
            self._scheduled_counts[auditor_id] += 1

    def take_next(self) -> OpenTask | None:
        """Return the oldest recheck, if the referee has capacity for it. The caller must call finish for it."""
        if not self.waiting or len(self._open_ids) >= max(1, MAX_OPEN_COUNT // self._stage.config.model.stage_count):
            return None
        recheck = self._remove_waiting(next(iter(self.waiting.values())))
        self._open_ids.add(recheck.task_id)
        return recheck

    def finish(self, recheck: OpenTask) -> None:
        self._open_ids.discard(recheck.task_id)
        self._scheduled_counts[recheck.task.node_id] -= 1

    def drop_unservable(self) -> set[int]:
        """Drop the rechecks whose holder has left or is draining, and return those holders."""
        members, holder_ids = self._stage.members, set()
        has_ended = self._stage.state.has_training_ended
        for recheck in list(self.waiting.values()):
            if (holder_id := recheck.holder_id) not in members or not (members[holder_id].is_accepting or has_ended):
                self.finish(self._remove_waiting(recheck))
                holder_ids.add(holder_id)
        return holder_ids

    def list_update_ids(self, holder_id: int) -> list[bytes]:
        return [entry.update.update_id for entry in self._waiting_by_holder.get(holder_id, {}).values() if entry.update]

    def _remove_waiting(self, recheck: OpenTask) -> OpenTask:
        del self._waiting_by_holder[recheck.holder_id][recheck.task_id]
        return self.waiting.pop(recheck.task_id)
