"""Selects the nodes that an event acts on, as a pure function of the seed and of the run's state."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.testbed.node.run_view import RunView
from swarmpipe.testbed.plan import Plan, PlannedEvent, count_selected, get_coordinator_name
from swarmpipe.testbed.scenario import LINK_ACTIONS, Event


def needs_view(event: Event) -> bool:
    """Return whether the selection depends on the leader, the holders or the workers' current stages."""
    if event.action == "join":
        return False
    targets = {event.target, event.peer_target}
    has_leader = "leader" in targets or (event.action == "partition" and event.coordinator_count > 0)
    return has_leader or "checkpoint_holders" in targets or event.stage is not None


def select_peers(plan: Plan, planned: PlannedEvent, other_names: Collection[str], view: RunView) -> set[str]:
    """Return those of other_names whose links to the targets of a cut_links event are cut."""
    assert planned.event.peer_target is not None
    event = replace(
        planned.event, target=planned.event.peer_target, count=planned.event.peer_count, fraction=None, stage=None
    )
    return {name for group in select_targets(plan, replace(planned, event=event), other_names, view) for name in group}


def select_targets(plan: Plan, planned: PlannedEvent, present_names: Collection[str], view: RunView) -> list[list[str]]:
    """Return groups of names. A group fails together: it is one node, or all nodes of one host.

    Candidates are ordered by a seeded hash, so machines whose views differ in one node differ in at most one target.
    """
    event = planned.event
    if event.action == "join":
        return [[name] for name in planned.joiner_names]

    def sort_names(names: Iterable[str]) -> list[str]:
        return sorted(names, key=lambda name: hash_bytes(f"{plan.scenario.seed}:{planned.index}:{name}".encode()))

    def is_in_stage(name: str) -> bool:
        return event.stage is None or view.stage_indices.get(name, plan.nodes[name].stage_index) == event.stage

    leader_name = get_coordinator_name(max(view.leader_index, 0))
    coordinator_names = sort_names(name for name in plan.get_names("coordinator") if name in present_names)
    worker_names = sort_names(name for name in plan.get_names("worker") if name in present_names and is_in_stage(name))
    # A removed cheater could not be verified, so cheaters are the last candidates.
    worker_names.sort(key=lambda name: plan.nodes[name].cheat is not None)
    match event.target:
        case "workers":
            groups = [[name] for name in worker_names]
        case "checkpoint_holders":
            groups = [[name] for name in worker_names if name in view.holder_names]
        case "hosts":
            names_by_host: dict[str, list[str]] = {plan.nodes[name].host_id: [] for name in worker_names}
            for name, node in plan.nodes.items():
                # A partition also cuts off the workers that arrive on the host while it lasts.
                is_member = name in present_names or (event.action in LINK_ACTIONS and not node.is_initial)
                if is_member and node.host_id in names_by_host:
                    names_by_host[node.host_id].append(name)
            groups = [names_by_host[host_id] for host_id in sort_names(names_by_host)]
        case "leader":
            groups = [[leader_name]]
        case "coordinators" | "store":
            groups = [[name] for name in coordinator_names]
        case "supervisors":
            groups = [[name] for name in sort_names(plan.get_names("supervisor")) if name in present_names]
        case "referee":
            groups = [[name] for name in plan.get_names("referee")]
        case "all":
            groups = [[name] for name in sort_names(present_names)]
    groups = groups[: count_selected(event, len(groups))]
    if event.action == "partition" and event.target != "store":
        coordinator_names.sort(key=lambda name: name != leader_name)
        groups += [[name] for name in coordinator_names[: event.coordinator_count] if [name] not in groups]
    return groups
