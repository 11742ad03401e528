"""Which side of a partition among its replicas a stage continues with."""

from collections.abc import Callable, Collection, Sequence

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.holders import count_hosts
from swarmpipe.runlog.entries import StageRecord

MIN_SIDE_FRACTION = 0.25  # Of a stage's replicas. Fewer may be colluders that feign a partition.
SURVEY_STEP_COUNT = 3  # step intervals without work in every stage, after which the workers probe their links
STALLED_STEP_COUNT = 24  # step intervals in which the other stages try to join the side of the first


def is_small_side(side_count: int, replica_count: int) -> bool:
    """Return whether a side of a stage has too few replicas to be preferred to the others."""
    return side_count < max(MIN_HOLDER_COUNT, MIN_SIDE_FRACTION * replica_count)


class PartitionTracker:
    def __init__(self, stage: StageEnvironment) -> None:
        self._stage = stage
        self._left_out_steps: dict[Member, int] = {}  # rounds do not wait for a member until it holds this step
        self._other_side: set[Member] = set()  # the replicas that the latest review could not reach
        self._training_time = stage.now  # of the latest step with work in every stage
        self._training_interval_s = 0.0  # step_interval_s then; failed rounds inflate the current one

    @property
    def is_stalled(self) -> bool:
        return self._count_idle_intervals() > STALLED_STEP_COUNT

    @property
    def needs_survey(self) -> bool:
        """The first step with work is slow without any partition, since all connections open in it."""
        step = self._stage.state.step
        return step >= 0 and self._count_idle_intervals() > (SURVEY_STEP_COUNT if step else STALLED_STEP_COUNT)

    def _count_idle_intervals(self) -> float:
        interval_s = self._training_interval_s or self._stage.state.step_interval_s
        return (self._stage.now - self._training_time) / interval_s

    def select_replicas(self, replicas: list[Member]) -> list[Member]:
        connected = [member for member in replicas if member.step >= self._left_out_steps.get(member, -1)]
        return connected if count_hosts(connected) >= MIN_HOLDER_COUNT else replicas

    def select_aggregating_side(
        self, replicas: list[Member], contributors: list[Member], timeout_count: int
    ) -> list[Member]:
        """After a timeout, a partition may have cut the aggregators off from the replicas that get microbatches.

        A few contributors can cause timeouts themselves, and would then publish their tiles only to their partners.
        """
        if is_small_side(max(len(contributors), MIN_HOLDER_COUNT), len(replicas)):
            return replicas
        return contributors if timeout_count >= 1 + (len(contributors) == 1) else replicas

    def handle_unsaved_round(self, unreachable: set[Member]) -> None:
        self._left_out_steps = dict.fromkeys(unreachable, self._stage.state.next_step)
        self._other_side = unreachable or self._other_side

    def handle_step_saved(self, unreachable: set[Member], records: Sequence[StageRecord]) -> None:
        step = self._stage.state.step
        left_out = unreachable.union(
            member for member, until_step in self._left_out_steps.items() if until_step == step
        )
        self._left_out_steps = dict.fromkeys(left_out, step)
        if all(record.has_work or not record.update_root for record in records):
            self._training_time, self._training_interval_s = self._stage.now, self._stage.state.step_interval_s
            self._other_side = {member for member in self._other_side if not member.is_synced(self._stage.state)}
        self._other_side = left_out or self._other_side

    def try_other_side(self, replicas: Sequence[Member], has_work: Callable[[Collection[Member]], bool]) -> bool:
        """Return whether a stalled first stage changes sides, since its own may lack the hosts for a later stage."""
        if not (self._other_side and self._stage.layout.is_first):
            return False
        returned = [member for member in replicas if member in self._other_side]
        is_large = not is_small_side(len(returned), len(replicas)) and count_hosts(returned) >= MIN_HOLDER_COUNT
        if not (is_large and has_work(returned)):
            return False
        self._training_time = self._stage.now
        self.handle_unsaved_round(set(replicas) - self._other_side)
        return True
