"""Recomputes passes from their inputs and their weights, in slices that other work can run between."""

from collections.abc import Generator, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, cast

import numpy as np

from swarmpipe.compression.dither import add_gradient_dither
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.segments import GradientScaler, decode_segment, get_positions, get_segment
from swarmpipe.model.accumulator import Accumulator, PartialAccumulator
from swarmpipe.model.integer_linear import Direction
from swarmpipe.model.layout import StageLayout, count_replay_traces
from swarmpipe.model.operations import Operations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.model.weight_gradients import group_slices
from swarmpipe.runtime.arrays import Floats, Payload, Tokens
from swarmpipe.verification.materials import ReplayWeights


@dataclass(frozen=True)
class PassInputs:
    """Everything that a pass is a pure function of. The weights are those of each segment."""

    batch_id: int
    tokens: Tokens  # [n, t + 1]
    input_chunks: Sequence[Payload] | None  # None on the first stage
    gradient_chunks: Sequence[Payload] | None  # None going forward and on the last stage
    forward_weights: Sequence[ReplayWeights]  # of a forward pass, or of the trace of a backward pass
    backward_weights: Sequence[ReplayWeights]  # none going forward

    def has_same_trace(self, other: "PassInputs") -> bool:
        return (
            [weights.key for weights in self.forward_weights] == [weights.key for weights in other.forward_weights]
            and np.array_equal(self.tokens, other.tokens)
            and self.input_chunks == other.input_chunks
        )


class PassResult(NamedTuple):
    pass_index: int
    rows: Floats
    loss: float = 0.0  # only on the last stage


@dataclass
class _Job:
    """One computation of a trace, and the indices of the passes that follow from it."""

    inputs: PassInputs
    backward_index: int | None
    forward_indices: list[int] = field(default_factory=list)


def replay_passes(
    layout: StageLayout, operations: Operations, passes: Sequence[PassInputs], accumulator: Accumulator | None
) -> Iterator[PassResult | None]:
    """Yield the result of each pass that has an output, in any order, and None after each other slice of work.

    Backward passes add their weight gradients to accumulator, in the order of passes. The replay holds its own weights,
    for one direction at a time.
    """
    jobs = [_Job(inputs, index) for index, inputs in enumerate(passes) if inputs.backward_weights]
    for index, inputs in enumerate(passes):
        if not inputs.backward_weights:
            if (job := next((job for job in jobs if job.inputs.has_same_trace(inputs)), None)) is None:
                jobs.append(job := _Job(inputs, None))
            job.forward_indices.append(index)
    replay = _Replay(layout, operations, PartialAccumulator(layout, ()) if accumulator is None else accumulator)
    trace_count = count_replay_traces(layout)
    for start in range(0, len(jobs), trace_count):
        group, stage_passes = jobs[start : start + trace_count], []
        for job in group:
            stage_passes.append((yield from replay.run_forward(job)))
        for job, stage_pass in zip(group, stage_passes, strict=True):
            if job.backward_index is not None:
                yield from replay.run_backward(job.backward_index, job.inputs, stage_pass)


class _Replay:
    def __init__(self, layout: StageLayout, operations: Operations, accumulator: Accumulator) -> None:
        self._layout = layout
        self._config = layout.config
        self._executor = StageExecutor(layout, operations.arithmetic, operations=operations)
        self._accumulator = accumulator
        self._loaded_key: object = None

    def run_forward(self, job: _Job) -> Generator[PassResult | None, None, StagePass]:
        config, inputs, outputs = self._config, job.inputs, []
        stage_pass = self._executor.start_pass(
            config.model.sequence_length, keeps_traces=job.backward_index is not None, accumulator=self._accumulator
        )
        for index, weights in enumerate(inputs.forward_weights):
            yield from self._load_weights(weights, "forward")
            values: Floats | Tokens = inputs.tokens[:, get_positions(config, index)]
            if inputs.input_chunks is not None:
                values = decode_segment(config, get_segment(config, inputs.input_chunks, index))
            if self._layout.is_last:
                stage_pass.forward_loss(cast(Floats, values), inputs.tokens[:, 1:][:, get_positions(config, index)])
            elif job.forward_indices:
                outputs.append(stage_pass.forward(values))
            else:
                stage_pass.recompute(values)
            if index + 1 < len(inputs.forward_weights) or not job.forward_indices:
                yield None
        for pass_index in job.forward_indices:
            yield PassResult(pass_index, self._join_rows(outputs))
        return stage_pass

    def run_backward(self, pass_index: int, inputs: PassInputs, stage_pass: StagePass) -> Iterator[PassResult | None]:
        config, scaler, outputs = self._config, GradientScaler(), list[Floats]()
        for index, weights in reversed(list(enumerate(inputs.backward_weights))):
            yield from self._load_weights(weights, "backward")
            gradient = None
            if inputs.gradient_chunks is not None:
                gradient = decode_segment(config, get_segment(config, inputs.gradient_chunks, index))
                scaler.scale_segment(gradient)
                add_gradient_dither(config, gradient, inputs.batch_id, self._layout.stage_index, index)
            values = stage_pass.get_backward_inputs()
            if (output := stage_pass.backward(gradient)) is not None:
                outputs.insert(0, add_noise_gradient(config, output, values))
            if index or not outputs:
                yield None
        if outputs:
            loss = stage_pass.get_loss() if self._layout.is_last else 0.0
            yield PassResult(pass_index, self._join_rows(outputs), loss)
        slices = stage_pass.list_gradient_slices(self._accumulator)
        for index, group in enumerate(group_slices(slices, config.pipeline.weight_gradient_slice_count)):
            if index:
                yield None
            for add_slice in group:
                add_slice()

    def _load_weights(self, weights: ReplayWeights, direction: Direction) -> Iterator[None]:
        if self._loaded_key != (weights.key, direction):
            self._executor.load_tiles(weights.read_tile, [direction])
            self._loaded_key = weights.key, direction
            if self._config.pipeline.has_long_passes:  # Each slice waits for a whole hop of a busy auditor.
                yield None

    def _join_rows(self, segments: Sequence[Floats]) -> Floats:
        return np.hstack(segments).reshape(-1, self._config.model.width)
