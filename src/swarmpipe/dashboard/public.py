"""The part of a RunStatus that anyone may see. A field is private unless it is listed here."""

from typing import Any

from swarmpipe.dashboard.status import RunStatus

RUN_FIELDS = (
    "model",
    "about",
    "public_leaderboard",
    "benchmarks",
    "is_current",
    "step",
    "seconds_since_save",
    "step_interval_s",
    "token_count",
    "trained_token_count",
    "goodput_tokens_per_s",
    "bottleneck_stage_index",
    "flag_count",
    "is_balanced",
    "phase",
    "unix_time",
    "total_steps",
    "total_tokens",
    "progress",
    "estimated_end_unix_time",
    "training_losses",
    "rollbacks",
    "step_times",
    "stalls",
    "goodputs",
    "round_trips",
    "worker_counts",
)
STAGE_FIELDS = (
    "stage_index",
    "condition_counts",
    "working_count",
    "capacity_tokens_per_s",
    "utilization",
    "queue_s",
    "is_blocking",
)


def create_public_status(status: RunStatus) -> dict[str, Any]:
    """It names no account, node or address, and does not tell a cheater whether the referee is running."""
    is_stalled = any(alert.kind in ("quorum", "divergence", "saving") for alert in status.alerts)
    notice = (
        f"training ended at step {status.step}; credit is being settled"
        if status.phase == "settling"
        else status.notice
    )
    return {
        **{name: getattr(status, name) for name in RUN_FIELDS},
        "is_public": True,
        "notice": "training is interrupted" if is_stalled else notice,
        "heldout_losses": status.heldout_losses if status.phase == "finished" else [],  # it lags without a referee
        "stages": [{name: getattr(stage, name) for name in STAGE_FIELDS} for stage in status.stages],
    }
