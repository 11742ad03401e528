"""The feed-forward branch of a block, after its norm: one SwiGLU, or a mixture of experts."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from swarmpipe.config.model import ModelConfig
from swarmpipe.model.grouped_products import create_expert_matrix
from swarmpipe.model.integer_linear import create_linear
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Indices, Operations
from swarmpipe.model.routing import Routing, differentiate_routing, group_slots, route_tokens
from swarmpipe.model.weight_gradients import Layer, WeightGradients


class GateInputs(NamedTuple):
    projections: Array  # [tokens, gate | up], with one such pair for each of a token's slots
    routing: Routing | None = None


class DenseFeedForward:
    def __init__(self, operations: Operations, matrices: Mapping[str, Matrix], prefix: str) -> None:
        gate, up, down = (matrices[f"{prefix}.{name}_proj.weight"] for name in ("gate", "up", "down"))
        self._operations = operations
        self._gate_up = create_linear(operations, [gate, up])
        self._down = create_linear(operations, [down])
        self.layers: Sequence[Layer] = [self._gate_up, self._down]

    def project_inputs(self, inputs: Array) -> GateInputs:
        return GateInputs(self._gate_up.forward(inputs))

    def compute_outputs(self, values: GateInputs) -> Array:
        return self._down.forward(self._operations.apply_gate(values.projections))

    def backward(
        self,
        inputs: Array,
        values: GateInputs,
        gradient: Array,
        chunk: Chunk,
        gradients: WeightGradients,
        slot_counts: Indices | None,
    ) -> Array:
        """Return the gradient of inputs. Overwrites values."""
        hidden, gate_gradient = self._operations.differentiate_gate(
            values.projections, self._down.compute_input_gradient(gradient)
        )
        gradients.record(self._down, chunk, gradient, hidden)
        del hidden
        gradients.record(self._gate_up, chunk, gate_gradient, inputs)
        return self._gate_up.compute_input_gradient(gate_gradient)


class ExpertFeedForward:
    """Has the methods of DenseFeedForward. A backward pass keeps the routing of its trace, whatever the weights are."""

    def __init__(
        self, operations: Operations, config: ModelConfig, matrices: Mapping[str, Matrix], prefix: str
    ) -> None:
        gate_up, down = (matrices[f"{prefix}.experts.{name}_proj.weight"] for name in ("gate_up", "down"))
        self._operations = operations
        self._config = config
        self._router = create_linear(operations, [matrices[f"{prefix}.gate.weight"]])
        self._gate_up = create_expert_matrix(operations, config, gate_up, is_output=False)
        self._down = create_expert_matrix(operations, config, down, is_output=True)
        self.layers: Sequence[Layer] = [self._router, self._gate_up, self._down]

    def project_inputs(self, inputs: Array) -> GateInputs:
        routing = route_tokens(self._config, self._operations.export_array(self._router.forward(inputs)))
        projections = self._gate_up.project(inputs, group_slots(routing.experts, self._config.expert_count))
        return GateInputs(projections.reshape(len(inputs), -1), routing)

    def compute_outputs(self, values: GateInputs) -> Array:
        projections, routing = values
        assert routing is not None
        hidden = self._operations.apply_expert_gate(
            projections.reshape(routing.scales.size, -1), routing.scales.ravel()
        )
        return self._down.combine(hidden, group_slots(routing.experts, self._config.expert_count))

    def backward(
        self,
        inputs: Array,
        values: GateInputs,
        gradient: Array,
        chunk: Chunk,
        gradients: WeightGradients,
        slot_counts: Indices | None,
    ) -> Array:
        """slot_counts is the sum of count_slots over the microbatch."""
        operations, (projections, routing) = self._operations, values
        assert routing is not None and slot_counts is not None
        groups, scales = group_slots(routing.experts, self._config.expert_count), routing.scales.ravel()
        hidden, gate_gradient, scale_terms = operations.differentiate_expert_gate(
            projections.reshape(len(scales), -1), self._down.project(gradient, groups), scales
        )
        gradients.record(self._down, chunk, hidden, gradient, routing.experts)
        del hidden
        gradients.record(self._gate_up, chunk, gate_gradient, inputs, routing.experts)
        input_gradient = self._gate_up.combine(gate_gradient, groups)
        logit_gradient = operations.import_array(differentiate_routing(self._config, routing, scale_terms, slot_counts))
        gradients.record(self._router, chunk, logit_gradient, inputs)
        operations.add_array(input_gradient, self._router.compute_input_gradient(logit_gradient))
        return input_gradient


def count_slots(routing: Routing) -> Indices:
    return np.bincount(routing.experts.ravel(), minlength=routing.probabilities.shape[1])


def create_feed_forward(
    operations: Operations, config: ModelConfig, matrices: Mapping[str, Matrix], prefix: str
) -> DenseFeedForward | ExpertFeedForward:
    if config.expert_count:
        return ExpertFeedForward(operations, config, matrices, prefix)
    return DenseFeedForward(operations, matrices, prefix)
