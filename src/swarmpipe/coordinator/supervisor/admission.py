"""Which submitted updates may enter the next step."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from swarmpipe.coordinator.stage_context import Member, SubmittedUpdate
from swarmpipe.protocol.work import is_arithmetic_allowed
from swarmpipe.runlog.state import RunState


@dataclass
class NodeAdmission:
    resolved_sequence: int
    admitted: list[SubmittedUpdate] = field(default_factory=list)
    refused_hops: Counter[str] = field(default_factory=Counter)


def admit_updates(state: RunState, stage_index: int, members: Iterable[Member]) -> dict[int, NodeAdmission]:
    """Admit or refuse every submitted update of members. Of two with a common batch, the earlier member's wins."""
    admissions = {}
    planned_ids: set[int] = set()
    for member in members:
        if not member.submitted:
            continue
        admission = admissions[member.node_id] = NodeAdmission(max(member.submitted))
        for _, update in sorted(member.submitted.items()):
            header = update.header
            if state.depends_on_flagged(header.dependencies):
                admission.refused_hops["flagged_dependency"] += len(header.batch_ids)
            elif state.ledger.get_balance(member.node_id).is_forfeited(header.sequence):
                admission.refused_hops["forfeited"] += len(header.batch_ids)
            elif update.is_mismatched:
                admission.refused_hops["mismatch"] += len(header.batch_ids)
            elif not is_arithmetic_allowed(state.config, header.arithmetic, state.nodes[member.node_id].account):
                admission.refused_hops["wrong_arithmetic"] += len(header.batch_ids)
            elif reason := state.find_refusal(stage_index, header.version, header.batch_ids, planned_ids):
                admission.refused_hops[reason] += len(header.batch_ids)
            else:
                admission.admitted.append(update)
                planned_ids.update(header.batch_ids)
    return admissions
