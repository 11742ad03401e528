"""Run the scenarios in scenarios/faults/ with real processes, and print each one's figures beside their targets.

    python benchmarks/faults.py --output-directory runs/faults                 # all but the soak: 25 minutes
    python benchmarks/faults.py --output-directory runs/faults soak            # 30 minutes

A run that already has a report is measured again without being repeated. A scenario that is compared with its calm
twin runs at the same time as the twin, so that both meet the same load. The exit status is 1 if a target is missed.
"""

import argparse
import json
import re
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.data.manifest import BYTE_VOCABULARY_SIZE
from swarmpipe.data.stdlib_corpus import list_stdlib_files
from swarmpipe.data.writer import write_dataset
from swarmpipe.model.layout import create_layout
from swarmpipe.runlog.replica import iterate_entries
from swarmpipe.testbed.history import iterate_records, read_history
from swarmpipe.testbed.layout import load_manifest
from swarmpipe.testbed.report.saved_work import open_longest_archive, read_saved_work

SCENARIO_DIRECTORY = Path(__file__).parent.parent / "scenarios" / "faults"
TWIN_SCENARIOS = ("epochs", "soak")
SMALL_DATASET_FILE_COUNT = 200
SMALL_DATASET_FILE_BYTES = 4096
GOODPUT_WINDOW_S = 10


class Figure(NamedTuple):
    label: str
    value: object
    minimum: float | None = None
    maximum: float | None = None

    @property
    def is_missed(self):
        is_low = self.minimum is not None and not self.value >= self.minimum
        return is_low or (self.maximum is not None and not self.value <= self.maximum)

    def __str__(self):
        value = f"{self.value:.3g}" if isinstance(self.value, float) else self.value
        bounds = [f"{sign} {x:.3g}" for sign, x in ((">=", self.minimum), ("<=", self.maximum)) if x is not None]
        target = f"  (target {' and '.join(bounds)}{', MISSED' * self.is_missed})" if bounds else ""
        return f"  {self.label}: {value}{target}"


class Run:
    """A finished run. Times are Unix times, except those of the report."""

    def __init__(self, directory):
        self.directory = directory
        self.report = json.loads((directory / "report.json").read_text())
        self.scenario = load_manifest(directory).scenario
        self._records = defaultdict(list)
        for record in read_history(directory):
            self._records[record["event"]].append(record)
        self.faults = self._records["event_started"]
        self.end_time = self._records["stopped"][-1]["time"]
        self._node_records = defaultdict(list)
        names = {record["node_id"]: record["name"] for record in self._records["identity"]}
        for path in directory.glob("*/*/events.jsonl"):
            for record in iterate_records(path):
                name = names.get(record.get("successor_id"), path.parent.name)
                self._node_records[record["event"]].append((record["time"], name, record.get("step")))
        self.save_times = {}
        for save_time, _, step in self.find_events("step_saved"):
            self.save_times.setdefault(step, save_time)

    def find_events(self, event, start_time=0.0, end_time=np.inf, names=None):
        """Return the nodes' (time, name, step) for an event, in order. The name of `routed` is the receiver's."""
        records = self._node_records[event]
        return sorted(r for r in records if start_time <= r[0] < end_time and (names is None or r[1] in names))

    def find_next_time(self, event, start_time, names=None):
        return min((record[0] for record in self.find_events(event, start_time, names=names)), default=np.inf)

    def find_next_save(self, start_time):
        return min((save_time for save_time in self.save_times.values() if save_time > start_time), default=np.inf)

    def find_recovery_time(self, fault):
        records = self._records["event_ended"]
        return next((r["time"] for r in records if r["event_index"] == fault["event_index"]), self.end_time)

    def describe_fault(self, fault):
        event = self.scenario.events[fault["event_index"]]
        return f"{event.action} at {event.phase}" if event.phase else f"{event.action} at {event.at_s:g} s"

    def measure_goodput(self, start_s, end_s):
        seconds, tokens = zip(*((step["seconds"], step["tokens"]) for step in self.report["steps"]), strict=True)
        return float(np.diff(np.interp([start_s, end_s], seconds, tokens))[0]) / (end_s - start_s)


def measure_reroute(run):
    times = run.report["reroute_s"]
    yield Figure(f"last microbatch routed to a failed worker, p99 of {times['count']}, s", times["p99"], maximum=3)
    yield Figure("the same, median and maximum, s", (times["p50"], times["max"]))
    yield Figure("return to the first complete hop of a killed worker, median, s", run.report["rejoin_s"]["p50"])


def measure_stage_loss(run):
    calm = run.measure_goodput(run.faults[0]["seconds"] - 2 * GOODPUT_WINDOW_S, run.faults[0]["seconds"])
    yield Figure("calm goodput, tokens/s", round(calm))
    for fault in run.faults:
        capacity = calm * (1 - len(fault["names"]) / run.scenario.swarm.replicas_per_stage)
        for start_s, minimum in ((0, None), (GOODPUT_WINDOW_S, 0.9)):
            window = fault["seconds"] + start_s, fault["seconds"] + start_s + GOODPUT_WINDOW_S
            label = f"{run.describe_fault(fault)}: goodput over the survivors' capacity, {start_s} to {start_s + 10} s"
            yield Figure(label, run.measure_goodput(*window) / capacity, minimum)


