"""Prints the token multiplier: the tokens of an emulated swarm over those that synchronous Muon needs for its loss.

The swarm trains a narrow model with the default rates, and with the formats, delays and faults of `20b`. The reference
has the same model, step size and optimizer, with whole matrices, its own tuned rates, and no delay or quantization.
"""

import argparse
import json
import os
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Any

import numpy as np

from benchmarks.convergence.experiment import Experiment
from benchmarks.convergence.run import run_experiment
from swarmpipe.config.presets import PRESETS

TARGET_KEYS = (
    "query_key_norm",
    "norm_gains",
    "local_steps",
    "contribution_bits",
    "whiten_contributions",
    "published_bits",
    "published_vocabulary_bits",
)
# A step of `20b` lasts 160 s, and each of its 24 stages has 15 / 24 flags an hour. The emulated step lasts 1 s.
STEP_HOURS = 160 / 3600
STAGE_FLAGS_PER_STEP = 15 / 24 * STEP_HOURS
REPLICA_CRASHES_PER_STEP = 0.15 * STEP_HOURS
ROUND_TRIP_STEPS = 0.83
SAVE_STEPS = 0.66
REFERENCE_LENGTH_RATIOS = (0.35, 0.55, 0.8)


def get_model_values(arguments: argparse.Namespace, seed: int) -> dict[str, Any]:
    return {key: PRESETS["20b"][key] for key in TARGET_KEYS} | {
        "model": "tiny",
        "seed": seed,
        "stage_count": arguments.stage_count,
        "width": arguments.width,
        "feed_forward_width": arguments.width * 11 // 4,
        "tile_rows": arguments.width // 4,
    }


def create_swarm_experiment(arguments: argparse.Namespace, seed: int) -> Experiment:
    return Experiment(
        name="swarm",
        run=get_model_values(arguments, seed) | {"microbatch_size": 2} | arguments.swarm_values,
        corpus=arguments.corpus,
        process_count=min(arguments.stage_count, arguments.process_count),
        duration_s=arguments.step_count + 1,
        tokens_per_s=arguments.step_tokens,
        replica_count=arguments.replica_count,
        round_trip_s=ROUND_TRIP_STEPS,
        averaging_delay_s=SAVE_STEPS,
        flags_per_step=STAGE_FLAGS_PER_STEP * arguments.stage_count,
        crashes_per_step=REPLICA_CRASHES_PER_STEP * arguments.replica_count * arguments.stage_count,
    )


def get_reference_rates(step_count: int, width: int) -> dict[str, float]:
    """journal/long-runs.md describes the sweeps behind these rates."""
    learning_rate = 0.0165 * (step_count / 1000) ** -0.25 * (width / 64) ** -0.8
    return {
        "learning_rate": learning_rate,
        "weight_decay": 2.2 / (learning_rate * step_count),
        "embedding_rate_ratio": 40,
        "head_rate_ratio": 3.5,
        "query_key_rate_ratio": 1.2,
        "residual_rate_ratio": 0.55,
        "depth_rate_ratio": 1,
        "momentum": 0.88,
        "gradient_weight": 0.18,
        "warmup_steps": 10,
        "decay_fraction": 0.8,
    }


def create_reference_experiment(arguments: argparse.Namespace, seed: int, length_ratio: float) -> Experiment:
    step_count = round(length_ratio * arguments.step_count)
    rates = get_reference_rates(step_count, arguments.width)
    return Experiment(
        name="reference",
        run=get_model_values(arguments, seed) | rates | {"microbatch_size": 2},
        corpus=arguments.corpus,
        trainer="muon",
        process_count=arguments.process_count,
        duration_s=step_count,
        tokens_per_s=arguments.step_tokens,
        averaging_delay_s=0,
    )


def format_multiplier(result: dict[str, Any], reference_losses: dict[int, float]) -> str:
    """Interpolate the logarithm of the reference's tokens. Outside its range of losses, return a bound."""
    losses, token_counts = zip(*sorted((loss, count) for count, loss in reference_losses.items()), strict=True)
    multiplier = result["token_count"] / np.exp(np.interp(result["loss"], losses, np.log(token_counts)))
    bound = "below " if result["loss"] < losses[0] else "above " if result["loss"] > losses[-1] else ""
    return f"{bound}{multiplier:.2f}"


def print_summary(results: list[dict[str, Any]]) -> None:
    groups = defaultdict(list)
    for result in results:
        if "error" in result:
            sys.exit(f"experiment {result['experiment']['name']} failed with {result['error']}")
        if result["experiment"]["trainer"] != "swarm":
            groups[result["token_count"]].append(result["loss"])
    reference_losses = {token_count: mean(losses) for token_count, losses in sorted(groups.items())}
    for token_count, loss in reference_losses.items():
        print(f"Reference: loss {loss:.3f} after {token_count:,} tokens")
    for result in results:
        if result["experiment"]["trainer"] == "swarm":
            print(
                f"Swarm, seed {result['experiment']['run']['seed']}: loss {result['loss']:.3f} after "
                f"{result['token_count']:,} tokens, token multiplier {format_multiplier(result, reference_losses)}"
            )


def parse_arguments(command_line: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="the output of benchmarks.convergence.corpora")
    parser.add_argument("--corpus", choices=["text", "c", "go", "java", "stdlib"], default="text")
    parser.add_argument("--stage-count", type=int, default=8)
    parser.add_argument("--width", type=int, choices=[64, 128, 256, 512], default=64)
    parser.add_argument("--step-count", type=int, default=1000)
    parser.add_argument("--step-tokens", type=int, default=10_240, help="use 26624 in 24 stages")
    parser.add_argument("--replica-count", type=int, default=8)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--swarm-values", type=json.loads, default={}, help="run keys of the swarm, as a JSON object")
    parser.add_argument("--process-count", type=int, default=4, help="for each experiment")
    parser.add_argument("--output", type=Path, help="a JSON Lines file that receives each experiment and its result")
    return parser.parse_args(command_line)


def main() -> None:
    arguments = parse_arguments()
    experiments = [create_swarm_experiment(arguments, seed) for seed in arguments.seeds]
    dataset = experiments[0].load_dataset(arguments.data_directory)
    config = experiments[0].create_config(dataset)
    if arguments.step_count * arguments.step_tokens > (
        count := dataset.count_batches(config) * config.microbatch_tokens
    ):
        sys.exit(f"the swarm would repeat tokens, since corpus={arguments.corpus} has only {count:,}")
    for ratio in REFERENCE_LENGTH_RATIOS:
        experiments += [create_reference_experiment(arguments, seed, ratio) for seed in arguments.seeds]
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // arguments.process_count)) as executor:
        results = list(executor.map(run_experiment, experiments, [arguments.data_directory] * len(experiments)))
    if arguments.output:
        arguments.output.write_text("".join(json.dumps(result) + "\n" for result in results))
    print_summary(results)


if __name__ == "__main__":
    main()
