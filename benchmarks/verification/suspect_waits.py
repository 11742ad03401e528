"""Simulates 24 stages with or without gross forgers, and prints the final held-out loss as a line of JSON.

journal/suspect-waits.md has the results. The variants are release 0.5.0 and its patches in benchmarks/alternatives.
Run it as `python -m benchmarks.verification.suspect_waits`.
Set TMPDIR to a RAM disk, PYTHONHASHSEED=0 and OMP_NUM_THREADS=1.
"""

import argparse
import asyncio
import functools
import json
import random
from pathlib import Path
from unittest import mock

import msgspec

from benchmarks.verification.simulated_runs import simulate_scenario
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.worker.replica import Replica

STAGE_COUNT = 24
STRATEGIES = ("noise_activation", "flip_gradient", "zero_activation", "noise_activation", "flip_gradient")
REPORT_KEYS = ("saved_step_count", "goodput_tokens_per_s", "falsified_saved_hop_count", "honest_unpaid_fraction")


class IgnoreFetches(Dishonest, Replica):
    async def handle_fetch(self, connection, request):
        if self.plan.is_active():
            await asyncio.Event().wait()
        return await super().handle_fetch(connection, request)


def create_scenario(seed: int, duration_s: float, probability: float, dataset: Path) -> Scenario:
    """The forgers are 5% of the workers, and start one after another. At probability=0 they are honest."""
    stage_indices = random.Random(seed).sample(range(1, STAGE_COUNT - 1), len(STRATEGIES))
    cheaters = [
        {
            "strategy": strategy,
            "stage": stage,
            "start_s": duration_s * (0.25 + 0.13 * index),
            "probability": probability,
        }
        for index, (strategy, stage) in enumerate(zip(STRATEGIES, stage_indices, strict=True))
    ]
    model = {"model": "tiny", "width": 32, "feed_forward_width": 32, "head_width": 16, "sequence_length": 64}
    run = {"stage_count": STAGE_COUNT, "microbatch_size": 1, "max_window_size": 16, "probation_audit_rate": 0.1}
    values = {
        "seed": seed,
        "duration_s": duration_s,
        "dataset": str(dataset),
        "run": model | run | {"step_interval_s": 2.0, "heartbeat_timeout_s": 30.0, "rebalance_after_s": 1e6},
        "emulation": {"model": "tiny", "vocabulary_size": 256, "hop_s": 0.1},
        "swarm": {"replicas_per_stage": [4 + (index in stage_indices) for index in range(STAGE_COUNT)]},
        "profiles": [{"rtt_ms": [10, 30]}],
        "cheaters": cheaters,
    }
    return msgspec.convert(values, Scenario)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=300.0)
    parser.add_argument("--probability", type=float, default=1.0, help="0 is the control")
    parser.add_argument("--silent", action="store_true", help="the forgers serve no evidence, so they get no flag")
    arguments = parser.parse_args()
    for strategy in set(STRATEGIES) if arguments.silent else ():
        COMPONENTS[strategy] = (*COMPONENTS[strategy], IgnoreFetches)
    values = arguments.seed, arguments.duration_s, arguments.probability
    with (
        simulate_scenario(functools.partial(create_scenario, *values), 0.1) as directory,
        mock.patch("swarmpipe.model.evaluation_size.MAX_EVALUATED_SEQUENCES", 1024),
    ):
        report = report_run(directory)
    result = {key: report[key] for key in (*REPORT_KEYS, "refused_hops", "promise_violations")}
    flag_delays = [item["flagged_s"] and item["flagged_s"] - item["first_cheat_s"] for item in report["cheaters"]]
    print(json.dumps(vars(arguments) | result | {"flag_delays_s": flag_delays, **report["heldout_loss"][-1]}))


if __name__ == "__main__":
    main()
