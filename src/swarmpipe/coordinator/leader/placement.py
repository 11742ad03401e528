"""Which stage a joiner gets, and which replicas move toward the slowest stage."""

import statistics
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.protocol.hosts import count_independent
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus

IMBALANCE_TOLERANCE = 1.05
SMOOTHING_STEPS, MIN_SMOOTHING_S = 4, 40.0  # Placement averages capacities over the longer of these times.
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
        self._host_count = count_hosts(replicas)
        self._arriving_count = 0

    @property
    def host_count(self) -> int:
        return self._host_count + self._arriving_count

    @property
    def rank(self) -> tuple[int, float]:
        """Stages that lack the hosts for a save come first, then those with the least capacity."""
        return min(self.host_count, MIN_HOLDER_COUNT), self.capacity

    def add_arrivals(self, count: int) -> None:
        self._arriving_count += count
        self.capacity += count * self.replica_capacity

    def remove_replica(self, replica: ReplicaStatus) -> None:
        self.replicas.remove(replica)
        self.capacity -= replica.capacity or self.replica_capacity
        self._host_count = count_hosts(self.replicas)


class CapacityFilter:
    """Averages each replica's capacity over a long time, so that a passing slowdown moves nobody."""

    def __init__(self) -> None:
        self._averages: dict[tuple[int, int], tuple[float, float]] = {}  # (stage index, node id) has (mean, seconds).
        self._time = 0.0

    def smooth_statuses(
        self, statuses: Mapping[int, StageStatus], now: float, step_interval_s: float
    ) -> dict[int, StageStatus]:
        previous, self._averages, elapsed_s, self._time = self._averages, {}, now - self._time, now
        horizon_s = max(MIN_SMOOTHING_S, SMOOTHING_STEPS * step_interval_s, elapsed_s)

        def smooth_replica(stage_index: int, replica: ReplicaStatus) -> ReplicaStatus:
            if not replica.capacity:
                return replica
            mean, span_s = previous.get(key := (stage_index, replica.contact.node_id), (replica.capacity, 0.0))
            if span_s := min(span_s + elapsed_s, horizon_s):
                mean += (replica.capacity - mean) * elapsed_s / span_s
            self._averages[key] = mean, span_s
            return replace(replica, capacity=mean)

        return {
            index: replace(status, replicas=[smooth_replica(index, replica) for replica in status.replicas])
            for index, status in statuses.items()
        }


def measure_stages(
    stage_count: int, statuses: Mapping[int, StageStatus], arrivals: Mapping[int, int]
) -> list[StageLoad]:
    """arrivals maps recently assigned node ids to their stages."""
    rosters = [statuses[index].replicas if index in statuses else [] for index in range(stage_count)]
    overall = [replica.capacity for roster in rosters for replica in roster if replica.capacity] or [1.0]
    loads = []
    for index, roster in enumerate(rosters):
        replicas = [replica for replica in roster if arrivals.get(replica.contact.node_id, index) == index]
        registered_ids = {replica.contact.node_id for replica in replicas}
        arriving_count = sum(stage == index and node_id not in registered_ids for node_id, stage in arrivals.items())
        replicas = [replica for replica in replicas if replica.condition != "suspended"]
        capacities = [replica.capacity for replica in replicas if replica.capacity] or overall
        loads.append(StageLoad(index, replicas, statistics.fmean(capacities)))
        loads[-1].add_arrivals(arriving_count)
    return loads


def discount_idle_replicas(loads: list[StageLoad], moves: Mapping[int, int]) -> None:
    """Count the capacity that each stage is about to have: an idle replica is leaving, moving, silent or paused."""
    for load in loads:
        if any(replica.condition == "working" for replica in load.replicas):  # otherwise the whole run may be paused
            for replica in load.replicas:
                if replica.condition == "idle" or replica.contact.node_id in moves:
                    load.capacity -= replica.capacity or load.replica_capacity
    for stage_index in moves.values():  # not a host yet: its drain cannot end while this stage lacks hosts
        loads[stage_index].capacity += loads[stage_index].replica_capacity


def place_joiner(loads: list[StageLoad]) -> int:
    load = min(loads, key=lambda load: load.rank)
    load.add_arrivals(1)
    return load.stage_index


def plan_moves(loads: list[StageLoad]) -> dict[int, int]:
    """Return {node id: new stage}. A donor keeps enough copies, and stays faster than the receiver was."""
    moves: dict[int, int] = {}
    max_count = max(MAX_MOVE_COUNT, MAX_MOVE_FRACTION * sum(len(load.replicas) for load in loads))
    while len(moves) < max_count:
        receiver = min(loads, key=lambda load: load.rank)
        conditions = ("working", "idle") if receiver.host_count < MIN_HOLDER_COUNT else ("working",)
        if not any(replica.condition in conditions for replica in receiver.replicas):
            break  # a mover would have nobody to download from
        min_count = min(SAFE_REPLICA_COUNT, len(receiver.replicas) + 1) * (receiver.host_count >= MIN_HOLDER_COUNT)
        donors = [load for load in loads if load is not receiver and len(load.replicas) > min_count]
        donors.sort(key=lambda load: -load.capacity)
        if (pair := next(((load, mover) for load in donors if (mover := _select_mover(load, receiver))), None)) is None:
            break
        donor, mover = pair
        donor.remove_replica(mover)
        receiver.add_arrivals(1)
        moves[mover.contact.node_id] = receiver.stage_index
    return moves


def confirm_moves(loads: list[StageLoad], moves: Mapping[int, int]) -> dict[int, int]:
    """Return the planned moves whose node is still present, and whose donor still has enough other copies."""
    confirmed: dict[int, int] = {}
    for load in loads:
        staying = [r for r in load.replicas if r.contact.node_id not in moves and r.condition == "working"]
        if count_hosts(staying) >= MIN_HOLDER_COUNT:
            confirmed |= {
                r.contact.node_id: moves[r.contact.node_id] for r in load.replicas if r.contact.node_id in moves
            }
    return confirmed


def _select_mover(donor: StageLoad, receiver: StageLoad) -> ReplicaStatus | None:
    """Prefer a host and an account that the receiver lacks, and then the capacity that best equalizes the stages."""
    working = [replica for replica in donor.replicas if replica.condition == "working"]
    host_ids = {replica.host_id for replica in receiver.replicas}
    accounts = {replica.holder_account for replica in receiver.replicas} - {""}

    def get_rank(replica: ReplicaStatus) -> tuple[bool, float]:
        is_redundant = replica.host_id in host_ids or replica.holder_account in accounts or not replica.may_hold
        return is_redundant, abs(replica.capacity - (donor.capacity - receiver.capacity) / 2)

    movers = sorted(working, key=get_rank)
    if receiver.host_count < MIN_HOLDER_COUNT:  # A drain lasts until a later step, so its replicas stay idle meanwhile.
        movers += [replica for replica in donor.replicas if replica.condition == "idle"]
    else:
        spare_capacity = (donor.capacity - IMBALANCE_TOLERANCE * receiver.capacity) / MIN_SPARE_MOVERS
        movers = [replica for replica in movers if (replica.capacity or donor.replica_capacity) < spare_capacity]
    return next((r for r in movers if count_hosts(o for o in working if o is not r) >= MIN_HOLDER_COUNT), None)
