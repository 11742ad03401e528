"""Alternate hivemind, swarmpipe and an earlier checkout on scenarios/peer.toml, and print the ratios of each round.

    taskset -c 0-15 python benchmarks/compare.py /tmp/hivemind /tmp/baseline-v1 benchmarks/results/peer.jsonl

The arguments are the directory of hivemind/install.sh, a checkout with its C extensions built in place, and the file
that each run appends one line to. A round takes 19 minutes and requires root. --round-count 0 only prints the ratios.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TUNED, CURRENT, FASTEST, EARLIER = LABELS = ("hivemind, tuned", "swarmpipe", "hivemind, fastest", "baseline-v1")
FASTEST_OPTIONS = "--microbatch-size 4 --in-flight-count 96 --step-size 32 --averaging-period-s 10 --snapshot-count 3"


def run_benchmark(command, environment=None):
    """Return the JSON on the last line of the command's output."""
    process = subprocess.run(command, env=os.environ | (environment or {}), stdout=subprocess.PIPE, check=True)
    return json.loads(process.stdout.splitlines()[-1])


def run_hivemind(arguments, duration_s, options):
    script = DIRECTORY / "hivemind" / "run.sh"
    result = run_benchmark([script, arguments.hivemind_directory, "--duration-s", str(duration_s), *options.split()])
    curve = [[seconds, round(tokens / 1000), loss] for seconds, tokens, loss in result["seconds_tokens_loss"]]
    return {"goodput": result["tokens_per_s"], "rpc_errors": result["rpc_error_count"], "curve": curve}


def run_swarmpipe(arguments, checkout, round_index, *options):
    command = [sys.executable, DIRECTORY / "headline.py", "--duration-s", str(arguments.swarmpipe_s)]
    return run_benchmark([*command, "--seed", str(1 + round_index), *options], {"PYTHONPATH": str(checkout / "src")})


def run_system(arguments, label, round_index):
    if label == TUNED:
        return run_hivemind(arguments, arguments.tuned_s, f"--snapshot-count 10 --seed {round_index}")
    if label == FASTEST:
        return run_hivemind(arguments, arguments.fastest_s, f"{FASTEST_OPTIONS} --seed {round_index}")
    if label == CURRENT:
        return run_swarmpipe(arguments, DIRECTORY.parent, round_index, "--check-export")
    return run_swarmpipe(arguments, arguments.earlier_checkout, round_index)


def find_time_to_loss(curve, target_loss):
    """Return the time of the first evaluation at or below target_loss, which is never early, or None."""
    return next((seconds for seconds, _, loss in curve if loss <= target_loss), None)


def interpolate_loss(curve, kilotokens):
    for (_, start, start_loss), (_, stop, stop_loss) in itertools.pairwise(curve):
        if start <= kilotokens <= stop:
            return round(start_loss + (stop_loss - start_loss) * (kilotokens - start) / (stop - start), 3)
    return None


def compute_speedup(slow_curve, curve):
    """Return how many times sooner curve reaches the final loss of slow_curve, or 0 if it never does."""
    seconds = find_time_to_loss(curve, slow_curve[-1][2])
    return slow_curve[-1][0] / seconds if seconds else 0.0


def print_summary(runs, kilotokens):
    rounds = list(zip(*([run for run in runs if run["label"] == label] for label in LABELS), strict=False))
    for runs_of_round in rounds:
        target_loss = runs_of_round[0]["curve"][-1][2]
        for run in runs_of_round:
            curve = run["curve"]
            print(
                f"{run['label']:18} tokens_per_s={run['goodput']} time_to_{target_loss}="
                f"{find_time_to_loss(curve, target_loss)} loss_at_{kilotokens}k={interpolate_loss(curve, kilotokens)} "
                f"final_loss={curve[-1][2]}"
            )
    ratios = {
        "time to hivemind's loss": [compute_speedup(tuned["curve"], ours["curve"]) for tuned, ours, _, _ in rounds],
        "goodput over hivemind's fastest": [ours["goodput"] / fastest["goodput"] for _, ours, fastest, _ in rounds],
        "time to the earlier loss": [
            compute_speedup(earlier["curve"], ours["curve"]) for _, ours, _, earlier in rounds
        ],
        "goodput over the earlier": [ours["goodput"] / earlier["goodput"] for _, ours, _, earlier in rounds],
    }
    for name, values in ratios.items():
        print(f"{name}: median {statistics.median(values):.2f}x of", *(f"{value:.2f}" for value in values))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("hivemind_directory", "earlier_checkout", "output_path"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--tuned-s", type=float, default=600)
    parser.add_argument("--fastest-s", type=float, default=45)
    parser.add_argument("--swarmpipe-s", type=float, default=150)
    parser.add_argument("--kilotokens", type=int, default=2800, help="where the losses are compared")
    arguments = parser.parse_args()
    for round_index, label in itertools.product(range(arguments.round_count), LABELS):
        result = {"label": label, **run_system(arguments, label, round_index)}
        with arguments.output_path.open("a") as file:
            print(json.dumps(result, separators=(",", ":")), file=file)
    print_summary(list(map(json.loads, arguments.output_path.read_text().splitlines())), arguments.kilotokens)


if __name__ == "__main__":
    main()
