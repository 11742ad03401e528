"""Contribution scores on the scoring split: the loss of sampled paths, and update tiles against the gradient.

Scores only steer audits. They never convict and never set pay.
"""

import asyncio
import contextlib
import random
from collections import deque
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from swarmpipe.compression.activations import normalize_gradient
from swarmpipe.compression.tiles import decode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.accumulator import PartialAccumulator
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.layout import Tile
from swarmpipe.model.stage import StageExecutor, select_precision
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.referee_messages import PathLoss, ScoreUpdates
from swarmpipe.referee.regression import center_groups, estimate_deviation, regress_path_effects, score_shortfalls
from swarmpipe.referee.stages import AccountedThread, StageCopy
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.verification.materials import ChunkFetcher, UnansweredError, create_requester
from swarmpipe.verification.screens import list_screened_tiles
from swarmpipe.verification.tolerances import measure_cosine

WINDOW_STEPS = 16
PROBE_WINDOW_STEPS = 64
MAX_PATH_COUNT = 50_000
MAX_WAITING_PROBE_COUNT = 64
MIN_PROBE_COUNT = 8
MAX_UPDATE_SAMPLE_COUNT = 1024  # of each stage
MIN_COMPARED_UPDATE_COUNT = 3
FETCH_TIMEOUT_S = 5.0
MAX_LOSS = 100.0


