"""The probes and acknowledgements of subflows count against upload_mbps."""

import asyncio
import time

from swarmpipe.transport.link import convert_mbps
from swarmpipe.transport.pacing import Pacer
from swarmpipe.transport.parallel import ACKNOWLEDGEMENT
from swarmpipe.transport.scheduler import Scheduler
from tests.transport.network import Echo, Network, Note, add_subflows, wait_until

PROBE_COUNT = 100


def test_acknowledgements_of_subflows_count_against_the_upload_cap(tmp_path):
    network, charged_counts = Network(tmp_path), []

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101, upload_mbps=1)
        connection = await client.connect(server.contact)
        await add_subflows(client, connection, 8)
        await connection.call(Echo(), Echo, 30)
        group, initial_count = connection.stream.subflow_group, server._node.scheduler.written_bytes
        async with asyncio.timeout(30):
            for _ in range(PROBE_COUNT):
                group.probe_delays(Pacer(), Pacer())
                while group.probe_subflow.unacknowledged:
                    await asyncio.sleep(0.001)
        charged_counts.append(server._node.scheduler.written_bytes - initial_count)

    network.run(run_case)
    assert charged_counts[0] >= PROBE_COUNT * ACKNOWLEDGEMENT.size


def test_download_slows_to_the_acknowledgements_that_the_cap_allows(network):
    """TCP alone acknowledges 2,896 bytes with 52. A slow machine only lengthens the transfer."""
    upload_mbps, note_count, payload = 0.5, 8, bytes(1 << 20)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101, upload_mbps=upload_mbps)
        await add_subflows(client, connection := await client.connect(server.contact), 8)
        start_time = time.monotonic()
        for index in range(note_count):
            connection.send(Note(index, payload))
        await wait_until(lambda: len(server.notes) == note_count, 60)
        assert time.monotonic() - start_time > note_count * len(payload) * 52 / 2896 / convert_mbps(upload_mbps)

    network.run(run_case)


def test_flood_of_probes_delays_a_heartbeat_by_less_than_a_second():
    scheduler = Scheduler(None, 1.0)
    assert max(scheduler.reserve_overhead(100) for _ in range(100_000)) < 1.1
    assert scheduler.get_backlog_s() < 1.0
