"""Selects each token's experts. This runs on the CPU for every device; native/experts.h defines the bits."""

import contextlib
import itertools
from collections.abc import Iterator
from contextvars import ContextVar
from typing import NamedTuple

import numpy as np

from swarmpipe.config.model import ModelConfig
from swarmpipe.model.operations import Indices
from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats

NEAR_TIE_MARGIN = 0.1  # of two logits, which the local steps of another replica may reorder

_reverses_near_ties = ContextVar("reverses_near_ties", default=False)


class Routing(NamedTuple):
    """A slot is one token's use of one expert. Arrays of slots are ordered by token, then by expert."""

    probabilities: Floats  # [tokens, expert_count]
    experts: Indices  # [tokens, active_expert_count]
    scales: Floats  # of each slot's output, in the same shape


class ExpertGroups(NamedTuple):
    """The slots of an expert are slots[bounds[expert] : bounds[expert + 1]], and tokens has the token of each."""

    bounds: Indices
    slots: Indices
    tokens: Indices
    token_count: int

    def list_ranges(self) -> list[tuple[int, slice]]:
        """Return each expert that has slots, with its range of slots and tokens."""
        bounds = self.bounds.tolist()
        pairs = enumerate(itertools.pairwise(bounds))
        return [(expert, slice(start, stop)) for expert, (start, stop) in pairs if start < stop]


@contextlib.contextmanager
def reverse_near_ties() -> Iterator[None]:
    """Make this thread's passes decide each near tie the other way, which shows how much those ties matter."""
    token = _reverses_near_ties.set(True)
    try:
        yield
    finally:
        _reverses_near_ties.reset(token)


def route_tokens(config: ModelConfig, logits: Floats) -> Routing:
    """Of equal logits, the lower index is selected. Overwrites logits."""
    if _reverses_near_ties.get():
        logits[np.arange(len(logits))[:, None], _select_experts(config, logits.copy()).experts] -= NEAR_TIE_MARGIN
    return _select_experts(config, logits)


def _select_experts(config: ModelConfig, logits: Floats) -> Routing:
    shape = len(logits), config.active_expert_count
    routing = Routing(logits, np.empty(shape, np.int64), np.empty(shape, np.float32))
    get_kernels().route_tokens(*routing, config.routing_scale, config.is_routing_normalized)
    return routing


def differentiate_routing(config: ModelConfig, routing: Routing, scale_terms: Floats, slot_counts: Indices) -> Floats:
    """Return the gradient of the logits, load balancing included. Overwrites routing.probabilities.

    scale_terms is the gradient of log(routing.scales). slot_counts has each expert's slots in the whole microbatch.
    """
    loads = (slot_counts * config.expert_count / slot_counts.sum()).astype(np.float32)
    numbers = config.routing_scale, config.is_routing_normalized, config.balance_weight
    get_kernels().differentiate_routing(*routing, scale_terms.reshape(routing.scales.shape), loads, *numbers)
    return routing.probabilities


def group_slots(experts: Indices, expert_count: int) -> ExpertGroups:
    bounds, (slots, tokens) = np.empty(expert_count + 1, np.int64), np.empty((2, experts.size), np.int64)
    get_kernels().group_slots(experts, bounds, slots, tokens)
    return ExpertGroups(bounds, slots, tokens, len(experts))
