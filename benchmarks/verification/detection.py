"""Detection delay of nodes that turn dishonest after probation, on a local swarm of 52 workers."""

import random
import statistics
from collections import defaultdict

from swarm_runs import assign_stage, create_parser, print_table, run_scenario

STAGE_COUNT = 4
GROSS = ("zero_activation", "noise_activation", "cached_output", "skip_layers", "flip_gradient", "random_update")
SUBTLE = ("scaled_activation", "stale_weights", "copy_update", "false_loss", "collude_adjacent", "corrupt_token")
PROBATION_S = 30


def create_scenario(kind: str, seed: int) -> dict:
    """Gross cheaters start one at a time, at a random phase of the step. Subtle ones overlap."""
    generator, spacing_s = random.Random(seed), {"gross": 7.0, "intermittent": 4.0, "subtle": 3.0}[kind]
    strategies = (SUBTLE if kind == "subtle" else GROSS[:5] if kind == "intermittent" else GROSS) * 4
    cheaters = [
        {
            "strategy": strategy,
            "count": 2 if strategy == "collude_adjacent" else 1,
            "stage": assign_stage(strategy, index + index // 6 + seed, STAGE_COUNT),
            "start_s": round(PROBATION_S + spacing_s * index + generator.uniform(0, 2), 2),
            "probability": 0.2 if kind == "intermittent" else 1.0,
        }
        for index, strategy in enumerate(strategies)
    ]
    return {
        "seed": seed,
        "duration_s": round(cheaters[-1]["start_s"]) + {"gross": 10, "intermittent": 50, "subtle": 120}[kind],
        "run": {"model": "tiny", "stage_count": STAGE_COUNT, "rebalance_after_s": 1e6},
        "swarm": {"replicas_per_stage": 13, "pin_cores": False},
        "profiles": [{"upload_mbps": 6}],
        "cheaters": cheaters,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--kind", choices=["gross", "intermittent", "subtle"], required=True)
    parser.add_argument("--run-count", type=int, default=1)
    arguments = parser.parse_args()
    groups = defaultdict(list)
    for seed in range(arguments.seed, arguments.seed + arguments.run_count):
        directory = arguments.output_directory / f"{arguments.kind}-{seed}"
        run = run_scenario(directory, create_scenario(arguments.kind, seed))
        print(run.describe_safety())
        for outcome in run.list_outcomes():
            groups[outcome.strategy].append(outcome)
    groups["all"] = [outcome for outcomes in groups.values() for outcome in outcomes]
    rows = []
    for strategy, outcomes in groups.items():
        flagged = [outcome for outcome in outcomes if outcome.delay_s is not None]
        rows.append(
            [
                strategy,
                len(outcomes),
                len(flagged),
                *(
                    f"{statistics.median(values):.3g} / {max(values):.3g}" if values else "-"
                    for field in ("delay_s", "delay_steps", "operation_count", "update_count")
                    for values in [[getattr(outcome, field) for outcome in flagged]]
                ),
                sum(not outcome.saved_count for outcome in flagged),
                sum(outcome.operation_count <= 60 for outcome in flagged),
                sum(outcome.update_count <= 150 for outcome in flagged),
            ]
        )
    header = ["Strategy", "Trials", "Flagged", "Seconds", "Saved steps", "Operations", "Updates"]
    print_table([*header, "Nothing saved", "Within 60 operations", "Within 150 updates"], rows)
    print("Delays are median / maximum.")


if __name__ == "__main__":
    main()
