"""What the contributor, the aggregator and the collector of one round share."""

import time
from dataclasses import dataclass, field

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.runtime.tasks import Notifier

EMPTY_DIGEST = hash_bytes(b"")


@dataclass(eq=False)
class RoundState:
    plan: RoundPlan
    start_time: float = field(default_factory=time.monotonic)
    tile_times: dict[int, float] = field(default_factory=dict)  # when each aggregator's latest tile arrived
    published: dict[bytes, bytes] = field(default_factory=lambda: {EMPTY_DIGEST: b""})  # by digest
    published_indices: set[int] = field(default_factory=set)
    own_contributions: dict[int, bytes] = field(default_factory=dict)  # of the screened tiles
    lost_ids: set[int] = field(default_factory=set)  # replicas that have left since the cutoff
    changes: Notifier = field(default_factory=Notifier)  # of published and lost_ids

    def get_aggregator_id(self, tile_index: int) -> int:
        return self.plan.aggregators[self.plan.tile_owners[tile_index]].node_id

    def add_published(self, tile_index: int, payload: bytes) -> None:
        """Keep the first payload that the tile's aggregator sends."""
        if tile_index not in self.published_indices:
            self.published_indices.add(tile_index)
            self.published[hash_bytes(payload)] = payload
            self.tile_times[self.get_aggregator_id(tile_index)] = time.monotonic()
            self.changes.notify()
