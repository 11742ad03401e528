"""What a gateway reports of a lost object, and the cost of its listings."""

import asyncio
import contextlib

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store import gateway
from swarmpipe.store.base import DamagedObjectError, LostObjectError
from swarmpipe.store.locations import open_store
from tests.store.contract import run_async
from tests.store.memory import MemoryStore


@contextlib.asynccontextmanager
async def connect_gateway(network, store, *arguments):
    server, admin = await network.start_node(1, "coordinator"), await network.start_node(21, "admin")
    gateway.serve_gateway(store, server, *arguments)
    yield gateway.GatewayStore(admin, [server.contact])
    await asyncio.gather(server.close(), admin.close())


@run_async
async def test_damaged_absent_and_unavailable_objects_differ(tmp_path, network):
    async with open_store(tmp_path, writable=True) as store, connect_gateway(network, store) as client:
        await store.put("a/1", b"1")
        (tmp_path / "store/objects/a/1").write_bytes(bytes(33))
        with pytest.raises(DamagedObjectError, match="a/1"):
            await client.get("a/1")
        assert await client.get("a/2") is None
        await store.close()
        with pytest.raises(UnavailableError) as error:
            await client.get("a/1")
        assert not isinstance(error.value, LostObjectError)


@run_async
async def test_read_repairs_a_lost_object_from_the_local_copy(tmp_path, network):
    async def read_local_copy(key):
        return copies.get(key)

    copies = {"a/damaged": b"1", "a/absent": b"2"}
    async with open_store(tmp_path, writable=True) as store, connect_gateway(network, store, read_local_copy) as client:
        await store.put("a/damaged", b"1")
        (tmp_path / "store/objects/a/damaged").write_bytes(bytes(33))
        for reader in (client, store):
            assert {key: await reader.get(key) for key in copies} == copies
        assert await client.get("a/other") is None


@run_async
async def test_paged_listing_reads_each_key_once(network, monkeypatch):
    class CountingStore(MemoryStore):
        key_count = 0

        async def list_keys(self, *arguments):
            self.key_count += len(keys := await super().list_keys(*arguments))
            return keys

    monkeypatch.setattr(gateway, "GATEWAY_KEY_COUNT", 10)
    (store := CountingStore()).objects = {f"a/{index:03}": b"" for index in range(205)}
    async with connect_gateway(network, store) as client:
        assert await client.list_keys("") == list(store.objects) and store.key_count == 205
        assert await client.list_keys("", limit=25) == list(store.objects)[:25]
