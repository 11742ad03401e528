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

from msgspec.structs import replace

from swarmpipe.config.defaults import create_config
from swarmpipe.dashboard.status import GetStatus
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory, create_lab_directories
from swarmpipe.runlog.replica import SNAPSHOT_UPDATES, Replay
from swarmpipe.transport.endpoint import Endpoint
from tests.cli.deployment import reserve_ports
from tests.dashboard.synthetic_run import SyntheticRun
from tests.ledger.run_log import RunLog

REPEAT_COUNT = 3
UPDATES_PER_STEP = 4
HOPS_PER_UPDATE = 2
ESCROW_STEP_COUNT = 40
STEPS_PER_DAY = 432
IDENTITIES_PER_WORKER = 10  # the others have left


def time_command(*arguments, output_path=None):
    """output_path is deleted before each repetition."""
    durations_s = []
    for _ in range(REPEAT_COUNT):
        if output_path:
            output_path.unlink(missing_ok=True)
        start_time = time.perf_counter()
        subprocess.run([sys.executable, "-m", "swarmpipe", *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)
        durations_s.append(time.perf_counter() - start_time)
    name = " ".join(str(argument) for argument in arguments if not isinstance(argument, Path))
    print(f"  {name:44} median {statistics.median(durations_s):.2f} s, worst {max(durations_s):.2f} s", flush=True)


def save_steps(log, replica_count, step_count):
    stage_count = log.config.model.stage_count
    nodes = list(log.state.nodes.values())[: stage_count * replica_count]
    for _ in range(step_count):
        batch_ids = log.state.batches.select_batches(replica_count * UPDATES_PER_STEP * HOPS_PER_UPDATE)
        log.append_entry(entries.BatchesLeased(batch_ids, b""))
        stage_batches = [iter(batch_ids) for _ in range(stage_count)]
        work, step = [], log.state.next_step
        for node in nodes:
            batches = stage_batches[node.stage_index]
            updates = [
                entries.SavedUpdate(sequence, os.urandom(32), 0, [next(batches) for _ in range(HOPS_PER_UPDATE)], False)
                for sequence in range(step * UPDATES_PER_STEP, (step + 1) * UPDATES_PER_STEP)
            ]
            work.append(entries.NodeWork(node.node_id, updates[-1].sequence, updates, 1.0, {}))
        log.save_step(*work, hop_price=entries.PRICE_SCALE)


def write_log(directory, stage_count, replica_count, repeated_step_count):
    """Write a full escrow, repeated_step_count steps that only the ledger's index has, and the longest unindexed tail.

    The stage records of 100 days would take 60 GB, and only `--hops` reads them.
    """
    node_count = IDENTITIES_PER_WORKER * stage_count * replica_count
    log = RunLog(directory, [f"account-{i % (node_count // 3)}" for i in range(node_count)], stage_count=stage_count)
    save_steps(log, replica_count, ESCROW_STEP_COUNT)
    replay = Replay(log.archive)
    state, frame = replay.state, replay.index.recent_frames[-1]
    for index in range(repeated_step_count):
        state.last_saved = replace(state.last_saved, step=state.step + 1)
        replay.index.recent_frames.append(replace(frame, entry_index=state.entry_count, step=state.step))
        state.entry_count += 1
        if index % 1000 == 0:
            replay.save_snapshot(b"")
    log.archive.append_entries(log.archive.count_entries(), [encode(state.last_saved)] * repeated_step_count)
    replay.save_snapshot(encode(state))
    log.state = state
    save_steps(log, replica_count, min(10, SNAPSHOT_UPDATES // (stage_count * replica_count * UPDATES_PER_STEP)))
    return state.step


async def time_status(directory, stage_count, replica_count):
    """The status travels over TLS from an endpoint that has a coordinator's certificate."""
    run = SyntheticRun(directory / "synthetic", stage_count, replica_count)
    with ExitStack() as stack:
        address = ("127.0.0.1", reserve_ports(stack))
        create_lab_directories(
            directory / "lab", create_config({"model": "tiny", "stage_count": 2}), "", [address], [address]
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
    for stage_count, replica_count, day_count in [(2, 3, 0), (24, 167, 100)]:
        with tempfile.TemporaryDirectory() as name:
            run = Path(name) / "stored"
            step = write_log(run, stage_count, replica_count, day_count * STEPS_PER_DAY)
            print(f"{stage_count * replica_count} workers, {step:,} steps")
            asyncio.run(time_status(Path(name), stage_count, replica_count))
            time_command("ledger", "export", run)
            time_command("ledger", "export", run, "--accounts", "--from-step", step // 3, "--to-step", step // 2)
            time_command("ledger", "explain", run, "--account", "account-1")
            time_command("ledger", "unverified", run)
            if not day_count:
                time_command("ledger", "export", run, "--hops")


if __name__ == "__main__":
    main()
