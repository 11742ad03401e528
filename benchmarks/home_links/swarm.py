"""Run a scenario with each node in its own namespace, on kernel links, and print its goodput and final loss.

    python -m benchmarks.home_links.swarm scenarios/home_links.toml --output-directory DIR --loss-percent 2

The scenario must have shape_links = false. Workers are not told their upload rate. The lab has the same links.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from pathlib import Path

from benchmarks.home_links.network import add_link_arguments, get_address, open_network

REPORT_KEYS = ("goodput_tokens_per_s", "saved_step_count", "honest_unpaid_fraction", "promise_violations")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--swarmpipe", default=Path(sys.executable).with_name("swarmpipe"), help="the executable")
    add_link_arguments(parser)
    arguments = parser.parse_args()
    scenario, directory = tomllib.loads(arguments.scenario.read_text()), arguments.output_directory
    host_count = scenario["run"]["stage_count"] * scenario["swarm"]["replicas_per_stage"] + 2

    def run_command(*words):
        subprocess.run([arguments.swarmpipe, *map(str, words)], stdout=subprocess.DEVNULL, check=True)

    run_command(
        *("prepare-machines", "--scenario", arguments.scenario, "--machine-count", host_count),
        *("--addresses", ",".join(map(get_address, range(host_count))), "--output-directory", directory / "prepared"),
    )
    with open_network(host_count + 1, arguments) as start_process:
        launchers = [
            start_process(
                *(index, arguments.swarmpipe, "local", "--prepared-directory", directory / "prepared"),
                *("--machine-index", index, "--output-directory", directory / f"machine-{index}"),
                *("--bundle-directory", directory / "bundles"),
                stdout=subprocess.DEVNULL,
            )
            for index in range(host_count)
        ]
        household = sys.executable, "-m", "benchmarks.home_links.household", "--duration-s", scenario["duration_s"]
        start_process(host_count // 2, *household, "--role", "caller", "--host-index", host_count, "--call-mbps", 0)
        meter = start_process(host_count, *household, "--role", "meter", stdout=subprocess.PIPE)
        result = {"household": json.loads(meter.stdout.read())["before_call"]}
        for launcher in launchers:
            launcher.wait()
    run_command("merge", directory / "bundles", "--output-directory", directory / "merged")
    report = json.loads((directory / "merged/report.json").read_text())
    result |= {"round_trip_s": report["microbatch_latency_s"]["p50"], "loss": report["heldout_loss"][-1]["loss"]}
    print(json.dumps({key: report[key] for key in REPORT_KEYS} | result))


if __name__ == "__main__":
    main()
