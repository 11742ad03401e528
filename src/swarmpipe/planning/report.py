"""The text of `swarmpipe plan`."""

from collections.abc import Mapping

from swarmpipe.audit.sampling import count_sampled_contributors
from swarmpipe.config.rates import TOKENS_PER_PARAMETER
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.proof_format import SKETCH_BYTES, prefers_sketches
from swarmpipe.planning.comparison import render_comparison
from swarmpipe.planning.lab_requirements import estimate_lab_requirements
from swarmpipe.planning.requirements import Requirements, estimate_requirements
from swarmpipe.planning.roofline import Estimate, Swarm, estimate_run
from swarmpipe.protocol.work import get_token_dtype
from swarmpipe.runtime.formatting import format_bytes, format_duration, format_table

# Goodput over its projection: the lowest of a real swarm, and the highest of a simulated one; journal/planning.md.
GOODPUT_RATIOS = (0.63, 1.1)
# The swarm's tokens over those that synchronous Muon needs for the same loss; docs/benchmarks.md.
TOKEN_MULTIPLIERS = (1.5, 2.1)
SECONDS_PER_MONTH = 30 * 86400
# Pairs that need a relay if 10% of workers are behind symmetric NATs and 70% behind port-preserving ones.
RELAYED_PAIR_FRACTION = 0.15
UPDATE_RECORD_BYTES = 50
HOP_RECORD_BYTES = 5
TILE_RECORD_BYTES = 80
CHECK_RECORD_BYTES = 1300  # of the check of a tile or of a contribution to it, without a sketch


def estimate_worker_requirements(config: RunConfig) -> Requirements:
    return estimate_requirements(config, config.model.arithmetic)


