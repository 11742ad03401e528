"""Measures the audit backlog, the time to a verdict and a takeover, in a real run on loopback.

python -m benchmarks.referees --referee-counts 1 2 4 --output-directory runs/referees

All workers share one account, so referees do every audit. Each replay then sleeps for a multiple of its CPU time,
so that a referee's capacity does not depend on the cores that it shares with the workers.
"""

import argparse
import functools
import json
import signal
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.runs import locate_run
from swarmpipe.referee.verdicts import TaskReplayer
from swarmpipe.reports.statements import iterate_states
from swarmpipe.runlog.lab_directories import get_referee_name
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records
from tests.cli.deployment import Deployment

SETTINGS = (
    "audit_rate = 0.2\nprobation_audit_rate = 0.2\nscreening = false\nstep_interval_s = 3.0\nmicrobatch_size = 2\n"
)


def slow_replays(slowdown: float) -> None:
    compute = TaskReplayer.compute

    def call_slowly(function: Callable[[], Any]) -> Any:
        start_s = time.thread_time()
        result = function()
        time.sleep((slowdown - 1) * (time.thread_time() - start_s))
        return result

    TaskReplayer.compute = lambda self, function: compute(self, lambda: call_slowly(function))  # type: ignore[assignment,method-assign]


def run_swarm(directory: Path, dataset: Path, referee_count: int, arguments: argparse.Namespace) -> dict[str, Any]:
    directory.mkdir()
    with Deployment(directory, dataset, settings=SETTINGS, referee_count=referee_count) as run:
        run.start_lab("coordinator-0", "relay-0")
        for name in map(get_referee_name, range(referee_count)):
            prepare = functools.partial(slow_replays, arguments.slowdown)
            run.start_command(name, "referee", run.lab / name, prepare=prepare)
        invite = run.create_invite("lab", "--trusted", "--max-nodes=6")
        for index in range(6):
            run.start_worker(f"worker-{index}", invite, "--host-id", f"host-{index}")
        run.wait_for_status(lambda status: status["step"] >= 0)
        time.sleep(arguments.duration_s)
        kill_time = time.time()
        if referee_count > 1:
            run.stop_process("referee", signal.SIGKILL)
            time.sleep(arguments.duration_s / 3)
        run.check_logs()
    return {"referee_count": referee_count} | summarize_run(run.lab, kill_time, arguments.duration_s)


def summarize_run(lab: Path, kill_time: float, duration_s: float) -> dict[str, Any]:
    """Rates and times are those of the half of duration_s before kill_time."""
    events = [record for path in lab.glob(f"*/{EVENTS_FILE_NAME}") for record in iterate_records(path)]
    verdicts = [record for record in events if record["event"] == "audit_verdict" and record["task"] == "UpdateTask"]
    passes = [record for record in verdicts if record["outcome"] == "passed"]
    durations = [record["duration_s"] for record in passes if 0 < kill_time - record["time"] < duration_s / 2]
    interrupted = [r["time"] - kill_time for r in passes if r["time"] - r["duration_s"] < kill_time < r["time"]]
    loss_times = [r["time"] - kill_time for r in events if r["event"] == "heldout_loss" and r["time"] > kill_time]
    backlogs = {}
    with closing(locate_run(str(lab)).open_stored_archive()) as archive:
        for state in iterate_states(archive):
            if state.last_saved:
                backlogs[state.last_saved.unix_time - kill_time] = sum(1 for _ in state.ledger.iterate_open_checks())
    void_count = sum(record["event"] in ("audit_forfeited", "audit_unverified") for record in events)
    return {
        "verdicts_per_s": round(len(durations) / (duration_s / 2), 2),
        "verdict_s": np.percentile(durations, [50, 99]).round(1).tolist(),
        "open_audits": [
            backlogs[max(time_s for time_s in backlogs if time_s < offset_s)]
            for offset_s in (-duration_s / 2, 0, duration_s)
        ],
        "takeover_s": round(max(interrupted, default=0.0), 1),  # until the audits that were open at the kill passed
        "next_loss_s": round(min(loss_times, default=0.0), 1),
        "void_audit_count": void_count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--referee-counts", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--slowdown", type=float, default=14.0)
    parser.add_argument("--duration-s", type=float, default=48.0)
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    prepare_stdlib_corpus(dataset := arguments.output_directory / "dataset")
    for index, referee_count in enumerate(arguments.referee_counts):
        directory = arguments.output_directory / f"run-{index}"
        print(json.dumps(run_swarm(directory, dataset, referee_count, arguments)), flush=True)


if __name__ == "__main__":
    main()
