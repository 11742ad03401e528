"""The held-out loss of each dataset, with the standard error of its change. Sequences' losses stay in the referee."""

import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from swarmpipe.model.evaluation_size import count_evaluated_sequences, select_evaluation_precision
from swarmpipe.protocol.referee_messages import Evaluation
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.runlog.entries import DatasetLoss
from swarmpipe.runlog.messages import ReportLoss
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.arrays import Floats
from swarmpipe.verification.materials import MissingWeightsError

IDLE_RATIO = 3  # leaves most of the time to the verdicts
TARGET_INTERVAL_S = 2700.0  # with the wait for the next step, a loss then arrives at least hourly


def create_evaluation(state: RunState, step: int) -> Evaluation:
    """The sequences keep the shape of step 0, so that losses stay comparable."""
    config = state.get_config(0).replace_values(heldout_token_count=state.config.verification.heldout_token_count)
    return Evaluation(step, 0, "report", 0, count_evaluated_sequences(config), select_evaluation_precision(config))


def compute_idle_s(duration_s: float) -> float:
    """Return the delay between an evaluation that took duration_s and the next."""
    return max(0.0, min(IDLE_RATIO * duration_s, TARGET_INTERVAL_S - duration_s))


def compute_standard_error(losses: Floats, previous_losses: Floats) -> float | None:
    """Return that of the mean change. A split with too few sequences repeats them, and a repetition does not count."""
    pairs = np.array(list(set(zip(losses.tolist(), previous_losses.tolist(), strict=False))))
    if len(pairs) < 2 or not np.isfinite(pairs).all():
        return None
    return float(np.diff(pairs).std(ddof=1)) / math.sqrt(len(pairs))


class HeldoutMeter:
    def __init__(self, state: RunState, evaluator: Evaluator, emit: Callable[..., None]) -> None:
        self._state = state
        self._evaluator = evaluator
        self._emit = emit
        self._previous_losses: dict[int, Floats] = {}  # by dataset index

    async def measure_step(self, evaluation: Evaluation) -> ReportLoss | None:
        """Return None if the first dataset fails. After a change of the sample, this also measures the previous one."""
        if not (datasets := await self.measure_datasets(evaluation)):
            return None
        other_losses = {}
        if (count := self._state.progress.sequence_count) not in (0, evaluation.sequence_count):
            try:
                other_losses[count] = await self._evaluator.compute_loss(replace(evaluation, sequence_count=count))
            except MissingWeightsError as error:
                self._emit("evaluation_failed", step=evaluation.step, dataset_index=0, reason=str(error))
        return ReportLoss(evaluation.step, datasets, evaluation.sequence_count, other_losses)

    async def measure_datasets(self, evaluation: Evaluation) -> list[DatasetLoss]:
        """Return the losses of the first dataset and of each readable one in use, or none if the first fails."""
        results = []
        for index, record in enumerate(self._state.data_phases[-1].datasets):
            if index and not record.weight:
                continue
            try:
                losses = await self._evaluator.compute_sequence_losses(replace(evaluation, dataset_index=index))
            except MissingWeightsError as error:
                self._emit("evaluation_failed", step=evaluation.step, dataset_index=index, reason=str(error))
                if index:
                    continue
                return []
            standard_error = compute_standard_error(losses, self._previous_losses.get(index, losses[:0]))
            self._previous_losses[index] = losses
            results.append(DatasetLoss(index, float(losses.mean(dtype=np.float64)), standard_error))
        return results
