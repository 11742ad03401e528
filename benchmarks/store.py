"""Measures the store of directories: three nodes and a client in one process, on loopback.

python benchmarks/store.py --output-directory DIR --object-count 1000000
"""

import argparse
import asyncio
import os
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.store.base import MAX_OBJECT_BYTES
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.messages import Cursor
from tests.store.cluster import start_cluster

LARGE_OBJECT_COUNT = 64
SMALL_OBJECT_COUNT = 5000


async def measure(name, awaitable, amount=0.0, unit=""):
    start_time = time.monotonic()
    await awaitable
    duration_s = time.monotonic() - start_time
    print(f"{name}: {duration_s:.3f} s" + (f", {amount / duration_s:,.0f} {unit}/s" if amount else ""), flush=True)


def add_deleted_keys(path, count):
    """Write the rows that count puts and deletes leave in the index, without their files."""
    directory = ObjectDirectory(path)
    with directory._index.begin_write() as connection:
        rows = ((f"steps/{index:010}/{'0' * 71}", version) for index in range(count) for version in (1, 2))
        connection.executemany("INSERT INTO changes VALUES (NULL, 1, ?, ?, NULL)", rows)
        (end,) = connection.execute("SELECT MAX(sequence) FROM changes").fetchone()
    for node_id in (1, 2, 3):
        directory.save_cursor(node_id, Cursor(end, 1))
    directory.close()


async def restart_node(cluster, is_empty):
    await (cluster.replace_disk if is_empty else cluster.stop_node)(0)
    await cluster.start_node(0)
    while cluster.nodes[0].member.refusal:
        await asyncio.sleep(0.01)


async def run_benchmark(directory, object_count):
    for index in range(3):
        add_deleted_keys(directory / f"coordinator-{index}/store", object_count)
    async with start_cluster(directory) as (cluster, store):
        latencies_s = []
        for index in range(300):
            start_time = time.monotonic()
            await store.put(f"serial/{index}", bytes(500))
            latencies_s.append(time.monotonic() - start_time)
        print(f"small put: median {1000 * statistics.median(latencies_s):.1f} ms, max {1000 * max(latencies_s):.0f} ms")
        keys = [f"small/{index // 1000}/{index}" for index in range(SMALL_OBJECT_COUNT)]
        await measure(
            "small puts", map_concurrently(lambda key: store.put(key, bytes(500)), keys), len(keys), "objects"
        )
        data, keys = os.urandom(MAX_OBJECT_BYTES), [f"large/{index}" for index in range(LARGE_OBJECT_COUNT)]
        megabytes = len(keys) * len(data) / 1e6
        await measure("large puts", map_concurrently(lambda key: store.put(key, data), keys, 8), megabytes, "MB")
        await measure("large gets", map_concurrently(store.get, keys, 8), megabytes, "MB")
        await measure(f"listing over {object_count:,} deleted keys", store.list_keys("steps/"))
        await asyncio.sleep(3)
        await measure("restart until it votes", restart_node(cluster, is_empty=False))
        await measure("refill of an empty disk", restart_node(cluster, is_empty=True))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--object-count", type=int, default=100_000)
    arguments = parser.parse_args()
    run_event_loop(run_benchmark(arguments.output_directory, arguments.object_count))
