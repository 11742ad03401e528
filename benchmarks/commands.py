"""Times the operator's commands on a small and a large made-up run: python -m benchmarks.commands."""

import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from benchmarks.synthetic_log import write_log
from swarmpipe.config.defaults import create_config
from swarmpipe.dashboard.status import GetStatus
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory, create_lab_directories
from swarmpipe.storage.archive import Archive
from swarmpipe.transport.endpoint import Endpoint
from tests.cli.deployment import reserve_ports
from tests.dashboard.synthetic_run import SyntheticRun

REPEAT_COUNT = 3
FULL_STEP_COUNT = 120
STEPS_PER_DAY = 432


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


def write_run(directory, stage_count, replica_count, step_count):
    """Full stage records of 100 days would take 60 GB, so only the last steps have the work of all workers."""
    config = create_config({"model": "tiny", "stage_count": stage_count, "step_interval_s": 86400 / STEPS_PER_DAY})
    with closing(Archive(directory / "coordinator-0" / "archive.sqlite")) as archive:
        creation = entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 1 << 30, b"")
        write_log(archive, creation, stage_count * replica_count, 1, step_count, FULL_STEP_COUNT)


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
            write_run(run, stage_count, replica_count, step := max(FULL_STEP_COUNT, day_count * STEPS_PER_DAY))
            print(f"{stage_count * replica_count} workers, {step:,} steps")
            asyncio.run(time_status(Path(name), stage_count, replica_count))
            time_command("ledger", "export", run)
            time_command("ledger", "export", run, "--accounts", "--from-step", step - 60, "--to-step", step - 20)
            time_command("ledger", "explain", run, "--account", "volunteer-25")
            time_command("ledger", "unverified", run)
            if not day_count:
                time_command("ledger", "export", run, "--hops")


if __name__ == "__main__":
    main()
