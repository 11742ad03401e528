"""The store of directories, on real sockets and files."""

import asyncio
import shutil

import pytest

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.store import node
from swarmpipe.store.gateway import GatewayStore, serve_gateway
from swarmpipe.store.locations import count_complete_directories, open_store
from tests.store.cluster import start_cluster
from tests.store.contract import check_contract, check_paged_listing, run_async
from tests.store.memory import MemoryStore
from tests.transport.network import wait_until

LARGE = bytes(range(256)) * 1000


@pytest.fixture(autouse=True)
def poll_often(monkeypatch):
    monkeypatch.setattr(node, "POLL_INTERVAL_S", 0.05)


@pytest.mark.parametrize("count", [1, 3, 5])
@run_async
async def test_contract(tmp_path, count):
    async with start_cluster(tmp_path, count) as (_, store):
        await check_contract(store)


@run_async
async def test_contract_of_the_other_forms(tmp_path, network):
    await check_contract(MemoryStore())
    async with open_store(tmp_path / "backup", writable=True) as store:
        await check_contract(store)
    gateway, admin = await network.start_node(1, "coordinator"), await network.start_node(21, "admin")
    serve_gateway(MemoryStore(), gateway)
    await check_contract(GatewayStore(admin, [gateway.contact]), can_delete=False)
    await asyncio.gather(gateway.close(), admin.close())


@run_async
async def test_listing_and_refill_span_pages(tmp_path):
    async with start_cluster(tmp_path) as (cluster, store):
        await check_paged_listing(store)
        await cluster.replace_disk(0)
        await cluster.start_node(0)
        await cluster.wait_for_votes()
        async with open_store(cluster.get_path(0)) as copy:
            assert await copy.list_keys("") == await store.list_keys("")


@run_async
async def test_minority_stores_nothing_and_proves_no_absence(tmp_path):
    async with start_cluster(tmp_path) as (cluster, store):
        await cluster.stop_node(0)
        await store.put("a/1", b"1")
        await cluster.stop_node(1)
        for request in (store.put("a/2", b"2"), store.get("a/3"), store.list_keys("a/"), store.delete("a/4")):
            with pytest.raises(UnavailableError, match="needs 2 of its 3 machines"):
                await request
        await cluster.start_node(0)  # An intact disk needs only a majority.
        await cluster.wait_for_votes()
        assert cluster.read_copy(0, "a/1") == b"1"
        await store.put("a/2", b"2")


@pytest.mark.parametrize("is_empty", [False, True])
@run_async
async def test_old_or_empty_disk_joins_no_quorum_until_it_is_refilled(tmp_path, is_empty):
    async with start_cluster(tmp_path) as (cluster, store):
        await store.put("a/deleted", b"0")
        await wait_until(lambda: cluster.read_copy(0, "a/deleted"))
        await cluster.stop_node(0)
        shutil.copytree(cluster.get_path(0), tmp_path / "image")
        await cluster.start_node(0)
        await store.delete("a/deleted")
        await asyncio.sleep(1.0)  # Node 2 copies the changes of node 0.
        await cluster.stop_node(2)
        await store.put("a/1", LARGE)
        await cluster.replace_disk(0, None if is_empty else tmp_path / "image")
        await cluster.stop_node(1)  # Only this disk has a/1.

        for index in (0, 2):
            await cluster.start_node(index)
        await asyncio.sleep(node.FIRST_POLL_TIMEOUT_S + 0.5)
        await cluster.stop_node(0)
        await cluster.start_node(0)  # A restart does not make it forget.
        await asyncio.sleep(node.FIRST_POLL_TIMEOUT_S + 0.5)
        assert f"empty or old, so it must first catch up with 127.0.0.1:{cluster.contacts[1].port}" in (
            cluster.nodes[0].member.refusal
        )
        with pytest.raises(UnavailableError):
            await store.get("a/1")

        await cluster.start_node(1)
        await cluster.wait_for_votes()
        await cluster.stop_node(1)
        assert cluster.read_copy(0, "a/1") == await store.get("a/1") == LARGE
        assert await store.list_keys("a/") == ["a/1"]
        assert not any(tmp_path.glob("coordinator-*/store/objects/a/deleted"))


@pytest.mark.parametrize("data", [b"small", LARGE], ids=["small", "large"])
@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
@run_async
async def test_damaged_objects_are_never_returned_and_are_repaired(tmp_path, monkeypatch, data, damage):
    monkeypatch.setattr(node, "SCRUB_PAUSE_S", 0.2)
    async with start_cluster(tmp_path) as (cluster, store):
        for key in ("a/read", "a/unread"):
            await store.put(key, data)
        await wait_until(lambda: all(cluster.read_copy(i, key) for i in range(3) for key in ("a/read", "a/unread")))
        for path in tmp_path.glob("coordinator-[01]/store/objects/a/*"):
            stored = path.read_bytes()
            path.write_bytes(b"X" + stored[1:] if damage == "flip" else stored[:3])
            if damage == "delete":
                path.unlink()
        assert await store.get("a/read") == data
        await wait_until(lambda: all(cluster.read_copy(i, key) for i in range(3) for key in ("a/read", "a/unread")))


@run_async
async def test_object_without_an_intact_copy_is_unavailable_until_it_is_put_again(tmp_path):
    async with start_cluster(tmp_path, 1) as (cluster, store):
        await store.put("a/1", b"1")
        (cluster.get_path(0) / "objects/a/1").write_bytes(b"2" * 33)
        with pytest.raises(UnavailableError, match="no intact copy of a/1"):
            await store.get("a/1")
        await store.put("a/1", b"1")
        assert await store.get("a/1") == b"1"


@run_async
async def test_stopped_directories_open_as_one_store(tmp_path):
    async with start_cluster(tmp_path / "lab") as (cluster, store):
        await store.put("a/deleted", b"0")
        await cluster.stop_node(0)
        await store.put("a/1", b"1")
        await store.delete("a/deleted")
    assert count_complete_directories(tmp_path) == 3
    for path in cluster.get_path(1).glob("index.sqlite*"):
        path.write_bytes(b"damaged" * 1000)
    assert count_complete_directories(tmp_path) == 2
    for path in (tmp_path, tmp_path / "lab", tmp_path / "lab/coordinator-1", cluster.get_path(2)):
        async with open_store(path) as store:
            assert await store.list_keys("") == ["a/1"] and await store.get("a/1") == b"1"
    with pytest.raises(UserError, match="holds no store"):
        async with open_store(tmp_path / "lab/node-1"):
            pass
