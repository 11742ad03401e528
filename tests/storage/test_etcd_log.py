"""Faults and limits that only the etcd backend has."""

import asyncio
import datetime
import ipaddress
import socket
import subprocess
import time

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage import etcd_log
from swarmpipe.storage.etcd_client import EtcdClient, RevisionCompactedError
from swarmpipe.storage.etcd_log import EtcdLog, EtcdTls
from swarmpipe.testbed.etcd.cluster import DEFAULT_FLAGS
from tests.storage.support import open_etcd_logs, open_logs, retry_until_available, start_cluster

QUOTA_BYTES = 8 << 20


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    flags = [*DEFAULT_FLAGS, f"--quota-backend-bytes={QUOTA_BYTES}"]
    with start_cluster(tmp_path_factory.mktemp("etcd"), flags=flags) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.wait_until_ready()
    yield shared_cluster
    shared_cluster.heal_partitions()
    for index in range(3):
        shared_cluster.resume_member(index)


def test_lost_replies_neither_duplicate_nor_misreport_an_append(cluster):
    actions = []

    async def forward_request(request):
        async with aiohttp.request("POST", cluster.client_urls[0] + request.path, data=await request.read()) as reply:
            body = await reply.read()
        action = actions.pop() if actions else "forward"
        if action == "disconnect":
            request.transport.abort()
        if action == "hang":
            await asyncio.Event().wait()
        return web.Response(body=body[:20] if action == "truncate" else body, status=reply.status)

    async def run():
        async with (
            RawTestServer(forward_request) as proxy,
            open_etcd_logs([str(proxy.make_url(""))], prefix="/lost") as (log,),
        ):
            assert await retry_until_available(log.read, 0) == []
            for index, action in enumerate(["disconnect", "hang", "truncate"]):
                for entry, expected in [(b"winner", True), (b"loser", False)]:
                    actions.append(action)
                    assert await retry_until_available(log.append, index, entry) is expected
                    assert not actions
            assert await retry_until_available(log.read, 0) == [b"winner"] * 3

    asyncio.run(run())


def test_frozen_leader_is_dropped_and_fenced_while_live_coordinators_stay(cluster):
    leader_index = cluster.find_leader()
    survivors = {0, 1, 2} - {leader_index}
    urls = cluster.client_urls

    async def run():
        endpoint_lists = [[urls[leader_index], url] for url in urls]
        async with open_etcd_logs(*endpoint_lists, prefix="/frozen") as logs, asyncio.timeout(60):
            for index, log in enumerate(logs):
                await retry_until_available(log.announce, index)
            cluster.pause_member(leader_index)
            stale_append = asyncio.create_task(retry_until_available(logs[leader_index].append, 0, b"stale"))
            views = {}
            while views != dict.fromkeys(survivors, survivors):
                for index in survivors:
                    views[index] = set(await retry_until_available(logs[index].announce, index))
                    assert survivors <= views[index]
                await asyncio.sleep(0.2)
            assert await retry_until_available(logs[min(survivors)].append, 0, b"successor")
            cluster.resume_member(leader_index)
            assert not await stale_append

    asyncio.run(run())


def test_minority_with_the_old_leader_neither_writes_nor_reads(cluster):
    leader_index = cluster.find_leader()
    urls = [cluster.client_urls[leader_index]], [cluster.client_urls[(leader_index + 1) % 3]]

    async def run():
        async with open_etcd_logs(*urls, prefix="/minority") as (minority, majority):
            assert await retry_until_available(minority.append, 0, b"before")
            cluster.partition_members([leader_index])
            calls = [minority.append(1, b"minority"), minority.read(0), minority.announce(0), minority.compact(1)]
            results = asyncio.gather(*calls, return_exceptions=True)
            assert await retry_until_available(majority.append, 1, b"majority")
            assert [type(result) for result in await results] == [UnavailableError] * 4
            cluster.heal_partitions()
            assert not await retry_until_available(minority.append, 1, b"minority")
            assert await retry_until_available(minority.read, 0) == [b"before", b"majority"]

    asyncio.run(run())


