"""The S3 store against SeaweedFS on loopback. Every client gets explicit credentials and a loopback endpoint."""

import asyncio
import contextlib
import functools
import os
import shutil
import signal
from unittest import mock

import obstore.store
import psutil
import pytest

from swarmpipe.data.writer import write_dataset
from swarmpipe.operations import store_check
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage import s3_client
from swarmpipe.store.base import DamagedObjectError
from swarmpipe.store.s3 import S3Store, parse_url
from swarmpipe.testbed.launch.preparation import find_free_ports
from swarmpipe.testbed.s3_server import BUCKET, PORT_COUNT, S3Server
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment
from tests.data.corpora import prepare_digest, write_corpus
from tests.store.contract import check_contract, check_paged_listing, run_async, set_environment

pytestmark = pytest.mark.swarm

ERROR_REPLY = b"HTTP/1.1 %d Error\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    server = S3Server(tmp_path_factory.mktemp("s3"), find_free_ports(PORT_COUNT))
    server.start_process()
    try:
        server.wait_until_ready()
        yield server
    finally:
        server.kill_process()


@pytest.fixture
def url(tmp_path):
    return f"s3://{BUCKET}/{tmp_path.name}"


@contextlib.asynccontextmanager
async def start_proxy(server, statuses, delay_s=0.0):
    """Yield an environment whose next connections get the HTTP statuses. The later ones reach server."""

    async def forward_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)
                await asyncio.sleep(delay_s)

    async def serve_connection(reader, writer):
        if statuses:
            await reader.read(1 << 16)
            writer.write(ERROR_REPLY % statuses.pop())
            return writer.close()
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server.port)
        await asyncio.gather(forward_bytes(reader, server_writer), forward_bytes(server_reader, writer))

    proxy = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
    with contextlib.closing(proxy):
        yield server.environment | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"}


async def expect_failures(store, pattern):
    """Return the messages. In particular, get proves no absence."""
    errors = await asyncio.gather(
        store.put("a/1", b"1"), store.get("a/2"), store.list_keys("a/"), store.delete("a/3"), return_exceptions=True
    )
    assert all(isinstance(error, UnavailableError) and pattern in str(error) for error in errors), errors
    return " ".join(map(str, errors))


@run_async
async def test_contract_and_paged_listing(server, url):
    await check_contract(S3Store(url, server.environment))
    await check_paged_listing(S3Store(f"{url}/nested/", server.environment))


def test_server_listens_only_on_loopback(server):
    (process,) = psutil.Process(server._process.pid).children()
    assert {connection.laddr.ip for connection in process.net_connections()} == {"127.0.0.1"}
    assert "-master.telemetry=false" in process.cmdline()


@run_async
async def test_fence_assumptions_hold(server, url):
    """A listing has every earlier put, and concurrent puts of equal bytes succeed. No conditional write is needed."""
    stores = [S3Store(url, server.environment) for _ in range(3)]

    async def put_and_list(index):
        await asyncio.gather(*(store.put(f"a/{index}", b"1") for store in stores[:2]))
        assert f"a/{index}" in await stores[2].list_keys("a/") and await stores[2].get(f"a/{index}") == b"1"

    await map_concurrently(put_and_list, range(48))


@run_async
async def test_server_errors_are_retried_and_then_reported(server, url):
    async with start_proxy(server, statuses := [500, 503]) as environment:
        await S3Store(url, environment).put("a/1", b"1")
        assert not statuses
        statuses += [503] * 100
        await expect_failures(S3Store(url, environment), "503")
        statuses[:] = [404] * 100
        with pytest.raises(UnavailableError, match="404"):
            await S3Store(url, environment).get("a/1")
        statuses.clear()
        assert await S3Store(url, environment).get("a/1") == b"1"


@run_async
async def test_transfer_on_a_slow_link_outlasts_the_request_timeout(server, url, monkeypatch):
    await S3Store(url, server.environment).put("a/1", data := bytes(4 << 20))
    monkeypatch.setattr(s3_client, "REQUEST_TIMEOUT_S", 5.0)
    async with start_proxy(server, [], delay_s=0.1) as environment:  # Each transfer takes at least 6.4 s.
        store = S3Store(url, environment)
        assert await asyncio.gather(store.get("a/1"), store.put("a/2", data)) == [data, None]


@run_async
async def test_limited_listings_skip_no_key_that_the_server_lists_late(server, url):
    store, keys = S3Store(url, server.environment), ["e/a-weights/0", "e/a-weights/1", "e/a/0", "e/a/1", "e/b/0"]
    await map_concurrently(lambda key: store.put(key, b""), keys)
    assert [(await store.list_keys("e/", key, 1))[0] for key in ["", *keys[:-1]]] == keys


@run_async
async def test_listing_skips_the_pages_of_the_log_and_no_other_key(server, url, monkeypatch):
    monkeypatch.setattr(store_check, "PAGE_KEY_COUNT", 2)
    store, other_keys = S3Store(url, server.environment), ["a/1", "log0/1", "missing/1", "states/a/1", "steps/1"]
    skipped_keys = [f"{prefix}/0{index}/a-{index}" for prefix in ("log", "records") for index in range(9)]
    await map_concurrently(lambda key: store.put(key, b""), other_keys + skipped_keys)
    with mock.patch.object(store, "list_keys", wraps=store.list_keys) as list_keys:
        assert await store_check._list_keys_outside(store, ("log/", "records/")) == other_keys
    assert list_keys.call_count == 5


