"""What the log records of each tile's optimizer state after a round."""

from collections.abc import Mapping, Sequence
from itertools import takewhile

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
    """The record's backups are the newest earlier states that two other replicas hold."""
    owner_id, parent_root = assignment.owner.node_id, assignment.parent_root
    roots = previous.list_roots(parent_root)
    copies = [(root, item.node_id) for root in roots for item in holders.get(root, ()) if item.node_id != owner_id]
    backup_root, holder_id = copies[0] if copies else (assignment.pending_root or parent_root, 0)
    second_root = next((root for root, node_id in copies if node_id != holder_id), b"")
    target = assignment.backup_target if assignment.is_backup_required else None
    if second_root == backup_root or (backup_root == parent_root and target and target.node_id != holder_id):
        second_root = b""  # a third replica holds a newer state, or soon will
    is_pending = assignment.pending_root in takewhile(backup_root.__ne__, roots)
    is_reset = bool(previous.state_root) and not parent_root
    pending_root = assignment.pending_root if is_pending else b""
    return TileRecord(
        owner_id, state_root, owner_id, backup_root, holder_id, is_reset, parent_root, pending_root, second_root
    )
