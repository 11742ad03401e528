"""Who should lead and supervise. A proposal takes effect only if it wins the log's compare-and-swap."""

from collections.abc import Callable, Collection, Sequence

from swarmpipe.coordinator.leader.reachability import Assignment
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact
from swarmpipe.runlog.entries import RolesAssigned
from swarmpipe.runlog.state import RunState

# Load relative to a middle stage's supervisor. The first stage also serves leases, and the last one claims.
FIRST_STAGE_WEIGHT = 2.5
LAST_STAGE_WEIGHT = 1.5
LEADER_WEIGHT = 0.5
LEADER_WEIGHT_WITH_HOSTS = 4.0  # in a swarm that needs hosts, joins and commits should not queue behind heartbeats
REBALANCE_INTERVAL_S = 30.0
MIN_REBALANCE_WINDOW_S = 1.0  # longer than the interval at which the leader considers the roles
STALL_INTERVAL_COUNT = 3


def is_rebalance_due(state: RunState, role_age_s: float, save_age_s: float) -> bool:
    """A move ends its stage's round, so it closely follows a commit, unless saving has stalled."""
    window_s = max(MIN_REBALANCE_WINDOW_S, state.last_saved.cutoff_delay_s / 2 if state.last_saved else 0.0)
    is_in_round = window_s < save_age_s < STALL_INTERVAL_COUNT * state.step_interval_s
    return role_age_s > REBALANCE_INTERVAL_S and not is_in_round


def propose_handover(state: RunState, live_indices: Collection[int]) -> RolesAssigned:
    """Return the entry with which a leader that reaches no majority directly gives way to the next coordinator."""
    next_index = min(live_indices, key=lambda index: (index <= state.leader_index, index))
    return RolesAssigned(next_index, state.supervisor_indices, state.supervisor_hosts)


def propose_roles(
    state: RunState,
    own_index: int,
    live_indices: Collection[int],
    may_rebalance: bool,
    hosts: Sequence[Contact] = (),
    failures: Sequence[Assignment] = (),
    select_connected: Callable[[list[int]], list[int]] = list,
    unlinked_assignments: Collection[Assignment] = (),
) -> RolesAssigned | None:
    """The leader replaces dead and unreachable supervisors, and the first live coordinator replaces a dead leader.

    The leader and the supervisors exchange messages directly, so they are chosen among the processes that
    select_connected returns. A stage that failed with one tries the others in turn; failures has the oldest first.
    A stage leaves a process without a link to its referees, as unlinked_assignments lists, for one that has a link.
    With may_rebalance, the leader also moves one stage to a process that has returned; its workers then reconnect.
    """
    leader_index = state.leader_index if state.leader_index in live_indices else min(live_indices)
    if leader_index != own_index:
        return None
    # Before the run starts no work is in progress, so a coordinator that starts late gets its whole share.
    stage_count = state.config.model.stage_count
    supervisors = list(
        state.supervisor_indices if state.is_started and state.supervisor_indices else [-1] * stage_count
    )
    weights = [FIRST_STAGE_WEIGHT, *[1.0] * (stage_count - 2), LAST_STAGE_WEIGHT]
    loads = dict.fromkeys([*(host.node_id - FIRST_COORDINATOR_ID for host in hosts), *sorted(live_indices)], 0.0)
    loads[leader_index] = LEADER_WEIGHT_WITH_HOSTS if hosts else LEADER_WEIGHT
    ranks = {assignment: rank for rank, assignment in enumerate(failures, 1)}
    process_ranks = {index: rank for (_, index), rank in ranks.items()}
    connected = select_connected(
        sorted(loads, key=lambda i: (process_ranks.get(i, 0), i not in state.supervisor_indices))
    )
    loads = {index: load for index, load in loads.items() if index in connected}
    for weight, coordinator_index in zip(weights, supervisors, strict=True):
        if coordinator_index in loads:
            loads[coordinator_index] += weight

    def find_supervisor(stage_index: int) -> int:
        def rank_process(index: int) -> tuple[int, bool, bool, float]:
            assignment = stage_index, index
            return ranks.get(assignment, 0), assignment in unlinked_assignments, index in process_ranks, loads[index]

        return min(loads, key=rank_process)

    def is_usable(assignment: Assignment) -> bool:
        return assignment not in ranks and assignment not in unlinked_assignments

    for stage_index in sorted(range(stage_count), key=lambda stage_index: -weights[stage_index]):
        current, target_index = (stage_index, supervisors[stage_index]), find_supervisor(stage_index)
        is_improvement = is_usable((stage_index, target_index)) and not is_usable(current)
        if supervisors[stage_index] not in loads or current in ranks or is_improvement:
            supervisors[stage_index] = target_index
            loads[target_index] += weights[stage_index]
    movable_index = max(range(1, stage_count), key=lambda stage_index: loads[supervisors[stage_index]])
    target_index = find_supervisor(movable_index)
    is_unequal = loads[supervisors[movable_index]] > 1.5 * loads[target_index] + 2
    if may_rebalance and is_unequal and target_index not in process_ranks and is_usable((movable_index, target_index)):
        supervisors[movable_index] = target_index
    entry = RolesAssigned(leader_index, supervisors, list(hosts))
    return (
        None if entry == RolesAssigned(state.leader_index, state.supervisor_indices, state.supervisor_hosts) else entry
    )
