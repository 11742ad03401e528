"""The count for a traffic cap includes the packets that carry no message."""

from swarmpipe.transport import link
from swarmpipe.transport.link import PACKET_HEADER_BYTES
from swarmpipe.transport.pacing import Pacer
from tests.transport.network import Echo, add_subflows, wait_until


def test_handshakes_probes_and_headers_are_counted_at_both_ends(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        assert client.wire_counter.byte_count > len(client.credentials.certificate_pem)
        await add_subflows(client, connection, 8)
        group, initial_counts = (
            connection.stream.subflow_group,
            [node.wire_counter.byte_count for node in (client, server)],
        )
        for _ in range(20):
            group.probe_delays(Pacer(), Pacer())
            await wait_until(lambda: not group.probe_subflow.unacknowledged)
        for node, initial_count in zip((client, server), initial_counts, strict=True):
            assert node.wire_counter.byte_count - initial_count > 20 * 2 * PACKET_HEADER_BYTES
        initial_count = client.wire_counter.byte_count
        await connection.call(Echo(bytes(1_000_000)), Echo, 30)
        assert 1.04 < (client.wire_counter.byte_count - initial_count) / 2_000_000 < 1.2

    network.run(run_case)


def test_retransmissions_of_every_socket_are_counted_once(network, monkeypatch):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection, counter = await client.connect(server.contact), client.wire_counter
        await add_subflows(client, connection, 8)
        socket_count, initial_count = 1 + len(connection.stream.subflow_group.subflows), counter.byte_count
        monkeypatch.setattr(link, "read_retransmitted_bytes", lambda _: 1_000_000)
        counter.count_retransmissions(), counter.count_retransmissions()
        assert counter.byte_count - initial_count == socket_count * link.get_wire_size(1_000_000)
        monkeypatch.setattr(link, "read_retransmitted_bytes", lambda _: 2_000_000)
        await client.close()
        await wait_until(lambda: not counter._retransmitted_bytes)
        assert counter.byte_count - initial_count >= 2 * socket_count * link.get_wire_size(1_000_000)

    network.run(run_case)
