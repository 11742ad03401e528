"""Counts the honest hops that earn nothing in a simulated [emulation] scenario with stalls and partitions.

    TMPDIR=/dev/shm python -m benchmarks.unpaid_hops scenarios/emulated_deep.toml scenario.seed=1 scenario.seed=2 \\
        --duration-s 1000 --common emulation.time_scale=2,swarm.churn_per_hour=0.3,heartbeat_timeout_s=15

Variants are those of round_trip.py. A hop counts from its first completed pass, unless its lease is open at the end.
"""

import random
import resource
import tempfile
from collections import Counter
from pathlib import Path

from benchmarks.round_trip import create_settings, run_variants
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.simulation.run import Simulation

# The start as a fraction of the run, the kind, the fraction of the workers, and the duration in simulated seconds.
FAULTS = [(0.2, "stall", 0.1, 9.0), (0.3, "stall", 0.1, 20.0), (0.4, "cut", 0.2, 30.0), (0.55, "partition", 0.2, 25.0)]


def inject_fault(simulation, generator, kind, fraction, duration_s):
    """A cut separates workers from the other workers, and a partition also from the lab."""
    world = simulation.world
    workers = [machine for machine in world.workers if machine.process]
    targets = generator.sample(workers, round(fraction * len(workers)))
    if kind == "stall":
        for machine in targets:
            machine.process.is_frozen = True
            world.scheduler.environment.call_later(duration_s, machine.process.resume)
    else:
        peers = [item for item in (workers if kind == "cut" else world.machines.values()) if item not in targets]
        world.scheduler.environment.call_later(duration_s, simulation.faults.cut_links(targets, peers))


def run_variant(task):
    arguments, variant, dataset = task
    settings, paid_hops, refusals = create_settings(arguments, variant, dataset), set(), Counter()
    generator, begun_hops, reasons = random.Random(settings.scenario.seed), {}, {}

    def record_step(entry, records):
        if records and entry.step == 0:
            for start, *fault in FAULTS:
                simulation.world.scheduler.environment.call_later(
                    start * arguments.duration_s, inject_fault, simulation, generator, *fault
                )
        for work in (work for record in records for work in record.work):
            paid_hops.update((work.node_id, batch_id) for update in work.updates for batch_id in update.batch_ids)
            refusals.update(work.refused_hops)

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        simulation = Simulation(settings, Path(directory))
        simulation.oracle.listeners.append(record_step)
        simulation.run_unchecked()
        state = simulation.oracle.state
        for machine in (machine for machine in simulation.world.workers if not machine.node.cheat):
            for record in iterate_records(machine.directory / "events.jsonl"):
                key = record.get("node_id"), record.get("batch_id")
                if record["event"] in ("forward", "backward") and record["lease_step"] < min(state.batches.leases):
                    begun_hops.setdefault(key, record["lease_step"])
                elif record["event"] == "hop_dropped":
                    reasons[key] = record["reason"][:20]
    causes = Counter(reasons.get(key, "not saved") for key in begun_hops.keys() - paid_hops)
    return {
        "variant": variant,
        "steps": state.step,
        "paid_hops_per_s": round(len(paid_hops) / simulation.oracle.save_times[-1], 2),
        "begun_hops": len(begun_hops),
        "unpaid_share": round(causes.total() / len(begun_hops), 4),
        "causes": dict(causes.most_common()),
        "refused_hops": dict(refusals),
    }


if __name__ == "__main__":
    run_variants(__doc__, run_variant, None)
