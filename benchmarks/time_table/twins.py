"""Compare the report of a run with that of its calm twin, which may be shorter.

python -m benchmarks.time_table.twins REPORT CALM_REPORT [--start-s S]
"""

import argparse
import itertools
import json
from pathlib import Path

import numpy as np

from benchmarks.time_table.report import print_table

PERIOD_S = 300


def measure_rates(report, start_s, end_s):
    """Return the steps and tokens a second, interpolated between commits."""
    seconds = [step["seconds"] for step in report["steps"]]
    end_s = min(end_s, seconds[-1])
    totals = (np.interp([start_s, end_s], seconds, [s[key] for s in report["steps"]]) for key in ("step", "tokens"))
    return np.array([(last - first) / (end_s - start_s) for first, last in totals])


def find_loss_time(report, loss):
    for earlier, later in itertools.pairwise(report["heldout_loss"]):
        if later["loss"] <= loss:
            return np.interp(loss, [later["loss"], earlier["loss"]], [later["seconds"], earlier["seconds"]])
    return np.nan


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs=2)
    parser.add_argument("--start-s", type=int, default=PERIOD_S, help="when the pipeline is full")
    arguments = parser.parse_args()
    report, calm = (json.loads(path.read_text()) for path in arguments.reports)
    start_s, end_s, calm_end_s = arguments.start_s, *(int(item["steps"][-1]["seconds"]) for item in (report, calm))
    calm_rates = measure_rates(calm, start_s, calm_end_s)
    rows = [["The twin", *map(float, calm_rates), 100, 100]]
    periods = itertools.pairwise([*range(start_s, end_s, PERIOD_S), end_s])
    for period in [(start_s, calm_end_s), (start_s, end_s), *periods]:
        rates = measure_rates(report, *period)
        rows.append([period, *map(float, rates), *map(float, 100 * rates / calm_rates)])
    print_table(["Seconds", "Steps/s", "Tokens/s", "% of the twin's steps", "% of its goodput"], rows)
    losses = np.minimum.accumulate([point["loss"] for point in calm["heldout_loss"]])
    rows = []
    for loss in (losses[len(losses) * quarter // 4 - 1] for quarter in range(1, 5)):
        time_s, calm_time_s = find_loss_time(report, loss), find_loss_time(calm, loss)
        rows.append([f"{loss:.3f}", float(calm_time_s), float(time_s), float(time_s / calm_time_s)])
    print_table(["Held-out loss", "The twin, s", "The run, s", "Ratio"], rows)


if __name__ == "__main__":
    main()