def measure_leader_failover(run):
    limit_s = 10 + run.report["config"]["step_interval_s"]
    for fault in run.faults:
        save_time = run.find_next_save(run.find_next_time("leader_elected", fault["time"]))
        yield Figure(
            f"{run.describe_fault(fault)}: next leader's first save, s", save_time - fault["time"], None, limit_s
        )


def measure_power_cut(run):
    """A commit that was in flight may have landed, so the resumed step lies between two observations."""
    wrong_count = 0
    for fault in run.faults:
        start_time = run.find_recovery_time(fault)
        saved_step, proposed_step = (
            max(step for *_, step in run.find_events(event, end_time=start_time))
            for event in ("step_saved", "step_proposed")
        )
        _, _, resumed_step = run.find_events("caught_up", start_time)[0]
        wrong_count += not saved_step <= resumed_step <= proposed_step
        label = (
            f"{run.describe_fault(fault)}: step {saved_step} announced, {resumed_step} resumed; start to next save, s"
        )
        yield Figure(label, run.save_times.get(resumed_step + 1, np.inf) - start_time, maximum=60)
    yield Figure("resumptions from another step than the latest saved", wrong_count, maximum=0)


def measure_holders_offline(run):
    fault = run.faults[-1]
    return_time = run.find_recovery_time(fault)
    records = iterate_records(run.directory / "lab" / "coordinator-0" / "events.jsonl")
    for record in records:
        if record["event"] == "paused" and record["time"] > run.faults[0]["time"]:
            yield Figure(f"reason after {record['time'] - fault['time']:.1f} s", record["reason"])
    save_count = len(run.find_events("step_proposed", fault["time"] + 1, return_time))
    yield Figure("steps proposed without a holder", save_count, maximum=0)
    yield Figure("return of one holder to the next save, s", run.find_next_save(return_time) - return_time, None, 30)


def measure_partition(run):
    worker_names = [path.name for path in (run.directory / "workers").iterdir()]
    for fault in run.faults:
        start_time, end_time, label = fault["time"], run.find_recovery_time(fault), run.describe_fault(fault)
        election_time = run.find_next_time("leader_elected", start_time)
        minority_count = len(run.find_events("step_saved", election_time, end_time, fault["names"]))
        majority_count = sum(election_time < save_time < end_time for save_time in run.save_times.values())
        yield Figure(f"{label}: workers cut off", f"{len(fault['names']) - 1} of {len(worker_names)}")
        yield Figure(f"{label}: steps that the minority's coordinator applied", minority_count, maximum=0)
        yield Figure(f"{label}: steps that the majority saved", majority_count, minimum=1)
        yield Figure(f"{label}: the majority's first save, s", run.find_next_save(election_time) - start_time)
        waits = sorted(run.find_next_time("backward", end_time, [name]) - end_time for name in worker_names)
        yield Figure(f"{label}: healing to a hop of 90% of workers, s", waits[int(0.9 * len(waits))], maximum=30)
        yield Figure(f"{label}: the same for all workers, s", waits[-1])


def measure_epochs(run, twin):
    state = read_saved_work(run.directory, {}).state
    pairs, stalenesses = Counter(), Counter()
    with open_longest_archive(run.directory) as archive:
        for record in (record for _, records in iterate_entries(archive) for record in records):
            for update in (update for work in record.work for update in work.updates):
                pairs.update((batch_id, record.stage_index) for batch_id in update.batch_ids)
                stalenesses[record.step - 1 - update.version] += len(update.batch_ids)
    limit = state.config.pipeline.max_staleness
    stale_counts = [run.report[key].get("stale", 0) for key in ("refused_hops", "dropped_hops", "dropped_updates")]
    yield Figure("epochs", state.batches.complete_count / state.batches_per_epoch, minimum=3)
    yield Figure("repeated (epoch, batch, stage) triples", pairs.total() - len(pairs), maximum=0)
    yield Figure("saved hops by staleness", dict(sorted(stalenesses.items())))
    yield Figure("largest saved staleness", max(stalenesses), limit, limit)
    yield Figure("stale: hops refused by supervisors, hops and updates dropped by workers", stale_counts)
    yield Figure("missing pairs with faults, %", 100 * run.report["missing_pair_fraction"], maximum=5)
    yield Figure("missing pairs in the calm twin, %", 100 * twin.report["missing_pair_fraction"], maximum=1)


