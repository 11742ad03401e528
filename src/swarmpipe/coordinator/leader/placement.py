"""Which stage a joiner gets, and which replicas move toward the slowest stage."""

import itertools
import statistics
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.protocol.hosts import count_independent
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus

IMBALANCE_TOLERANCE = 1.02
MIN_GAIN_RATIO = 1.03  # A plan that raises the weakest stage by less follows only the errors of the estimates.
SMOOTHING_STEPS, MIN_SMOOTHING_S = 4, 40.0  # Placement averages capacities over the longer of these times.
CONFIRMATION_STEPS = 6  # A supervisor believes the capacity of a fast newcomer after about this many saved steps.
MIN_SPARE_MOVERS = 1.5  # A donor must exceed the tolerance by this many times the capacity that it gives up.
MAX_MOVE_COUNT = 64  # in one plan, unless MAX_MOVE_FRACTION allows more
MAX_MOVE_FRACTION = 0.02  # of all replicas; a third of one stage in 24 is then replaced in one drain
SAFE_REPLICA_COUNT = MIN_HOLDER_COUNT + 2  # a stage with fewer is two departures from pausing the run


def count_hosts(replicas: Iterable[ReplicaStatus]) -> int:
    """Return how many of replicas are independent holders, up to MIN_HOLDER_COUNT."""
    keys = ((replica.host_id, replica.holder_account) for replica in replicas if replica.may_hold)
    return count_independent(keys, MIN_HOLDER_COUNT)


class StageLoad:
    """A stage's replicas, counting those that are assigned to it but not yet registered."""

    def __init__(self, stage_index: int, replicas: list[ReplicaStatus], replica_capacity: float) -> None:
        self.stage_index = stage_index
        self.replicas = replicas
        self.replica_capacity = replica_capacity  # of a typical replica
        self.capacity = sum(replica.capacity or replica_capacity for replica in replicas)
        self.syncing_capacity = sum(r.capacity or replica_capacity for r in replicas if r.condition == "syncing")
        self.hop_cost = 1.0  # A moved replica's capacity changes inversely to it.
        self.is_split = False  # Its rounds fail, so its replicas may lack the hosts for a save on every side.
        self.suspended_holders: list[ReplicaStatus] = []  # These get no work, but a round counts their copies.
        self._host_count = count_hosts(replicas)
        self._arriving_count = 0

    @property
    def host_count(self) -> int:
        return min(self._host_count, MIN_HOLDER_COUNT - self.is_split) + self._arriving_count

    @property
    def rank(self) -> tuple[int, float]:
        """Stages that lack the hosts for a save come first, then those with the least capacity."""
        return min(self.host_count, MIN_HOLDER_COUNT), self.capacity

    def add_arrivals(self, count: int, replica_capacity: float = 0.0) -> None:
        self._arriving_count += count
        self.capacity += (capacity := count * (replica_capacity or self.replica_capacity))
        self.syncing_capacity += capacity

    def remove_replica(self, replica: ReplicaStatus) -> None:
        self.replicas.remove(replica)
        self.capacity -= replica.capacity or self.replica_capacity
        self._host_count = count_hosts(self.replicas)


class CapacityAverage(NamedTuple):
    stage_index: int
    mean: float
    span_s: float = 0.0
    hold_s: float = 0.0  # After a move, mean is a minimum for this much time of work.


