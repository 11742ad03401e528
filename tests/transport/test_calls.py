import asyncio
import os

import msgspec
import pytest

from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport import connection as connection_module
from swarmpipe.transport import stream
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.endpoint import Priority
from swarmpipe.transport.errors import CallTimeoutError, IncompatiblePeerError, RefusedError
from tests.transport.network import Echo, Network, Note, handle_echo, wait_until


@pytest.mark.parametrize("run_loop", [run_event_loop, asyncio.run])
@pytest.mark.parametrize("mode", ["unlimited", "capped", "shaped"])
def test_concurrent_calls_of_every_size_and_priority_return_their_own_payload(network, run_loop, mode):
    def get_options(name):
        link = ShapedLink(LinkSettings(name, 400, 800, 10))
        return {"unlimited": {}, "capped": {"upload_mbps": 400}, "shaped": {"link": link}}[mode]

    async def run_case():
        client = await network.start_node(100, **get_options("a"))
        server = await network.start_node(101, **get_options("b"))
        sizes = [0, 1, 1399, 1400, 16350, 16381, 16384, 70_000, 1_000_000]
        requests = [(Echo(os.urandom(size)), priority) for size in sizes for priority in Priority]
        replies = await asyncio.gather(
            *[client.call(server.contact, message, Echo, 60, priority) for message, priority in requests]
        )
        assert replies == [message for message, _ in requests]
        assert client.connection_count == server.connection_count == 1
        assert client.sent_bytes["Echo"] == server.sent_bytes["Echo"] > 5 * sum(sizes)
        assert client.received_byte_count > server.sent_bytes["Echo"]
        assert server.get_connection(100).held_bytes == server.get_connection(100).queued_bytes == 0

    network.run(run_case, run_loop)


