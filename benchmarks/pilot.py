"""Runs variants of scenarios/pilot.toml side by side on real processes, and prints one line for each.

    .venv/bin/python benchmarks/pilot.py --duration-s 150 pilot:0-15 three:16-22 thin:23-31

Each argument is a case and its cores. It uses the installed swarmpipe, so the interpreter of an earlier release can
run it too. Times are emulated seconds. Each phase is its median over all stages, and over each step's slowest.
"""

import argparse
import functools
import json
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import read_scenario

SCENARIO_DIRECTORY = Path(__file__).resolve().parent.parent / "scenarios"
UNEQUAL_PROFILES = "".join(
    f"[[profiles]]\nfraction = {fraction}\nupload_mbps = {upload_mbps}\nslowdown = {slowdown}\n"
    for fraction, upload_mbps, slowdown in ((0.3, 40, 1.0), (0.3, 40, 2.0), (0.2, 100, 1.0), (0.2, 20, 2.0))
)
CASES = {  # the file, its changed keys, and any other profiles
    "pilot": ("pilot.toml", {}, None),
    "tiles": ("pilot.toml", {"microbatch_size": "1\ntile_rows = 32"}, None),  # finer ones, which is closer to 20b
    "three": ("pilot.toml", {"replicas_per_stage": 3}, UNEQUAL_PROFILES),
    "six": ("pilot.toml", {}, UNEQUAL_PROFILES),
    "thin": ("thin_uplinks.toml", {"time_scale": 25}, None),
    "control": ("thin_uplinks.toml", {"time_scale": 25, "replicas_per_stage": 12}, ""),
}


def create_scenario_text(case, duration_s):
    name, values, profiles = CASES[case]
    text = (SCENARIO_DIRECTORY / name).read_text()
    for key, value in (values | {"duration_s": duration_s}).items():
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
    return text if profiles is None else text.partition("[[profiles]]")[0] + profiles


def summarize_events(directory, time_scale):
    phases, counts = defaultdict(lambda: defaultdict(list)), Counter()
    for path in directory.rglob("events.jsonl"):
        for line in path.read_text().splitlines():
            if '"round_prepared"' in line:
                event = json.loads(line)
                for name in ("result_s", "proven_s", "replayed_s", "lab_stored_s"):
                    if name in event:
                        phases[name][event["step"]].append(time_scale * event[name])
            counts.update(name for name in ("tiles_rejected", "round_restarted") if f'"{name}"' in line)
    medians = {
        name: [round(statistics.median(times)) for times in (sum(steps.values(), []), map(max, steps.values()))]  # noqa: RUF017
        for name, steps in phases.items()
    }
    return medians | counts


def count_hops_by_uplink(directory, scenario_path):
    """Return the mean number of credited hops of the workers of each uplink."""
    command = [sys.executable, "-m", "swarmpipe", "ledger", "export", directory, "--hops", "--format", "jsonl"]
    rows = map(json.loads, subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines())
    counts, groups = Counter(int(row["node_id"]) for row in rows), defaultdict(list)
    for name, node in create_plan(read_scenario(scenario_path)).nodes.items():
        for path in directory.glob(f"*/{name}/events.jsonl") if node.role == "worker" else ():
            node_id = int(re.findall(r'"node_id": ?(\d+)', path.read_text())[-1])
            groups[round(node.upload_mbps)].append(counts[node_id])
    return {upload_mbps: round(statistics.fmean(items)) for upload_mbps, items in sorted(groups.items())}


def run_case(argument, duration_s, output_directory):
    case, _, cores = argument.partition(":")
    directory = Path(tempfile.mkdtemp(prefix=f"{case}-", dir=output_directory))
    command = ["taskset", "-c", cores, sys.executable, "-m", "swarmpipe", "local"]
    if case != "demo":
        (directory / "scenario.toml").write_text(text := create_scenario_text(case, duration_s))
        command += ["--scenario", directory / "scenario.toml"]
    process = subprocess.run([*command, "--output-directory", directory / "run"], capture_output=True, check=False)
    if not (path := directory / "run" / "report.json").exists():
        return f"{case} failed: {process.stderr[-300:]}"
    report = json.loads(path.read_text())
    result = {
        "steps": report["saved_step_count"],
        "tokens_per_s": round(report["goodput_tokens_per_s"]),
        "loss": round(report["heldout_loss"][-1]["loss"], 3),
        "unpaid": round(report["honest_unpaid_fraction"], 3),
        "state_resets": report.get("optimizer_state_reset_count"),
        "violations": len(report["promise_violations"]),
    }
    if case != "demo":
        result |= summarize_events(directory / "run", tomllib.loads(text)["emulation"]["time_scale"])
    if case == "thin":
        result["hops"] = count_hops_by_uplink(directory / "run", directory / "scenario.toml")
    if output_directory is None:
        shutil.rmtree(directory)
    return f"{case} {json.dumps(result, separators=(',', ':'))}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE:CORES", help=f"CASE is demo, {', '.join(CASES)}")
    parser.add_argument("--duration-s", type=float, default=200)
    parser.add_argument("--output-directory", help="an existing one that keeps the runs, for benchmarks.time_table")
    arguments = parser.parse_args()
    run = functools.partial(run_case, duration_s=arguments.duration_s, output_directory=arguments.output_directory)
    with ThreadPoolExecutor() as executor:
        for line in executor.map(run, arguments.cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
