"""Runs the seeded simulation: many small faulty swarms, one large swarm, or a day at the 20b run's timing.

python benchmarks/simulate.py seeds --count 10000 --processes 4
python benchmarks/simulate.py trace --seed 25
python benchmarks/simulate.py scale --workers 10000
python benchmarks/simulate.py day --workers 4000
"""

import argparse
import gc
import multiprocessing
import resource
import sys
import time
from collections import Counter, defaultdict

import numpy as np

from swarmpipe.config.run import create_config
from swarmpipe.testbed.simulation.run import Simulation, SimulationError, SimulationResult
from swarmpipe.testbed.simulation.settings import SimulationSettings, sample_settings

STAGE_COUNT = 24
DESKTOP_FLOPS = 1e12
STAGE_FLOP_PER_TOKEN = 8 * 833e6


def run_seed(seed: int) -> SimulationResult | str:
    try:
        return Simulation(sample_settings(seed)).run()
    except SimulationError as error:
        return str(error)


def format_percentiles(values: list[float]) -> str:
    return "p50={:.1f} p99={:.1f} max={:.1f}".format(*np.percentile(values, [50, 99, 100]))


def print_results(results: list[SimulationResult]) -> None:
    totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for result in results:
        for name, counts in result.counts.items():
            totals[name].update(counts)
    for name, counts in totals.items():
        print(f"{name}: {dict(counts.most_common())}")
    print(f"simulated_s: {sum(result.simulated_s for result in results):.0f}")
    print("step_gap_s:", format_percentiles([gap for result in results for gap in np.diff(result.save_times)]))
    print("recovery_s:", format_percentiles([result.recovery_s for result in results]))


def run_seeds(arguments: argparse.Namespace) -> int:
    results = []
    with multiprocessing.Pool(arguments.processes) as pool:
        seeds = range(arguments.seed, arguments.seed + arguments.count)
        for done_count, outcome in enumerate(pool.imap(run_seed, seeds, chunksize=20), 1):
            if isinstance(outcome, str):
                print(outcome, flush=True)
            else:
                results.append(outcome)
            if done_count % 500 == 0:
                print(f"{done_count} seeds done", flush=True)
    print(f"{len(results)} of {arguments.count} seeds passed")
    if results:
        print_results(results)
    return int(len(results) < arguments.count)


def print_trace(arguments: argparse.Namespace) -> int:
    simulation = Simulation(sample_settings(arguments.seed))
    try:
        simulation.run()
    finally:
        print(simulation.settings, simulation.world.format_trace(), sep="\n")
    return 0


def create_large_settings(arguments: argparse.Namespace) -> SimulationSettings:
    replica_count, remainder = divmod(arguments.workers, STAGE_COUNT)
    shape = {
        "seed": arguments.seed,
        "replica_counts": [replica_count + (index < remainder) for index in range(STAGE_COUNT)],
        "host_count": 10 * arguments.workers,
        "coordinator_count": 5,
        "churn_per_hour": 0.15,
    }
    run = {"stage_count": STAGE_COUNT, "start_worker_count": arguments.workers}
    if arguments.command == "scale":
        return SimulationSettings(
            **shape,
            config=create_config(run | {"model": "tiny", "step_interval_s": 8.0, "local_steps": 2}),
            duration_s=arguments.duration_s or 50.0,
            recovery_timeout_s=600.0,
            service_s=0.1,
            utilization=0.05,
            fault_interval_s=10.0,
            message_fault_rate=0.001,
            cheater_fraction=0.05,
        )
    config = create_config(run | {"model": "20b", "heartbeat_timeout_s": 120.0})
    return SimulationSettings(
        **shape,
        config=config,
        duration_s=arguments.duration_s or 86400.0,
        recovery_timeout_s=14400.0,
        service_s=config.microbatch_tokens * STAGE_FLOP_PER_TOKEN / DESKTOP_FLOPS,
        tick_interval_s=2.0,
        heartbeat_interval_s=30.0,
    )


def print_step(step: int, simulated_s: float) -> None:
    print(f"step {step} at {simulated_s:.1f} s, after {time.process_time():.0f} s of CPU", flush=True)


def run_large_swarm(arguments: argparse.Namespace) -> int:
    simulation = Simulation(create_large_settings(arguments))
    simulation.world.on_step_saved = print_step
    result = simulation.run()
    print_results([result])
    print("saved_hops_by_stage:", simulation.world.oracle.saved_hop_counts)
    print(f"cpu_s: {time.process_time():.0f}, peak_mib: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}")
    return 0


def main() -> int:
    commands = {"seeds": run_seeds, "trace": print_trace, "scale": run_large_swarm, "day": run_large_swarm}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--seed", type=int, default=0, help="the seed, or the first of --count")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--workers", type=int, default=4000)
    parser.add_argument("--duration-s", type=float, help="simulated (default: 50 for scale, 86400 for day)")
    arguments = parser.parse_args()
    gc.set_threshold(200_000)  # the default collects so often that it dominates a large simulation
    return commands[arguments.command](arguments)


if __name__ == "__main__":
    sys.exit(main())
