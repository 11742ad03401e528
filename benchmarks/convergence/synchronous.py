"""The references: synchronous training without delay, tiles or compression, on the same model, data and schedule.

A step takes tokens_per_s * step_interval_s tokens. Processes split each batch, which does not change the result.
"""

import dataclasses
import math
import multiprocessing
from typing import Any

import numpy as np

from benchmarks.convergence.experiment import Experiment, measure_heldout_loss
from benchmarks.convergence.processes import Mailbox
from benchmarks.convergence.stage import WHOLE_MATRIX_ROWS
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.layout import Tile, create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.outer import compute_direction
from swarmpipe.optimization.schedule import get_outer_rate_ratio, get_rate_factor
from swarmpipe.optimization.state import TileState, decode_state, get_sketch_shape
from swarmpipe.runtime.arrays import Floats, Tokens

MAX_GRADIENT_NORM = 1.0


def create_shared_array(*shape: int) -> Floats:
    return np.frombuffer(multiprocessing.RawArray("f", int(np.prod(shape))), np.float32).reshape(shape)


class SynchronousTrainer:
    """Create it before forking: the weights and the gradients are in shared memory."""

    def __init__(self, experiment: Experiment, dataset: Dataset) -> None:
        self._dataset, self._trainer = dataset, experiment.trainer
        self._config = config = experiment.create_config(dataset).replace_values(tile_rows=WHOLE_MATRIX_ROWS)
        self._batches_per_step = round(
            experiment.tokens_per_s * config.optimizer.step_interval_s / config.microbatch_tokens
        )
        self._layouts = [create_layout(config, stage_index) for stage_index in range(config.model.stage_count)]
        self._weights = [create_shared_array(layout.parameter_count) for layout in self._layouts]
        self._gradients = [create_shared_array(experiment.process_count, len(weights)) for weights in self._weights]
        self._norms = create_shared_array(len(self._layouts))
        self._barrier = multiprocessing.Barrier(experiment.process_count)
        self._states: dict[Tile, TileState] = {}
        for layout, weights in zip(self._layouts, self._weights, strict=True):
            weights[:] = create_initial_weights(layout)

    def run_training(self, mailbox: Mailbox) -> dict[str, Any] | None:
        config = self._config
        executors = [StageExecutor(layout, "bf16") for layout in self._layouts]
        accumulators = [gradients[mailbox.rank] for gradients in self._gradients]
        owned_indices = range(mailbox.rank, len(executors), mailbox.process_count)
        for step in range(1, config.optimizer.total_steps + 1):
            for executor, weights, accumulator in zip(executors, self._weights, accumulators, strict=True):
                executor.load_weights(weights)
                accumulator.fill(0)
            for index in range(mailbox.rank, self._batches_per_step, mailbox.process_count):
                tokens = self._dataset.read_batch(config, (step - 1) * self._batches_per_step + index)
                accumulate_gradient(executors, accumulators, tokens)
            self._barrier.wait()
            gradients = {index: self._gradients[index].sum(0) / self._batches_per_step for index in owned_indices}
            for index, gradient in gradients.items():
                self._norms[index] = np.linalg.norm(gradient)
            self._barrier.wait()
            for index, gradient in gradients.items():
                self._apply_gradient(index, gradient / max(1, math.hypot(*self._norms) / MAX_GRADIENT_NORM), step)
            self._barrier.wait()
        if mailbox.rank:
            return None
        return {
            "loss": measure_heldout_loss(config, self._dataset, self._weights),
            "token_count": config.optimizer.total_steps * self._batches_per_step * config.microbatch_tokens,
        }

    def _apply_gradient(self, stage_index: int, gradient: Floats, step: int) -> None:
        config = self._config
        rate = config.optimizer.learning_rate * get_rate_factor(config, step)
        for matrix in self._layouts[stage_index].tiles:
            span = slice(matrix.start, matrix.stop)
            direction = self._compute_direction(matrix, gradient[span].reshape(matrix.row_count, -1))
            self._weights[stage_index][span] -= rate * get_outer_rate_ratio(config, matrix) * direction.ravel()
        self._weights[stage_index] /= 1 + rate * config.optimizer.weight_decay

    def _compute_direction(self, matrix: Tile, gradient: Floats) -> Floats:
        if self._trainer == "adamw":
            matrix = dataclasses.replace(matrix, kind="gain")
        if matrix not in self._states:
            self._states[matrix] = decode_state(matrix, None)
            if matrix.kind == "block":  # A swarm preconditions the outputs of thin bands only.
                self._states[matrix].output_sketch = np.zeros(get_sketch_shape(matrix.row_count), np.float32)
        return compute_direction(self._config, matrix, gradient, self._states[matrix])


def accumulate_gradient(executors: list[StageExecutor], accumulators: list[Floats], tokens: Tokens) -> None:
    inputs: list[Any] = [tokens[:, :-1]]
    for executor in executors[:-1]:
        inputs.append(executor.forward(inputs[-1]))
    gradient: Any = executors[-1].backward_loss(inputs[-1], tokens[:, 1:], accumulators[-1])[0]
    for stage_index in reversed(range(len(executors) - 1)):
        gradient = executors[stage_index].backward(inputs[stage_index], gradient, accumulators[stage_index])
