"""Train a dense model or a mixture of experts of the same size in a real swarm, with churn and a cheater.

    python benchmarks/expert_swarms.py --size 2.2M --kind dense --duration-s 600 --dataset DIR --output-directory DIR

Links are fast, so compute limits the swarm. Give each run its own cores with `taskset`. journal/experts.md has the
results.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

# By total parameters with a vocabulary of 1,024. A dense block has the proportions of Llama 3. "narrow" has
# half the width. Both mixtures use a fifth of their experts.
SHAPE_KEYS = ("width", "key_value_head_count", "feed_forward_width", "expert_count", "active_expert_count")
SHAPES = {
    "0.7M": {"dense": (128, 1, 448, 0, 0), "experts": (128, 1, 448, 14, 3)},
    "2.2M": {"dense": (256, 2, 896, 0, 0), "experts": (256, 2, 896, 14, 3), "narrow": (128, 1, 2464, 22, 4)},
}
RUN_VALUES = {
    "model": "small",
    "stage_count": 2,
    "query_key_norm": True,
    "head_width": 32,
    "sequence_length": 128,
    "microbatch_size": 4,
    "step_interval_s": 0.4,
}
SCENARIO = """seed = {seed}
duration_s = {duration_s}
{dataset}
[run]
{run}
[swarm]
replicas_per_stage = 4
churn_per_hour = 3
pin_cores = false
[[profiles]]
upload_mbps = 10000
download_mbps = 10000
rtt_ms = [1, 2]
[[cheaters]]
strategy = "skip_layers"
stage = 0
start_s = {cheat_s}
"""


def run_swarm(arguments):
    values = RUN_VALUES | dict(zip(SHAPE_KEYS, SHAPES[arguments.size][arguments.kind], strict=True)) | arguments.config
    path = arguments.output_directory.with_name(f"{arguments.output_directory.name}.toml")
    path.write_text(
        SCENARIO.format(
            seed=arguments.seed,
            duration_s=arguments.duration_s,
            dataset=f"dataset = {json.dumps(str(arguments.dataset.resolve()))}" if arguments.dataset else "",
            run="\n".join(f"{key} = {json.dumps(value)}" for key, value in values.items()),
            cheat_s=arguments.duration_s / 4,
        )
    )
    command = ["local", "--scenario", path, "--output-directory", arguments.output_directory]
    subprocess.run([sys.executable, "-m", "swarmpipe", *command], stdout=subprocess.DEVNULL, check=False)
    report = json.loads((arguments.output_directory / "report.json").read_text())
    total_core_s, losses = sum(report["core_s"].values()), report["heldout_loss"]
    return {
        **{key: getattr(arguments, key) for key in ("size", "kind", "seed", "duration_s")},
        "step_count": report["saved_step_count"],
        "token_count": losses[-1]["tokens"],
        "loss": round(losses[-1]["loss"], 4),
        "flagged": [cheater["flagged_s"] is not None for cheater in report["cheaters"]],
        "honest_flagged_count": report["honest_flagged_count"],
        "violation_count": len(report["promise_violations"]),
        "core_shares": {
            key: round(value / total_core_s, 2)
            for key, value in report["core_s"].items()
            if value >= 0.05 * total_core_s
        },
        "losses": [(round(item["seconds"]), round(item["loss"], 3)) for item in losses],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--size", choices=SHAPES, required=True)
    parser.add_argument("--kind", choices=SHAPES["2.2M"], required=True)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--config", type=json.loads, default={}, help="JSON overrides of run keys")
    parser.add_argument("--dataset", type=Path)
    parser.add_argument("--output-directory", type=Path, required=True)
    print(json.dumps(run_swarm(parser.parse_args())))


if __name__ == "__main__":
    main()
