"""Selects the side of a partition among workers that trains. All supervisors derive it from the same statuses."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.protocol.hosts import count_independent
from swarmpipe.runlog.messages import ReplicaGroup, StageStatus


class ProbeResult(NamedTuple):
    reached_ids: set[int]
    failed_ids: set[int]


class Chain(NamedTuple):
    """One group of each stage up to some index, of which the adjacent ones reach each other."""

    active_stage_count: int  # of the stages whose group has a replica that is not paused
    held_stage_count: int  # of the stages whose group has the saved step
    replica_count: int
    groups: list[ReplicaGroup]


def find_components(linked_ids: Iterable[set[int]]) -> list[set[int]]:
    """Return the unions of the sets that intersect, directly or through other sets."""
    components: list[set[int]] = []
    for node_ids in linked_ids:
        merged = node_ids.union(*(item for item in components if not item.isdisjoint(node_ids)))
        components = [*(item for item in components if item.isdisjoint(node_ids)), merged]
    return components


def group_replicas(results: Mapping[int, ProbeResult]) -> list[ReplicaGroup]:
    """Divide a stage into connected groups, in which each replica reaches most of the members that it has probed.

    A replica counts as reaching itself. Only its own result removes it, so no false report removes another replica.
    """

    def compute_margin(node_id: int, node_ids: set[int]) -> int:
        return len(results[node_id].reached_ids & node_ids) - len(results[node_id].failed_ids & node_ids)

    groups, pending = [], [set(results)]
    while pending:
        node_ids = pending.pop()
        for component in find_components({key} | (results[key].reached_ids & node_ids) for key in sorted(node_ids)):
            core_ids = set(component)
            while (weakest := min((compute_margin(key, core_ids), key) for key in core_ids))[0] < 0:
                core_ids.remove(weakest[1])
            if core_ids == component:
                reached_ids = set[int]().union(*(results[key].reached_ids for key in core_ids))
                groups.append(ReplicaGroup(sorted(core_ids), sorted(reached_ids - core_ids)))
            else:
                pending += [core_ids, component - core_ids]
    return sorted(groups, key=lambda group: group.member_ids)


def select_side(statuses: Sequence[StageStatus], saved_step: int) -> set[int] | None:
    """Return the ids of the replicas that train, or None if no side has enough of them.

    If no side has MIN_HOLDER_COUNT hosts in every stage, the largest one is selected, and placement refills its stages.
    """
    if chain := _find_best_chain(statuses, saved_step):
        return {node_id for group in chain.groups for node_id in group.member_ids}
    groups = (group for status in statuses for group in status.groups or ())
    largest = max(find_components({*item.member_ids, *item.reached_ids} for item in groups), key=len, default=None)
    return largest if largest and len(largest) >= MIN_HOLDER_COUNT * len(statuses) else None


def _find_best_chain(statuses: Sequence[StageStatus], saved_step: int) -> Chain | None:
    """Prefer the chain that can work, then the one with the fewest downloads from a referee, and then the largest."""

    def select_best(candidates: Iterable[Chain]) -> Chain | None:
        return max(candidates, key=lambda chain: chain[:-1], default=None)

    chains = [Chain(0, 0, 0, [])]
    for status in statuses:
        roster = {replica.contact.node_id: replica for replica in status.replicas}
        previous_chains, chains = chains, []
        for group in status.groups or ():
            replicas = [roster[node_id] for node_id in group.member_ids if node_id in roster]
            host_keys = ((replica.host_id, replica.holder_account) for replica in replicas)
            linked = (chain for chain in previous_chains if not chain.groups or _are_linked(chain.groups[-1], group))
            if count_independent(host_keys, MIN_HOLDER_COUNT) >= MIN_HOLDER_COUNT and (best := select_best(linked)):
                held_count = best.held_stage_count + any(replica.step >= saved_step for replica in replicas)
                active_count = best.active_stage_count + any(not replica.is_paused for replica in replicas)
                chains.append(
                    Chain(active_count, held_count, best.replica_count + len(replicas), [*best.groups, group])
                )
    return select_best(chains)


def _are_linked(first: ReplicaGroup, second: ReplicaGroup) -> bool:
    return bool({*first.reached_ids} & {*second.member_ids} and {*second.reached_ids} & {*first.member_ids})
