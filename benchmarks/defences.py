"""Compare held-out loss with defences on and off, at 5% and 20% cheaters. The runs are concurrent; use 16 cores.

python benchmarks/defences.py
"""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from headline import run_scenario

SCENARIO = """seed = 4
duration_s = 100
[run]
model = "tiny"
stage_count = 4
{settings}
[swarm]
replicas_per_stage = 10
pin_cores = false
[[profiles]]
upload_mbps = 6
"""
DEFENCES_OFF = "audit_rate = 0.0\nscreening = false\nprobe_rate = 0.0"
STRATEGIES = ("noise_activation", "flip_gradient", "random_update", "skip_layers")
CASES = [(0, True), (2, True), (2, False), (8, True), (8, False)]  # cheaters of 40 workers, and whether defended


def run_case(case):
    cheater_count, is_defended = case
    text = SCENARIO.format(settings="" if is_defended else DEFENCES_OFF)
    for index in range(cheater_count):
        strategy, stage_index = STRATEGIES[index % 4], (index + 1 + index // 4) % 4
        text += f'[[cheaters]]\nstrategy = "{strategy}"\ncount = 1\nstage = {stage_index}\nstart_s = {10 + 5 * index}\n'
    with tempfile.TemporaryDirectory() as directory:
        return run_scenario(text, Path(directory, "run"))


def main():
    with ThreadPoolExecutor(len(CASES)) as executor:
        reports = list(executor.map(run_case, CASES))
    token_count = min(report["heldout_loss"][-1]["tokens"] for report in reports)
    for (cheater_count, is_defended), report in zip(CASES, reports, strict=True):
        tokens, losses = zip(*((point["tokens"], point["loss"]) for point in report["heldout_loss"]), strict=True)
        result = {
            "cheater_count": cheater_count,
            "is_defended": is_defended,
            "flagged_count": sum(cheater["flagged_s"] is not None for cheater in report["cheaters"]),
            "final_loss": round(losses[-1], 3),
            f"loss_at_{token_count}_tokens": round(float(np.interp(token_count, tokens, losses)), 3),
            "violation_count": len(report["promise_violations"]),
        }
        keys = ("goodput_tokens_per_s", "dishonest_credit_fraction", "honest_unpaid_fraction", "honest_flagged_count")
        print(json.dumps(result | {key: report[key] for key in keys}))


if __name__ == "__main__":
    main()