class Scorer:
    def __init__(
        self,
        config: RunConfig,
        stages: Sequence[StageCopy],
        dataset: Dataset,
        endpoint: Endpoint,
        thread: AccountedThread,
        spill_directory: Path,
    ) -> None:
        self._config = config
        self._stages = stages
        self._dataset = dataset
        self._endpoint = endpoint
        self._thread = thread
        self._spill_directory = spill_directory
        self._training_losses: deque[PathLoss] = deque(maxlen=MAX_PATH_COUNT)
        self._waiting_probes: deque[PathLoss] = deque(maxlen=MAX_WAITING_PROBE_COUNT)
        self._probe_effects: deque[tuple[PathLoss, float]] = deque(maxlen=MAX_PATH_COUNT)
        self._waiting_updates: dict[int, list[tuple[Contact, bytes]]] = {}  # by stage
        self._shortfalls: list[deque[tuple[int, float]]] = [deque(maxlen=MAX_UPDATE_SAMPLE_COUNT) for _ in stages]

    def add_losses(self, samples: Sequence[PathLoss]) -> None:
        for sample in samples:
            if len(sample.path) == 4 * len(self._stages) and 0 <= sample.loss <= MAX_LOSS:
                (self._training_losses if sample.probe_index is None else self._waiting_probes).append(sample)
        step = min(stage.step for stage in self._stages)
        while self._training_losses and self._training_losses[0].lease_step <= step - WINDOW_STEPS:
            self._training_losses.popleft()
        while self._probe_effects and self._probe_effects[0][0].lease_step <= step - PROBE_WINDOW_STEPS:
            self._probe_effects.popleft()

    def add_updates(self, message: ScoreUpdates) -> None:
        self._waiting_updates[message.stage_index] = message.updates

    async def score_paths(self, step: int) -> dict[int, float]:
        """A probe's effect is its loss minus that of the saved model on the same data."""
        while self._waiting_probes and self._waiting_probes[0].lease_step <= step:
            probe = self._waiting_probes.popleft()
            baseline = await self._thread.run("probe", lambda probe=probe: self._compute_baseline(probe))  # type: ignore[misc]
            self._probe_effects.append((probe, probe.loss - baseline))
        training = [sample for sample in self._training_losses if sample.lease_step > step - WINDOW_STEPS]
        probes = [item for item in self._probe_effects if item[0].lease_step > step - PROBE_WINDOW_STEPS]
        return await self._thread.run("probe", lambda: regress_samples(training, probes))

    async def score_updates(self, step: int) -> dict[int, float]:
        """Compare the sampled updates of each stage by the cosine of one tile with the held-out gradient."""
        waiting, self._waiting_updates = self._waiting_updates, {}
        tiles = {index: random.choice(list_screened_tiles(self._stages[index].layout)) for index in waiting}
        downloads = await asyncio.gather(*(self._fetch_tiles(index, tiles[index], waiting[index]) for index in waiting))
        if any(len(values) >= MIN_COMPARED_UPDATE_COUNT for values in downloads):
            gradients = await self._thread.run("probe", lambda: self._compute_gradient_tiles(step, tiles))
            for stage_index, values in zip(waiting, downloads, strict=True):
                cosines = {node_id: measure_cosine(tile, gradients[stage_index]) for node_id, tile in values.items()}
                if len(cosines) >= MIN_COMPARED_UPDATE_COUNT:
                    median = float(np.median(list(cosines.values())))
                    self._shortfalls[stage_index] += [(node_id, median - value) for node_id, value in cosines.items()]
        return {key: score for samples in self._shortfalls for key, score in score_shortfalls(samples).items()}

    def _read_tokens(self, probe_index: int) -> Tokens:
        size = self._config.microbatch_size
        return self._dataset.read_heldout(self._config, "scoring", size, start=probe_index * size)

    def _compute_baseline(self, probe: PathLoss) -> float:
        assert probe.probe_index is not None
        tokens, step = self._read_tokens(probe.probe_index), probe.lease_step
        return compute_heldout_loss(
            self._config, lambda index: self._stages[index].read_weights(step), tokens, select_precision()
        )

    async def _fetch_tiles(
        self, stage_index: int, tile: Tile, updates: Sequence[tuple[Contact, bytes]]
    ) -> dict[int, Floats]:
        requester = create_requester(self._endpoint, [contact for contact, _ in updates], FETCH_TIMEOUT_S)
        fetcher = ChunkFetcher(requester, self._spill_directory, is_bulk=True)
        tile_count = len(self._stages[stage_index].layout.tiles)
        values = {}

        async def fetch_tile(node_id: int, root: bytes) -> None:
            with contextlib.suppress(UnansweredError, ProtocolError):
                payload = await fetcher.fetch_chunk(node_id, root, tile_count, tile.index)
                values[node_id] = decode_tile(payload, tile.row_count, tile.column_count, self._config.update_bits)

        await asyncio.gather(*(fetch_tile(contact.node_id, root) for contact, root in updates))
        return values

    def _compute_gradient_tiles(self, step: int, tiles: dict[int, Tile]) -> dict[int, Floats]:
        """Backpropagate one held-out microbatch, with one stage resident at a time."""

        def load_stage(stage: StageCopy) -> StageExecutor:
            executor = StageExecutor(stage.layout, select_precision())
            executor.load_weights(stage.read_weights(step))
            return executor

        tokens = self._read_tokens(step)
        inputs: list[Floats | Tokens] = [tokens[:, :-1]]
        for stage in self._stages[:-1]:
            inputs.append(load_stage(stage).forward(inputs[-1]))
        gradient_tiles, gradient = {}, None
        for stage in reversed(self._stages):
            tile = tiles.get(stage.layout.stage_index)
            accumulator = PartialAccumulator(stage.layout, [tile] if tile else [])
            if gradient is None:
                activation = np.asarray(inputs.pop(), np.float32)
                gradient, _ = load_stage(stage).backward_loss(activation, tokens[:, 1:], accumulator)
            else:
                normalize_gradient(gradient)
                gradient = load_stage(stage).backward(inputs.pop(), gradient, accumulator)
            if tile:
                gradient_tiles[stage.layout.stage_index] = accumulator.get_tile(tile).flatten()
        return gradient_tiles


def regress_samples(training: Sequence[PathLoss], probes: Sequence[tuple[PathLoss, float]]) -> dict[int, float]:
    """Weigh each kind by its own noise. Training losses are plentiful, but each is on other data."""
    samples: list[PathLoss] = []
    effects = []
    if training:
        samples += training
        effects.append(
            center_groups(np.array([item.loss for item in training]), [item.lease_step for item in training])
        )
    if len(probes) >= MIN_PROBE_COUNT:
        samples += [probe for probe, _ in probes]
        effects.append(center_groups(np.array([effect for _, effect in probes]), [0] * len(probes)))
    if not samples:
        return {}
    weights = [np.full(len(values), estimate_deviation(values) ** -2) for values in effects]
    paths = np.array([unpack_ids(sample.path) for sample in samples])
    return regress_path_effects(paths, np.concatenate(effects), np.concatenate(weights))
