"""Compares an [emulation] scenario, simulated in virtual time, with its machines' own limits and with `plan`.

    TMPDIR=/dev/shm python -m benchmarks.fleet scenarios/emulated_fleet.toml scenario.seed=1 scenario.seed=2

Variants are those of round_trip.py. A machine's limit is the lower of the hops that its compute and its uplink allow
after the duties of a step. Figures are of the second half of a run, in emulated seconds. The tensors of the tiny model
compress better than `plan` assumes, so the limits and the second projection use their measured size.
"""

import resource
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.round_trip import create_settings, run_variants, summarize_events
from swarmpipe.model.layout import create_layout
from swarmpipe.planning import roofline, traffic
from swarmpipe.planning.requirements import get_activation_size
from swarmpipe.planning.roofline import StageModel, estimate_run
from swarmpipe.testbed.projection import describe_scenario
from swarmpipe.testbed.simulation.environment import START_UNIX_TIME
from swarmpipe.testbed.simulation.run import Simulation

DEFAULT_SIZE_RATIO = traffic.ENTROPY_CODED_FRACTION


def estimate_with_size(config, swarm, size_ratio):
    """size_ratio also applies to every later StageModel of this process."""
    traffic.ENTROPY_CODED_FRACTION = size_ratio
    roofline._get_traffic.cache_clear()
    return estimate_run(config, swarm)


def list_machine_indices(world):
    """Return the index of each worker's profile, by node id."""
    keys = [(item.upload_mbps, item.gflops, item.slowdown) for item in world.settings.scenario.profiles]
    workers = ((machine.node, machine.worker) for machine in world.workers if machine.worker)
    return {worker.node_id: keys.index((node.upload_mbps, node.gflops, node.slowdown)) for node, worker in workers}


def run_variant(task):
    arguments, variant, dataset = task
    settings, steps = create_settings(arguments, variant, dataset), []
    scenario, machine_indices, hop_sizes = settings.scenario, {}, []

    def record_step(entry, records):
        if records:
            machine_indices.update(list_machine_indices(simulation.world))
            works = [work for record in records for work in record.work]
            counts = {w.node_id: w.delivered_share * sum(len(u.batch_ids) for u in w.updates) for w in works}
            stage_counts = [round(sum(counts[work.node_id] for work in record.work)) for record in records]
            replicas = [machine.worker.replica for machine in simulation.world.workers if machine.worker]
            hop_sizes[:] = [item.pipeline.state.statistics.hop_upload_bytes for item in replicas if item]
            stages = {replica.context.node_id: replica.context.stage_index for replica in replicas if replica}
            steps.append((simulation.world.scheduler.now * scenario.time_scale, stage_counts, counts, stages))
            sizes = [count for _, count in sorted(Counter(stages.values()).items())]
            print(f"{steps[-1][0]:.0f} s: hops {stage_counts}, replicas {sizes}", file=sys.stderr)

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        simulation = Simulation(settings, Path(directory))
        simulation.oracle.listeners.append(record_step)
        simulation.run_unchecked()
        (start_s, *_), *measured = steps[len(steps) // 2 :]
        events = summarize_events(Path(directory), START_UNIX_TIME + start_s / scenario.time_scale, scenario.time_scale)
    config, swarm = describe_scenario(scenario)
    default_estimate = estimate_with_size(config, swarm, DEFAULT_SIZE_RATIO)
    size_ratio = np.percentile(hop_sizes, 75) / (2 * get_activation_size(scenario.create_run_config()))
    estimate, duration_s = estimate_with_size(config, swarm, size_ratio), measured[-1][0] - start_s
    step_s, counts = duration_s / len(measured), swarm.replica_counts
    models = [StageModel(create_layout(config, i), n, swarm, estimate.kept_fraction) for i, n in enumerate(counts)]
    totals, stage_limits = defaultdict(lambda: np.zeros(2)), np.zeros(len(models))
    for _, _, hop_counts, stages in measured:
        for node_id, stage_index in stages.items():
            machine = swarm.machines[machine_indices[node_id]]
            limit = step_s * min(models[stage_index].get_hop_limits(machine, step_s).values())
            totals[f"{machine.operation_rate / 1e9:.0f}/{machine.upload_mbps:g}"] += hop_counts.get(node_id, 0), limit
            stage_limits[stage_index] += limit
    hop_count = np.sum([stage_counts for _, stage_counts, _, _ in measured], 0).min()
    goodput = hop_count * config.microbatch_tokens / duration_s
    return {
        "variant": variant,
        "tokens_per_s": round(goodput),
        "share_of_limits": round(hop_count / stage_limits.mean(), 3),
        "plan_over_measured": [round(item.goodput_tokens_per_s / goodput, 3) for item in (default_estimate, estimate)],
        "hop_size_ratio": round(size_ratio, 2),
        "step_s": round(step_s),
        "planned_step_s": round(estimate.step_interval_s),
        "planned_round_trip_s": round(estimate.round_trip_s),
        "stage_limits": (stage_limits / stage_limits.mean()).round(2).tolist(),
        "share_by_gflops/mbps": {key: round(hops / max(1, limit), 2) for key, (hops, limit) in sorted(totals.items())},
        **events,
    }


if __name__ == "__main__":
    run_variants(__doc__, run_variant, None)