def test_corpus_in_a_bucket_gives_the_dataset_of_its_local_copy(server, url, tmp_path, monkeypatch):
    write_corpus(corpus := tmp_path / "corpus")
    client = s3_client.create_s3_client(url, BUCKET, tmp_path.name, server.environment)
    for path in corpus.rglob("*.*"):
        client.put(str(path.relative_to(corpus)), path)
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    assert prepare_digest(tmp_path / "remote", url) == prepare_digest(tmp_path / "local", corpus)
    assert prepare_digest(tmp_path / "a", f"{url}/b.txt") == prepare_digest(tmp_path / "b", corpus / "b.txt")
    options = "--output-directory", tmp_path / "other"
    assert f"{url}/absent" in get_error("data", "prepare", f"{url}/absent", *options)
    client.put("c.txt", b"version https://git-lfs.github.com/spec/v1\noid sha256:0\n")
    assert "c.txt is not a part of the corpus" in get_error("data", "prepare", url, *options)
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "AWS_SECRET_ACCESS_KEY" in get_error("data", "prepare", "s3://other-bucket/corpus", *options)


@run_async
async def test_frozen_server_times_out_and_recovers(server, url, monkeypatch):
    store = S3Store(url, server.environment)
    monkeypatch.setattr(s3_client, "REQUEST_TIMEOUT_S", 0.5)
    server.send_signal(signal.SIGSTOP)
    try:
        await expect_failures(S3Store(url, server.environment), "failed to")
    finally:
        server.send_signal(signal.SIGCONT)
    await store.put("a/1", b"1")


@run_async
async def test_full_bucket_refuses_puts_and_loses_nothing(server):
    store = S3Store("s3://limited/run", server.environment)
    server.run_shell("s3.bucket.create -name limited")
    await store.put("a/1", bytes(2 << 20))

    async def enforce_quota(size_mb, expected):
        commands = f"s3.bucket.quota -name limited -op set -sizeMB {size_mb}", "lock", "s3.bucket.quota.enforce -apply"
        while expected not in server.run_shell(*commands, "unlock"):  # The server learns the size by a heartbeat.
            await asyncio.sleep(1)
        await asyncio.sleep(1)

    await enforce_quota(1, "to read only")
    with pytest.raises(UnavailableError, match="failed to put a/2"):
        await store.put("a/2", b"2")
    assert await store.list_keys("a/") == ["a/1"] and await store.get("a/1") == bytes(2 << 20)
    await enforce_quota(100, "to writable")
    await store.put("a/2", b"2")


@pytest.mark.parametrize("name", ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])
@run_async
async def test_wrong_or_missing_credentials_are_reported_without_their_values(server, url, name, monkeypatch):
    environment = server.environment | {name: "wrong-value"}
    messages = await expect_failures(S3Store(url, environment), "403 Forbidden")
    assert environment["AWS_ACCESS_KEY_ID"] not in messages and environment["AWS_SECRET_ACCESS_KEY"] not in messages
    monkeypatch.setattr(obstore.store, "S3Store", lambda *_, **__: pytest.fail("a client without keys was created"))
    with pytest.raises(UserError, match=f"needs the environment variable {name}"):
        S3Store(url, environment | {name: ""})


@run_async
async def test_missing_bucket_and_damaged_object_prove_no_absence(server, url):
    with pytest.raises(UnavailableError, match="NoSuchBucket"):
        await S3Store("s3://absent/run", server.environment).get("a/1")
    store = S3Store(url, server.environment)
    await store._client.put_async("a/1", b"x" * 40)
    with pytest.raises(DamagedObjectError, match="is damaged"):
        await store.get("a/1")


@pytest.mark.parametrize("text", ["s3://key:secret@bucket/run", "s3://bucket/run?key=secret", "gs://secret", "s3://"])
def test_invalid_url_is_refused_without_being_repeated(text):
    with pytest.raises(UserError, match="must be s3://BUCKET/PREFIX") as error:
        parse_url(text)
    assert "secret" not in str(error.value)


def test_lab_on_a_bucket_keeps_its_credentials_to_the_environment(server, url, tmp_path, monkeypatch):
    documents = (bytes([index]) * 4096 for index in range(100))
    write_dataset(tmp_path / "dataset", documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=0.3)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    with Deployment(tmp_path, tmp_path / "dataset") as run:
        shutil.rmtree(run.lab)
        run.path.write_text(run.path.read_text().replace("[lab]\n", f'[lab]\nstore = "{url}"\n'))
        init = "init", run.path, "--output-directory"
        assert "needs the environment variable AWS_ACCESS_KEY_ID" in get_error(*init, run.lab)
        with mock.patch.dict(os.environ, server.environment):
            run_command(*init, run.lab)

        def start_coordinator(**changes):
            prepare = functools.partial(set_environment, server.environment | changes)
            run.start_command("coordinator-0", "coordinator", run.lab / "coordinator-0", prepare=prepare)

        start_coordinator(AWS_SECRET_ACCESS_KEY="wrong-value")
        run.wait_until(lambda: "403 Forbidden" in run.read_log("coordinator-0"))
        assert "403 Forbidden" in get_error("status", run.lab / "admin")
        run.stop_process("coordinator-0")
        start_coordinator()
        run.start_lab("referee")
        invite = run.create_invite("ada")
        assert "ada" in run_command("invite", "list", run.lab / "admin")
        run_command("ledger", "export", run.lab / "admin")
        run.check_logs()
    with mock.patch.dict(os.environ, server.environment):
        assert "already holds a run" in get_error(*init, tmp_path / "second")
        run_command("ledger", "export", url)
    assert not (run.lab / "coordinator-0/store").exists()
    contents = [invite.encode(), *(path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())]
    for secret in ("wrong-value", server.environment["AWS_ACCESS_KEY_ID"], server.environment["AWS_SECRET_ACCESS_KEY"]):
        assert not any(secret.encode() in content for content in contents)
