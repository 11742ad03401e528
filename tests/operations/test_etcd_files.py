import asyncio
import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.nat.topology import is_supported
from swarmpipe.operations import etcd_files
from swarmpipe.protocol.contact import Contact
from swarmpipe.storage.etcd_client import EtcdClient
from swarmpipe.testbed.node.namespaces import enter_namespace


@pytest.fixture
def floating_namespace():
    """Yield a namespace in which connections to 198.18.0.1-15 have the source address 198.18.0.50."""
    name = f"swarmpipe-floating-{os.getpid()}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        commands = (
            "link set lo up\naddr add 198.18.0.50/32 dev lo\nroute add local 198.18.0.0/28 dev lo src 198.18.0.50"
        )
        subprocess.run(["ip", "-n", name, "-batch", "-"], input=commands, text=True, check=True)
        yield name
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=True)


@pytest.mark.skipif(not is_supported(), reason="needs root and network namespaces")
def test_etcd_forms_a_cluster_when_source_addresses_differ_from_advertised_ones(tmp_path, floating_namespace):
    contacts = [Contact(index + 1, f"198.18.0.{index + 1}", 7400 + 10 * index) for index in range(2)]
    authority = etcd_files.EtcdAuthority.create()

    async def write_key():
        enter_namespace(floating_namespace)
        client = EtcdClient([etcd_files.get_client_url(contacts[0])], etcd_files.get_client_tls(tmp_path / "0"))
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(client.close)
            return await client.call("kv/put", {"key": b"key", "value": b"value"}, 30)

    with contextlib.ExitStack() as stack:
        for index in range(len(contacts)):
            (directory := tmp_path / str(index)).mkdir()
            etcd_files.write_etcd_files(directory, authority, contacts, index, "new")
            command = ["ip", "netns", "exec", floating_namespace, "etcd", "--config-file", "etcd/etcd.yaml"]
            stack.callback(stack.enter_context(subprocess.Popen(command, cwd=directory)).kill)
        with ThreadPoolExecutor(1) as executor:  # A namespace is a property of the thread.
            assert int(executor.submit(asyncio.run, write_key()).result()["header"]["revision"]) > 1


def test_process_with_a_name_listens_on_both_address_families():
    assert [etcd_files.get_listen_host(host) for host in ("coordinator.test", "localhost", "192.0.2.1")] == [
        "",
        "127.0.0.1",
        "0.0.0.0",
    ]
