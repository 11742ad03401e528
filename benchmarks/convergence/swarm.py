"""Emulates a swarm with a virtual clock and no network."""

from typing import Any

import numpy as np

from benchmarks.convergence.experiment import Experiment, measure_heldout_loss, read_heldout_tokens
from benchmarks.convergence.links import Link
from benchmarks.convergence.processes import Mailbox
from benchmarks.convergence.stage import Stage
from benchmarks.convergence.timeline import Event, generate_timeline
from swarmpipe.compression.activations import normalize_gradient
from swarmpipe.compression.dither import add_gradient_dither
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.runtime.arrays import Floats

CURVE_POINT_COUNT = 10


class SwarmEmulator:
    """Every process follows the same timeline, and executes the events of its own stages. Rank 0 has the last stage."""

    def __init__(self, experiment: Experiment, dataset: Dataset, mailbox: Mailbox) -> None:
        self._experiment, self._dataset, self._mailbox = experiment, dataset, mailbox
        self._config = config = experiment.create_config(dataset)
        self._link = Link(experiment, config)
        self._stages = {
            stage_index: Stage(config, stage_index, experiment.replica_count)
            for stage_index in range(config.model.stage_count)
            if self._get_rank(stage_index) == mailbox.rank
        }
        self._open_hops: dict[tuple[int, int], tuple[Any, StagePass]] = {}
        self._losses: list[float] = []

    def run_training(self) -> dict[str, Any] | None:
        """The result counts every token that reached the last stage, including those whose gradients were lost."""
        for event in generate_timeline(self._experiment, self._config):
            if not event.path:
                for stage in self._stages.values():
                    self._advance_step(stage, event)
            elif event.stage_index in self._stages:
                run_hop = self._run_forward if event.kind == "forward" else self._run_backward
                run_hop(self._stages[event.stage_index], event)
        for stage_index, stage in self._stages.items():
            self._mailbox.send_message(0, ("weights", stage_index), stage.saved)
        if self._mailbox.rank:
            return None
        weights = [self._mailbox.receive_message(("weights", index)) for index in range(self._config.model.stage_count)]
        return {
            "loss": self._measure_loss(weights),
            "token_count": len(self._losses) * self._config.microbatch_tokens,
            "training_losses": [
                round(float(part.mean()), 3) for part in np.array_split(self._losses, CURVE_POINT_COUNT)
            ],
        }

    def _advance_step(self, stage: Stage, event: Event) -> None:
        if event.kind == "update":
            for replica in stage.replicas:
                replica.submit_update(event.index)
        elif event.kind == "cut":
            self._inject_faults(stage, event.index)
            stage.publish_tiles(event.index)
        else:
            stage.save_step(event.index)

    def _inject_faults(self, stage: Stage, step: int) -> None:
        experiment, model = self._experiment, self._config.model
        generator = np.random.default_rng([model.seed, stage.layout.stage_index, step])
        rates = {stage.crash_replica: experiment.crashes_per_step, stage.flag_replica: experiment.flags_per_step}
        for inject_fault, rate in rates.items():
            for _ in range(generator.poisson(rate / model.stage_count)):
                inject_fault(int(generator.integers(experiment.replica_count)), step)

    def _measure_loss(self, weights: list[Floats]) -> float:
        """Return the held-out loss of the saved weights. A bottleneck is part of the model, and stays in place."""
        if self._experiment.link != "bottleneck":
            return measure_heldout_loss(self._config, self._dataset, weights)
        tokens = read_heldout_tokens(self._config, self._dataset)
        values: Any = tokens[:, :-1]
        for stage_index, saved in enumerate(weights):
            executor = StageExecutor(create_layout(self._config, stage_index), "bf16")
            executor.load_weights(saved)
            if stage_index < len(weights) - 1:
                values = self._link.transmit_activations(executor.forward(values), tokens[:, :-1])
        return round(float(executor.compute_loss(values, tokens[:, 1:]).mean()), 4)

    def _get_rank(self, stage_index: int) -> int:
        stage_count = self._config.model.stage_count
        return (stage_count - 1 - stage_index) * self._mailbox.process_count // stage_count

    def _send_hop(self, event: Event, stage_index: int, kind: str, values: Floats) -> None:
        self._mailbox.send_message(self._get_rank(stage_index), (kind, event.index, stage_index), values)

    def _run_forward(self, stage: Stage, event: Event) -> None:
        key, replica = (event.index, event.stage_index), stage.replicas[event.path[event.stage_index]]
        tokens = self._dataset.read_batch(self._config, event.index)[:, :-1]
        inputs = self._mailbox.receive_message(("activations", *key)) if event.stage_index else tokens
        keeps_traces = self._experiment.keeps_traces
        executor = replica.load_executor(stage.saved, stage.rate_factor)
        stage_pass = executor.start_pass(inputs.shape[1], keeps_traces=keeps_traces)
        outputs = stage_pass.forward(inputs)
        if not event.is_final:
            self._open_hops[key] = inputs, stage_pass
        self._send_hop(event, event.stage_index + 1, "activations", self._link.transmit_activations(outputs, tokens))

    def _run_backward(self, stage: Stage, event: Event) -> None:
        key, replica = (event.index, event.stage_index), stage.replicas[event.path[event.stage_index]]
        executor = replica.load_executor(stage.saved, stage.rate_factor)
        input_gradient: Floats | None
        if stage.layout.is_last:
            inputs = self._mailbox.receive_message(("activations", *key))
            targets = self._dataset.read_batch(self._config, event.index)[:, 1:]
            input_gradient, loss = executor.backward_loss(inputs, targets, replica.accumulator)
            self._losses.append(loss)
        else:
            gradient = self._mailbox.receive_message(("gradient", *key))
            normalize_gradient(gradient)
            add_gradient_dither(self._config, gradient, *key, 0)
            inputs, stage_pass = self._open_hops.pop(key)
            if self._experiment.keeps_traces:
                input_gradient = stage_pass.backward(gradient)
                for add_slice in stage_pass.list_gradient_slices(replica.accumulator):
                    add_slice()
            else:
                input_gradient = executor.backward(inputs, gradient, replica.accumulator)
        replica.hop_count += 1
        if input_gradient is not None and not event.is_final:
            self._send_hop(
                event, event.stage_index - 1, "gradient", self._link.transmit_gradient(input_gradient, inputs)
            )
