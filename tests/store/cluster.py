"""Store nodes with real endpoints and directories in one event loop."""

import asyncio
import contextlib
import shutil

from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.locations import connect_store
from swarmpipe.store.node import StoreNode
from tests.transport.network import Network, wait_until


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.network = Network(directory)
        self.contacts = []
        self.nodes = {}
        self._processes = {}

    def get_path(self, index):
        return self.directory / f"coordinator-{index}/store"

    def read_copy(self, index, key):
        with contextlib.closing(ObjectDirectory(self.get_path(index), read_only=True)) as directory:
            return directory.read_object(key, 1 << 30).data

    async def start_node(self, index, endpoint=None):
        endpoint = endpoint or await self.network.start_node(1 + index, "coordinator", port=self.contacts[index].port)
        peers = [contact for contact in self.contacts if contact != endpoint.contact]
        self.nodes[index] = node = StoreNode(self.get_path(index), endpoint, peers)
        self._processes[index] = endpoint, asyncio.create_task(node.run())

    async def stop_node(self, index):
        endpoint, task = self._processes.pop(index)
        assert task.cancel(), task.exception()
        await asyncio.wait([task])
        await endpoint.close()
        await self.nodes.pop(index).member.close()

    async def replace_disk(self, index, image=None):
        await self.stop_node(index)
        shutil.rmtree(self.get_path(index))
        if image:
            shutil.copytree(image, self.get_path(index))

    async def wait_for_votes(self):
        await wait_until(lambda: not any(node.member.refusal for node in self.nodes.values()))


@contextlib.asynccontextmanager
async def start_cluster(directory, count=3):
    """Yield the cluster, and a client that has no directory."""
    cluster = Cluster(directory)
    endpoints = [await cluster.network.start_node(1 + index, "coordinator") for index in range(count)]
    cluster.contacts = [endpoint.contact for endpoint in endpoints]
    client = await cluster.network.start_node(20, "coordinator")
    try:
        for index, endpoint in enumerate(endpoints):
            await cluster.start_node(index, endpoint)
        await cluster.wait_for_votes()
        yield cluster, connect_store("", client, cluster.contacts)
    finally:
        for index in list(cluster.nodes):
            await cluster.stop_node(index)
        await client.close()