def test_writing_twice_the_quota_fits_because_history_is_compacted(cluster, monkeypatch):
    monkeypatch.setattr(etcd_log, "RETAINED_REVISION_COUNT", 10)
    entry = bytes(64 << 10)

    async def run():
        urls = cluster.client_urls
        async with open_etcd_logs(urls, urls, prefix="/quota") as logs:
            for index in range(2 * QUOTA_BYTES // len(entry)):
                assert await retry_until_available(logs[0].append, index, entry)
                await retry_until_available(logs[0].compact, index)
                await retry_until_available(logs[index % 2].announce, index % 2)
            assert await retry_until_available(logs[1].read, index) == [entry]
            assert await retry_until_available(logs[1].append, index + 1, entry)
        async with open_logs([EtcdClient(urls)]) as (client,):
            with pytest.raises(RevisionCompactedError):
                await client.call("kv/range", {"key": b"any", "revision": 1}, 30)

    asyncio.run(run())


def test_newer_format_is_refused_under_its_prefix_only(cluster):
    async def run():
        client = EtcdClient(cluster.client_urls)
        await client.call("kv/put", {"key": b"/newer/format", "value": b"3"}, 30)
        await client.close()
        async with open_logs([EtcdLog(cluster.client_urls, prefix) for prefix in ["/newer", "/new"]]) as logs:
            with pytest.raises(UserError, match="format version 3"):
                await retry_until_available(logs[0].append, 0, b"entry")
            assert await retry_until_available(logs[1].append, 0, b"entry")

    asyncio.run(run())


@pytest.mark.parametrize("endpoints", [[], ["127.0.0.1:2379"], ["http://"], ["http://127.0.0.1:port"]])
def test_invalid_endpoints_are_refused(endpoints):
    with pytest.raises(UserError, match="etcd endpoint"):
        EtcdLog(endpoints, "/test")


def write_self_signed_certificate(directory):
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "etcd")])
    validity = datetime.datetime(2020, 1, 1), datetime.datetime(2120, 1, 1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
        .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False)
        .sign(key, hashes.SHA256())
    )
    certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
    encoding = serialization.Encoding.PEM
    certificate_path.write_bytes(certificate.public_bytes(encoding))
    key_path.write_bytes(key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    return certificate_path, key_path


def test_mutual_tls(tmp_path):
    certificate_path, key_path = write_self_signed_certificate(tmp_path)
    tls = EtcdTls(certificate_path, certificate_path, key_path)

    async def run(url):
        async with open_logs([EtcdLog([url], "/test", tls), EtcdLog([url], "/test")]) as (log, untrusting_log):
            assert await retry_until_available(log.append, 0, b"entry")
            with pytest.raises(UnavailableError):
                await untrusting_log.announce(0)

    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{reservation.getsockname()[1]}"
        with pytest.raises(UserError, match="expected https://"):
            EtcdLog([url.replace("https", "http")], "/test", tls)
        with pytest.raises(UserError, match="Cannot load the etcd TLS files"):
            EtcdLog([url], "/test", EtcdTls(certificate_path, certificate_path, tmp_path / "missing"))
        flags = [f"--cert-file={certificate_path}", f"--trusted-ca-file={certificate_path}", f"--key-file={key_path}"]
        flags += [f"--{name}-client-urls={url}" for name in ["listen", "advertise"]]
        flags += ["--client-cert-auth", "--listen-peer-urls=http://127.0.0.1:0", f"--data-dir={tmp_path / 'data'}"]
        with subprocess.Popen(["etcd", *flags]) as server:
            try:
                asyncio.run(run(url))
            finally:
                server.kill()


def test_full_database_names_a_remedy_that_works(tmp_path):
    async def run_case(client, urls):
        with pytest.raises(UnavailableError, match=r"NOSPACE alarm.*compact --physical.*defrag.*alarm disarm"):
            for _ in range(1000):
                await client.call("kv/put", {"key": b"heartbeat", "value": bytes(1 << 16)}, 2)
        revision = (await client.call("kv/range", {"key": b"absent"}, 10))["header"]["revision"]
        await client.call("kv/compaction", {"revision": revision, "physical": True}, 30)
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            for url in urls:
                await session.post(f"{url}/v3/maintenance/defragment", json={})
            for alarm in (await (await session.post(f"{url}/v3/maintenance/alarm", json={})).json())["alarms"]:
                await session.post(f"{url}/v3/maintenance/alarm", json=alarm | {"action": "DEACTIVATE"})
        await client.call("kv/put", {"key": b"heartbeat", "value": bytes(1 << 16)}, 10)

    async def run(urls):
        try:
            await run_case(client := EtcdClient(urls), urls)
        finally:
            await client.close()

    with start_cluster(tmp_path, flags=[*DEFAULT_FLAGS, f"--quota-backend-bytes={1 << 21}"]) as cluster:
        cluster.wait_until_ready()
        asyncio.run(run(cluster.client_urls))


def test_slow_iterations_of_the_caller_do_not_count_toward_the_timeout():
    async def answer_request(request):
        return web.json_response({"header": {}})

    async def run():
        async with RawTestServer(answer_request) as server:
            client = EtcdClient([str(server.make_url(""))])
            call = asyncio.create_task(client.call("kv/txn", {}, etcd_log.REQUEST_TIMEOUT_S))
            await asyncio.sleep(0)
            time.sleep(etcd_log.REQUEST_TIMEOUT_S)
            assert await call == {"header": {}}
            await client.close()

    asyncio.run(run())


def test_call_that_outlives_its_client_reports_an_outage():
    async def run():
        received = asyncio.Event()

        async def hold_request(request):
            received.set()
            await asyncio.Event().wait()

        async with RawTestServer(hold_request) as server:
            client = EtcdClient([str(server.make_url(""))])
            call = asyncio.create_task(client.call("kv/txn", {}, 60))
            await received.wait()
            await client.close()
            with pytest.raises(UnavailableError, match="client is closed"):
                await call

    asyncio.run(run())
