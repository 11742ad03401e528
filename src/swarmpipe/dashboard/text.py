"""A RunStatus for a terminal."""

from swarmpipe.dashboard.status import RunStatus
from swarmpipe.runtime.formatting import escape_text, format_duration, format_table

MAX_LISTED_ROWS = 5


def render_status(status: RunStatus) -> str:
    if status.seconds_since_save is None:
        progress = "no step is saved yet"
    else:
        progress = (
            f"{status.step:,}, saved {format_duration(status.seconds_since_save)} ago; "
            f"interval {format_duration(status.step_interval_s)}, learning rate {status.learning_rate:.3g}"
        )
    goodput = "unknown" if status.goodput_tokens_per_s is None else f"{status.goodput_tokens_per_s:,.0f} tokens/s"
    losses = [f"{loss:.4f} held out at step {step:,}" for step, loss in status.heldout_losses[-1:]]
    losses += [] if status.training_loss is None else [f"{status.training_loss:.4f} in training"]
    coordinators = [row.address + (" (leader)" if row.is_leader else "") for row in status.coordinators]
    hosts = [f"{row.address} ({row.stage_count} stages)" for row in status.supervisor_hosts]
    summary = [
        ("run", f"{status.model}, {len(status.stages)} stages"),
        ("step", progress),
        *(("ALERT", escape_text(f"{alert.summary}. {alert.action}")) for alert in status.alerts),
        *(("ENDED" if status.has_ended else "PAUSED", escape_text(reason)) for reason in status.pause_reasons),
        ("loss", ", ".join(losses) or "unknown"),
        ("goodput", f"{goodput}; {status.token_count:,.0f} tokens saved"),
        ("workers", f"{status.worker_count:,} connected, {status.admitted_node_count:,} admitted"),
        ("credit", ", ".join(f"{amount:,} {state}" for state, amount in status.credit.items())),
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
            "bottleneck" if stage.stage_index == status.bottleneck_stage_index else "",
        )
        for stage in status.stages
    ]
    heading = ("stage", "replicas", "working", "capacity, tokens/s", "used", "queueing", "copies live / proven", "")
    return f"{format_table(summary, '<<')}\n\n{format_table([heading, *stage_rows], '>>>>>>><')}"
