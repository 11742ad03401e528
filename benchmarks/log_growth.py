"""Measures a real coordinator on the log of a five-month run: its restart, memory and longest event loop delay.

python -m benchmarks.log_growth write DIR [--step-count 100000] [--joiner-count 20]
python -m benchmarks.log_growth measure DIR [--finish]

The measured steps have the target's 4,008 workers and 960 tiles a stage. No worker is connected.
"""

import argparse
import asyncio
import contextlib
import gc
import resource
import time
from pathlib import Path

from benchmarks.synthetic_log import SyntheticLog, write_log
from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.process import LOG_FILE_NAME, Coordinator, CoordinatorSettings
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.service import OperatorService
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, RunCreated, RunFinished
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, create_lab_directories
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.sqlite_log import SqliteLog
from swarmpipe.testbed.launch.preparation import find_free_ports

WORKER_COUNT = 4008
TILE_COUNT = 960
FULL_STEP_COUNT = 40  # enough to fill every worker's escrow
TIMER_INTERVAL_S = 0.005


async def write_run(directory, step_count, joiner_count):
    config = create_config({"model": "tiny", "stage_count": 24, "step_interval_s": 150, "heartbeat_timeout_s": 15})
    prepare_stdlib_corpus(directory / "dataset")
    dataset = Dataset.open(str(directory / "dataset"))
    addresses = [[("127.0.0.1", port)] for port in find_free_ports(2)]
    create_lab_directories(directory / "lab", config, str(directory / "dataset"), *addresses)
    creation = RunCreated(LOG_FORMAT_VERSION, config, dataset.count_batches(config), dataset.digest)
    with contextlib.closing(Archive(directory / "lab/coordinator-0" / ARCHIVE_FILE_NAME)) as archive:
        write_log(archive, creation, WORKER_COUNT, joiner_count, step_count, FULL_STEP_COUNT)
        log = SqliteLog(directory / "lab/coordinator-0" / LOG_FILE_NAME)
        for index, data in enumerate(archive.read_entries(0, archive.count_entries())):
            await log.append(index, data)
        await log.close()


async def report_delay(name, coroutine):
    """Print the longest time by which a timer is late while coroutine runs."""
    task, max_delay_s = asyncio.create_task(coroutine), 0.0
    while not task.done():
        due_time = time.perf_counter() + TIMER_INTERVAL_S
        await asyncio.sleep(TIMER_INTERVAL_S)
        max_delay_s = max(max_delay_s, time.perf_counter() - due_time)
    task.result()
    print(f"longest delay during {name}: {max_delay_s:.3f} s", flush=True)


async def append_steps(coordinator, service, joiner_count):
    """A thread makes up the entries, since the supervisors that would prepare them do so over a whole step."""

    def create_proposal(items):
        entry, records = next(items, (None, None))
        return entry and (entry, list(map(encode, records)))

    log = SyntheticLog(coordinator.state, WORKER_COUNT, joiner_count, coordinator.state.step + FULL_STEP_COUNT)
    for _ in range(FULL_STEP_COUNT):
        items = log.iterate_step(is_full=True, tile_count=TILE_COUNT)
        while proposal := await asyncio.to_thread(create_proposal, items):
            await coordinator.log.append(lambda proposal=proposal: proposal)
            await asyncio.sleep(TIMER_INTERVAL_S)
            service.status.create_status()


async def measure_run(directory, joiner_count, finishes=False):
    start_time = time.perf_counter()
    gc.freeze()  # as in `swarmpipe coordinator`
    coordinator = Coordinator(CoordinatorSettings(directory=directory / "lab/coordinator-0", listen_host="127.0.0.1"))
    service, is_serving = OperatorService(coordinator), asyncio.Event()

    async def record_start(_):
        is_serving.set()

    coordinator.on_start.append(record_start)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(coordinator.run())
        await is_serving.wait()
        state = coordinator.state
        print(f"{state.step:,} steps, {len(state.nodes):,} nodes, {len(state.flags):,} flags")
        print(f"restart: {time.perf_counter() - start_time:.1f} s")
        await report_delay("the election", asyncio.sleep(3))
        await report_delay(f"{FULL_STEP_COUNT} steps", append_steps(coordinator, service, joiner_count))
        await report_delay("a search that matches every account", service.status.find_accounts("volunteer"))
        if finishes:
            await report_delay("the end of the run", coordinator.log.append(lambda: (RunFinished(), [])))
        task.cancel()
    print(f"flagged ids in each worker's view: {len(pack_ids(state.recent_flag_steps)):,} bytes")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.2f} GB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["write", "measure"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--step-count", type=int, default=100_000)
    parser.add_argument("--joiner-count", type=int, default=20, help="new nodes in each step")
    parser.add_argument("--finish", action="store_true", help="also end the run, so DIR cannot be measured again")
    arguments = parser.parse_args()
    if arguments.action == "write":
        asyncio.run(write_run(arguments.directory.resolve(), arguments.step_count, arguments.joiner_count))
    else:
        asyncio.run(measure_run(arguments.directory, arguments.joiner_count, arguments.finish))


if __name__ == "__main__":
    main()
