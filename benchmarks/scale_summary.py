"""Print the main figures from the report of a run of scenarios/scale/.

python benchmarks/scale_summary.py merged/report.json
"""

import itertools
import json
import statistics
import sys
from pathlib import Path

import numpy as np

SCALAR_KEYS = (
    "saved_step_count",
    "goodput_tokens_per_s",
    "honest_flagged_count",
    "honest_unpaid_fraction",
    "dishonest_credit_fraction",
    "audit_compute_fraction",
    "missing_pair_fraction",
    "worker_pss_mib",
    "microbatch_latency_s",
    "save_s",
    "save_gap_s",
    "join_s",
    "reroute_s",
    "heal_s",
    "never_useful_counts",
    "cpu_starvation",
    "refused_hops",
    "restarted_rounds",
)


def print_minutes(steps):
    """Saved tokens are interpolated between commits, so that a minute's rate does not depend on its step count."""
    seconds, tokens = [step["seconds"] for step in steps], [step["tokens"] for step in steps]
    for start_s in range(0, int(seconds[-1]) - 59, 60):
        rate = (np.interp(start_s + 60, seconds, tokens) - np.interp(start_s, seconds, tokens)) / 60
        counts = next(step for step in steps if step["seconds"] >= start_s + 60)["replica_counts"]
        print(f"{start_s:4d} s: {rate:9,.0f} tokens/s; contributing replicas {min(counts)} to {max(counts)}")


def print_faults(report):
    """Print the longest gap between saves near each fault but churn, and the replicas of stage 9 in each step."""
    steps = report["steps"]
    for event in report["events"]:
        if len(event["names"]) > 1 or event["action"] == "restart":
            pairs = [pair for pair in itertools.pairwise(steps) if pair[1]["seconds"] > event["seconds"]][:3]
            gap_s = max((later["seconds"] - earlier["seconds"] for earlier, later in pairs), default=np.nan)
            print(f"{event['action']} of {len(event['names'])} at {event['seconds']:.0f} s: a gap of {gap_s:.1f} s")
    print("stage 9:", [(round(step["seconds"]), *step["replica_counts"][9:10]) for step in steps])


def print_resources(samples):
    for name in sorted({name for sample in samples for name in sample["lab"]}):
        values = [sample["lab"][name] for sample in samples if "cpu" in sample["lab"].get(name, {})]
        cores = [value["cpu"] for value in values]
        memory = [round(values[index * (len(values) - 1) // 4]["pss_mib"]) for index in range(5)]
        print(f"{name}: {statistics.mean(cores):.2f} cores, at most {max(cores):.2f}; MiB by quarter {memory}")
    print("worker means:", [sample["worker"] for sample in samples[len(samples) // 2 :: max(1, len(samples) // 3)]])


def main():
    report = json.loads(Path(sys.argv[1]).read_text())
    for key in SCALAR_KEYS:
        print(f"{key}: {report[key]}")
    print(f"violations: {len(report['promise_violations'])} {report['promise_violations'][:3]}")
    print(f"crashes: {len(report['crashes'])} {report['crashes'][:3]}")
    print("dropped hops:", sorted(report["dropped_hops"].items(), key=lambda item: -item[1])[:7])
    steps = report["steps"]
    print_minutes(steps)
    print_faults(report)
    gaps = [(round(b["seconds"] - a["seconds"], 1), round(a["seconds"])) for a, b in itertools.pairwise(steps)]
    print("longest gaps (length, start):", sorted(gaps, reverse=True)[:8])
    print("held-out loss:", [(round(point["seconds"]), round(point["loss"], 3)) for point in report["heldout_loss"]])
    for strategy in sorted({cheater["strategy"] for cheater in report["cheaters"]}):
        active = [c for c in report["cheaters"] if c["strategy"] == strategy and c["first_cheat_s"] is not None]
        delays = [c["flagged_s"] - c["first_cheat_s"] for c in active if c["flagged_s"] is not None] or [np.nan]
        flagged_count = sum(c["flagged_s"] is not None for c in active)
        delay_text = f"median {np.median(delays):.1f} s, at most {max(delays):.1f} s"
        print(f"{strategy}: {flagged_count} of {len(active)} flagged, {delay_text}")
    print_resources(report["resources"])


if __name__ == "__main__":
    main()
