"""The references: synchronous AdamW or Muon without delay or compression, on the same model, data and schedule.

A step takes tokens_per_s * step_interval_s tokens. Processes split each batch, which does not change the result.
"""

import multiprocessing
from typing import Any

import numpy as np
import torch

from benchmarks.convergence.experiment import Experiment, measure_heldout_loss
from benchmarks.convergence.processes import Mailbox
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor, select_precision
from swarmpipe.optimization.schedule import get_rate_factor, get_tile_rate_ratio
from swarmpipe.runtime.arrays import Floats, Tokens

SECOND_MOMENT_DECAY = 0.98
MAX_GRADIENT_NORM = 1.0
MUON_UPDATE_RMS = 0.2  # of match_rms_adamw; learning_rate is for updates of unit RMS, as in a swarm


def create_shared_array(*shape: int) -> Floats:
    return np.frombuffer(multiprocessing.RawArray("f", int(np.prod(shape))), np.float32).reshape(shape)


class SynchronousTrainer:
    """Create it before forking: the weights and the gradients are in shared memory."""

    def __init__(self, experiment: Experiment, dataset: Dataset) -> None:
        self._dataset, self._uses_muon = dataset, experiment.trainer == "muon"
        self._config = config = experiment.create_config(dataset)
        self._batches_per_step = round(
            experiment.tokens_per_s * config.optimizer.step_interval_s / config.microbatch_tokens
        )
        self._layouts = [create_layout(config, stage_index) for stage_index in range(config.model.stage_count)]
        self._weights = [create_shared_array(layout.parameter_count) for layout in self._layouts]
        self._gradients = [create_shared_array(experiment.process_count, len(weights)) for weights in self._weights]
        self._barrier = multiprocessing.Barrier(experiment.process_count)
        for layout, weights in zip(self._layouts, self._weights, strict=True):
            weights[:] = create_initial_weights(layout)

    def run_training(self, mailbox: Mailbox) -> dict[str, Any] | None:
        config = self._config
        executors = [StageExecutor(layout, select_precision()) for layout in self._layouts]
        accumulators = [gradients[mailbox.rank] for gradients in self._gradients]
        optimizers = self._create_optimizers()
        for step in range(1, config.optimizer.total_steps + 1):
            for executor, weights, accumulator in zip(executors, self._weights, accumulators, strict=True):
                executor.load_weights(weights)
                accumulator.fill(0)
            for index in range(mailbox.rank, self._batches_per_step, mailbox.process_count):
                tokens = self._dataset.read_batch(config, (step - 1) * self._batches_per_step + index)
                accumulate_gradient(executors, accumulators, tokens)
            self._barrier.wait()
            if mailbox.rank == 0:
                self._apply_gradients(optimizers, step)
            self._barrier.wait()
        if mailbox.rank:
            return None
        return {
            "loss": measure_heldout_loss(config, self._dataset, self._weights),
            "token_count": config.optimizer.total_steps * self._batches_per_step * config.microbatch_tokens,
        }

    def _create_optimizers(self) -> list[torch.optim.Optimizer]:
        """Muon takes the block matrices only, tile by tile."""
        adamw_groups, muon_groups = [], []
        for layout, weights, gradients in zip(self._layouts, self._weights, self._gradients, strict=True):
            for tile in layout.tiles:
                parameter = torch.from_numpy(weights[tile.start : tile.stop]).view(tile.row_count, -1)
                parameter.grad = torch.from_numpy(gradients[0, tile.start : tile.stop]).view_as(parameter)
                is_muon = self._uses_muon and tile.kind == "block"
                ratio = get_tile_rate_ratio(self._config, tile) / (MUON_UPDATE_RMS if is_muon else 1)
                (muon_groups if is_muon else adamw_groups).append(
                    {"params": [parameter], "ratio": ratio, "weight_decay": self._config.optimizer.weight_decay / ratio}
                )
        torch.set_num_threads(1)
        momentum = self._config.optimizer.momentum
        adamw = torch.optim.AdamW(adamw_groups, betas=(momentum, SECOND_MOMENT_DECAY), fused=True)
        if not muon_groups:
            return [adamw]
        return [adamw, torch.optim.Muon(muon_groups, momentum=momentum, adjust_lr_fn="match_rms_adamw")]

    def _apply_gradients(self, optimizers: list[torch.optim.Optimizer], step: int) -> None:
        for gradients in self._gradients:
            for other in gradients[1:]:
                gradients[0] += other
            gradients[0] /= self._batches_per_step
        groups = [group for optimizer in optimizers for group in optimizer.param_groups]
        torch.nn.utils.clip_grad_norm_([group["params"][0] for group in groups], MAX_GRADIENT_NORM)
        for group in groups:
            group["lr"] = self._config.optimizer.learning_rate * get_rate_factor(self._config, step) * group["ratio"]
        for optimizer in optimizers:
            optimizer.step()


def accumulate_gradient(executors: list[StageExecutor], accumulators: list[Floats], tokens: Tokens) -> None:
    inputs: list[Any] = [tokens[:, :-1]]
    for executor in executors[:-1]:
        inputs.append(executor.forward(inputs[-1]))
    gradient: Any = executors[-1].backward_loss(inputs[-1], tokens[:, 1:], accumulators[-1])[0]
    for stage_index in reversed(range(len(executors) - 1)):
        gradient = executors[stage_index].backward(inputs[stage_index], gradient, accumulators[stage_index])
