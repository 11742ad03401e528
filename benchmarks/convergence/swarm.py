"""Emulates a swarm on the production executor, quantizers and optimizers, with a virtual clock and no network."""

from typing import Any

import numpy as np

from benchmarks.convergence.experiment import (
    INTERMEDIATE_HELDOUT_TOKEN_COUNT,
    Experiment,
    measure_heldout_loss,
    read_heldout_tokens,
)
from benchmarks.convergence.links import Link
from benchmarks.convergence.processes import Mailbox
from benchmarks.convergence.timeline import Event, create_timeline
from swarmpipe.compression.activations import normalize_gradient
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.layout import StageLayout, Tile, create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor, select_precision
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.local import combine_updates, compute_local_tile, encode_local_update
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.published import apply_published_tile, validate_published_tile
from swarmpipe.optimization.schedule import get_rate_factor
from swarmpipe.runtime.arrays import Floats

CURVE_POINT_COUNT = 10


class Replica:
    def __init__(self, layout: StageLayout, saved: Floats) -> None:
        self.layout, self.saved = layout, saved
        self.executor = StageExecutor(layout, select_precision("cpu", layout.config.model.arithmetic))
        self.accumulator = np.zeros(layout.parameter_count, np.float32)
        self.hop_count = 0
        self.updates: list[tuple[int, int, list[bytes]]] = []  # step, hop count, payloads
        self.is_loaded = False

    def submit_update(self, step: int) -> None:
        if self.hop_count:
            self.updates.append((step, self.hop_count, list(encode_local_update(self.layout, self.accumulator))))
            self.accumulator.fill(0)
            self.hop_count, self.is_loaded = 0, False

    def combine_tile(self, tile: Tile, step: int | None = None) -> tuple[bytes | None, list[int]]:
        """Return the contribution to `step`, or the offset of all unsaved updates."""
        updates = [update for update in self.updates if step in (None, update[0])]
        payloads, hop_counts = [update[2][tile.index] for update in updates], [update[1] for update in updates]
        config = self.layout.config
        if not updates:
            return None, []
        if step is None:
            return combine_updates(config, tile, payloads, hop_counts, config.optimizer.offset_bits), hop_counts
        return encode_contribution(config, tile, payloads, hop_counts), hop_counts

    def compute_tile(self, tile: Tile, saved_step: int) -> Floats:
        config = self.layout.config
        offset, _ = self.combine_tile(tile)
        rate_factor = get_rate_factor(config, saved_step + 1)
        return compute_local_tile(config, tile, self.saved[tile.start : tile.stop], offset, rate_factor)

    def load_executor(self, saved_step: int) -> StageExecutor:
        if not self.is_loaded:
            for tile in self.layout.tiles:
                self.executor.load_tile(tile, self.compute_tile(tile, saved_step))
            self.is_loaded = True
        return self.executor

    def measure_drift(self, saved_step: int) -> float:
        """Return the distance from the local to the saved weights of a block matrix, relative to the latter."""
        tile = [tile for tile in self.layout.tiles if tile.kind == "block"][-1]
        saved = self.saved[tile.start : tile.stop]
        return float(np.linalg.norm(self.compute_tile(tile, saved_step) - saved) / (np.linalg.norm(saved) + 1e-9))


