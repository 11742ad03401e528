"""A RunStatus for a terminal."""

from swarmpipe.dashboard.status import DatasetRow, RunStatus
from swarmpipe.runtime.formatting import escape_text, format_bytes, format_duration, format_table, format_time

MAX_LISTED_ROWS = 5
OUTDATED_NOTE = "this status may be out of date: the live log or a supervisor did not confirm it"


def render_status(status: RunStatus) -> str:
    if status.seconds_since_save is None:
        progress = "no step is saved yet"
    else:
        progress = (
            f"{status.step:,}, saved {format_duration(status.seconds_since_save)} ago; "
            f"interval {format_duration(status.step_interval_s)}, learning rate {status.learning_rate:.3g}"
        )
    goodput = "unknown" if status.goodput_tokens_per_s is None else f"{status.goodput_tokens_per_s:,.0f} tokens/s"
    trained = f", about {status.trained_token_count:,.0f} of them in the current weights" if status.rollbacks else ""
    rollback_step = max((step for step, _ in status.rollbacks), default=0)  # Earlier losses are of abandoned weights.
    losses = [f"{x:.4f} held out at step {step:,}" for step, x in status.heldout_losses[-1:] if step >= rollback_step]
    losses += [] if status.training_loss is None else [f"{status.training_loss:.4f} in training"]
    coordinators = [row.address + (" (leader)" if row.is_leader else "") for row in status.coordinators]
    hosts = [f"{row.address} ({row.stage_count} stages)" for row in status.supervisor_hosts]
    oldest = "" if status.oldest_audit_step is None else f", the oldest from step {status.oldest_audit_step:,}"
    bottleneck_index = None if status.is_balanced else status.bottleneck_stage_index
    releases = [f"{count:,} on {release}" for release, count in status.release_counts.items()]
    summary = [
        ("run", f"{status.model}, {len(status.stages)} stages, id {status.run_id}"),
        ("step", progress),
        ("progress", _describe_progress(status)),
        *([] if status.is_current else [("NOTE", OUTDATED_NOTE)]),
        *(("ALERT", escape_text(f"{alert.summary}. {alert.action} {alert.detail}")) for alert in status.alerts),
        *(("ENDED" if status.has_ended else "PAUSED", escape_text(reason)) for reason in status.pause_reasons),
        ("loss", ", ".join(losses) or "unknown"),
        *(("", _describe_dataset(row)) for row in status.datasets if row.standard_error or len(status.datasets) > 1),
        ("goodput", f"{goodput}; {status.token_count:,.0f} tokens saved{trained}"),
        ("workers", f"{status.worker_count:,} connected, {status.admitted_node_count:,} admitted"),
        *([("releases", ", ".join(releases))] if releases else []),
        ("credit", ", ".join(f"{amount:,} {state}" for state, amount in status.credit.items())),
        ("audits", f"{status.open_audit_count:,} open{oldest}; {status.referee_task_count:,} tasks at the referees"),
        *(
            ("disk", f"{d.name}: {format_bytes(d.free_bytes)} free of {format_bytes(d.total_bytes)}")
            for d in status.disks
        ),
        ("coordinators", ", ".join(coordinators)),
        *([("supervisors", ", ".join(hosts))] if hosts else []),
        ("flags", f"{status.flag_count:,}; open appeals: {status.open_appeal_count:,}"),
        *(
            ("", escape_text(f"node {flag.node_id} of {flag.account}: {flag.reason}"))
            for flag in status.flags[:MAX_LISTED_ROWS]
        ),
    ]
    stage_rows = [
        (
            stage.stage_index,
            len(stage.replicas),
            stage.working_count,
            f"{stage.capacity_tokens_per_s:,.0f}",
            "-" if stage.utilization is None else f"{stage.utilization:.0%}",
            format_duration(stage.queue_s),
            f"{stage.live_host_count} / {stage.proven_host_count}",
            "blocking" if stage.is_blocking else "bottleneck" if stage.stage_index == bottleneck_index else "",
        )
        for stage in status.stages
    ]
    heading = ("stage", "replicas", "working", "capacity, tokens/s", "used", "queueing", "copies live / proven", "")
    return f"{format_table(summary, '<<')}\n\n{format_table([heading, *stage_rows], '>>>>>>><')}"


def _describe_progress(status: RunStatus) -> str:
    if status.progress is None:
        return "ended" if status.has_ended else "no end is set; `total_tokens` or `swarmpipe admin finish` ends the run"
    length = f"{status.total_tokens:,.0f} tokens" if status.total_tokens else f"{status.total_steps:,} steps"
    if status.estimated_end_unix_time is None:
        end = "ended" if status.has_ended else "the end is unknown while no steps are saved"
    else:
        end = f"{'ended at' if status.has_ended else 'ends about'} {format_time(status.estimated_end_unix_time)}"
    return f"{status.progress:.1%} of {length}; {end}"


def _describe_dataset(row: DatasetRow) -> str:
    loss = "no held-out loss" if row.heldout_loss is None else f"{row.heldout_loss:.4f}"
    error = "" if row.standard_error is None else f", standard error of its change {row.standard_error:.4f}"
    return escape_text(f"{row.location or 'first dataset'} ({row.share:.0%} of the batches): {loss}{error}")
