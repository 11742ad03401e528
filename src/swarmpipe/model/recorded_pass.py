"""A pass that replays the kernel calls of StagePass, because Python takes most of a small pass; journal/small-hops.md.

For whole sequences, StagePass must therefore compute only with kernels, and weights must be loaded in place.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from swarmpipe.model.accumulator import Accumulator
from swarmpipe.model.native_operations import KernelCall, NativeOperations
from swarmpipe.model.programs import Base, Programs, compile_programs, get_buffer
from swarmpipe.model.stage_pass import StageModel, StagePass
from swarmpipe.model.weight_gradients import GradientSlice
from swarmpipe.runtime.arrays import Floats, Tokens

NO_TOKENS, NO_FLOATS = np.empty(0, np.int64), np.empty(0, np.float32)


class RecordedPass(StagePass):
    """Has the results of StagePass for one whole microbatch and a flat accumulator."""

    def __init__(self, model: StageModel, operations: NativeOperations, programs: Programs, keeps_traces: bool) -> None:
        config = model.layout.config
        super().__init__(model, config.model.sequence_length, keeps_traces)
        self._run_program = operations.kernels.run_program
        self._programs = programs
        self._shape = config.pipeline.microbatch_size, config.model.sequence_length, config.model.width
        self._row_count = self._shape[0] * self._shape[1]
        self._tokens = NO_TOKENS  # These are the inputs of the first stage, or the targets of the last.
        self._inputs = self._traces = self._gradient = self._operands = NO_FLOATS

    @property
    def has_traces(self) -> bool:
        return self._keeps_traces and self._traces is not NO_FLOATS and self._operands is NO_FLOATS

    def forward(self, inputs: Floats | Tokens) -> Floats:
        if self.layout.is_last:
            raise ValueError(f"stage_index={self.layout.stage_index} is the last stage and needs forward_loss")
        return self._run_forward(inputs, self._shape[2]).reshape(self._shape)

    def recompute(self, inputs: Floats | Tokens) -> None:
        self.forward(inputs)

    def forward_loss(self, inputs: Floats, targets: Tokens) -> None:
        if not self.layout.is_last:
            raise ValueError(f"stage_index={self.layout.stage_index} is not the last stage and has no head")
        self._tokens = np.ascontiguousarray(targets, np.int64).reshape(self._row_count)
        self._losses = [self._run_forward(inputs, 1).reshape(self._shape[:2])]

    def get_backward_inputs(self) -> Floats:
        return self._inputs

    def backward(self, output_gradient: Floats | None) -> Floats | None:
        if not self.has_traces or (output_gradient is None) != self.layout.is_last:
            raise ValueError("backward needs traces and, except on the last stage, output_gradient")
        if output_gradient is not None:
            self._gradient = self._import_rows(output_gradient)
        self._operands = np.empty(self._programs.sizes[Base.OPERANDS] // 4, np.float32)
        input_gradient = self._run_phase(1, NO_FLOATS, self._shape[2])
        return None if self._model.embedding else input_gradient.reshape(self._shape)

    def list_gradient_slices(self, accumulator: Accumulator) -> list[GradientSlice]:
        if self._operands is NO_FLOATS or getattr(accumulator, "shape", ()) != (self.layout.parameter_count,):
            raise ValueError("the weight gradient needs backward, and an accumulator of the whole stage")

        def add_gradient() -> None:
            self._run_phase(2, accumulator, 0)

        return [add_gradient]

    def _run_forward(self, inputs: Floats | Tokens, result_width: int) -> Floats:
        if self._model.embedding:
            self._tokens = np.ascontiguousarray(inputs, np.int64).reshape(self._row_count)
        else:
            self._inputs = self._import_rows(inputs)
        self._traces = np.empty(self._programs.sizes[Base.TRACES] // 4, np.float32)
        return self._run_phase(0, NO_FLOATS, result_width)

    def _import_rows(self, values: Floats | Tokens) -> Floats:
        """Raises ValueError for another size, which the program would not notice."""
        return np.ascontiguousarray(values, np.float32).reshape(self._row_count, self._shape[2])

    def _run_phase(self, phase_index: int, accumulator: Accumulator, result_width: int) -> Floats:
        result, programs = np.empty((self._row_count, result_width), np.float32), self._programs
        slots = self._tokens, self._inputs, self._traces, self._gradient, self._operands, accumulator, result
        self._run_program(programs.tables[phase_index], *slots, programs.sizes[Base.TEMPORARIES])
        return result


def record_pass(model: StageModel) -> Callable[[bool], StagePass] | None:
    """Return a function of keeps_traces that starts a RecordedPass, or None if model's passes cannot be recorded."""
    operations = model.operations
    if not (isinstance(operations, NativeOperations) and operations.is_recordable):
        return None
    if model.layout.config.model.expert_count:  # Their calls depend on the routing.
        return None
    (phases, slots), (other_phases, _) = (_record_phases(model, operations) for _ in range(2))
    # The buffers that two passes share are the weights and other constants.
    slots += [(Base.ABSOLUTE, array) for phase in other_phases for call in phase for array in call.arrays]
    bases = {id(get_buffer(array)): base for base, array in slots}
    return functools.partial(RecordedPass, model, operations, compile_programs(phases, bases))


def _record_phases(
    model: StageModel, operations: NativeOperations
) -> tuple[list[list[KernelCall]], list[tuple[Base, Any]]]:
    layout, config = model.layout, model.layout.config
    tokens = np.zeros((config.pipeline.microbatch_size, config.model.sequence_length), np.int64)
    inputs, gradient = (np.empty((*tokens.shape, config.model.width), np.float32) for _ in range(2))
    accumulator = np.empty(layout.parameter_count, np.float32)
    stage_pass = StagePass(model, config.model.sequence_length, keeps_traces=True)
    with operations.record_calls() as forward_calls:
        if layout.is_last:
            stage_pass.forward_loss(inputs, tokens)
            outputs = stage_pass.get_token_losses()
        else:
            outputs = stage_pass.forward(tokens if layout.is_first else inputs)
    with operations.record_calls() as backward_calls:
        input_gradient = stage_pass.backward(None if layout.is_last else gradient)
    with operations.record_calls() as gradient_calls:
        for add_slice in stage_pass.list_gradient_slices(accumulator):
            add_slice()
    slots = [(Base.TOKENS, tokens), (Base.INPUTS, inputs), (Base.GRADIENT, gradient), (Base.ACCUMULATOR, accumulator)]
    slots += [(Base.RESULT, result) for result in (outputs, input_gradient) if result is not None]
    return [forward_calls, backward_calls, gradient_calls], slots