def measure_join(run):
    """A joiner is working once it holds the weights and gets a microbatch. The hop's own time is shown too."""
    config = create_config(run.report["config"])
    download_s = create_layout(config, 1).parameter_count * 32 / (run.scenario.profiles[0].download_mbps * 1e6)
    yield Figure("the download link's time for the weights, s", download_s)
    for fault in run.faults:
        if fault["action"] == "join":
            registered_s, synced_s, working_s, done_s = (
                run.find_next_time(event, fault["time"], fault["names"]) - fault["time"]
                for event in ("registered", "synced", "routed", "backward")
            )
            step = max(step for step, save_time in run.save_times.items() if save_time < fault["time"])
            details = f"registered {registered_s:.1f} s, weights loaded {synced_s:.1f} s, first hop done {done_s:.1f} s"
            yield Figure(f"step {step} ({details}): working, s", max(synced_s, working_s), None, 3 + 2 * download_s)


def measure_soak(run, twin):
    """Use is flat if the mean of the last sixth of the run is close to that of the second."""
    report = run.report
    yield Figure("arrivals and departures", dict(Counter(event["action"] for event in report["events"])))
    yield Figure("goodput of the calm twin, tokens/s", round(twin.report["goodput_tokens_per_s"]))
    yield Figure("goodput over the twin's", report["goodput_tokens_per_s"] / twin.report["goodput_tokens_per_s"], 0.8)
    yield Figure("longest time without a save, s", report["max_save_gap_s"])
    yield Figure("missing pairs, %", 100 * report["missing_pair_fraction"], maximum=5)
    yield Figure("missing pairs in the calm twin, %", 100 * twin.report["missing_pair_fraction"], maximum=1)
    series = defaultdict(list)
    for sample in report["resources"]:
        for name, usage in {"mean worker": sample["worker"], **sample["lab"]}.items():
            for key in usage.keys() & {"pss_mib", "disk_mib", "descriptor_count"}:
                if usage[key]:  # the testbed does not sample etcd's directory
                    series[name, key].append(usage[key])
    for (name, key), values in sorted(series.items()):
        means = [float(np.mean(part)) for part in np.array_split(values, 6)]
        holds_history = key == "disk_mib" and name != "mean worker"
        label = f"{name} {key} by sixth, {' '.join(f'{mean:.1f}' for mean in means)}; last over second"
        yield Figure(label, means[-1] / means[1], maximum=None if holds_history else 1.15)


MEASUREMENTS = {
    "reroute": measure_reroute,
    "stage_loss": measure_stage_loss,
    "leader_failover": measure_leader_failover,
    "power_cut": measure_power_cut,
    "holders_offline": measure_holders_offline,
    "partition": measure_partition,
    "epochs": measure_epochs,
    "join": measure_join,
    "soak": measure_soak,
}


def describe_run(run):
    report, label = run.report, run.directory.name
    yield Figure(f"{label}: promise violations", len(report["promise_violations"]), maximum=0)
    yield Figure(
        f"{label}: crashes and flagged nodes", len(report["crashes"]) + report["honest_flagged_count"], None, 0
    )
    wait_s = report["cpu_starvation"]["worker_run_queue_wait"]["p50"]
    yield Figure(f"{label}: saved steps; a worker's wait for a core, s/s", (report["saved_step_count"], wait_s))


def prepare_small_dataset(directory):
    documents = (
        path.read_bytes()[:SMALL_DATASET_FILE_BYTES] for path in list_stdlib_files()[:SMALL_DATASET_FILE_COUNT]
    )
    write_dataset(directory, documents, vocabulary_size=BYTE_VOCABULARY_SIZE, tokenizer_json=None, heldout_fraction=0.2)


def start_run(directory, scenario_text):
    path = directory.with_suffix(".toml")
    path.write_text(scenario_text)
    command = [Path(sys.executable).with_name("swarmpipe"), "local", "--scenario", path]
    with directory.with_suffix(".log").open("w") as log:
        return subprocess.Popen([*command, "--output-directory", directory], stdout=log, stderr=subprocess.STDOUT)


def run_scenario(name, output_directory):
    """Return the scenario's run, and its calm twin's if it has one."""
    text = (SCENARIO_DIRECTORY / f"{name}.toml").read_text()
    texts = {output_directory / name: text}
    if name in TWIN_SCENARIOS:
        texts[output_directory / f"{name}-calm"] = re.sub(r"churn_per_hour.*\n", "", text.partition("[[events]]")[0])
    if "small-dataset" in text and not (output_directory / "small-dataset").exists():
        prepare_small_dataset(output_directory / "small-dataset")
    for process in [start_run(*item) for item in texts.items() if not (item[0] / "report.json").exists()]:
        process.wait()
    for directory in texts:
        if not (directory / "report.json").exists():
            sys.exit(f"{directory} has no report; see {directory.with_suffix('.log')}")
    return list(map(Run, texts))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(MEASUREMENTS))
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - MEASUREMENTS.keys():
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    miss_count = 0
    for name in arguments.names or [name for name in MEASUREMENTS if name != "soak"]:
        runs = run_scenario(name, arguments.output_directory)
        figures = [*MEASUREMENTS[name](*runs), *(figure for run in runs for figure in describe_run(run))]
        print(name, *figures, sep="\n", flush=True)
        miss_count += sum(figure.is_missed for figure in figures)
    return int(miss_count > 0)


if __name__ == "__main__":
    sys.exit(main())
