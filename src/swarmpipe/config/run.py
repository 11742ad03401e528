"""The run configuration, which every node of a run shares."""

import difflib
import math
from collections.abc import Mapping
from typing import Any

import msgspec

from swarmpipe.config.presets import PRESETS
from swarmpipe.config.rates import compute_default_rates
from swarmpipe.config.verification import HOLDING_S, VerificationConfig
from swarmpipe.runtime.errors import UserError

# Of the required keys whose defaults follow from other keys.
PLACEHOLDER_VALUES = {"activation_bits": 8, "learning_rate": 1, "local_learning_rate": 1}
# Narrower models are more sensitive to noise. Wider ones train far longer than any run that was measured.
LOW_BIT_WIDTHS = range(256, 2048)


class RunConfig(VerificationConfig, frozen=True, kw_only=True):
    """Resolved settings. Fields without a default come from the preset that `model` names.

    Each base class holds the settings of one component. Inheritance keeps the keys flat in files and in the log.
    """


def get_default_bits(config: RunConfig) -> dict[str, float]:
    """Quantization noise accumulates over the stage boundaries; see journal/noise-gradient.md."""
    depth_class = 0 if config.stage_count <= 6 else 1 if config.stage_count <= 12 else 2
    if not config.entropy_coding:
        return {"activation_bits": 5.0 + depth_class}
    if config.initial_weights:  # which were trained without noise
        activation_bits, gradient_bits = 4.5 + depth_class, 3.0 + depth_class
    else:
        margin = 0.5 * (config.width not in LOW_BIT_WIDTHS)
        activation_bits, gradient_bits = 3 + depth_class / 2 + margin, (2.5, 2.5, 3.0)[depth_class] + margin
    return {
        "activation_bits": activation_bits,
        "gradient_bits": gradient_bits,
        "max_context_rows": 512,
        "noise_gradient_gain": 1.0,
    }


def create_config(values: Mapping[str, Any]) -> RunConfig:
    """Merge values over the defaults of the preset values["model"], and validate the result."""
    model = values.get("model")
    if not isinstance(model, str) or model not in PRESETS:
        raise UserError(f"model={model!r} is not a preset; expected one of {', '.join(PRESETS)}")
    for key in values:
        if key not in RunConfig.__struct_fields__:
            matches = difflib.get_close_matches(key, RunConfig.__struct_fields__, n=1)
            raise UserError(f"[run] has unknown key {key!r}" + (f"; did you mean {matches[0]!r}?" if matches else ""))
    preset = {"entropy_coding": True, "arithmetic": "bf16", **PRESETS[model]}
    try:
        config = msgspec.convert({**PLACEHOLDER_VALUES, **preset, **values}, RunConfig)
        bits = get_default_bits(config)
        preset["holding_steps"] = math.ceil(HOLDING_S / config.step_interval_s)
        return msgspec.convert({**bits, **preset, **compute_default_rates(config), **values}, RunConfig)
    except msgspec.ValidationError as error:
        raise UserError(f"invalid run configuration: {error}") from error