def render_plan(
    config: RunConfig, swarms: Mapping[str, Swarm], token_count: float | None, referee_count: int = 1
) -> str:
    """Return one column of estimates for each named swarm. No token_count selects the run's length."""
    layouts = [create_layout(config, index) for index in range(config.model.stage_count)]
    parameter_count = sum(layout.parameter_count for layout in layouts)
    tile_count = sum(len(layout.tiles) for layout in layouts)
    share = -(-len(layouts) // referee_count) / len(layouts)
    columns, token_counts = [], {}
    for name, swarm in swarms.items():
        estimate = estimate_run(config, swarm)
        token_counts[name] = token_count or _estimate_token_count(config, estimate, parameter_count)
        columns.append(_describe_swarm(config, swarm, estimate, token_counts[name], tile_count, share))
    rows = [("", *swarms), *((label, *(column[label] for column in columns)) for label in columns[0])]
    needs = estimate_worker_requirements(config)
    fixed_rows = [
        ("Each worker needs", ""),
        ("  memory", format_bytes(needs.memory_bytes)),
        ("  memory, to audit others too", format_bytes(needs.auditing_memory_bytes)),
        ("  disk, at most", format_bytes(needs.disk_bytes)),
        ("  download to join", format_bytes(needs.download_bytes)),
    ]
    heading = (
        f"{config.model.preset}: {parameter_count:,} parameters in {config.model.stage_count} stages. "
        "Every figure is projected."
    )
    tables = [format_table(rows, "<" + ">" * len(columns)), format_table(fixed_rows, "<<")]
    return "\n\n".join([heading, *tables, *render_comparison(config, swarms, token_counts)])


def _estimate_token_count(config: RunConfig, estimate: Estimate, parameter_count: int) -> float:
    step_tokens = estimate.goodput_tokens_per_s * estimate.step_interval_s
    limits = config.optimizer.total_tokens, config.optimizer.total_steps * step_tokens
    return min(filter(None, limits), default=TOKENS_PER_PARAMETER * parameter_count)


def _estimate_tile_log_bytes(config: RunConfig, swarm: Swarm) -> float:
    """Return what a tile adds to the log in a step: its record, its sampled check, and those of its contributions."""
    replica_count = max(swarm.replica_counts)
    sketch_bytes = SKETCH_BYTES * prefers_sketches(create_layout(config, 1), replica_count)
    contribution_bytes = count_sampled_contributors(replica_count) * (CHECK_RECORD_BYTES + sketch_bytes)
    return TILE_RECORD_BYTES + config.verification.audit_rate * (CHECK_RECORD_BYTES + contribution_bytes)


def _describe_swarm(
    config: RunConfig, swarm: Swarm, estimate: Estimate, token_count: float, tile_count: int, referee_share: float
) -> dict[str, str]:
    goodput, interval_s, worker_count = (
        estimate.goodput_tokens_per_s,
        estimate.step_interval_s,
        sum(swarm.replica_counts),
    )
    upload_rate = estimate.hop_upload_rate + estimate.step_upload_rate
    batch_rate = goodput / config.microbatch_tokens
    hop_rate = batch_rate * config.model.stage_count
    update_rate = min(hop_rate, worker_count * config.optimizer.local_steps / interval_s)
    tile_bytes = _estimate_tile_log_bytes(config, swarm)
    log_rate = update_rate * UPDATE_RECORD_BYTES + hop_rate * HOP_RECORD_BYTES + tile_count * tile_bytes / interval_s
    machines, step_count = swarm.machines, round(token_count / goodput / interval_s) if goodput else 0
    pairs = list(zip(machines, estimate.machines, strict=True))
    traffic_rate = sum(machine.fraction * own.traffic_rate for machine, own in pairs)
    write_rate = sum(machine.fraction * own.write_rate for machine, own in pairs)
    lab = estimate_lab_requirements(config, swarm, step_count, interval_s)
    return {
        "Assumptions": "",
        "  workers online": f"{worker_count:,}",
        "  mean GFLOP/s": f"{sum(m.fraction * m.operation_rate / m.slowdown for m in machines) / 1e9:,.0f}",
        "  CPU overhead factor": f"{sum(m.fraction * m.overhead_factor for m in machines):.2f}",
        "  share of a core": f"{swarm.core_share:.3g}",
        "  mean uplink": f"{sum(m.fraction * m.upload_mbps for m in machines):,.0f} Mbps",
        "  churn an hour": f"{swarm.churn_per_hour:.0%}",
        "  flags an hour": f"{swarm.flags_per_hour:.3g}",
        "Training": "",
        "  goodput, tokens/s": f"{goodput:,.0f}",
        "  roofline, tokens/s": f"{estimate.roofline_tokens_per_s:,.0f}",
        "  limited by": estimate.bottleneck,
        "  utilization": f"{estimate.utilization:.0%}",
        "  lost to churn and flags": f"{estimate.lost_fraction:.0%}",
        "  traces kept, with 16 GB": f"{estimate.kept_fraction:.0%}",
        "  compute a hop": format_duration(estimate.hop_s),
        "  microbatch round trip": format_duration(estimate.round_trip_s),
        "  averaging and saving": format_duration(estimate.save_s),
        "  step interval": format_duration(interval_s),
        "  tokens a step": f"{goodput * interval_s:,.0f}",
        "  tokens (total_tokens)": f"{token_count:,.0f}",
        "  steps (total_steps)": f"{step_count:,}" if goodput else "none",
        "  duration": format_duration(token_count / goodput) if goodput else "never: raise step_interval_s",
        "  likely range": " to ".join(
            format_duration(token_count / goodput / ratio) for ratio in reversed(GOODPUT_RATIOS) if goodput
        ),
        "  a datacentre's tokens for that loss": " to ".join(
            f"{token_count / factor:.2g}" for factor in reversed(TOKEN_MULTIPLIERS)
        ),
        "Traffic of a worker": "",
        "  hours a day": f"{24 * swarm.online_fraction:.3g}",
        "  upload for hops": _format_rate(estimate.hop_upload_rate),
        "  upload for steps, audits, joins": _format_rate(estimate.step_upload_rate),
        "  up and down, a month": format_bytes(traffic_rate * swarm.online_fraction * SECONDS_PER_MONTH),
        "  disk writes a day": format_bytes(write_rate * swarm.online_fraction * 86400),
        "The lab supplies": "",
        "  coordinator messages a second": f"{worker_count + update_rate + 2 * batch_rate:,.0f}",
        "  coordinator upload of tokens": _format_rate(goodput * int(get_token_dtype(config)[-1])),
        "  coordinator disk, a month": format_bytes(log_rate * SECONDS_PER_MONTH),
        "  relay traffic, at most": _format_rate(RELAYED_PAIR_FRACTION * worker_count * upload_rate),
        "  memory for the state of all nodes": format_bytes(lab.state_bytes),
        "  store, each copy": format_bytes(lab.store_bytes + log_rate * step_count * interval_s),
        "Each referee needs": "",
        "  memory": format_bytes(lab.referee_memory_bytes),
        "  disk, as a cache": format_bytes(referee_share * lab.referee_disk_bytes),
        "  download a step": format_bytes(referee_share * lab.referee_download_bytes),
        "  cores for an hourly held-out loss": f"{lab.evaluation_core_count}",
    }


def _format_rate(byte_rate: float) -> str:
    return f"{8 * byte_rate / 1e6:,.1f} Mbps"
