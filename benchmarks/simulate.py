"""Runs the seeded simulation. Set TMPDIR to a RAM disk such as /dev/shm, since each node writes real files.

python benchmarks/simulate.py seeds --count 10000 --processes 4
python benchmarks/simulate.py honest --count 200 --processes 4
python benchmarks/simulate.py trace --seed 25 --output-directory runs/seed-25
python benchmarks/simulate.py scenario scenarios/scale/simulated_4000.toml --output-directory runs/4000
"""

import argparse
import gc
import itertools
import re
import resource
import sys
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.runlog.entries import Entry, StageRecord
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.cheaters.names import SKETCH_STRATEGIES, STRATEGIES
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.history import iterate_records, read_history
from swarmpipe.testbed.layout import create_empty_directory
from swarmpipe.testbed.scenario import Scenario, read_scenario
from swarmpipe.testbed.simulation.environment import START_UNIX_TIME
from swarmpipe.testbed.simulation.run import Simulation, SimulationError, SimulationResult
from swarmpipe.testbed.simulation.search import create_pool, try_honest_seed, try_simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings, list_strategies, sample_settings

PRINTED_FAILURE_COUNT = 3


def format_percentiles(values: list[float]) -> str:
    return "p50={:.1f} p99={:.1f} max={:.1f}".format(*np.percentile(values, [50, 99, 100]))


def print_results(results: list[SimulationResult]) -> None:
    totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for result in results:
        for name, counts in result.counts.items():
            totals[name].update(counts)
    for name, counts in totals.items():
        print(f"{name}: {counts.total()} of {len(counts)} kinds: {dict(counts.most_common())}")
    print(f"simulated_s: {sum(result.simulated_s for result in results):.0f}")
    print("step_gap_s:", format_percentiles([gap for result in results for gap in np.diff(result.save_times)]))
    print("recovery_s:", format_percentiles([result.recovery_s for result in results]))


def print_pay_ratios(results: list[SimulationResult]) -> None:
    """Only a run that has finished shows what a cheater is finally paid."""
    totals: defaultdict[str, np.ndarray] = defaultdict(lambda: np.zeros(3))
    for result in results:
        if result.counts["entries"].get("RunFinished"):
            for strategy in result.counts["strategies"]:
                totals[strategy] += result.outcome.cheater_credit, result.outcome.fair_credit, 1
    for strategy, (credit, fair_credit, seed_count) in sorted(totals.items()):
        print(f"pay_ratio of {strategy}: {credit / max(fair_credit, 1):.2f} in {seed_count:.0f} seeds")


def run_seeds(arguments: argparse.Namespace) -> int:
    """Print the first failures of each kind at once, and the seeds of all kinds at the end."""
    results, failures = [], defaultdict(list)
    with create_pool(arguments.processes) as pool:
        candidates = map(sample_settings, itertools.count(arguments.seed))
        if arguments.strategy:
            candidates = (item for item in candidates if arguments.strategy in list_strategies(item))
        candidates = itertools.islice(candidates, arguments.count)
        for done_count, outcome in enumerate(pool.imap_unordered(try_simulation, candidates), 1):
            if isinstance(outcome, str):
                seed, description = re.match(r"seed=(\d+).*? s: (.*)", outcome).groups()
                kind = re.sub(r"[0-9][0-9a-f.]*", "N", description.partition("; ")[0])[:200]
                failures[kind].append(int(seed))
                if len(failures[kind]) <= PRINTED_FAILURE_COUNT:
                    print(outcome[:800], flush=True)
            else:
                results.append(outcome)
            if done_count % 1000 == 0:
                print(f"{done_count} seeds done", flush=True)
    for kind, failed_seeds in sorted(failures.items(), key=lambda item: -len(item[1])):
        print(f"{len(failed_seeds)} failed: {kind} {sorted(failed_seeds)[:12]}")
    print(f"{len(results)} of {arguments.count} seeds passed")
    if results:
        print_results(results)
        print_pay_ratios(results)
    return int(bool(failures))


def run_honest_seeds(arguments: argparse.Namespace) -> int:
    failure_count, seeds = 0, range(arguments.seed, arguments.seed + arguments.count)
    with create_pool(arguments.processes) as pool:
        for outcome in pool.imap_unordered(try_honest_seed, seeds):
            if isinstance(outcome, str):
                failure_count += 1
                print(outcome[:800], flush=True)
    print(f"{arguments.count - failure_count} of {arguments.count} seeds passed")
    return int(bool(failure_count))


def write_trace(seed: int, directory: Path) -> str:
    """Keep the seed's run directory, and merge its events into trace.txt. Return the outcome."""
    settings, outcome = sample_settings(seed), "passed"
    create_empty_directory(directory)
    try:
        Simulation(settings, directory).run()
    except SimulationError as error:
        outcome = "".join(traceback.format_exception(error))
    records = [("testbed", record) for record in read_history(directory)]
    for path in sorted(directory.rglob(EVENTS_FILE_NAME)):
        records += [(f"{path.parent.name}/{record.pop('node_id')}", record) for record in iterate_records(path)]
    with (directory / "trace.txt").open("w") as file:
        for name, record in sorted(records, key=lambda item: item[1]["time"]):
            print(f"{record.pop('time') - START_UNIX_TIME:8.3f} {name} {record.pop('event')} {record}", file=file)
    return f"{settings}\n{outcome}"


def trace_seed(arguments: argparse.Namespace) -> int:
    with create_pool(1) as pool:
        print(pool.apply(write_trace, (arguments.seed, arguments.output_directory)))
    return 0


def simulate_scenario(scenario: Scenario, directory: Path, finishes_run: bool = False) -> None:
    def print_step(entry: Entry, records: Sequence[StageRecord]) -> None:
        if records:
            hop_count = min(sum(len(u.batch_ids) for work in record.work for u in work.updates) for record in records)
            seconds = simulation.world.scheduler.now * scenario.time_scale
            print(
                f"step {entry.step}: {seconds:.0f} s, {hop_count} hops, {time.process_time():.0f} s of CPU", flush=True
            )
            gc.collect()
            gc.freeze()

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    create_empty_directory(directory)
    if scenario.dataset is None:
        prepare_stdlib_corpus(directory / "dataset")
        scenario = msgspec.structs.replace(scenario, dataset=str(directory / "dataset"))
    simulation = Simulation(SimulationSettings(scenario=scenario, constants={}, finishes_run=finishes_run), directory)
    simulation.oracle.listeners.append(print_step)
    simulation.run_unchecked()


def run_scenario(arguments: argparse.Namespace) -> int:
    scenario, directory = read_scenario(arguments.scenario), arguments.output_directory
    with create_pool(1) as pool:
        pool.apply(simulate_scenario, (scenario, directory))
    return int(bool(report_run(directory)["promise_violations"]))


def main() -> int:
    commands = {"seeds": run_seeds, "honest": run_honest_seeds, "trace": trace_seed, "scenario": run_scenario}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("scenario", type=Path, nargs="?", help="with an [emulation] table, and no events but churn")
    parser.add_argument("--seed", type=int, default=0, help="the seed, or the first of --count")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument(
        "--strategy", choices=STRATEGIES + SKETCH_STRATEGIES, help="skip the seeds without this cheater"
    )
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--output-directory", type=Path, default=Path("runs/simulation"))
    arguments = parser.parse_args()
    return commands[arguments.command](arguments)


if __name__ == "__main__":
    sys.exit(main())
