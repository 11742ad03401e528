"""Compares variants of the pipeline on an [emulation] scenario, each simulated in virtual time on one core.

    TMPDIR=/dev/shm python benchmarks/round_trip.py scenarios/emulated_20b.toml --calm --duration-s 120 \\
        queue_factor=1 sequence_chunk_count=1,max_staleness=3 emulation.hop_s=5.1

A variant is a list of run keys, of TABLE.KEY, or of constants as MODULE:NAME. Figures are of the last two thirds of
a run, in emulated seconds.
"""

import argparse
import json
import resource
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.runlog import entries
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.scenario import Scenario, read_scenario
from swarmpipe.testbed.simulation.environment import START_UNIX_TIME
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.search import create_pool
from swarmpipe.testbed.simulation.settings import SimulationSettings


def create_settings(arguments, variant, dataset):
    values, constants = tomllib.loads(arguments.scenario.read_text()), {}
    values |= {"duration_s": arguments.duration_s, "dataset": dataset}
    if arguments.calm:
        values["cheaters"], values["swarm"]["churn_per_hour"] = [], 0
    for item in filter(None, f"{arguments.common},{variant}".split(",")):
        key, text = item.split("=")
        if ":" in key:
            module, name = key.split(":")
            constants[f"swarmpipe.{module}", name] = json.loads(text)
        else:
            table, _, name = key.rpartition(".")
            (values if table == "scenario" else values[table or "run"])[name] = json.loads(text)
    return SimulationSettings(scenario=msgspec.convert(values, Scenario), constants=constants)


def summarize_events(directory, start_time, time_scale):
    latencies, flows, drops, offenses = [], [], Counter(), Counter()
    for path in directory.glob("*/*/events.jsonl"):
        for record in iterate_records(path):
            if record["time"] < start_time:
                continue
            if record["event"] == "microbatch":
                latencies.append(time_scale * record["latency_s"])
            elif record["event"] == "flow_controlled":
                flows.append([record["window_size"], time_scale * record["queue_s"], record["capacity"] / time_scale])
            elif record["event"] == "offense_recorded":
                offenses[record["kind"]] += 1
            elif record["event"] == "hop_dropped":
                drops[record["reason"][:20]] += 1
    return {
        "round_trip_s": np.percentile(latencies, [50, 90, 99]).round().tolist(),
        "window, queue_s, capacity": np.mean(flows, 0).round(2).tolist(),
        "dropped_hops": dict(drops.most_common(4)),
        "offenses": dict(offenses),
    }


def run_variant(task):
    arguments, variant, dataset = task
    settings, steps, losses, refusals = create_settings(arguments, variant, dataset), [], [], Counter()

    def record_entry(entry, records):
        if isinstance(entry, entries.HeldoutMeasured):
            losses.append(entry.loss)
        elif records:
            counts = [sum(len(u.batch_ids) for work in record.work for u in work.updates) for record in records]
            steps.append((simulation.world.scheduler.now, counts))
            for work in (work for record in records for work in record.work):
                refusals.update(work.refused_hops)

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        simulation = Simulation(settings, Path(directory))
        simulation.oracle.listeners.append(record_entry)
        simulation.run_unchecked()
        times = np.array([time for time, _ in steps])
        first = int(np.searchsorted(times, times[0] + arguments.duration_s / 3))
        summary = summarize_events(Path(directory), START_UNIX_TIME + times[first], settings.scenario.time_scale)
    duration_s, hop_counts = times[-1] - times[first], np.sum([counts for _, counts in steps[first + 1 :]], 0)
    return {
        "variant": variant,
        "tokens_per_s": round(hop_counts.min() * settings.scenario.create_run_config().microbatch_tokens / duration_s),
        "step_s": round(settings.scenario.time_scale * duration_s / (len(times) - 1 - first)),
        "loss": round(losses[-1], 3),
        **summary,
        "refused_hops": dict(refusals),
    }


def run_variants(description, run_variant, default_duration_s):
    """A default_duration_s of None is that of the scenario."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--common", default="", help="a variant that the others modify")
    parser.add_argument("--calm", action="store_true", help="without churn and cheaters")
    parser.add_argument("--duration-s", type=float, default=default_duration_s)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    arguments.duration_s = arguments.duration_s or read_scenario(arguments.scenario).duration_s
    with tempfile.TemporaryDirectory() as directory, create_pool(arguments.processes) as pool:
        prepare_stdlib_corpus(dataset := Path(directory) / "dataset")
        for result in pool.imap_unordered(
            run_variant, [(arguments, item, str(dataset)) for item in arguments.variants]
        ):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    run_variants(__doc__, run_variant, 120)
