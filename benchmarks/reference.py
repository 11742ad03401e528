"""Run the reference scenario beside its calm twin, each on half of the cores, and print three lines of JSON.

    python benchmarks/reference.py --seed 2

The calm twin is the same scenario without churn, cheaters and events. The first two lines summarize the runs, in the
format of headline.py. The third compares them, with losses interpolated linearly between evaluated steps.
"""

import csv
import itertools
import json
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from headline import SCENARIO_DIRECTORY, SWARMPIPE, create_parser, override_scenario, run_scenario, summarize_report

TARGET_TIME_FRACTION = 0.8  # 480 s of 600 s


def remove_disturbances(text):
    text = re.sub(r"^churn_per_hour = .*\n", "", text, flags=re.MULTILINE)
    return re.sub(r"^\[\[(cheaters|events)\]\]\n(\w.*\n)*", "", text, flags=re.MULTILINE)


def run_on_cores(text, run_directory, cores):
    os.sched_setaffinity(0, cores)  # applies to the calling thread and its child processes
    return run_scenario(text, run_directory)


def measure_final_credit_fraction(run_directory):
    """Return final credit over final and pending credit, at the end of the run."""
    output = subprocess.check_output([SWARMPIPE, "ledger", "export", run_directory], text=True)
    rows = list(csv.DictReader(output.splitlines()))
    final, pending = (sum(int(row[column]) for row in rows) for column in ("final", "pending"))
    return final / max(final + pending, 1)


def summarize_credit(report, run_directory):
    return {
        "dishonest": report["dishonest_credit_fraction"],
        "unpaid": report["honest_unpaid_fraction"],
        "final": round(measure_final_credit_fraction(run_directory), 3),
        "max_gap_s": report["max_save_gap_s"],
        "detection_s": [
            [cheater["strategy"], cheater["dishonest_operation_count"], get_detection_delay(cheater)]
            for cheater in report["cheaters"]
        ],
    }


def get_detection_delay(cheater):
    if cheater["flagged_s"] is None or cheater["first_cheat_s"] is None:
        return None
    return round(cheater["flagged_s"] - cheater["first_cheat_s"], 1)


def interpolate_loss(report, key, value):
    points = report["heldout_loss"]
    return float(np.interp(value, [point[key] for point in points], [point["loss"] for point in points]))


def interpolate_time_to_loss(report, target_loss):
    for earlier, later in itertools.pairwise(report["heldout_loss"]):
        if later["loss"] <= target_loss < earlier["loss"]:
            losses, times = (later["loss"], earlier["loss"]), (later["seconds"], earlier["seconds"])
            return round(float(np.interp(target_loss, losses, times)), 1)
    return None


def compare_reports(reference, calm):
    target_s = TARGET_TIME_FRACTION * calm["duration_s"]
    target_loss = interpolate_loss(calm, "seconds", target_s)
    token_count = min(report["heldout_loss"][-1]["tokens"] for report in (reference, calm))
    return {
        "target_s": round(target_s),
        "calm_loss": round(target_loss, 4),
        "reference_s": interpolate_time_to_loss(reference, target_loss),
        "equal_tokens": {
            count: [round(interpolate_loss(report, "tokens", count), 4) for report in (reference, calm)]
            for count in (token_count // 2, token_count)
        },
    }


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--scenario", type=Path, default=SCENARIO_DIRECTORY / "reference.toml")
    arguments = parser.parse_args()
    text = override_scenario(arguments.scenario.read_text(), arguments.set, arguments.duration_s, arguments.seed)
    cores = sorted(os.sched_getaffinity(0))
    halves = cores[: (len(cores) + 1) // 2], cores[len(cores) // 2 :]
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(2) as executor:
        run_directories = [(arguments.output_directory or Path(directory)) / name for name in ("reference", "calm")]
        reports = list(executor.map(run_on_cores, (text, remove_disturbances(text)), run_directories, halves))
        for report, run_directory in zip(reports, run_directories, strict=True):
            result = summarize_credit(report, run_directory) | summarize_report(report, arguments.point_count)
            print(json.dumps(result, separators=(",", ":")), flush=True)
    print(json.dumps(compare_reports(*reports), separators=(",", ":")))


if __name__ == "__main__":
    main()
