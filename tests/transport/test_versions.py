"""A release works with the next one, which may add fields and messages, and explains why it refuses another."""

import asyncio

import msgspec
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.protocol import session_messages, versions
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.transport import stream
from tests.transport.network import Echo


def test_next_release_is_served_and_its_new_messages_are_refused(network, monkeypatch):
    monkeypatch.setattr(stream, "WIRE_VERSION", versions.WIRE_VERSION + 1)  # announced by both ends, spoken by neither
    later_echo = msgspec.defstruct("Echo", [("added", int, 7)], bases=(Echo,), frozen=True)
    added_message = msgspec.defstruct("Added", [])

    async def run_case():
        server, client = await network.start_node(100), await network.start_node(101)
        client.send(server.contact, added_message())
        with pytest.raises(UnavailableError, match="no handler is registered for Added"):
            await client.call(server.contact, added_message(), Echo, 30)
        assert await client.call(server.contact, later_echo(b"data", added=1), later_echo, 30) == later_echo(b"data")
        assert server.rejection_count == 0

    network.run(run_case)


def test_release_0_2_0_gets_a_hello_that_it_can_explain(network):
    async def run_case():
        server = await network.start_node(100)
        reader, writer = await asyncio.open_connection(server.contact.host, server.contact.port)
        writer.write(stream.HELLO.pack(stream.MAGIC, 2, bytes(8), 0))
        magic, version, *_ = stream.HELLO.unpack_from(await reader.read())  # until the server closes
        writer.close()
        assert magic == b"SWRM" and version > 2

    network.run(run_case)
    assert "upgrade the peer" in versions.find_version_conflict(2, 0)


def test_added_fields_are_ignored_in_messages_entries_and_the_configuration():
    config = create_config({"model": "tiny", "stage_count": 2})
    assert decode(encode(config.get_values() | {"added": 1}), RunConfig) == config
    view = session_messages.StageView([], 0, b"", False, 1.0, 1.0, 1.0)
    assert decode(encode([*msgspec.structs.astuple(view), "added"]), session_messages.StageView) == view
    entry = entries.PauseChanged(True)
    assert decode_entry(encode(msgspec.to_builtins(entry) | {"added": 1})) == entry


def test_what_a_release_cannot_ignore_asks_for_an_upgrade():
    with pytest.raises(UserError, match="upgrade swarmpipe"):
        decode_entry(encode({"type": "AddedEntry"}))
    versions.check_wire_version(versions.WIRE_VERSION)
    with pytest.raises(UserError, match=r"min_wire_version=.* upgrade swarmpipe"):
        versions.check_wire_version(versions.WIRE_VERSION + 1)
