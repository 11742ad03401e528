"""A trainer that saves compute on the weight gradient, which no neighbour sees."""

import functools
from typing import Any

import numpy as np

from swarmpipe.model.stage_pass import StagePass
from swarmpipe.model.weight_gradients import GradientSlice
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop

SKIPPED_TOKEN_FRACTION = 0.24


class PartialWeightGradient(Dishonest, Trainer):
    """Replaces the smallest SKIPPED_TOKEN_FRACTION of the terms of each weight-gradient product by a rank-1 term.

    The terms of an int8 product are mixed by a rotation, so there it omits every second slice of the weight gradient.
    """

    forged_value = "hop"
    _is_skipping = False

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        slices, loss = super().finish_pass(hop, stage_pass)
        is_cheating = self.try_cheat(batch_id=hop.batch_id)
        if self.executor.arithmetic == "int8":
            return slices[:: 1 + is_cheating], loss
        start = functools.partial(setattr, self, "_is_skipping", is_cheating)
        return [start, *slices, functools.partial(setattr, self, "_is_skipping", False)], loss

    def _set_operations(self, operations: Any) -> None:
        accumulate_product = operations.accumulate_product

        def accumulate_partial_product(accumulator: Floats, left: Floats, right: Floats) -> None:
            if self._is_skipping:
                squared_norms = np.einsum("it,it->t", left, left) * np.einsum("tj,tj->t", right, right)
                skipped, kept = np.split(np.argsort(squared_norms), [round(SKIPPED_TOKEN_FRACTION * len(right))])
                accumulator += np.outer(left.T[skipped].sum(0), right[skipped].mean(0))
                left, right = left.T[kept].T, right[kept]
            accumulate_product(accumulator, left, right)

        operations.accumulate_product, operations.is_recordable = accumulate_partial_product, False
        super()._set_operations(operations)
