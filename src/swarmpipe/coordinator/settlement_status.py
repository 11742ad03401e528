"""Tells the operator which absent workers a settlement waits for."""

from collections import Counter
from collections.abc import Collection

from swarmpipe.coordinator.stage_context import count_saved_workers, find_lost_majority
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState


def describe_absent_subjects(state: RunState, statuses: Collection[StageStatus]) -> str:
    """Return "" unless training has ended and the settlement waits for a node without a session."""
    if state.phase != "settling":
        return ""
    connected_ids = {replica.contact.node_id for status in statuses for replica in status.replicas}
    checks = (
        check
        for check in state.ledger.iterate_open_checks()
        if check.state or not check.opened.is_routine or check.opened.sampled_sequence >= 0
    )
    if not (absent_ids := {check.opened.node_id for check in checks} - connected_ids):
        return _describe_absent_majority(state, connected_ids)
    point = find_lost_majority(state, statuses)
    loss = f"; at least half of the {point.worker_count} workers of step {point.step} are unreachable" if point else ""
    return (
        f"{len(absent_ids)} workers with open audits are not connected, such as node {min(absent_ids)}; their deadline "
        "runs only while a referee, most workers and at least one of their stage are connected, because the lab may be "
        f"the one that is cut off{loss}"
    )


def _describe_absent_majority(state: RunState, connected_ids: set[int]) -> str:
    connected_counts = Counter(state.nodes[key].stage_index for key in connected_ids if key in state.nodes)
    saved_counts = count_saved_workers(state)
    for index, saved_count in enumerate(saved_counts) if 2 * len(connected_ids) <= sum(saved_counts) else ():
        departed_count = len(state.stages[index].departed_ids - connected_ids)
        if index not in state.settled_stages and 2 * (connected_counts[index] + departed_count) <= saved_count:
            return (
                f"only {connected_counts[index]} of the {saved_count} workers of stage {index} are "
                "connected, so the lab may be cut off and cannot audit their last updates; if they will not return, "
                "use `swarmpipe admin finish --force`"
            )
    return ""
