"""A testbed node can print a traceback as it exits, because its shaped link still has delayed bytes."""

import asyncio
import socket

import pytest

from swarmpipe.testbed.shaper import LinkSettings, ShapedLink, ShapedStream

uvloop = pytest.importorskip("uvloop")


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.xfail(raises=RuntimeError, strict=True, reason="is_closing() is False for a transport of a closed loop")
def test_bytes_that_are_due_while_the_event_loop_closes_are_dropped():
    async def open_stream(connection):
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=connection)
        return ShapedStream(ShapedLink(LinkSettings("worker", None, None, 0, False)), transport, None)

    loop, (connection, peer) = uvloop.new_event_loop(), socket.socketpair()
    with connection, peer:
        stream = loop.run_until_complete(open_stream(connection))
        loop.close()
        stream.deliver_item(True, b"delayed")
