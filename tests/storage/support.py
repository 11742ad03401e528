"""Helpers shared by the storage and etcd tests."""

import asyncio
import resource
import shutil
import time
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.etcd_log import EtcdLog
from swarmpipe.testbed.etcd.cluster import EtcdCluster


@contextmanager
def start_cluster(directory, member_count=3, **options):
    with EtcdCluster(directory, member_count, **options) as cluster:
        cluster.start_members()
        cluster.wait_until_ready()
        yield cluster
    for index in range(member_count):  # Each member preallocates 128 MB.
        shutil.rmtree(directory / f"member-{index}")


@asynccontextmanager
async def open_logs(logs):
    async with AsyncExitStack() as stack:
        for log in logs:
            stack.push_async_callback(log.close)
        yield logs


def open_etcd_logs(*endpoint_lists, prefix="/test"):
    return open_logs([EtcdLog(endpoints, prefix) for endpoints in endpoint_lists])


async def retry_until_available(operation, *arguments, timeout_s=60):
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            return await operation(*arguments)
        except UnavailableError:
            if time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(0.05)


@contextmanager
def limit_file_size(byte_count):
    """Make the kernel refuse writes beyond byte_count in any file, as it does on a full disk."""
    original_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, original_limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, original_limits)
