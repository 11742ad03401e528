"""Audits every update of a swarm with mixed CPUs, faults and cheaters, and prints honest screens' errors."""

from collections import Counter, defaultdict

import numpy as np
from swarm_runs import create_parser, print_table, run_scenario

from swarmpipe.verification.screen_errors import ALARM_THRESHOLDS


def create_scenario(model: str, duration_s: int, seed: int) -> dict:
    fast = {"upload_mbps": 400, "download_mbps": 1000, "rtt_ms": [10, 60]}
    events = [
        {"action": "pause", "target": "workers", "count": 2, "duration_s": 6},
        {"action": "restart", "target": "workers", "count": 3, "duration_s": 2},
        {"action": "throttle", "target": "workers", "count": 2, "upload_mbps": 4, "duration_s": 10},
        {"action": "restart", "target": "leader", "duration_s": 1},
        {"action": "restart", "target": "workers", "count": 3, "duration_s": 2},
    ]
    return {
        "seed": seed,
        "duration_s": duration_s,
        "run": {"model": model, "stage_count": 4, "audit_rate": 1.0, "step_interval_s": 2.0, "rebalance_after_s": 1e6},
        "swarm": {"replicas_per_stage": 6, "pin_cores": False},
        "profiles": [
            fast | {"fraction": fraction, "kernels": kernels}
            for kernels, fraction in {"native": 0.4, "avx512": 0.3, "avx2": 0.3}.items()
        ],
        "cheaters": [
            {"strategy": strategy, "stage": index % 3, "start_s": duration_s * (index + 1) // 5}
            for index, strategy in enumerate(["frame_neighbour", "zero_activation", "flip_gradient", "frame_neighbour"])
        ],
        "events": [event | {"at_s": duration_s * (2 * index + 1) // 10} for index, event in enumerate(events)],
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="tiny")
    parser.add_argument("--duration-s", type=int, default=300)
    arguments = parser.parse_args()
    directory = arguments.output_directory / f"calibration-{arguments.model}-{arguments.seed}"
    run = run_scenario(directory, create_scenario(arguments.model, arguments.duration_s, arguments.seed))
    verdicts = [item for item in run.lab_events["audit_verdict"] if item["subject_id"] not in run.cheater_ids]
    errors = defaultdict(list)
    for verdict in verdicts:
        for kind, error in verdict["errors"].items():
            errors[kind].append(error)
    rows = [
        [kind, len(errors[kind]), *np.percentile(errors[kind], [50, 99.9, 100]).tolist(), threshold]
        for kind, threshold in ALARM_THRESHOLDS.items()
        if errors[kind]
    ]
    print_table(["Error", "Tasks", "Median", "99.9%", "Maximum", "Threshold"], rows)
    print(dict(Counter(f"{verdict['task']} {verdict['outcome']}" for verdict in verdicts)))
    hop_count = sum(v["hop_count"] for v in verdicts if (v["task"], v["outcome"]) == ("UpdateTask", "passed"))
    print(f"audited_hop_count={hop_count}, final_loss={run.report['heldout_loss'][-1]['loss']:.3f}")
    print(run.describe_safety())


if __name__ == "__main__":
    main()
