"""Scores and continues token sequences with one stage in memory at a time."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Precision
from swarmpipe.model.export import get_context_length
from swarmpipe.model.layout import count_parameters, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.stage_pass import CHUNK_ALIGNMENT, HEAD_BAND_ROWS
from swarmpipe.runtime.arrays import Floats

# The activations that pass through the stages together: 45,000 tokens in `20b`, beside which a stage's load is short.
MAX_ACTIVATION_BYTES = 1 << 30
MAX_RESIDENT_BYTES = 1 << 30  # A model of up to this size is loaded once.
BATCH_TOKEN_COUNT = 512

TokenIds = tuple[int, ...]


class Score(NamedTuple):
    log_likelihood: float
    is_greedy: bool


class StagedModel:
    def __init__(
        self, config: RunConfig, get_weights: Callable[[int], Floats], precision: Precision, thread_count: int
    ) -> None:
        self.max_length = get_context_length(config)
        self._config = config
        self._get_weights = get_weights
        self._precision = precision
        self._thread_count = thread_count
        self._resident_stages: dict[int, StageExecutor] = {}

    def score_continuations(self, pairs: Sequence[tuple[Sequence[int], Sequence[int]]]) -> list[Score]:
        """Each pair is a context and at most max_length further tokens. Pairs with equal inputs share one pass."""
        pair_indices: dict[TokenIds, list[int]] = {}
        for index, (context, continuation) in enumerate(pairs):
            if continuation:
                pair_indices.setdefault((*context, *continuation)[-self.max_length - 1 : -1], []).append(index)
        scores = [Score(0.0, True)] * len(pairs)

        def score_pairs(tokens: TokenIds, head: StageExecutor, outputs: Floats) -> None:
            for index in pair_indices[tokens]:
                scores[index] = _score_targets(head, outputs, np.array(pairs[index][1]))

        self._map_outputs(list(pair_indices), score_pairs)
        return scores

    def generate_tokens(
        self,
        contexts: Sequence[Sequence[int]],
        select_token: Callable[[int, TokenIds, Floats], int],
        is_complete: Callable[[int, list[int]], bool],
    ) -> list[list[int]]:
        """Continue all contexts together, each until is_complete(its index, its new tokens).

        select_token takes that index, all tokens so far and the next logits.
        """
        results: list[list[int]] = [[] for _ in contexts]
        open_indices: dict[TokenIds, list[int]] = {}

        def extend_results(tokens: TokenIds, head: StageExecutor, outputs: Floats) -> None:
            logits = head.compute_logits(outputs[-1:])[0]
            for index in open_indices[tokens]:
                results[index].append(select_token(index, tokens, logits))

        indices = list(range(len(contexts)))
        while indices := [index for index in indices if not is_complete(index, results[index])]:
            open_indices.clear()
            for index in indices:
                open_indices.setdefault((*contexts[index], *results[index]), []).append(index)
            self._map_outputs(list(open_indices), extend_results)
        return results

    def _map_outputs(
        self, sequences: Sequence[TokenIds], function: Callable[[TokenIds, StageExecutor, Floats], None]
    ) -> None:
        """Call function(sequence, the last stage, the outputs of the last block) for each sequence."""
        while max(map(len, sequences), default=0) > (length := self._config.model.sequence_length):
            self._config, self._resident_stages = self._config.replace_values(sequence_length=2 * length), {}
        with ThreadPoolExecutor(self._thread_count) as pool:
            for batches in self._group_batches(sequences):
                self._forward_batches(batches, function, pool)

    def _forward_batches(
        self,
        batches: list[list[TokenIds]],
        function: Callable[[TokenIds, StageExecutor, Floats], None],
        pool: ThreadPoolExecutor,
    ) -> None:
        values: list[Any] = [
            np.array([sequence + (0,) * (-len(sequence) % CHUNK_ALIGNMENT) for sequence in batch]) for batch in batches
        ]

        def forward_stage(stage: StageExecutor) -> None:
            def forward_batch(index: int) -> None:
                values[index] = stage.forward(values[index])
                for sequence, outputs in (
                    zip(batches[index], values[index], strict=True) if stage.layout.is_last else ()
                ):
                    function(sequence, stage, outputs[: len(sequence)])

            list(pool.map(forward_batch, range(len(batches))))

        for stage_index in range(self._config.model.stage_count):
            forward_stage(self._load_stage(stage_index))

    def _group_batches(self, sequences: Sequence[TokenIds]) -> Iterator[list[list[TokenIds]]]:
        """A batch has one padded length. Attention is causal, so the padding at the end changes no output."""
        group: list[list[TokenIds]] = []
        byte_count = 0
        for length, members in groupby(sorted(set(sequences), key=lambda item: (len(item), item)), _get_padded_length):
            equal_sequences, batch_size = list(members), max(1, BATCH_TOKEN_COUNT // length)
            for start in range(0, len(equal_sequences), batch_size):
                group.append(equal_sequences[start : start + batch_size])
                if (
                    byte_count := byte_count + 4 * self._config.model.width * length * batch_size
                ) >= MAX_ACTIVATION_BYTES:
                    yield group
                    group, byte_count = [], 0
        if group:
            yield group

    def _load_stage(self, stage_index: int) -> StageExecutor:
        if (stage := self._resident_stages.get(stage_index)) is None:
            stage = StageExecutor(create_layout(self._config, stage_index), self._precision)
            weights = self._get_weights(stage_index)
            stage.load_tiles(lambda tile: weights[tile.start : tile.stop], ["forward"])
            if 4 * count_parameters(self._config) <= MAX_RESIDENT_BYTES:
                self._resident_stages[stage_index] = stage
        return stage


def _get_padded_length(sequence: TokenIds) -> int:
    return len(sequence) + -len(sequence) % CHUNK_ALIGNMENT


def _score_targets(head: StageExecutor, outputs: Floats, targets: Any) -> Score:
    outputs, log_likelihood, is_greedy = outputs[-len(targets) :], 0.0, True
    for start in range(0, len(targets), HEAD_BAND_ROWS):
        band = targets[start : start + HEAD_BAND_ROWS]
        logits = head.compute_logits(outputs[start : start + HEAD_BAND_ROWS])
        logits = logits - logits.max(1, keepdims=True)
        log_sums = np.log(np.exp(logits).sum(1, dtype=np.float64))
        log_likelihood += float((logits[np.arange(len(band)), band] - log_sums).sum())
        is_greedy = is_greedy and bool((logits.argmax(1) == band).all())
    return Score(log_likelihood, is_greedy)
