"""One stage of an emulated swarm, on the production executor, quantizers and optimizers.

Updates and offsets are encoded a matrix at a time. That gives the same values as tiles, since scales are by row.
"""

from typing import NamedTuple

import numpy as np

from swarmpipe.config.run import RunConfig
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.layout import StageLayout, create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.contributions import quantize_contribution
from swarmpipe.optimization.local import compute_local_tile, encode_local_update, encode_offset, sum_updates
from swarmpipe.optimization.outer import Contribution, aggregate_tile
from swarmpipe.optimization.published import apply_published_tile, validate_published_tile
from swarmpipe.optimization.schedule import get_rate_factor
from swarmpipe.runtime.arrays import Floats

WHOLE_MATRIX_ROWS = 1 << 20


class Update(NamedTuple):
    step: int
    hop_count: int
    payloads: list[bytes]  # by matrix
    offset: list[bytes]


class Replica:
    def __init__(self, layout: StageLayout) -> None:
        self._layout = layout
        self._executor = StageExecutor(layout, layout.config.model.arithmetic)
        self._updates: list[Update] = []
        self._is_loaded = False
        self.accumulator = np.zeros(layout.parameter_count, get_sum_type(self._executor.arithmetic))
        self.hop_count = 0

    def submit_update(self, step: int) -> None:
        if self.hop_count:
            payloads = list(encode_local_update(self._layout, self.accumulator))
            offset = [encode_offset(self._layout.config, tile, payloads[tile.index]) for tile in self._layout.tiles]
            self._updates.append(Update(step, self.hop_count, payloads, offset))
            self.accumulator.fill(0)
            self.hop_count, self._is_loaded = 0, False

    def drop_updates(self, last_step: int) -> None:
        self._updates = [update for update in self._updates if update.step > last_step]
        self._is_loaded = False

    def load_executor(self, saved: Floats, rate_factor: float) -> StageExecutor:
        if not self._is_loaded:
            config = self._layout.config
            for matrix in self._layout.tiles:
                offsets = [update.offset[matrix.index] for update in self._updates]
                values = compute_local_tile(config, matrix, saved[matrix.start : matrix.stop], offsets, rate_factor)
                self._executor.load_tile(matrix, values)
            self._is_loaded = True
        return self._executor

    def create_contributions(self, layout: StageLayout, step: int) -> list[Contribution]:
        """Return one contribution for each tile of `layout`, or none without an update in this step."""
        updates = [update for update in self._updates if update.step == step]
        if not updates:
            return []
        config, hop_counts = layout.config, [update.hop_count for update in updates]
        total = np.empty(layout.parameter_count, np.float32)
        for matrix in self._layout.tiles:
            payloads = [update.payloads[matrix.index] for update in updates]
            total[matrix.start : matrix.stop] = sum_updates(config, matrix, payloads, hop_counts).ravel()
        return [
            (quantize_contribution(config, tile, total[tile.start : tile.stop].reshape(tile.row_count, -1)), hop_counts)
            for tile in layout.tiles
        ]


class Stage:
    def __init__(self, config: RunConfig, stage_index: int, replica_count: int) -> None:
        self._config = config
        self.layout = create_layout(config, stage_index)
        self.saved = create_initial_weights(self.layout)
        matrix_layout = create_layout(config.replace_values(tile_rows=WHOLE_MATRIX_ROWS), stage_index)
        self.replicas = [Replica(matrix_layout) for _ in range(replica_count)]
        self.rate_factor = get_rate_factor(config, 1)  # of the next step
        self._states: list[bytes | None] = [None] * len(self.layout.tiles)
        self._backups = list(self._states)
        self._published: dict[int, list[bytes]] = {}

    def crash_replica(self, replica_index: int, step: int) -> None:
        """A new replica takes its position at once."""
        self.replicas[replica_index].drop_updates(step)
        owned = slice(replica_index, None, len(self.replicas))
        self._states[owned] = self._backups[owned]

    def flag_replica(self, replica_index: int, step: int) -> None:
        self.replicas[replica_index].drop_updates(step)
        self._states = [None] * len(self._states)

    def publish_tiles(self, step: int) -> None:
        by_replica = [replica.create_contributions(self.layout, step) for replica in self.replicas]
        self._backups, self._published[step] = list(self._states), []
        for tile, state in zip(self.layout.tiles, self._backups, strict=True):
            inputs = [contributions[tile.index] for contributions in by_replica if contributions]
            payload, self._states[tile.index] = aggregate_tile(self._config, tile, inputs, state)
            validate_published_tile(self._config, tile, payload)
            self._published[step].append(payload)

    def save_step(self, step: int) -> None:
        learning_rate = self._config.optimizer.learning_rate * self.rate_factor
        for tile, payload in zip(self.layout.tiles, self._published.pop(step), strict=True):
            apply_published_tile(self._config, tile, self.saved[tile.start : tile.stop], payload, learning_rate)
        self.rate_factor = get_rate_factor(self._config, step + 1)
        for replica in self.replicas:
            replica.drop_updates(step)
