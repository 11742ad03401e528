"""Measure a local swarm's goodput against its roofline, with audits, TLS and saving on.

    python benchmarks/swarm_rate.py --model small --stage-count 4
    python benchmarks/swarm_rate.py --model tiny --stage-count 24 --uneven --set activation_bits=8

The roofline is the lesser of the upload limit at the run's activation bits and the best single-process rate of a
middle stage on the cores that this process may use. Links are 40 Mbps with a 100 ms round trip; with --uneven, a
fifth of the machines has a third of the compute and 10 Mbps.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from stage_rate import measure_stage

from swarmpipe.model.hardware import configure_process
from swarmpipe.model.stage import select_precision
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import read_scenario

EVEN_PROFILES = "[[profiles]]\nupload_mbps = 40\ndownload_mbps = 1000\nrtt_ms = [100, 100]\n"
UNEVEN_PROFILES = (
    "[[profiles]]\nfraction = 0.8\nupload_mbps = 40\nrtt_ms = [50, 200]\n"
    "[[profiles]]\nfraction = 0.2\nupload_mbps = 10\ndownload_mbps = 50\nrtt_ms = [120, 200]\nslowdown = 3.0\n"
)


def write_scenario(path, arguments):
    settings = "\n".join(setting.replace("=", " = ", 1) for setting in arguments.set)
    path.write_text(
        f'seed = {arguments.seed}\nduration_s = {arguments.duration_s}\n[run]\nmodel = "{arguments.model}"\n'
        f"stage_count = {arguments.stage_count}\n{settings}\n[swarm]\nreplicas_per_stage = {arguments.replica_count}\n"
        + (UNEVEN_PROFILES if arguments.uneven else EVEN_PROFILES)
    )


def compute_roofline(scenario, core_rate):
    """Return the upload limit and the compute limit in tokens a second, for the initial placement."""
    config = scenario.create_run_config()
    nodes = create_plan(scenario).nodes.values()
    upload_limits, compute_limits = [], []
    for stage_index in range(config.stage_count):
        workers = [worker for worker in nodes if worker.stage_index == stage_index]
        direction_count = 1 if stage_index in (0, config.stage_count - 1) else 2
        token_bits = direction_count * config.width * config.activation_bits
        upload_limits.append(sum(worker.upload_mbps * 1e6 / token_bits for worker in workers))
        compute_limits.append(sum(core_rate / worker.slowdown for worker in workers))
    return min(upload_limits), min(*compute_limits, core_rate * len(os.sched_getaffinity(0)) / config.stage_count)


def measure_steady_goodput(steps):
    """Return the goodput of the last two thirds of the steps, after the windows have opened and probation has ended."""
    first, last = steps[len(steps) // 3], steps[-1]
    return (last["tokens"] - first["tokens"]) / (last["seconds"] - first["seconds"])


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", default="small")
    parser.add_argument("--stage-count", type=int, default=4)
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--uneven", action="store_true")
    parser.add_argument("--set", nargs="*", default=[], metavar="KEY=VALUE", help="run settings")
    parser.add_argument("--output-directory", type=Path, help="keeps the run; default: a temporary directory")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    configure_process(1)
    stage_arguments = argparse.Namespace(vocabulary_size=256, kernels=None, device="cpu", thread_count=1, repeats=3)
    core_rate = measure_stage(stage_arguments, arguments.model, "middle", select_precision())["tokens_per_s"]
    with tempfile.TemporaryDirectory() as directory:
        path, run_directory = Path(directory, "scenario.toml"), arguments.output_directory or Path(directory, "run")
        write_scenario(path, arguments)
        command = [Path(sys.executable).with_name("swarmpipe"), "local", "--scenario", path]
        subprocess.run([*command, "--output-directory", run_directory], stdout=subprocess.DEVNULL, check=False)
        report = json.loads((run_directory / "report.json").read_text())
        upload_limit, compute_limit = compute_roofline(read_scenario(path), core_rate)
    steady_goodput = measure_steady_goodput(report["steps"])
    result = {
        "case": " ".join(sys.argv[1:]),
        "goodput": round(report["goodput_tokens_per_s"]),
        "steady_goodput": round(steady_goodput),
        "upload_limit": round(upload_limit),
        "compute_limit": round(compute_limit),
        "roofline_fraction": round(steady_goodput / min(upload_limit, compute_limit), 3),
        "heldout_loss": round(report["heldout_loss"][-1]["loss"], 4),
        "step_count": report["saved_step_count"],
        "latency_s": report["microbatch_latency_s"]["p50"],
        "missing_pair_fraction": report["missing_pair_fraction"],
        "violation_count": len(report["promise_violations"]),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
