"""Detection delay with and without scores, at the same audit budget, and the scores' false alarms.

The runs are simulated. Every node is audited like one with a full escrow, and without scores, audit_rate is raised to
spend their compute.
"""

import random
import statistics
from collections import defaultdict

import msgspec
from swarm_runs import Run, assign_stage, create_parser, print_table, run_scenario

from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import Scenario

STAGE_COUNT = 4
WARMUP_S = 30
DURATION_S = 130
CHEATS = (("noise_after_prefix", 1.0), ("noise_activation", 0.1), ("copy_update", 1.0), ("noise_after_prefix", 0.2))
SETTINGS = {"microbatch_size": 1, "step_interval_s": 4.0, "probation_audit_rate": 0.0}
POLICIES = {"scores": {}, "no scores": {"probe_rate": 0.0, "audit_rate": 0.03}}


def create_scenario(settings: dict, seed: int) -> dict:
    generator = random.Random(seed)
    cheaters = [
        {
            "strategy": strategy,
            "stage": assign_stage(strategy, index + index // len(CHEATS) + seed, STAGE_COUNT),
            "start_s": round(WARMUP_S + 5 * index + generator.uniform(0, 2), 2),
            "probability": probability,
        }
        for index, (strategy, probability) in enumerate(CHEATS * 2)
    ]
    return {
        "seed": seed,
        "duration_s": DURATION_S,
        "run": {"model": "tiny", "stage_count": STAGE_COUNT, "rebalance_after_s": 1e6, **SETTINGS, **settings},
        "swarm": {"replicas_per_stage": 12},
        "profiles": [{"fraction": 0.7, "upload_mbps": 6}, {"fraction": 0.3, "upload_mbps": 3, "slowdown": 2.0}],
        "cheaters": cheaters,
    }


def describe_budget(run: Run) -> str:
    verdicts = [event for event in run.lab_events["audit_verdict"] if event["task"] == "UpdateTask"]
    saved_count = sum(len(update.batch_ids) for _, _, update, _ in run.saved_updates)
    return f"{sum(event['hop_count'] for event in verdicts) / saved_count:.1%} of the hops replayed"


def describe_false_alarms(run: Run) -> str:
    events = run.lab_events["scores"]
    scored = [int(key) for event in events for key in event["paths"] if int(key) not in run.cheater_ids]
    alarmed = [int(key) for event in events for key in event["alarms"] if int(key) not in run.cheater_ids]
    return f"false alarms: {len(alarmed)} of {len(scored)} scores, {len(set(alarmed))} of {len(set(scored))} nodes"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--no-screens", action="store_true", help="leave all detection to audits")
    arguments = parser.parse_args()
    groups = defaultdict(list)
    for seed in range(arguments.seed, arguments.seed + arguments.run_count):
        for name, settings in POLICIES.items():
            directory = arguments.output_directory / f"{name.replace(' ', '-')}-{seed}"
            scenario = create_scenario(settings | {"screening": not arguments.no_screens}, seed)
            run = run_scenario(directory, scenario, is_simulated=True)
            print(f"{name}, {seed=}: {describe_budget(run)}, {describe_false_alarms(run)}, {run.describe_safety()}")
            nodes, first_ids = create_plan(msgspec.convert(scenario, Scenario)).nodes, {}
            for cheater in sorted(run.report["cheaters"], key=lambda cheater: cheater["node_id"]):
                first_ids.setdefault(cheater["name"], cheater["node_id"])  # a flagged one may return under a new key
            for cheater, outcome in zip(run.report["cheaters"], run.list_outcomes(), strict=True):
                if outcome.operation_count and first_ids[cheater["name"]] == cheater["node_id"]:
                    end_s = run.report["duration_s"] if cheater["flagged_s"] is None else cheater["flagged_s"]
                    trial = outcome.delay_s is not None, end_s - cheater["first_cheat_s"], outcome.operation_count
                    groups[f"{outcome.strategy}, {nodes[cheater['name']].cheat.probability:.0%}", name].append(trial)
    rows = []
    for (strategy, name), trials in sorted(groups.items()):
        flags, delays, counts = zip(*trials, strict=True)
        rows.append([strategy, name, f"{sum(flags)} of {len(flags)}", *map(statistics.fmean, (delays, counts))])
    print_table(["Strategy", "Policy", "Flagged", "Mean seconds", "Mean dishonest operations"], rows)
    print("A cheater that is not flagged counts until the end of its run.")


if __name__ == "__main__":
    main()
