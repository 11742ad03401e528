"""A RunStatus in the Prometheus text format. No label holds a volunteer's name or a node id."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args

from swarmpipe.dashboard.status import AlertKind, RunStatus

CONDITIONS = ("working", "syncing", "idle", "suspended")


def render_metrics(status: RunStatus) -> str:
    scalars: list[tuple[str, str, float | None]] = [
        ("saved_step", "The latest saved step, or -1.", status.step),
        ("seconds_since_save", "Seconds since the latest step was saved.", status.seconds_since_save),
        ("step_interval_seconds", "The current interval between steps.", status.step_interval_s),
        ("learning_rate", "The outer learning rate of the next step.", status.learning_rate),
        ("saved_tokens_total", "Tokens in saved steps, at the stage with the fewest.", status.token_count),
        ("goodput_tokens_per_second", "Goodput over the latest steps.", status.goodput_tokens_per_s),
        ("training_loss", "Mean loss of recent microbatches, in nats a token.", status.training_loss),
        ("heldout_loss", "The latest held-out loss.", status.heldout_losses[-1][1] if status.heldout_losses else None),
        ("paused", "1 while the operator has paused the run.", int(status.is_paused)),
        ("pause_reasons", "The number of reasons for which saving is paused.", len(status.pause_reasons)),
        ("alerts", "The number of faults that need the operator.", len(status.alerts)),
        ("bottleneck_stage", "The stage with the least capacity.", status.bottleneck_stage_index),
        ("complete_batches_total", "Batches that every stage saved.", status.complete_batch_count),
        ("partial_batches_total", "Batches that only some stages saved.", status.partial_batch_count),
        ("admitted_nodes_total", "Workers ever admitted.", status.admitted_node_count),
        ("total_steps", "The step count at which the run ends.", status.total_steps),
        ("estimated_end_timestamp_seconds", "The expected Unix time of the end.", status.estimated_end_unix_time),
        ("open_audits", "Audits in the log that have no outcome yet.", status.open_audit_count),
        ("oldest_audit_step", "The step of the oldest open audit.", status.oldest_audit_step),
        ("referee_tasks", "Checks that wait or run at the referees.", status.referee_task_count),
        ("open_appeals", "Appeals without an answer.", status.open_appeal_count),
        ("flagged_nodes", "Workers with a flag.", status.flag_count),
    ]
    lines = [line for name, summary, value in scalars for line in _render_family(name, summary, {"": value})]
    alert_counts = Counter(alert.kind for alert in status.alerts)
    alerts = {f'{{kind="{kind}"}}': alert_counts[kind] for kind in get_args(AlertKind)}
    lines += _render_family("alert", "The faults of each kind that need the operator.", alerts)
    scores = {f'{{metric="{_escape_label(name)}"}}': points[-1][1] for name, points in status.benchmarks.items()}
    lines += _render_family("benchmark_score", "The score of the latest evaluated step.", scores)
    credit = {f'{{state="{state}"}}': amount for state, amount in status.credit.items()}
    lines += _render_family("credit", "Credit of all nodes, in hops.", credit)
    releases = {f'{{release="{release}"}}': count for release, count in status.release_counts.items()}
    lines += _render_family("release_workers", "Connected workers, by the release that they report.", releases)
    leaders = {f'{{coordinator="{row.index}"}}': int(row.is_leader) for row in status.coordinators}
    lines += _render_family("leader", "1 for the coordinator that the log names as leader.", leaders)
    for field, summary in [("free_bytes", "Free space of a lab process's disk."), ("total_bytes", "Its size.")]:
        sizes = {f'{{process="{disk.name}"}}': getattr(disk, field) for disk in status.disks}
        lines += _render_family(f"disk_{field}", summary, sizes)
    for field, summary in [("heldout_loss", "The latest of each dataset."), ("standard_error", "Of its last change.")]:
        values = {f'{{dataset="{row.dataset_index}"}}': getattr(row, field) for row in status.datasets}
        lines += _render_family(f"dataset_{field}", summary, values)
    replica_counts: dict[str, int] = {}
    for stage in status.stages:
        counts = Counter(replica.condition for replica in stage.replicas)
        replica_counts |= {f'{{stage="{stage.stage_index}",condition="{name}"}}': counts[name] for name in CONDITIONS}
    lines += _render_family("replicas", "Connected replicas.", replica_counts)
    for name, summary, field in [
        ("stage_capacity_tokens_per_second", "Summed capacity of the working replicas.", "capacity_tokens_per_s"),
        ("stage_utilization", "Goodput over the capacity of the stage.", "utilization"),
        ("stage_queue_seconds", "The waits of a hop at a typical replica.", "queue_s"),
        ("stage_proven_hosts", "Hosts that proved a copy of the latest step.", "proven_host_count"),
        ("stage_live_hosts", "Connected hosts that hold the latest step.", "live_host_count"),
        ("stage_optimizer_resets_total", "Tiles whose optimizer state restarted from zero.", "state_reset_count"),
    ]:
        samples = {f'{{stage="{stage.stage_index}"}}': getattr(stage, field) for stage in status.stages}
        lines += _render_family(name, summary, samples)
    return "\n".join(lines) + "\n"


def _escape_label(text: str) -> str:
    return text.replace("\\", r"\\").replace('"', r"\"").replace("\n", r"\n")


def _render_family(name: str, summary: str, samples: Mapping[str, float | None]) -> Iterator[str]:
    yield f"# HELP swarmpipe_{name} {summary}"
    yield f"# TYPE swarmpipe_{name} {'counter' if name.endswith('_total') else 'gauge'}"
    yield from (f"swarmpipe_{name}{labels} {value}" for labels, value in samples.items() if value is not None)
