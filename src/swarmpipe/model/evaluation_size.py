"""The size and the precision of the held-out evaluation."""

import math

from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Precision
from swarmpipe.model.layout import count_parameters

MAX_EVALUATED_SEQUENCES = 256
MIN_EVALUATED_SEQUENCES = 32  # for a standard error below 0.01 nats between steps; journal/heldout-loss.md
EVALUATION_BUDGET = 2 * 10**12  # parameters times tokens
MAX_FP32_COST = 10**14  # in the same unit; about 40 core-minutes


def count_evaluated_sequences(config: RunConfig) -> int:
    """Return the number of sequences of the reported loss. Losses on different numbers are not comparable."""
    if token_count := config.verification.heldout_token_count:
        return math.ceil(token_count / config.model.sequence_length)
    sequence_count = EVALUATION_BUDGET // (count_parameters(config) * config.model.sequence_length)
    return min(MAX_EVALUATED_SEQUENCES, max(MIN_EVALUATED_SEQUENCES, sequence_count))


def select_evaluation_precision(config: RunConfig) -> Precision:
    """Return fp32, which gives the loss of an export, unless that is too slow and the run trains in int8."""
    cost = count_parameters(config) * count_evaluated_sequences(config) * config.model.sequence_length
    return "int8" if cost > MAX_FP32_COST and config.model.arithmetic == "int8" else "fp32"
