"""Runs a swarm of real processes until a condition holds, so that no test depends on the machine's speed."""

import json
import math
import signal
import time
from collections import defaultdict

from swarmpipe.runlog.replica import iterate_entries
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.report.saved_work import open_longest_archive, read_saved_work
from tests.testbed.local_runs import TIMEOUT_S, finish_command, start_command


def format_table(header, values):
    return "\n".join([header, *(f"{key} = {json.dumps(value)}" for key, value in values.items())])


class Swarm:
    """The records of the launcher and of all nodes. A node's record has the extra key `source`, its name."""

    def __init__(self, directory):
        self.directory = directory
        self._records = defaultdict(list)
        self._offsets = defaultdict(int)

    def read_records(self):
        for path in [*self.directory.glob("history.jsonl"), *self.directory.glob("*/*/events.jsonl")]:
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                data = file.read().rpartition(b"\n")[0]
            self._offsets[path] += len(data)
            source = "launcher" if path.parent == self.directory else path.parent.name
            for record in map(json.loads, filter(None, data.splitlines())):
                self._records[record["event"]].append(record | {"source": source})

    def find_records(self, event, after=0.0, before=math.inf, **fields):
        records = [r for r in self._records[event] if after < r["time"] < before and fields.items() <= r.items()]
        return sorted(records, key=lambda record: record["time"])

    def find_time(self, event, after=0.0, **fields):
        """Return the time of the first matching record, or infinity."""
        return min((record["time"] for record in self.find_records(event, after, **fields)), default=math.inf)

    def find_fault_period(self, event_index):
        return tuple(self.find_time(event, event_index=event_index) for event in ("event_started", "event_ended"))

    def list_targets(self, event_index):
        return self.find_records("event_started", event_index=event_index)[0]["names"]

    def get_node_id(self, name):
        return self.find_records("identity", name=name)[-1]["node_id"]

    def has_saved_work(self, after, source="coordinator-0"):
        """Return whether every stage has saved tokens in a step that was committed after this time."""
        return len({record["token_count"] for record in self.find_records("step_saved", after, source=source)}) > 1

    def list_stage_records(self):
        with open_longest_archive(self.directory) as archive:
            return [record for _, records in iterate_entries(archive) for record in records]

    def load_state(self):
        return read_saved_work(self.directory, {}).state


def run_swarm(
    directory,
    replica_counts,
    events,
    is_done,
    *,
    run=None,
    coordinator_count=1,
    rtt_ms=30,
    dataset=None,
    store="directories",
):
    """Return the stopped swarm, once is_done(swarm) held, no promise was violated and no node failed by itself."""
    run = {"model": "tiny", "stage_count": len(replica_counts), "rebalance_after_s": 1e6} | (run or {})
    swarm_table = {"replicas_per_stage": replica_counts, "coordinator_count": coordinator_count, "pin_cores": False}
    swarm_table["store"] = store
    tables = [
        format_table("", {"seed": 1, "duration_s": 2 * TIMEOUT_S} | ({"dataset": str(dataset)} if dataset else {})),
        format_table("[run]", run),
        format_table("[swarm]", swarm_table),
        format_table("[[profiles]]", {"upload_mbps": 8, "rtt_ms": [rtt_ms, rtt_ms]}),
        *(format_table("[[events]]", event) for event in events),
    ]
    path, swarm = directory / "scenario.toml", Swarm(directory / "run")
    path.write_text("\n".join(tables))
    deadline_s = time.monotonic() + TIMEOUT_S
    with start_command("local", "--scenario", path, "--output-directory", swarm.directory) as launcher:
        while launcher.poll() is None and time.monotonic() < deadline_s and not is_done(swarm):
            time.sleep(0.3)
            swarm.read_records()
        launcher.send_signal(signal.SIGINT)
        output = finish_command(launcher, expected_status=130)
    swarm.read_records()
    assert is_done(swarm), output
    assert check_run(swarm.directory) == []
    assert [record for record in swarm.find_records("exited") if record["exit_code"]] == []
    assert swarm.find_records("flagged") == []
    for log_path in (swarm.directory / "logs").iterdir():
        assert "Traceback" not in log_path.read_text(), log_path.read_text()
    return swarm
