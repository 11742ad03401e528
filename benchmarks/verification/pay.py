"""Pay per CPU second of every strategy, relative to the honest nodes of its stage. Cheaters start at step 0."""

import statistics
from collections import defaultdict

from swarm_runs import Run, assign_stage, create_parser, print_table, run_scenario

from swarmpipe.testbed.cheaters.names import STRATEGIES

STAGE_COUNT = 4


def create_scenario(seed: int) -> dict:
    cheaters = [
        {
            "strategy": strategy,
            "count": 2 if strategy == "collude_adjacent" else 1,
            "stage": assign_stage(strategy, index, STAGE_COUNT),
        }
        for index, strategy in enumerate(STRATEGIES)
    ]
    return {
        "seed": seed,
        "duration_s": 180,
        "run": {"model": "tiny", "stage_count": STAGE_COUNT, "rebalance_after_s": 1e6},
        "swarm": {"replicas_per_stage": [14, 15, 15, 12], "pin_cores": False},
        "profiles": [{"upload_mbps": 8}],
        "cheaters": cheaters,
        "events": [{"at_s": 60, "action": "join", "count": 4}],  # they download snapshots
    }


def measure_pay(run: Run, node_id: int) -> float:
    """Return final and pending credit per CPU second."""
    usages = run.read_worker_events(run.state.nodes[node_id].account)["usage"]
    credit = run.state.ledger.get_credit(node_id)
    return (credit.final + credit.pending) / max(sum(usages[-1]["compute_s"].values()), 1e-3)


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    run = run_scenario(arguments.output_directory / f"pay-{arguments.seed}", create_scenario(arguments.seed))
    initial_ids = sorted(run.state.nodes)[:-4]
    honest_pay = defaultdict(list)
    for node_id in set(initial_ids) - run.cheater_ids:
        honest_pay[run.state.nodes[node_id].stage_index].append(measure_pay(run, node_id))
    rows = [
        [
            outcome.strategy,
            outcome.operation_count,
            "no" if outcome.delay_s is None else f"after {outcome.delay_s:.1f} s",
            measure_pay(run, outcome.node_id)
            / statistics.median(honest_pay[run.state.nodes[outcome.node_id].stage_index]),
        ]
        for outcome in sorted(run.list_outcomes(), key=lambda outcome: STRATEGIES.index(outcome.strategy))
    ]
    print_table(["Strategy", "Dishonest operations", "Flagged", "Relative pay"], rows)
    ratios = [pay / statistics.median(values) for values in honest_pay.values() for pay in values]
    print(f"Honest nodes range from {min(ratios):.2f} to {max(ratios):.2f}. {run.describe_safety()}")


if __name__ == "__main__":
    main()
