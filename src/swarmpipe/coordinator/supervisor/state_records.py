"""What the log records of each tile's optimizer state after a round."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec

from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.supervisor.aggregators import TileAssignment, index_state_holders
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import TileRecord

Statements = Mapping[int, AggregateStatement]  # by tile index; a tile without one gets a zero update


def create_tile_records(
    members: Iterable[Member],
    previous: Sequence[TileRecord],
    assignments: Sequence[TileAssignment],
    statements: Statements,
    auditor_ids: Mapping[int, int],
) -> list[TileRecord]:
    """auditor_ids has, by tile index, the replica that passed the tile."""
    holders = index_state_holders(members)
    return [
        _create_tile_record(
            record, assignments[index], statements[index].state_root, auditor_ids.get(index, 0), holders
        )
        if index in statements
        else msgspec.structs.replace(record, aggregator_id=0, is_state_reset=False, parent_state_root=b"")
        for index, record in enumerate(previous)
    ]


def _create_tile_record(
    previous: TileRecord,
    assignment: TileAssignment,
    state_root: bytes,
    auditor_id: int,
    holders: Mapping[bytes, list[Member]],
) -> TileRecord:
    """The record names the new state, its parent, and the newest earlier state that a third replica holds."""
    owner_id, parent_root = assignment.owner.node_id, assignment.parent_root
    third_roots = (
        root
        for root in previous.list_roots(parent_root)
        if any(item.node_id not in (owner_id, auditor_id) for item in holders.get(root, ()))
    )
    third_root, is_reset = next(third_roots, b""), bool(previous.state_root) and not parent_root
    second_root = third_root if third_root != parent_root else b""
    return TileRecord(owner_id, state_root, owner_id, parent_root, auditor_id, is_reset, parent_root, b"", second_root)
