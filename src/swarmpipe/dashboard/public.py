"""The part of a RunStatus that anyone may see. A field is private unless it is listed here."""

from typing import Any

from swarmpipe.dashboard.status import RunStatus

RUN_FIELDS = (
    "model",
    "is_current",
    "step",
    "seconds_since_save",
    "step_interval_s",
    "token_count",
    "goodput_tokens_per_s",
    "bottleneck_stage_index",
    "flag_count",
    "heldout_losses",
    "goodputs",
    "round_trips",
    "worker_counts",
)
STAGE_FIELDS = ("stage_index", "condition_counts", "working_count", "capacity_tokens_per_s", "utilization", "queue_s")


def create_public_status(status: RunStatus) -> dict[str, Any]:
    """It names no account, node or address, and does not tell a cheater whether the referee is running."""
    is_stalled = any(alert.kind in ("quorum", "divergence", "saving") for alert in status.alerts)
    return {
        **{name: getattr(status, name) for name in RUN_FIELDS},
        "is_public": True,
        "notice": "training is interrupted" if is_stalled else status.notice,
        "stages": [{name: getattr(stage, name) for name in STAGE_FIELDS} for stage in status.stages],
    }
