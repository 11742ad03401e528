"""Scores nodes by the loss of their paths, on training data and on the scoring split.

Scores only steer audits. They never convict and never set pay.
"""

import contextlib
import time
from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.referee_messages import Evaluation, PathLoss
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.path_scores import ALARM_SCORE, Integers, score_paths
from swarmpipe.referee.stages import AccountedThread, StageCopy
from swarmpipe.verification.materials import MissingWeightsError

WINDOW_STEPS = 16
SHORT_WINDOW_STEPS = (2, 4)  # a node that has just started to cheat has few bad paths in the whole window
PROBE_WINDOW_STEPS = 64
PROBE_TIME_FRACTION = 0.25  # of the step interval, after which further probes wait for the next step
MAX_PATH_COUNT = 50_000
MAX_WAITING_PROBE_COUNT = 64
MAX_LOSS = 100.0


class Scorer:
    def __init__(
        self,
        get_config: Callable[[int], RunConfig],
        stages: Sequence[StageCopy],
        evaluator: Evaluator,
        thread: AccountedThread,
    ) -> None:
        self._get_config = get_config
        self._config = get_config(0)
        self._stages = stages
        self._evaluator = evaluator
        self._thread = thread
        self._training_losses: deque[PathLoss] = deque(maxlen=MAX_PATH_COUNT)
        self._waiting_probes: deque[PathLoss] = deque(maxlen=MAX_WAITING_PROBE_COUNT)
        self._probe_effects: deque[tuple[PathLoss, float]] = deque(maxlen=MAX_PATH_COUNT)

    def add_losses(self, samples: Sequence[PathLoss]) -> None:
        for sample in samples:
            if len(sample.path) == 4 * len(self._stages) and 0 <= sample.loss <= MAX_LOSS:
                (self._training_losses if sample.probe_index is None else self._waiting_probes).append(sample)
        step = max(stage.step for stage in self._stages)
        while self._training_losses and self._training_losses[0].lease_step <= step - WINDOW_STEPS:
            self._training_losses.popleft()
        while self._probe_effects and self._probe_effects[0][0].lease_step <= step - PROBE_WINDOW_STEPS:
            self._probe_effects.popleft()

    async def score_paths(self, step: int) -> dict[int, float]:
        """A probe's effect is its loss minus that of the saved model on the same data."""
        deadline = time.monotonic() + PROBE_TIME_FRACTION * self._config.optimizer.step_interval_s
        while self._waiting_probes and self._waiting_probes[0].lease_step <= step and time.monotonic() < deadline:
            probe = self._waiting_probes.popleft()
            with contextlib.suppress(MissingWeightsError):
                baseline = await self._compute_baseline(probe)
                self._probe_effects.append((probe, probe.loss - baseline))
        training, probes = list(self._training_losses), list(self._probe_effects)
        return await self._thread.run("probe", lambda: score_samples(training, probes))

    async def _compute_baseline(self, probe: PathLoss) -> float:
        assert probe.probe_index is not None
        step, size = probe.lease_step, self._get_config(probe.lease_step).pipeline.microbatch_size
        evaluation = Evaluation(step, step, "scoring", probe.probe_index * size, size, "bf16")
        return await self._evaluator.compute_loss(evaluation)


def score_samples(training: Sequence[PathLoss], probes: Sequence[tuple[PathLoss, float]]) -> dict[int, float]:
    """Training losses are plentiful, but each is on other data. Probes are few, and nearly free of that noise."""
    scores: dict[int, float] = {}
    if training:
        steps = np.array([sample.lease_step for sample in training])
        first_steps = [steps.max() + 1 - count for count in (*SHORT_WINDOW_STEPS, WINDOW_STEPS)]
        scores = score_paths(_stack_paths(training), np.array([item.loss for item in training]), steps, first_steps)
    probes = [item for item in probes if all(scores.get(key, 0) < ALARM_SCORE for key in unpack_ids(item[0].path))]
    if probes:
        paths, effects = _stack_paths([probe for probe, _ in probes]), np.array([effect for _, effect in probes])
        for node_id, score in score_paths(paths, effects, np.zeros(len(probes), np.int64), [0]).items():
            scores[node_id] = max(score, scores.get(node_id, score))
    return scores


def _stack_paths(samples: Sequence[PathLoss]) -> Integers:
    return np.array([unpack_ids(sample.path) for sample in samples])
