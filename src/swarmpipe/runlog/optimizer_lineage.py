"""Which outer optimizer states a stage's next step may use, and which nodes' work is in them."""

from collections.abc import Sequence, Set

import msgspec

from swarmpipe.runlog.entries import StageRecord, TileRecord


class OptimizerLineage(msgspec.Struct):
    """A flag discards the states that contain its node's contributions or aggregates, and no other stage's."""

    tiles: list[TileRecord] = []  # of the latest step; empty once its states are discarded
    participant_ids: set[int] = set()  # the contributors, aggregators and holders since the last discard
    reset_count: int = 0  # tiles that had lost every copy of their state
    rollback_count: int = 0  # tiles that had lost their latest state, and continued from an earlier one
    discard_count: int = 0  # flags that discarded the states of all tiles

    def list_tiles(self, tile_count: int) -> list[TileRecord]:
        return self.tiles or [TileRecord()] * tile_count

    def is_held_only_by(self, node_ids: Set[int]) -> bool:
        """Return whether some tile's state and its backup would both leave with node_ids."""
        owned = (tile for tile in self.tiles if tile.state_holder_id in node_ids)
        return any(not tile.backup_holder_id or tile.backup_holder_id in node_ids for tile in owned)

    def find_fault(self, tiles: Sequence[TileRecord]) -> str:
        """Return why the next step may not have these tiles, or "". They may name only the latest step's states."""
        for index, (tile, previous) in enumerate(zip(tiles, self.list_tiles(len(tiles)), strict=False)):
            inherited_root = tile.parent_state_root if tile.aggregator_id else tile.state_root
            roots = b"", previous.state_root, previous.backup_root, previous.second_backup_root, previous.pending_root
            for root in (inherited_root, tile.pending_root, tile.backup_root, tile.second_backup_root):
                if root not in roots:
                    return f"tile {index} uses an optimizer state that is discarded or unknown"
        return ""

    def apply_flag(self, node_id: int) -> None:
        if node_id in self.participant_ids:
            self.discard_count += 1
            self._discard_states()

    def apply_record(self, record: StageRecord) -> None:
        for tile, previous in zip(record.tiles, self.list_tiles(len(record.tiles)), strict=False):
            self.reset_count += tile.is_state_reset
            self.rollback_count += tile.parent_state_root not in (b"", previous.state_root)
        self.tiles = record.tiles
        self.participant_ids.update(work.node_id for work in record.work if work.updates)
        self.participant_ids.update([tile.aggregator_id for tile in record.tiles])
        self.participant_ids.update([tile.backup_holder_id for tile in record.tiles])
        if not any(tile.state_root for tile in record.tiles):
            self._discard_states()

    def _discard_states(self) -> None:
        self.tiles, self.participant_ids = [], set()
