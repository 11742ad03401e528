"""Decides which published tiles a replica fetches from other replicas, and what it reports. No I/O and no clock."""

import math
import statistics
from dataclasses import dataclass

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.protocol.blobs import get_digest
from swarmpipe.protocol.session_messages import RoundResult
from swarmpipe.worker.averaging.round_state import RoundState

# Without a new tile for the plan's grace_s, or this fraction of the time until the result, the rest are fetched.
SILENCE_FRACTION = 0.1
BUSY_UPLINK_RATE = 2.5e6  # bytes a second; with long passes, a hop's tensors overtake the tiles
AGGREGATOR_SILENCE_COUNT = 2  # one aggregator may be silent for this many timeouts while others deliver
# A tile with few copies spreads from replica to replica, so it is reported only after this many silence timeouts.
FETCH_SILENCE_COUNT = 3
LOST_SILENCE_COUNT = 1  # if its aggregator has left, a report frames nobody, and a zero update costs less than waiting
# An aggregator is reported if it is later than the typical one by more than a late contributor can make it.
LATE_SILENCE_COUNT = 1.25
LATE_FRACTION = 0.5  # of the typical aggregator's time


@dataclass(frozen=True)
class CollectionEffects:
    arrived_indices: list[int]  # to validate
    fetch_indices: list[int]
    missing_indices: list[int]  # to report; fetching continues
    wake_time: float


class TileCollection:
    def __init__(self, state: RoundState, result: RoundResult, now: float, is_deferred: bool = False) -> None:
        self.digests = [get_digest(result.digests, tile.index) for tile in state.layout.tiles]
        self.pending_indices = set(range(len(self.digests)))
        # The result takes about as long as one contribution's upload. Sending one tile to all may take longer.
        layout, config = state.layout, state.layout.config
        tile_bits = max(tile.size for tile in layout.tiles) * config.optimizer.published_bits * len(result.sources)
        fraction = max(SILENCE_FRACTION, tile_bits / (layout.parameter_count * config.optimizer.contribution_bits))
        hop_bytes = sum(get_nominal_size(config, is_gradient=value) for value in (False, True))
        overtaking_s = hop_bytes / BUSY_UPLINK_RATE if config.pipeline.has_long_passes else 0.0
        self.silence_s = max(state.plan.grace_s, overtaking_s, fraction * (now - state.start_time))
        self._state = state
        # Publishing to all other replicas takes about as long as a contribution of as many bits.
        publishing_s = config.optimizer.published_bits / config.optimizer.contribution_bits * (now - state.start_time)
        self._start_time = now + is_deferred * publishing_s
        self._report_times: dict[int, float] = {}  # of the tiles that are being fetched
        self._completion_times: dict[int, float] = {}  # by aggregator

    def advance(self, now: float) -> CollectionEffects:
        state = self._state
        arrived = sorted(index for index in self.pending_indices if self.digests[index] in state.published)
        self.pending_indices.difference_update(arrived)
        if state.plan.tile_owners:
            self._completion_times.update({state.get_aggregator_id(index): now for index in arrived})
        common_due_time = max([self._start_time, *state.tile_times.values()]) + self.silence_s
        fetch_indices, missing_indices, wake_time = [], [], math.inf
        for index in sorted(self.pending_indices):
            if (due_time := self._report_times.get(index)) is None:
                aggregator_id = state.get_aggregator_id(index)
                heard_time = max(self._start_time, state.tile_times.get(aggregator_id, 0.0))
                due_time = min(common_due_time, heard_time + AGGREGATOR_SILENCE_COUNT * self.silence_s)
                if due_time <= now or aggregator_id in state.lost_ids:
                    fetch_indices.append(index)
                    silence_count = LOST_SILENCE_COUNT if aggregator_id in state.lost_ids else FETCH_SILENCE_COUNT
                    due_time = self._report_times[index] = now + silence_count * self.silence_s
            elif due_time <= now:
                missing_indices.append(index)
                due_time = self._report_times[index] = math.inf
            wake_time = min(wake_time, due_time)
        return CollectionEffects(arrived, fetch_indices, missing_indices, wake_time)

    def list_late_ids(self) -> list[int]:
        """Return the aggregators whose tiles were complete long after those of the others."""
        if not self._completion_times:
            return []
        typical_time = statistics.median_low(self._completion_times.values())
        margin_s = max(LATE_SILENCE_COUNT * self.silence_s, LATE_FRACTION * (typical_time - self._state.start_time))
        return [node_id for node_id, time_s in self._completion_times.items() if time_s > typical_time + margin_s]