class SwarmEmulator:
    """Every process follows the same timeline, and executes the events of its own replicas and tiles."""

    def __init__(self, experiment: Experiment, dataset: Dataset, mailbox: Mailbox) -> None:
        self._experiment, self._dataset, self._mailbox = experiment, dataset, mailbox
        self._config = config = experiment.create_config(dataset)
        self._link = Link(experiment, config)
        self._layouts = [create_layout(config, stage_index) for stage_index in range(config.model.stage_count)]
        self._saved = [create_initial_weights(layout) for layout in self._layouts]
        self._saved_step = 0
        self._replicas = {
            (stage_index, replica_index): Replica(layout, self._saved[stage_index])
            for stage_index, layout in enumerate(self._layouts)
            for replica_index in range(experiment.replica_count)
            if self._get_rank(stage_index, replica_index) == mailbox.rank
        }
        self._states: dict[tuple[int, int], bytes] = {}
        self._flag_generator = np.random.default_rng(7)
        self._kept_inputs: dict[tuple[int, int], Any] = {}
        self._losses: list[float] = []
        self._drifts: list[float] = []
        interval = experiment.evaluation_interval_steps
        self._evaluated_steps = range(interval, config.optimizer.total_steps + 1, interval) if interval else range(0)

    def run_training(self) -> dict[str, Any] | None:
        timeline = create_timeline(self._experiment, self._config)
        for event in timeline:
            if event.kind == "update":
                for replica in self._replicas.values():
                    replica.submit_update(event.index)
            elif event.kind == "cut":
                self._send_contributions(event.index)
            elif event.kind == "save":
                self._publish_tiles(event.index)
                self._save_step(event.index)
                self._evaluate_step(event.index)
            elif replica_of_hop := self._replicas.get((event.stage_index, event.path[event.stage_index])):
                (self._run_forward if event.kind == "forward" else self._run_backward)(replica_of_hop, event)
        if self._mailbox.rank:
            return None
        batch_count = sum(event.kind == "backward" and event.stage_index == 0 for event in timeline)
        return {
            "loss": self._measure_loss(),
            "token_count": batch_count * self._config.microbatch_tokens,
            "drift": round(float(np.mean(self._drifts)), 4),
            "training_losses": [
                round(float(part.mean()), 3) for part in np.array_split(self._losses, CURVE_POINT_COUNT)
            ],
            "heldout_losses": [self._mailbox.receive_message(("loss", step)) for step in self._evaluated_steps],
        }

    def _evaluate_step(self, step: int) -> None:
        if step in self._evaluated_steps and step % self._mailbox.process_count == self._mailbox.rank:
            loss = measure_heldout_loss(self._config, self._dataset, self._saved, INTERMEDIATE_HELDOUT_TOKEN_COUNT)
            self._mailbox.send_message(0, ("loss", step), round(loss, 3))

    def _measure_loss(self) -> float:
        """Return the held-out loss of the saved weights. A bottleneck is part of the model, and stays in place."""
        if self._experiment.link != "bottleneck":
            return measure_heldout_loss(self._config, self._dataset, self._saved)
        tokens = read_heldout_tokens(self._config, self._dataset)
        values: Any = tokens[:, :-1]
        for layout, saved in zip(self._layouts, self._saved, strict=True):
            executor = StageExecutor(layout, select_precision())
            executor.load_weights(saved)
            if not layout.is_last:
                values = self._link.transmit_activations(executor.forward(values), tokens[:, :-1])
        return round(float(executor.compute_loss(values, tokens[:, 1:]).mean()), 4)

    def _get_rank(self, stage_index: int, index: int) -> int:
        """Return the process of a replica or a tile. Rank 0 has a replica of the last stage."""
        distance = self._config.model.stage_count - 1 - stage_index
        return (distance * self._experiment.replica_count + index) % self._mailbox.process_count

    def _send_hop(self, event: Event, stage_index: int, kind: str, values: Floats) -> None:
        rank = self._get_rank(stage_index, event.path[stage_index])
        self._mailbox.send_message(rank, (kind, event.index, stage_index), values)

    def _run_forward(self, replica: Replica, event: Event) -> None:
        key = (event.index, event.stage_index)
        tokens = self._dataset.read_batch(self._config, event.index)[:, :-1]
        inputs = self._mailbox.receive_message(("activations", *key)) if event.stage_index else tokens
        if not event.is_final:
            self._kept_inputs[key] = inputs
        outputs = replica.load_executor(self._saved_step).forward(inputs)
        self._send_hop(event, event.stage_index + 1, "activations", self._link.transmit_activations(outputs, tokens))

    def _run_backward(self, replica: Replica, event: Event) -> None:
        key = (event.index, event.stage_index)
        executor = replica.load_executor(self._saved_step)
        input_gradient: Floats | None
        if replica.layout.is_last:
            inputs = self._mailbox.receive_message(("activations", *key))
            targets = self._dataset.read_batch(self._config, event.index)[:, 1:]
            input_gradient, loss = executor.backward_loss(inputs, targets, replica.accumulator)
            self._losses.append(loss)
        else:
            gradient = self._mailbox.receive_message(("gradient", *key))
            normalize_gradient(gradient)
            inputs = self._kept_inputs.pop(key)
            input_gradient = executor.backward(inputs, gradient, replica.accumulator)
        replica.hop_count += 1
        if input_gradient is not None and not event.is_final:
            self._send_hop(
                event, event.stage_index - 1, "gradient", self._link.transmit_gradient(input_gradient, inputs)
            )

    def _send_contributions(self, step: int) -> None:
        for (stage_index, replica_index), replica in self._replicas.items():
            for tile in replica.layout.tiles:
                contribution = replica.combine_tile(tile, step)
                key = ("contribution", step, stage_index, tile.index, replica_index)
                self._mailbox.send_message(self._get_rank(stage_index, tile.index), key, contribution)
        if self._mailbox.rank == 0:
            self._drifts.append(self._replicas[self._config.model.stage_count - 1, 0].measure_drift(self._saved_step))

    def _publish_tiles(self, step: int) -> None:
        flag_count = self._flag_generator.poisson(self._experiment.flags_per_step)
        flagged_indices = set(self._flag_generator.integers(len(self._layouts), size=flag_count).tolist())
        self._states = {key: state for key, state in self._states.items() if key[0] not in flagged_indices}
        for layout in self._layouts:
            for tile in layout.tiles:
                key = (layout.stage_index, tile.index)
                if self._get_rank(*key) != self._mailbox.rank:
                    continue
                received = [
                    self._mailbox.receive_message(("contribution", step, *key, replica_index))
                    for replica_index in range(self._experiment.replica_count)
                ]
                contributions = [(payload, hop_counts) for payload, hop_counts in received if payload is not None]
                payload, self._states[key] = aggregate_tile(self._config, tile, contributions, self._states.get(key))
                validate_published_tile(self._config, tile, payload)
                self._mailbox.broadcast_message(("published", step, *key), payload)

    def _save_step(self, step: int) -> None:
        learning_rate = self._config.optimizer.learning_rate * get_rate_factor(self._config, step)
        for layout, saved in zip(self._layouts, self._saved, strict=True):
            for tile in layout.tiles:
                payload = self._mailbox.receive_message(("published", step, layout.stage_index, tile.index))
                apply_published_tile(self._config, tile, saved[tile.start : tile.stop], payload, learning_rate)
        self._saved_step = step
        for replica in self._replicas.values():
            replica.updates = [update for update in replica.updates if update[0] > step]
            replica.is_loaded = False
