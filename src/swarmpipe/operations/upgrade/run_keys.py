"""Converts the run keys that an earlier release stored to those of this release."""

from collections.abc import Mapping
from typing import Any

from swarmpipe.config.model import replace_inexact

REMOVED_PASS_KEYS = {"notice_stage_count", "inexact_accounts"}  # A change of one discarded the work in flight.

# For each key that 0.1.0 lacked and whose default now differs, the value that describes a run stored without it.
IMPLIED_VALUES: dict[str, Any] = {
    "initial_embedding_rms": 0.6,
    "initial_input_scale": 1.0,
    "initial_residual_scale": 1.0,
    "initial_head_scale": 1.0,
    "arithmetic": "bf16",
    "gradient_bits": 8.0,
    "noise_gradient_gain": 0.0,
    "residual_rate_ratio": 1.0,
    "depth_rate_ratio": 1.0,
}


def migrate_values(values: Mapping[str, Any]) -> dict[str, Any]:
    return IMPLIED_VALUES | replace_inexact(values)
