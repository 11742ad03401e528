"""Measure a local swarm's goodput against its roofline, with audits, TLS and saving on.

    python benchmarks/swarm_rate.py --model small --stage-count 4
    python benchmarks/swarm_rate.py --model tiny --stage-count 24 --uneven --set activation_bits=8

The roofline is the lesser of the upload limit, at the bits a value that Forward and Backward messages took, and the
best single-process rate of a middle stage. That rate is measured before and after the run, with one process on each of
the workers' cores at once. Each worker has one core if there are enough, and otherwise they share all of theirs.
The coordinator, the referee and the launcher, which a real run has on other machines, use --lab-core-count further
cores. Links are 40 Mbps with a 100 ms round trip; with --uneven, a fifth of the machines has a third of the compute and
10 Mbps.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from stage_rate import create_training_step, measure_seconds
from swarm_usage import UsageMonitor

from swarmpipe.model.hardware import configure_process
from swarmpipe.testbed.history import read_history
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import read_scenario
from swarmpipe.worker.process import USAGE_INTERVAL_S

MAX_LISTED_NODES = 14  # the coordinator, the referee and the first workers
MAX_LISTED_LOSSES = 8
STAGE_RATE_S = 1.0  # of each repetition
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


def measure_core_rates(config, core, barrier):
    """Return a middle stage's tokens a second on core: the median of three repetitions, without recomputation."""
    os.sched_setaffinity(0, [core])
    configure_process(1)
    train_microbatch = create_training_step(config, 1, "bf16", keep_activations=True)
    rates = []
    for _ in range(3):
        barrier.wait()
        rates.append(config.microbatch_tokens / measure_seconds(train_microbatch, STAGE_RATE_S))
    return statistics.median(rates)


def measure_core_rate(config, cores):
    """Return the mean rate of cores while all are busy, since they share caches, memory and often a physical core."""
    with multiprocessing.Manager() as manager, multiprocessing.Pool(len(cores)) as pool:
        barrier = manager.Barrier(len(cores))
        return statistics.fmean(pool.starmap(measure_core_rates, [(config, core, barrier) for core in cores], 1))


def compute_roofline(scenario, core_rate, core_count, sent_bits):
    """Return the upload limit and the compute limit in tokens a second, for the initial placement."""
    config = scenario.create_run_config()
    nodes = create_plan(scenario).nodes.values()
    upload_limits, compute_limits = [], []
    for stage_index in range(config.model.stage_count):
        workers = [worker for worker in nodes if worker.stage_index == stage_index]
        value_bits = sent_bits[0] * (stage_index < config.model.stage_count - 1) + sent_bits[1] * (stage_index > 0)
        token_bits = config.model.width * value_bits
        upload_limits.append(sum(worker.upload_mbps * 1e6 / token_bits for worker in workers))
        compute_limits.append(sum(core_rate / worker.slowdown for worker in workers))
    return min(upload_limits), min(*compute_limits, core_rate * core_count / config.model.stage_count)


def run_swarm(scenario_path, run_directory, worker_cores, worker_count):
    command = [Path(sys.executable).with_name("swarmpipe"), "local", "--scenario", scenario_path]
    monitor = UsageMonitor(run_directory, worker_cores, worker_count)
    with subprocess.Popen([*command, "--output-directory", run_directory], stdout=subprocess.DEVNULL) as launcher:
        monitor.sample_until_exit(launcher)
    return monitor


