"""Times storing and loading the state of a made-up run of five months, and the longest delay of the event loop.

python -m benchmarks.stored_state DIR [--steps 65024]

Only three new nodes work in each step, but every lease has the size of one for 4,008 workers.
"""

import argparse
import asyncio
import contextlib
import os
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from benchmarks.synthetic_log import write_log
from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import LogReplica, Replay
from swarmpipe.runlog.state_writing import put_state
from swarmpipe.runlog.stored_log import put_entry
from swarmpipe.storage.archive import Archive
from swarmpipe.store.locations import open_store

LEASE_BYTES = 20_000  # 4,008 batch ids


async def measure_call(name, coroutine):
    task, start_time, max_delay_s = asyncio.create_task(coroutine), time.perf_counter(), 0.0
    while not task.done():
        sleep_time = time.perf_counter()
        await asyncio.sleep(0.005)
        max_delay_s = max(max_delay_s, time.perf_counter() - sleep_time)
    print(f"{name}: {time.perf_counter() - start_time:.1f} s, longest delay {max_delay_s:.2f} s", flush=True)
    return task.result()


async def measure_state(directory, step_count):
    config = create_config({"model": "tiny", "stage_count": 2, "step_interval_s": 200.0, "heartbeat_timeout_s": 15.0})
    archive, lease_type = Archive(directory / "leader.sqlite"), entries.BatchesLeased
    padded = SimpleNamespace(**vars(entries))
    padded.BatchesLeased = lambda batch_ids, _: lease_type(batch_ids, os.urandom(LEASE_BYTES))
    with mock.patch("benchmarks.synthetic_log.entries", padded):
        write_log(archive, entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 1 << 30, b""), 4008, 3, step_count, 0)
    async with open_store(directory, writable=True) as store:
        for name in ("the first state", "the second state", "the third state"):
            Replay(archive).save_snapshot()
            data = encode(await measure_call(f"storing {name}", put_state(store, archive)))
            await put_entry(store, 0, position := archive.read_position(), data)
            archive.append_entries(position.entry_count, [data])
        for _ in range(3):
            with contextlib.closing(Archive(directory / "new.sqlite")) as new_archive:
                await measure_call("loading", (replica := LogReplica(new_archive, store)).skip_to_stored_state([]))
                print(f"  {replica.entry_count} entries, {len(replica.state.nodes)} nodes")
            new_archive.path.unlink()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--steps", type=int, default=65_024)
    arguments = parser.parse_args()
    asyncio.run(measure_state(arguments.directory, arguments.steps))


if __name__ == "__main__":
    main()
