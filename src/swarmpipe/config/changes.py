"""Which keys of a running run can change, and from when."""

from collections.abc import Mapping
from typing import Any

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.runtime.errors import UserError

# Only the lab acts on these, so they apply at once.
IMMEDIATE_KEYS = (
    "queue_factor",
    "critical_batch_tokens",
    "audit_rate",
    "probation_audit_rate",
    "learning_rate",
    "total_tokens",
    "total_steps",
    "total_seconds",
    "decay_fraction",
    "decay_start_step",
    "pause_on_divergence",
    "heldout_token_count",
    "retained_steps",
)
# Passes depend on these. They change when a step is saved, and no work of an earlier version is accepted afterwards.
PASS_KEYS = (
    "step_interval_s",  # The timeouts of workers follow it.
    "sequence_length",
    "microbatch_size",
    "arithmetic",
    "gradient_dither",
    "min_wire_version",
    "sequence_chunk_count",
    "weight_gradient_slice_count",
    "max_open_pass_count",
    "kept_activation_mib",
)
CHANGEABLE_KEYS = IMMEDIATE_KEYS + PASS_KEYS


def apply_changes(config: RunConfig, values: Mapping[str, Any]) -> RunConfig:
    try:
        return RunConfig(config.get_values() | dict(values))
    except msgspec.ValidationError as error:
        raise UserError(f"invalid run configuration: {error}") from error