def summarize_steady_state(run_directory, report, monitor, warmup_s):
    """Cover the steps after warmup_s, by when the windows have opened and probation has ended."""
    end_s = report["duration_s"] - USAGE_INTERVAL_S  # workers have reported their usage up to here
    steps = [step for step in report["steps"] if warmup_s <= step["seconds"] <= end_s]
    first, last = steps[0], steps[-1]
    origin_time = next(record["origin_time"] for record in read_history(run_directory) if "origin_time" in record)
    worker_s, node_s, counters = monitor.measure_usage(origin_time + first["seconds"], origin_time + last["seconds"])
    duration_s, config = last["seconds"] - first["seconds"], report["config"]
    # A late save at either end would distort the slope between two steps.
    goodput = statistics.linear_regression(*([step[key] for step in steps] for key in ("seconds", "tokens"))).slope
    hop_tokens = config["microbatch_size"] * config["sequence_length"]
    saved_hop_count = config["stage_count"] * goodput * duration_s / hop_tokens
    hop_count, value_count = counters["backward_count"], counters["forward_count"] * hop_tokens * config["width"]
    return {
        "sent_bits": [round(8 * counters[key] / value_count, 2) for key in ("Forward", "Backward")],
        "steady_goodput": round(goodput),
        "steady_step_count": len(steps) - 1,
        "saved_hop_fraction": round(saved_hop_count / hop_count, 3),
        "hop_ms": round(1000 * (worker_s["forward"] + worker_s["backward"]) / hop_count, 2),
        "cpu_percent": {kind: round(100 * seconds / worker_s.total(), 1) for kind, seconds in worker_s.most_common()},
        "node_cpu_percent": [round(100 * node_s[name] / duration_s) for name in sorted(node_s)][:MAX_LISTED_NODES],
    }


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", default="small")
    parser.add_argument("--stage-count", type=int, default=4)
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--warmup-s", type=float, help="excluded from steady figures; default: a third of the run")
    parser.add_argument("--lab-core-count", type=int, default=2, help="0 shares the workers' cores")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--uneven", action="store_true")
    parser.add_argument("--set", nargs="*", default=[], metavar="KEY=VALUE", help="run settings")
    parser.add_argument("--output-directory", type=Path, help="keeps the run; default: a temporary directory")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    cores, worker_count = sorted(os.sched_getaffinity(0)), arguments.stage_count * arguments.replica_count
    worker_cores = cores[: min(worker_count, len(cores) - arguments.lab_core_count)]
    if not worker_cores:
        sys.exit(f"lab_core_count={arguments.lab_core_count} leaves none of the {len(cores)} cores for the workers")
    os.sched_setaffinity(0, cores[-arguments.lab_core_count :])
    with tempfile.TemporaryDirectory() as directory:
        path, run_directory = Path(directory, "scenario.toml"), arguments.output_directory or Path(directory, "run")
        write_scenario(path, arguments)
        scenario = read_scenario(path)
        core_rates = [measure_core_rate(scenario.create_run_config(), worker_cores)]
        monitor = run_swarm(path, run_directory, worker_cores, worker_count)
        core_rates.append(measure_core_rate(scenario.create_run_config(), worker_cores))
        report = json.loads((run_directory / "report.json").read_text())
        steady = summarize_steady_state(run_directory, report, monitor, arguments.warmup_s or arguments.duration_s / 3)
    upload_limit, compute_limit = compute_roofline(
        scenario, statistics.fmean(core_rates), len(worker_cores), steady["sent_bits"]
    )
    losses = report["heldout_loss"]
    result = {
        "case": " ".join(sys.argv[1:]),
        "core_rates": list(map(round, core_rates)),
        "upload_limit": round(upload_limit),
        "compute_limit": round(compute_limit),
        "roofline_fraction": round(steady["steady_goodput"] / min(upload_limit, compute_limit), 3),
        **steady,
        "goodput": round(report["goodput_tokens_per_s"]),
        "heldout_loss": round(losses[-1]["loss"], 4),
        "token_count": losses[-1]["tokens"],
        "losses": [
            (point["tokens"], round(point["loss"], 3)) for point in losses[1 :: len(losses) // MAX_LISTED_LOSSES + 1]
        ],
        "step_count": report["saved_step_count"],
        "latency_s": report["microbatch_latency_s"]["p50"],
        "audit_compute_fraction": report["audit_compute_fraction"],
        "missing_pair_fraction": report["missing_pair_fraction"],
        "violation_count": len(report["promise_violations"]) + report["honest_flagged_count"],
    }
    print(json.dumps(result, separators=(",", ":")))


if __name__ == "__main__":
    main()
