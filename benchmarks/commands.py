"""Times the operator's commands on a small and a large made-up run: python -m benchmarks.commands."""

import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from swarmpipe.config.run import create_config
from swarmpipe.dashboard.status import GetStatus
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory, create_lab_directories
from swarmpipe.transport.endpoint import Endpoint
from tests.cli.deployment import reserve_ports
from tests.dashboard.synthetic_run import SyntheticRun
from tests.ledger.run_log import RunLog

REPEAT_COUNT = 3
UPDATES_PER_STEP = 4
HOPS_PER_UPDATE = 2


def time_command(*arguments):
    durations_s = []
    for _ in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        subprocess.run([sys.executable, "-m", "swarmpipe", *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)
        durations_s.append(time.perf_counter() - start_time)
    name = " ".join(str(argument) for argument in arguments if not isinstance(argument, Path))
    print(f"  {name:44} median {statistics.median(durations_s):.2f} s, worst {max(durations_s):.2f} s", flush=True)


def write_log(directory, stage_count, replica_count, step_count):
    log = RunLog(
        directory, [f"account-{i % 1500}" for i in range(stage_count * replica_count)], stage_count=stage_count
    )
    for step in range(step_count):
        batch_ids = log.state.batches.select_batches(replica_count * UPDATES_PER_STEP * HOPS_PER_UPDATE)
        log.append_entry(entries.BatchesLeased(batch_ids, b""))
        stage_batches = [iter(batch_ids) for _ in range(stage_count)]
        work = []
        for node in log.state.nodes.values():
            batches = stage_batches[node.stage_index]
            updates = [
                entries.SavedUpdate(sequence, os.urandom(32), 0, [next(batches) for _ in range(HOPS_PER_UPDATE)], False)
                for sequence in range(step * UPDATES_PER_STEP, (step + 1) * UPDATES_PER_STEP)
            ]
            work.append(entries.NodeWork(node.node_id, updates[-1].sequence, updates, 1.0, {}))
        log.save_step(*work)
    log.archive.save_snapshot(log.state.entry_count, encode(log.state))


async def time_status(directory, stage_count, replica_count):
    """The status travels over TLS from an endpoint that has a coordinator's certificate."""
    run = SyntheticRun(directory / "synthetic", stage_count, replica_count)
    with ExitStack() as stack:
        address = ("127.0.0.1", reserve_ports(stack))
        create_lab_directories(
            directory / "lab", create_config({"model": "tiny", "stage_count": 2}), "", [address], address
        )
        endpoint = Endpoint(LabDirectory.open(directory / "lab" / "coordinator-0").credentials)
        endpoint.register(GetStatus, lambda *_: run.get_status(), ["admin"])
        await endpoint.listen(*address)
        await asyncio.to_thread(time_command, "status", directory / "lab")
        await endpoint.close()


def main():
    time_command("--help")
    time_command("plan", "--model", "tiny", "--stage-count", 2)
    time_command("plan", "--model", "20b")
    for stage_count, replica_count, step_count in [(2, 3, 10), (24, 167, 144)]:
        hop_count = stage_count * replica_count * step_count * UPDATES_PER_STEP * HOPS_PER_UPDATE
        print(f"{stage_count * replica_count} workers, {step_count} steps, {hop_count:,} hops")
        with tempfile.TemporaryDirectory() as name:
            run = Path(name) / "stored"
            asyncio.run(time_status(Path(name), stage_count, replica_count))
            write_log(run, stage_count, replica_count, step_count)
            time_command("ledger", "export", run)
            time_command("ledger", "export", run, "--from-step", 5, "--to-step", step_count)
            time_command("ledger", "explain", run, "--account", "account-1")
            time_command("ledger", "export", run, "--hops")


if __name__ == "__main__":
    main()
