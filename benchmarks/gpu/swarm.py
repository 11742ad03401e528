"""Run scenarios/cuda.toml, and check that GPUs and CPUs pass each other's audits and that only cheaters are flagged.

python -m benchmarks.gpu.swarm runs/cuda
"""

import argparse
import json
import sys
import tomllib
from collections import Counter
from pathlib import Path

from benchmarks.verification.swarm_runs import read_events, run_scenario


def run_swarm(directory, scenario):
    run = run_scenario(directory, scenario)
    events = read_events(*directory.glob("workers/*/events.jsonl"))
    gpu_ids, report = {item["node_id"] for item in events["gpu_ready"]}, run.report
    worker_ids = {item["node_id"] for item in events["registered"]}

    def get_kind(node_id):
        return "gpu" if node_id in gpu_ids else "cpu" if node_id in worker_ids else "referee"

    audits = Counter(
        f"{get_kind(item['verifier_id'])} audits {get_kind(item['subject_id'])}"
        for item in run.lab_events["audit_verdict"]
        if (item["task"], item["outcome"]) == ("UpdateTask", "passed")
    )
    cheaters = [(get_kind(item["node_id"]), item["flagged_s"]) for item in report["cheaters"]]
    checks = {
        "no honest node is flagged": report["honest_flagged_count"] == 0,
        "no promise is violated": not report["promise_violations"] and not report["crashes"],
        "no GPU fails": not events["gpu_failed"],
        "each kind passes the other's audits": audits["gpu audits cpu"] and audits["cpu audits gpu"],
        "a cheater is on the GPU": "gpu" in dict(cheaters),
        "every cheater is flagged": all(flagged_s is not None for _, flagged_s in cheaters),
    }
    return {
        "gpu_worker_count": len(gpu_ids),
        "saved_step_count": report["saved_step_count"],
        "passed_audits": dict(audits),
        "cheaters_flagged_s": cheaters,
        "failures": [name for name, holds in checks.items() if not holds],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    scenario = tomllib.loads((Path(__file__).parents[2] / "scenarios/cuda.toml").read_text())
    print(json.dumps(result := run_swarm(parser.parse_args().output_directory, scenario)))
    return int(bool(result["failures"]))


if __name__ == "__main__":
    sys.exit(main())