def test_handlers_start_in_arrival_order(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        indices = []

        async def record_echo(connection, message):
            indices.append(message.payload[0])

        server.register(Echo, record_echo, ["worker"])
        server.register(Note, lambda _, note: indices.append(note.index), ["worker"])
        for index in range(200):
            client.send(server.contact, Note(index) if index % 3 else Echo(bytes([index])))
        await wait_until(lambda: len(indices) == 200)
        assert indices == list(range(200))

    network.run(run_case)


@pytest.mark.parametrize(
    "error", [ProtocolError("bad step=3"), UnavailableError("bad step=3"), OSError(5, "bad step=3")]
)
@pytest.mark.parametrize("is_async", [False, True])
def test_handler_errors_reach_the_caller(network, error, is_async):
    def raise_error(connection, message):
        raise error

    async def raise_error_later(connection, message):
        raise error

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        server.register(Note, raise_error_later if is_async else raise_error, ["worker"])
        with pytest.raises(RefusedError, match="bad step=3"):
            await client.call(server.contact, Note(1), type(None), 30)
        assert await client.call(server.contact, Echo(), Echo, 30) == Echo()

    network.run(run_case)


@pytest.mark.parametrize("is_async", [False, True])
def test_internal_error_of_a_handler_ends_its_process(network, is_async):
    def raise_error(connection, message):
        raise KeyError("step=3")

    async def raise_error_later(connection, message):
        raise_error(connection, message)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        server.register(Note, raise_error_later if is_async else raise_error, ["worker"])
        client.send(server.contact, Note(1))
        with pytest.raises(KeyError, match="step=3"):
            await server.watch_handlers()

    network.run(run_case)


def test_invalid_one_way_message_is_answered_counted_and_attributed(network, caplog):
    def check_note(connection, note):
        raise (ProtocolError if note.index else UnavailableError)(f"index={note.index}")

    async def run_case():
        client, server, rejections = await network.start_node(100), await network.start_node(101), []
        server.register(Note, check_note, ["worker"])
        server.start_task(server.watch_handlers(lambda peer, reason: rejections.append((peer.node_id, reason))))
        for index in (0, 1):
            client.send(server.contact, Note(index))
        await wait_until(lambda: "rejected a message: index=1" in caplog.text)
        assert (rejections, server.rejection_count) == ([(100, "index=1")], 1)

    network.run(run_case)


def test_invalid_requests_and_replies_name_their_cause_and_keep_the_connection(network):
    async def run_case():
        client = await network.start_node(100, max_frame_bytes=200_000)
        server = await network.start_node(101, max_frame_bytes=100_000)
        referee = await network.start_node(20, "referee")
        connection = await client.connect(server.contact)
        mistyped_note = msgspec.defstruct("Note", [("index", str)])("text")
        cases = [
            (msgspec.defstruct("Unknown", [])(), "no handler is registered for Unknown"),
            (mistyped_note, "malformed Note: Expected `int`, got `str`"),
            (Echo(bytes(150_000)), "exceeding max_frame_bytes=100000"),
            (Echo(bytes(250_000)), "exceeding max_frame_bytes=200000"),
            (Echo(), "malformed Note"),
        ]
        for message, expected in cases:
            with pytest.raises(UnavailableError, match=expected):
                await connection.call(message, Note, 30)
        assert await connection.call(Note(1), type(None), 30) is None
        with pytest.raises(RefusedError, match="role=referee may not send Note"):
            await referee.call(server.contact, mistyped_note, type(None), 30)
        client.register(Note, lambda *_: Echo(bytes(150_000)), ["worker"])
        with pytest.raises(UnavailableError, match=r"reply of .* exceeding max_frame_bytes=100000"):
            await server.call(client.contact, Note(1), Echo, 30)

    network.run(run_case)


def test_raised_frame_limit_applies_to_open_connections(network):
    async def run_case():
        client, server = [await network.start_node(node_id, max_frame_bytes=100_000) for node_id in (100, 101)]
        connection, message = await client.connect(server.contact), Echo(bytes(500_000))
        with pytest.raises(UnavailableError, match="exceeding max_frame_bytes=100000"):
            await connection.call(message, Echo, 30)
        for node in (client, server):
            node.raise_frame_limit(600_000)
            node.raise_frame_limit(1000)
        assert await connection.call(message, Echo, 30) == message

    network.run(run_case)


def test_malformed_fragment_closes_the_connection_with_a_reason(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        connection.stream.write_immediately(connection.stream.encrypt(b"\xff\x00\x00"))
        with pytest.raises(UnavailableError, match="malformed frame: unknown fragment flags=0xff"):
            await connection.call(Echo(), Echo, 30)
        assert await client.call(server.contact, Echo(), Echo, 30) == Echo()

    network.run(run_case)


def test_concurrent_handlers_are_bounded(network, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_HANDLER_COUNT", 3)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        for _ in range(3):
            client.send(server.contact, Echo(delay_s=600))
        with pytest.raises(RefusedError, match="3 handlers are already running"):
            await client.call(server.contact, Echo(), Echo, 30)

    network.run(run_case)


def test_bytes_held_by_handlers_are_bounded(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101, max_frame_bytes=100_000)
        connection = await client.connect(server.contact)
        for _ in range(6):
            connection.send(Echo(bytes(90_000), delay_s=600))
        await wait_until(lambda: connection.is_closed)
        assert server.get_connection(100) is None

    network.run(run_case)


def test_timeout_and_peer_exit_fail_a_call(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        closed = []
        client.on_close = closed.append
        connection = await client.connect(server.contact)
        with pytest.raises(CallTimeoutError, match="Echo to worker 101"):
            await connection.call(Echo(delay_s=600), Echo, 0.05)
        call = asyncio.create_task(connection.call(Echo(delay_s=600), Echo, 600))
        await server.close()
        with pytest.raises(UnavailableError, match="closed"):
            await call
        await wait_until(lambda: closed == [connection])
        with pytest.raises(UnavailableError, match="cannot connect to node 101"):
            await client.connect(server.contact)

    network.run(run_case)


def test_dial_verifies_node_id_and_authority(network, tmp_path):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        with pytest.raises(UnavailableError, match="node_id=101; expected 102"):
            await client.connect(msgspec.structs.replace(server.contact, node_id=102))
        stranger = await Network(tmp_path / "other").start_node(103)
        network.endpoints.append(stranger)
        with pytest.raises(IncompatiblePeerError, match="another run"):
            await client.connect(stranger.contact)
        # The stranger trusts this run's authority, but its own certificate has another issuer.
        stranger.credentials.authority_pem = network.authority.certificate_pem
        with pytest.raises(UnavailableError):
            await stranger.call(server.contact, Note(1), type(None), 30)
        assert server.notes == []

    network.run(run_case)


def test_used_port_is_a_user_error(network):
    async def run_case():
        server = await network.start_node(100)
        with pytest.raises(UserError, match=f"cannot listen on 127.0.0.1:{server.contact.port}"):
            await network.start_node(101, port=server.contact.port)

    network.run(run_case)


@pytest.mark.parametrize(
    ("hello", "expected"),
    [
        (stream.HELLO.pack(stream.MAGIC, 99, bytes(8), 0) + b"\0\x63", "wire version 99 .* upgrade swarmpipe"),
        (b"HTTP/1.1 400 Bad Request\r\n\r\n", "does not speak the swarmpipe protocol"),
    ],
)
def test_incompatible_server_is_explained(network, hello, expected):
    async def send_hello(reader, writer):
        writer.write(hello)
        await reader.read(1000)
        writer.close()

    async def run_case():
        async with await asyncio.start_server(send_hello, "127.0.0.1", 0) as server:
            with pytest.raises(UnavailableError, match=expected):
                await call_anonymously("127.0.0.1", server.sockets[0].getsockname()[1], b"", Echo(), Echo, 30)

    network.run(run_case)


def test_anonymous_call_authenticates_the_coordinator_before_sending(network):
    async def run_case():
        coordinator, worker = await network.start_node(1, "coordinator"), await network.start_node(100)
        roles = []
        for endpoint in (coordinator, worker):
            endpoint.register(Echo, lambda c, m: roles.append(c.peer.role) or handle_echo(c, m), ["anonymous"])
        fingerprint = network.authority.fingerprint

        def call_node(endpoint, message, pinned=fingerprint):
            return call_anonymously("127.0.0.1", endpoint.contact.port, pinned, message, Echo, 30)

        with pytest.raises(IncompatiblePeerError, match="another run"):
            await call_node(coordinator, Echo(b"invite"), bytes(32))
        with pytest.raises(IncompatiblePeerError, match="role=worker; expected coordinator"):
            await call_node(worker, Echo(b"invite"))
        with pytest.raises(RefusedError, match="role=anonymous may not send Note"):
            await call_node(coordinator, Note(1))
        with pytest.raises(RefusedError, match="exceeding max_frame_bytes=16384"):
            await call_node(coordinator, Echo(bytes(20_000)))
        assert roles == []
        assert await call_node(coordinator, Echo(b"invite")) == (Echo(b"invite"), network.authority.certificate_pem)
        assert roles == ["anonymous"]
        await wait_until(lambda: coordinator.connection_count == 0)

    network.run(run_case)
