"""Simulates a busy swarm whose cheaters return under new keys, and prints the costs of its checks by cause.

journal/audit-costs.md has the results. Run it as `python -m benchmarks.verification.causes`.
Set TMPDIR to a RAM disk, PYTHONHASHSEED=0 and OMP_NUM_THREADS=1.
"""

import argparse
import functools
import itertools
import json
import re
from collections import Counter
from pathlib import Path
from unittest import mock

import msgspec

from benchmarks.verification.simulated_runs import simulate_scenario
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.scenario import Scenario

PERIOD_COUNT = 4
REPORT_KEYS = ("saved_step_count", "goodput_tokens_per_s", "honest_unpaid_fraction", "refused_hops")


def create_scenario(arguments: argparse.Namespace, dataset: Path) -> Scenario:
    cheater_count = round(arguments.cheater_share * arguments.stage_count * arguments.replica_count)
    strategies = itertools.cycle(arguments.strategies)
    cheaters = [
        {"strategy": next(strategies), "start_s": arguments.duration_s * (0.1 + 0.7 * index / cheater_count)}
        for index in range(cheater_count)
    ]
    model = {"model": "tiny", "width": 32, "feed_forward_width": 32, "head_width": 16, "microbatch_size": 1}
    run = {"step_interval_s": 5.0, "heartbeat_timeout_s": 15.0, "critical_batch_tokens": 10**8}
    values = {
        "seed": arguments.seed,
        "duration_s": arguments.duration_s,
        "dataset": str(dataset),
        "run": model | run | {"stage_count": arguments.stage_count},
        "emulation": {"model": "tiny", "vocabulary_size": 256, "hop_s": arguments.hop_s},
        "swarm": {"replicas_per_stage": arguments.replica_count},
        "cheaters": cheaters,
    }
    return msgspec.convert(values, Scenario)


def summarize_events(directory: Path) -> dict[str, object]:
    """Return each kind's share of the compute in each period, and the attempts of checks by result."""
    records = [record for path in directory.rglob(EVENTS_FILE_NAME) for record in iterate_records(path)]
    records.sort(key=lambda record: record["time"])
    start_time, duration_s = records[0]["time"], records[-1]["time"] - records[0]["time"] + 1e-6
    periods, latest, attempts = [Counter() for _ in range(PERIOD_COUNT)], {}, Counter()
    for record in records:
        if record["event"] == "usage":
            seconds, node_id = Counter(record["compute_s"]), record["node_id"]
            index = int(PERIOD_COUNT * (record["time"] - start_time) / duration_s)
            periods[index].update(seconds - latest.get(node_id, Counter()))
            latest[node_id] = seconds
        elif record["event"] == "audit_verdict":
            reason = re.sub(r"\b[0-9a-f.]*[0-9][0-9a-f.]*\b", "N", record["reason"])[:60]
            verifier = "peer" if record["verifier_id"] >= FIRST_WORKER_ID else "referee"
            attempts[f"{record['task']} {verifier} {record['outcome']} {reason}".strip()] += 1
    shares = [{kind: round(value / period.total(), 4) for kind, value in period.items()} for period in periods]
    return {"compute_shares": shares, "attempts": dict(sorted(attempts.items()))}


def main() -> None:
    def count_pauses(audits: AuditScheduler) -> None:
        tick(audits)
        tick_counts["all"] += len(audits._members)
        for node_id in audits.excluded_ids & audits._members.keys():
            states = (check.state for check in audits._table.list_checks(node_id) if check.pauses_subject)
            pauses[node_id, next(states, "backlog")] += 1

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=500.0)
    parser.add_argument("--stage-count", type=int, default=3)
    parser.add_argument("--replica-count", type=int, default=20)
    parser.add_argument("--hop-s", type=float, default=0.5)
    parser.add_argument("--cheater-share", type=float, default=0.05)
    parser.add_argument("--strategies", nargs="+", default=["returning_cheater", "noise_activation", "flip_gradient"])
    arguments = parser.parse_args()
    tick, tick_counts, pauses = AuditScheduler.tick, Counter(), Counter()
    with (
        mock.patch.object(AuditScheduler, "tick", count_pauses),
        mock.patch.object(RunState, "get_suspension_end", return_value=-1),  # as if each new key had a new account
        simulate_scenario(functools.partial(create_scenario, arguments), 0.2) as directory,
    ):
        report, summary = report_run(directory), summarize_events(directory)
    cheater_ids, honest_pauses = {item["node_id"] for item in report["cheaters"]}, Counter()
    for (node_id, cause), count in pauses.items():
        honest_pauses[cause] += 0 if node_id in cheater_ids else count / tick_counts["all"]
    summary["flag_count"] = sum(item["flagged_s"] is not None for item in report["cheaters"])
    summary["honest_paused_shares"] = honest_pauses
    summary |= {key: report[key] for key in (*REPORT_KEYS, "falsified_saved_hop_count", "promise_violations")}
    print(json.dumps(vars(arguments) | summary))


if __name__ == "__main__":
    main()
