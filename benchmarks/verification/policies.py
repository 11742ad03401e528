"""Uniform replay, path scores alone and the default combination, at about equal cost, against the same cheaters.

Scores remove nobody, so their delay is the time until a z-score first exceeds THRESHOLD, and their damage is the
dishonest operations until then.
"""

import statistics
from collections import defaultdict, deque

import numpy as np
from swarm_runs import Run, assign_stage, create_parser, print_table, run_scenario

from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.referee.scoring import WINDOW_STEPS

THRESHOLD = 4.0
STAGE_COUNT = 4
STRATEGIES = (
    "noise_activation",
    "skip_layers",
    "flip_gradient",
    "random_update",
    "scaled_activation",
    "cached_output",
    "label_flip",
    "stale_weights",
)
POLICIES = {
    "uniform replay": {"audit_rate": 0.035, "probation_audit_rate": 0.0, "screening": False, "probe_rate": 0.0},
    "scores": {"audit_rate": 0.0, "screening": False, "probe_rate": 0.06},
    "combination": {"probation_audit_rate": 0.0},
}


def create_scenario(settings: dict, seed: int) -> dict:
    return {
        "seed": seed,
        "duration_s": 130,
        "run": {"model": "tiny", "stage_count": STAGE_COUNT, "rebalance_after_s": 1e6, **settings},
        "swarm": {"replicas_per_stage": 10, "pin_cores": False},
        "profiles": [{"upload_mbps": 8}],
        "cheaters": [
            {"strategy": strategy, "stage": assign_stage(strategy, index, STAGE_COUNT), "start_s": 30 + 5 * index}
            for index, strategy in enumerate(STRATEGIES)
        ],
    }


def iterate_mean_scores(run: Run):
    """The published CLASP score: each node's mean training loss, standardized across nodes."""
    window = deque(maxlen=WINDOW_STEPS)
    for event in run.lab_events["path_losses"]:
        window.append(event["samples"])
        losses = defaultdict(list)
        for path, loss, *_ in (sample for samples in window for sample in samples):
            for node_id in unpack_ids(bytes.fromhex(path)):
                losses[node_id].append(loss)
        means = np.array([statistics.fmean(values) for values in losses.values()])
        yield event["time"], dict(zip(losses, (means - means.mean()) / max(means.std(), 1e-9), strict=True))


def iterate_referee_scores(run: Run, field: str):
    for event in run.lab_events["scores"]:
        yield event["time"], {int(node_id): score for node_id, score in event[field].items()}


def evaluate_scores(run: Run, series) -> tuple[dict[str, tuple[float | None, int]], int]:
    """Return (delay, dishonest operations until then) by strategy, and the honest nodes that crossed THRESHOLD."""
    crossings = defaultdict(list)
    for score_time, scores in series:
        for node_id in (node_id for node_id, score in scores.items() if score >= THRESHOLD):
            crossings[node_id].append(score_time)
    results = {}
    for cheater, outcome in zip(run.report["cheaters"], run.list_outcomes(), strict=True):
        detection_time = next((t for t in crossings[outcome.node_id] if t > outcome.first_time), np.inf)
        cheats = run.read_worker_events(cheater["name"])["cheated"]
        delay_s = detection_time - outcome.first_time if np.isfinite(detection_time) else None
        results[outcome.strategy] = delay_s, sum(cheat["time"] < detection_time for cheat in cheats)
    return results, len({node_id for node_id, times in crossings.items() if times} - run.cheater_ids)


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    columns, runs = {}, {}
    for name, settings in POLICIES.items():
        directory = arguments.output_directory / f"policy-{name.split()[0]}-{arguments.seed}"
        runs[name] = run = run_scenario(directory, create_scenario(settings, arguments.seed))
        if name == "scores":
            columns["CLASP mean"] = evaluate_scores(run, iterate_mean_scores(run))
            columns["path scores"] = evaluate_scores(run, iterate_referee_scores(run, "paths"))
        else:
            results = {outcome.strategy: (outcome.delay_s, outcome.saved_count) for outcome in run.list_outcomes()}
            columns[name] = results, run.report["honest_flagged_count"]

    def format_result(delay_s: float | None, damage: int) -> str:
        return f"{'missed' if delay_s is None else f'{delay_s:.1f} s'}, {damage}"

    rows = [
        [strategy, *(format_result(*results[strategy]) for results, _ in columns.values())] for strategy in STRATEGIES
    ]
    print_table(
        ["Delay, damage", *columns], [*rows, ["honest nodes disputed", *(count for _, count in columns.values())]]
    )
    tokens = min(run.report["heldout_loss"][-1]["tokens"] for run in runs.values())
    for name, run in runs.items():
        curve = run.report["heldout_loss"]
        loss = np.interp(tokens, [point["tokens"] for point in curve], [point["loss"] for point in curve])
        print(
            f"{name}: audit_compute_fraction={run.report['audit_compute_fraction']:.3f}, "
            f"loss={loss:.3f} at {tokens} tokens, final_loss={curve[-1]['loss']:.3f}, {run.describe_safety()}"
        )


if __name__ == "__main__":
    main()
