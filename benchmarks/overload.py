"""Run a scenario that overloads this machine, and print its steps, its goodput and loss, and where the CPU time went.

    python benchmarks/overload.py scenarios/scale/overload_1000.toml

It runs the `swarmpipe` beside the interpreter, so the interpreter of another checkout measures that checkout.
"""

import argparse
import itertools
import json
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

REPORT_KEYS = "goodput_tokens_per_s", "honest_unpaid_fraction", "honest_flagged_count", "restarted_rounds"


def run_scenario(path, duration_s):
    text = path.read_text()
    if duration_s:
        text = re.sub(r"^duration_s = .*", f"duration_s = {duration_s}", text, count=1, flags=re.MULTILINE)
    with tempfile.TemporaryDirectory() as directory:
        (scenario := Path(directory, path.name)).write_text(text)
        command = [Path(sys.executable).with_name("swarmpipe"), "local", "--scenario", scenario]
        subprocess.run([*command, "--output-directory", Path(directory, "run")], stdout=subprocess.DEVNULL, check=False)
        return json.loads(Path(directory, "run", "report.json").read_text())


def summarize_report(report):
    times_s = [step["seconds"] for step in report["steps"]]
    samples, lab_cores = [item for item in report["resources"] if "cpu" in item.get("worker", {})], Counter()
    for sample in samples:
        lab_cores.update({name: usage.get("cpu", 0) / len(samples) for name, usage in sample["lab"].items()})
    return {
        "step_intervals_s": [round(later - earlier) for earlier, later in itertools.pairwise(times_s)],
        "mean_step_s": round(report["duration_s"] / max(1, report["saved_step_count"]), 1),
        **{key: report[key] for key in REPORT_KEYS},
        "heldout_loss": round(report["heldout_loss"][-1]["loss"], 3),
        "violation_count": len(report["promise_violations"]),
        "round_trip_s": report["microbatch_latency_s"],
        "save_s": report["save_s"],
        "worker_cores": round(statistics.fmean(item["worker_count"] * item["worker"]["cpu"] for item in samples), 1),
        "lab_cores": {name: round(cores, 2) for name, cores in lab_cores.items()},
        "worker_cpu_s": {kind: round(seconds) for kind, seconds in report["compute_s"].items()},
        "event_loop_cpu_s": round(report["core_s"]["network"]),
        "dropped_hops": dict(Counter(report["dropped_hops"]).most_common(4)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--duration-s", type=int, help="default: that of the scenario")
    arguments = parser.parse_args()
    print(json.dumps(summarize_report(run_scenario(arguments.scenario, arguments.duration_s))))


if __name__ == "__main__":
    main()
