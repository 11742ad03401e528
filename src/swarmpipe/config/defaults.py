"""Creates the configuration of a new run from its preset, the operator's keys and the derived defaults."""

import difflib
import math
from collections.abc import Mapping
from typing import Any

import msgspec

from swarmpipe.config.optimizer import OptimizerConfig
from swarmpipe.config.presets import PRESETS
from swarmpipe.config.rates import compute_default_rates, estimate_step_count
from swarmpipe.config.run import RUN_KEYS, RunConfig
from swarmpipe.config.verification import HOLDING_S
from swarmpipe.runtime.errors import UserError

# Of the required keys whose defaults follow from other keys.
PLACEHOLDER_VALUES = {"activation_bits": 8, "holding_steps": 1} | {
    field.name: 1 for field in msgspec.structs.fields(OptimizerConfig) if field.required
}
GRADIENT_DITHER = 1 / 64  # The configuration in a flag's evidence may lack this key, and then means 0.
LONG_RUN_WIDTH = 2048
LONG_RUN_STEP_COUNT = 500
WIDE_BITS = {"activation_bits": 7.0, "gradient_bits": 6.0, "published_bits": 8, "offset_bits": 4}
REMOVED_KEYS = {"audit_deadline_s": "audits have no deadline", "inexact_accounts": "GPUs need no permission"}


def get_default_bits(config: RunConfig) -> dict[str, float]:
    """Keep the sum of the noise over the stage boundaries constant; see journal/noise-gradient.md."""
    bits = max(3, 5 + round(math.log2((config.model.stage_count - 1) / 23)) / 2)
    # Noise costs more in a long run, and most in a model that was trained without it.
    is_long = config.model.width >= LONG_RUN_WIDTH or estimate_step_count(config) >= LONG_RUN_STEP_COUNT
    if is_long and config.optimizer.contribution_bits == 8:  # Only a run with spare uplinks sends these.
        return dict(WIDE_BITS)
    margin = 1.5 if config.model.initial_weights else 0.5 if is_long else 0
    return {
        "activation_bits": min(8, bits + margin),
        "gradient_bits": max(2.5, bits + margin - 1),
    }


def get_default_noise_gain(config: RunConfig) -> float:
    """A gain that is too high for the noise shrinks the residual stream."""
    total_noise_power = (config.model.stage_count - 1) * 1.42 / 4**config.pipeline.activation_bits
    return round(min(1, 0.2 / total_noise_power), 2)


def create_config(values: Mapping[str, Any]) -> RunConfig:
    """Merge values over the defaults of the preset values["model"], and validate the result."""
    model = values.get("model")
    if not isinstance(model, str) or model not in PRESETS:
        raise UserError(f"model={model!r} is not a preset; expected one of {', '.join(PRESETS)}")
    for key in values:
        if key in REMOVED_KEYS:
            raise UserError(f"{REMOVED_KEYS[key]} since 0.6.0; delete the key {key} from [run]")
        if key not in RUN_KEYS:
            matches = difflib.get_close_matches(key, RUN_KEYS, n=1)
            raise UserError(f"[run] has unknown key {key!r}" + (f"; did you mean {matches[0]!r}?" if matches else ""))
    preset = {"gradient_dither": GRADIENT_DITHER, **PRESETS[model]}
    if "expert_count" in values:
        preset |= {"query_key_norm": True} if values["expert_count"] else {"active_expert_count": 0}
    try:
        base_values = {**PLACEHOLDER_VALUES, **preset}
        config = RunConfig({**base_values, **values})
        bits = get_default_bits(config)
        bits["noise_gradient_gain"] = get_default_noise_gain(RunConfig({**base_values, **bits, **values}))
        holding_s = config.verification.holding_s or HOLDING_S
        preset["holding_steps"] = math.ceil(holding_s / config.optimizer.step_interval_s)
        preset["holding_s"] = None if "holding_steps" in values else holding_s
        return RunConfig({**bits, **preset, **compute_default_rates(config), **values})
    except msgspec.ValidationError as error:
        raise UserError(f"invalid run configuration: {error}") from error
