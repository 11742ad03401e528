"""What the log records of each tile's optimizer state after a round."""

from collections.abc import Mapping, Sequence

import msgspec

from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.aggregators import TileAssignment, index_state_holders
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import TileRecord

Statements = Mapping[int, AggregateStatement]  # by tile index; a tile without one gets a zero update


def create_tile_records(
    stage: StageContext, previous: Sequence[TileRecord], assignments: Sequence[TileAssignment], statements: Statements
) -> list[TileRecord]:
    holders = index_state_holders(stage.members.values())
    return [
        _create_tile_record(record, assignments[index], statements[index].state_root, holders)
        if index in statements
        else msgspec.structs.replace(record, aggregator_id=0, is_state_reset=False, parent_state_root=b"")
        for index, record in enumerate(previous)
    ]


def _create_tile_record(
    previous: TileRecord,
    assignment: TileAssignment,
    state_root: bytes,
    holders: Mapping[bytes, list[Member]],
) -> TileRecord:
    """The record names the new state, a backup in transit, and the two newest states that other replicas hold.

    Until one has a copy, it keeps the first backup that was sent, however late that is.
    """
    owner_id, parent_root = assignment.owner.node_id, assignment.parent_root
    copies = [
        (root, holder_id)
        for root in previous.list_roots(parent_root)
        if (holder_id := next((item.node_id for item in holders.get(root, ()) if item.node_id != owner_id), 0))
    ]
    is_awaited = not previous.backup_holder_id and previous.backup_root in previous.list_roots(parent_root)
    awaited_root = previous.backup_root if is_awaited else assignment.pending_root or parent_root
    backup_root, holder_id = copies[0] if copies else (awaited_root, 0)
    second_root = next((root for root, node_id in copies if node_id != holder_id), b"")
    is_reset = bool(previous.state_root) and not parent_root
    roots = parent_root, assignment.pending_root, second_root
    return TileRecord(owner_id, state_root, owner_id, backup_root, holder_id, is_reset, *roots)
