"""Who should lead and supervise. A proposal takes effect only if it wins the log's compare-and-swap."""

from collections import Counter
from collections.abc import Collection

from swarmpipe.runlog.entries import RolesAssigned
from swarmpipe.runlog.state import RunState


def propose_roles(
    state: RunState, own_index: int, live_indices: Collection[int], may_level: bool
) -> RolesAssigned | None:
    """The leader replaces dead supervisors, and the first live coordinator replaces a dead leader.

    With may_level, the leader also moves one stage to a coordinator that has returned; its workers then reconnect.
    """
    leader_index = state.leader_index if state.leader_index in live_indices else min(live_indices)
    if leader_index != own_index:
        return None
    supervisors = list(state.supervisor_indices or [-1] * state.config.stage_count)
    loads = Counter(dict.fromkeys(sorted(live_indices), 0))
    loads.update(index for index in supervisors if index in loads)

    def assign_stage(stage_index: int) -> None:
        supervisors[stage_index] = min(loads, key=lambda index: (loads[index], index == leader_index))
        loads[supervisors[stage_index]] += 1

    for stage_index, coordinator_index in enumerate(list(supervisors)):
        if coordinator_index not in loads:
            assign_stage(stage_index)
    busiest_index, stage_count = loads.most_common(1)[0]
    if not state.is_started and stage_count > min(loads.values()) + 1:  # no work is in progress, so a move is free
        order = sorted(loads, key=lambda index: index == leader_index)  # the first stage also serves the leases
        supervisors = [order[stage_index % len(loads)] for stage_index in range(len(supervisors))]
    elif may_level and stage_count > 1.5 * min(loads.values()) + 2:
        assign_stage(supervisors.index(busiest_index))
    if (leader_index, supervisors) == (state.leader_index, state.supervisor_indices):
        return None
    return RolesAssigned(leader_index, supervisors)
