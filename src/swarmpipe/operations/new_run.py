"""The settings of a new run: the operator's keys, and the defaults that follow from the whole model's size."""

from collections.abc import Mapping
from typing import Any

from swarmpipe.config.defaults import create_config
from swarmpipe.config.optimizer import LENGTH_KEYS
from swarmpipe.config.presets import STAGE_COUNTS
from swarmpipe.config.rates import TOKENS_PER_PARAMETER, estimate_step_tokens
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import count_parameters, get_block_indices

MIN_DEFAULT_STEP_COUNT = 1000  # A small model would otherwise end before its volunteers have joined.


def create_run_config(values: Mapping[str, Any]) -> RunConfig:
    """A preset that is named after its size keeps its blocks in any number of stages, and every run has a length."""
    config = create_config(values)
    stage_count = STAGE_COUNTS.get(config.model.preset, config.model.stage_count)
    if stage_count != config.model.stage_count and not values.keys() & {"blocks_per_stage", "block_count"}:
        block_count = get_block_indices(config.replace_values(stage_count=stage_count), stage_count - 1).stop
        config = create_config(values := {**values, "block_count": block_count})
    if values.keys() & LENGTH_KEYS:
        return config
    token_count = max(
        TOKENS_PER_PARAMETER * count_parameters(config), MIN_DEFAULT_STEP_COUNT * estimate_step_tokens(config)
    )
    return create_config({**values, "total_tokens": round(token_count)})