class CapacityFilter:
    """Averages each replica's capacity over a long time, so that a passing slowdown moves nobody.

    A moved replica keeps its capacity until its new stage can confirm it. That stage would otherwise get more movers.
    """

    def __init__(self, get_hop_cost: Callable[[int], float] = lambda stage_index: 1.0) -> None:
        self._get_hop_cost = get_hop_cost
        self._averages: dict[int, CapacityAverage] = {}  # by node id
        self._time = 0.0

    def smooth_statuses(
        self, statuses: Mapping[int, StageStatus], now: float, step_interval_s: float, moved_ids: Collection[int] = ()
    ) -> dict[int, StageStatus]:
        """moved_ids may be in no roster yet."""
        previous, elapsed_s, self._time = self._averages, now - self._time, now
        self._averages = {node_id: previous[node_id] for node_id in moved_ids if node_id in previous}
        horizon_s = max(MIN_SMOOTHING_S, SMOOTHING_STEPS * step_interval_s, elapsed_s)

        def smooth_replica(stage_index: int, replica: ReplicaStatus) -> ReplicaStatus:
            if not replica.capacity:
                return replica
            initial = CapacityAverage(stage_index, replica.capacity)
            former_index, mean, span_s, hold_s = previous.get(replica.contact.node_id, initial)
            if former_index != stage_index:
                mean *= self._get_hop_cost(former_index) / self._get_hop_cost(stage_index)
                span_s, hold_s = 0.0, CONFIRMATION_STEPS * step_interval_s
            if hold_s > 0:
                mean, hold_s = max(mean, replica.capacity), hold_s - elapsed_s * (replica.condition != "syncing")
            elif span_s := min(span_s + elapsed_s, horizon_s):
                mean += (replica.capacity - mean) * elapsed_s / span_s
            self._averages[replica.contact.node_id] = CapacityAverage(stage_index, mean, span_s, hold_s)
            return replace(replica, capacity=mean)

        return {
            index: replace(status, replicas=[smooth_replica(index, replica) for replica in status.replicas])
            for index, status in statuses.items()
        }


def exclude_unready_hosts(status: StageStatus, saved_step: int) -> StageStatus:
    """While a stage cannot save, only a replica with saved_step counts as a host. A download may never end."""
    if not status.pause_reason:
        return status
    replicas = [replace(r, may_hold=False) if r.step < saved_step else r for r in status.replicas]
    return replace(status, replicas=replicas)


def include_connected_replicas(status: StageStatus) -> StageStatus:
    """A rollback needs no earlier step and no work, so each replica that may take part counts as working."""
    replicas = [
        r if r.is_paused or r.condition == "suspended" else replace(r, condition="working") for r in status.replicas
    ]
    return replace(status, replicas=replicas)


def measure_stages(
    stage_count: int, statuses: Mapping[int, StageStatus], arrivals: Mapping[int, int], draining_ids: Collection[int]
) -> list[StageLoad]:
    """arrivals maps recently assigned node ids to their stages. A draining replica counts until it has moved."""
    rosters = [statuses[index].replicas if index in statuses else [] for index in range(stage_count)]
    overall = [replica.capacity for roster in rosters for replica in roster if replica.capacity] or [1.0]
    is_any_working = any(replica.condition == "working" for roster in rosters for replica in roster)
    loads = []
    for index, roster in enumerate(rosters):
        replicas = [replica for replica in roster if arrivals.get(replica.contact.node_id, index) == index]
        registered_ids = {replica.contact.node_id for replica in replicas}
        arriving_count = sum(stage == index and node_id not in registered_ids for node_id, stage in arrivals.items())
        suspended_holders = [replica for replica in replicas if replica.condition == "suspended" and replica.may_hold]
        replicas = [replica for replica in replicas if replica.condition != "suspended"]
        if is_any_working and all(replica.condition != "working" for replica in replicas):  # Idle hosts save nothing.
            replicas = [replace(r, may_hold=False) if r.condition == "idle" else r for r in replicas]
        capacities = [replica.capacity for replica in replicas if replica.capacity] or overall
        loads.append(load := StageLoad(index, replicas, statistics.fmean(capacities)))
        load.suspended_holders = suspended_holders
        load.add_arrivals(arriving_count)
        if is_any_working:
            leaving = (r for r in replicas if r.condition == "idle" and r.contact.node_id not in draining_ids)
            load.capacity -= sum(replica.capacity or load.replica_capacity for replica in leaving)
    return loads


def place_joiner(loads: list[StageLoad]) -> int:
    load = min(loads, key=lambda load: load.rank)
    load.add_arrivals(1)
    return load.stage_index


