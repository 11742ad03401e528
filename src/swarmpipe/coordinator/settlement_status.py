"""Tells the operator which absent workers a settlement waits for."""

from collections.abc import Iterable

from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState


def describe_absent_subjects(state: RunState, statuses: Iterable[StageStatus]) -> str:
    """Return "" unless training has ended and a node without a session has a check that outlasts its absence."""
    if state.phase != "settling":
        return ""
    connected_ids = {replica.contact.node_id for status in statuses for replica in status.replicas}
    checks = (check for check in state.ledger.iterate_open_checks() if check.state or not check.opened.is_routine)
    if not (absent_ids := {check.opened.node_id for check in checks} - connected_ids):
        return ""
    return (
        f"{len(absent_ids)} workers with open audits are not connected, such as node {min(absent_ids)}; their deadline "
        "runs only while a referee and most workers are connected, because the lab may be the one that is cut off"
    )
