"""What the contributor, the aggregator and the collector of one round share. No I/O and no clock."""

from dataclasses import dataclass, field

from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.verification.round_rules import EMPTY_DIGEST


@dataclass(eq=False)
class RoundState:
    layout: StageLayout
    plan: RoundPlan
    start_time: float
    tile_times: dict[int, float] = field(default_factory=dict)  # when each aggregator's latest tile arrived
    published: dict[bytes, bytes] = field(default_factory=lambda: {EMPTY_DIGEST: b""})  # by digest
    published_indices: set[int] = field(default_factory=set)
    own_contributions: dict[int, bytes] = field(default_factory=dict)  # of the screened tiles
    lost_ids: set[int] = field(default_factory=set)  # replicas that have left since the cutoff
    changes: Notifier = field(default_factory=Notifier)  # of published and lost_ids

    def get_aggregator_id(self, tile_index: int) -> int:
        return self.plan.aggregators[self.plan.tile_owners[tile_index]].node_id

    def add_published(self, sender_id: int, tile_index: int, payload: bytes, now: float) -> None:
        """Keep the first payload that the tile's aggregator sends."""
        if tile_index >= len(self.plan.tile_owners) or self.get_aggregator_id(tile_index) != sender_id:
            raise ProtocolError(f"node {sender_id} does not aggregate tile {tile_index}")
        tile = self.layout.tiles[tile_index]
        if len(payload) > get_tile_size(tile.row_count, tile.column_count, self.layout.config.optimizer.published_bits):
            raise ProtocolError(f"published tile {tile_index} has size={len(payload)}")
        if tile_index not in self.published_indices:
            self.published_indices.add(tile_index)
            self.published[hash_bytes(payload)] = payload
            self.tile_times[sender_id] = now
