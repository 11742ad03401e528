"""Run variants of one scenario side by side, and print one line of JSON for each. See docs/benchmarks.md.

    apt-get download rust-src && dpkg -x rust-src_*.deb rust
    find rust ! -type d '(' ! -name '*.rs' -o -path '*/src/test/*' ')' -delete
    swarmpipe data prepare --format files --output-directory scenarios/corpora/rust rust
    CHECKOUT/.venv/bin/python benchmarks/release.py faults:120:0-7 faults:60:8-15 calm:120:16-23 calm:60:24-31

It measures the swarmpipe of the interpreter that runs it. A calm variant has no churn, cheaters or events. A shorter
one omits the later events, and decays its learning rate sooner. `curve` is that of headline.py.
"""

import argparse
import functools
import json
import os
import re
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from headline import SCENARIO_DIRECTORY, override_scenario, run_scenario, sample_curve


def is_table_selected(table_text, has_faults, duration_s):
    values = tomllib.loads(table_text)
    faults = values.get("events", []) + values.get("cheaters", [])
    return all(has_faults and fault.get("at_s", fault.get("start_s", 0)) < duration_s for fault in faults)


def create_scenario_text(path, has_faults, duration_s, seed):
    tables = re.split(r"(?m)^(?=\[)", override_scenario(path.read_text(), [], duration_s, seed))
    text = "".join(table for table in tables if is_table_selected(table, has_faults, duration_s))
    text = text.replace('dataset = "', f'dataset = "{path.resolve().parent}/')
    return text if has_faults else re.sub(r"(?m)^churn_per_hour = .*\n", "", text)


def parse_variant(text):
    if not (match := re.fullmatch(r"(faults|calm):(\d+):(\d+)-(\d+)", text)):
        raise argparse.ArgumentTypeError(f"variant={text!r} must look like faults:120:0-7 or calm:60:8-15")
    return match[1], int(match[2]), range(int(match[3]), int(match[4]) + 1)


def run_variant(arguments, variant):
    kind, duration_s, cores = variant
    os.sched_setaffinity(0, cores)  # This thread's mask, which the swarm inherits.
    text = create_scenario_text(arguments.scenario, kind == "faults", duration_s, arguments.seed)
    with tempfile.TemporaryDirectory() as directory:
        try:
            report = run_scenario(text, Path(directory, "run"))
        except FileNotFoundError:
            return {"run": [kind, duration_s, arguments.seed], "error": "swarmpipe local wrote no report"}
    cheaters = report["cheaters"]
    return {
        "run": [kind, duration_s, arguments.seed],
        "goodput": round(report["goodput_tokens_per_s"]),
        "steps": report["saved_step_count"],
        "gap_s": round(report["max_save_gap_s"], 1),
        "unpaid": round(report.get("honest_unpaid_fraction") or 0, 3),
        "flagged": [sum(cheater["flagged_s"] is not None for cheater in cheaters), len(cheaters)],
        "errors": [len(report["promise_violations"]), report["honest_flagged_count"], len(report["crashes"])],
        "curve": sample_curve(report, arguments.point_count),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="+", type=parse_variant, metavar="KIND:SECONDS:CORES")
    parser.add_argument("--scenario", type=Path, default=SCENARIO_DIRECTORY / "release.toml")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--point-count", type=int, default=16, help="the maximum length of a curve")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(len(arguments.variants)) as executor:
        for result in executor.map(functools.partial(run_variant, arguments), arguments.variants):
            print(json.dumps(result, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