def plan_moves(loads: list[StageLoad], draining_ids: Sequence[int] = ()) -> dict[int, int]:
    """Return {node id: new stage}. The replicas in draining_ids are considered first, in that order."""
    moves: dict[int, int] = {}
    host_count, min_capacity = min(load.rank for load in loads)
    max_count = max(MAX_MOVE_COUNT, MAX_MOVE_FRACTION * sum(len(load.replicas) for load in loads))
    members = {replica.contact.node_id: (load, replica) for load in loads for replica in load.replicas}
    draining = (members[node_id] for node_id in draining_ids if node_id in members)
    while len(moves) < max_count:
        receiver = min(loads, key=lambda load: load.rank)
        conditions = ("working", "idle") if receiver.host_count < MIN_HOLDER_COUNT else ("working",)
        candidates = itertools.chain(draining, _iterate_movers(loads, receiver, conditions))
        pair = next((pair for pair in candidates if _is_move_allowed(*pair, receiver)), None)
        if pair is None and receiver.host_count < MIN_HOLDER_COUNT:
            movers = _iterate_movers(loads, receiver, conditions)
            pair = next((pair for pair in movers if _is_move_allowed(*pair, receiver, counts_idle=True)), None)
        if pair is None:
            break
        donor, mover = pair
        donor.remove_replica(mover)
        receiver.add_arrivals(1, mover.capacity * donor.hop_cost / receiver.hop_cost)
        moves[mover.contact.node_id] = receiver.stage_index
    is_needed = host_count < MIN_HOLDER_COUNT or len(moves) >= max_count
    if is_needed or min(load.capacity for load in loads) >= MIN_GAIN_RATIO * min_capacity:
        return moves
    return {node_id: moves[node_id] for node_id in draining_ids if node_id in moves}


def _iterate_movers(
    loads: list[StageLoad], receiver: StageLoad, conditions: Collection[str]
) -> Iterator[tuple[StageLoad, ReplicaStatus]]:
    """Prefer the fastest donor, a host and an account that receiver lacks, and a capacity that equalizes the two."""
    host_ids = {replica.host_id for replica in receiver.replicas}
    accounts = {replica.holder_account for replica in receiver.replicas} - {""}

    def get_rank(pair: tuple[StageLoad, ReplicaStatus]) -> tuple[bool, bool, float]:
        donor, replica = pair
        is_redundant = replica.host_id in host_ids or replica.holder_account in accounts or not replica.may_hold
        capacity_error = abs(replica.capacity - (donor.capacity - receiver.capacity) / 2)
        return replica.condition != "working", is_redundant, capacity_error

    for donor in sorted(loads, key=lambda load: -load.capacity):
        yield from sorted(((donor, r) for r in donor.replicas if r.condition in conditions), key=get_rank)


def _is_move_allowed(donor: StageLoad, mover: ReplicaStatus, receiver: StageLoad, counts_idle: bool = False) -> bool:
    """donor keeps enough copies and, unless receiver cannot save, stays faster than receiver was."""
    if receiver.host_count >= MIN_HOLDER_COUNT:
        working_capacity = donor.capacity - donor.syncing_capacity
        spare_capacity = (working_capacity - IMBALANCE_TOLERANCE * receiver.capacity) / MIN_SPARE_MOVERS
        min_count = min(SAFE_REPLICA_COUNT, len(receiver.replicas) + 1)
        if (mover.capacity or donor.replica_capacity) >= spare_capacity or len(donor.replicas) <= min_count:
            return False
    holders = [replica for replica in donor.replicas if replica.condition == "working" and replica is not mover]
    # A suspended replica may be flagged and an idle one may leave, so they count only if no step can be saved anyway.
    are_saves_stopped = receiver.host_count + len(receiver.suspended_holders) < MIN_HOLDER_COUNT
    if are_saves_stopped and holders:  # One must remain to train.
        holders += [item for item in donor.replicas if counts_idle and item.condition == "idle" and item is not mover]
        holders += donor.suspended_holders
    return donor is not receiver and not donor.is_split and count_hosts(holders) >= MIN_HOLDER_COUNT
