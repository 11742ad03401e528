"""The pacer against a fluid model of a router's queue, and its samples from a real socket."""

import statistics

import pytest

from swarmpipe.transport.pacing import MAX_QUEUE_S, SAMPLE_INTERVAL_S, ConnectionSample, Pacer
from tests.transport.network import Note, wait_until

RATE = 5e6
BUFFER_S = 0.2


def simulate_uplink(pacer, capacities, connection_count=4, foreign_queue_s=0.0, is_in_sockets=False):
    """Return the mean utilization and queue of a sender that always has data. Without pacing, TCP fills the buffer."""
    queue_s, utilizations, queues_s = 0.0, [], []
    for capacity in capacities:
        offered_s = SAMPLE_INTERVAL_S * (pacer.rate or 10 * capacity) / capacity
        busy_s = min(SAMPLE_INTERVAL_S, queue_s + offered_s)
        queue_s = min(BUFFER_S, queue_s + offered_s - busy_s)
        socket_queue_s, router_queue_s = (queue_s, 0) if is_in_sockets else (0, queue_s + foreign_queue_s)
        share = capacity / connection_count
        sample = ConnectionSample(int(busy_s * share), int(socket_queue_s * share), router_queue_s)
        pacer.add_sample([sample] * connection_count, SAMPLE_INTERVAL_S, has_backlog=True)
        utilizations.append(busy_s / SAMPLE_INTERVAL_S)
        queues_s.append(queue_s)
    return statistics.fmean(utilizations), statistics.fmean(queues_s)


@pytest.mark.parametrize("later_rate", [RATE / 4, RATE, 10 * RATE])
@pytest.mark.parametrize("is_in_sockets", [False, True])
def test_pacing_fills_the_uplink_with_a_short_queue_and_follows_its_rate(later_rate, is_in_sockets):
    pacer = Pacer()
    for rate in (RATE, later_rate):
        simulate_uplink(pacer, [rate] * 60, is_in_sockets=is_in_sockets)
        utilization, queue_s = simulate_uplink(pacer, [rate] * 400, is_in_sockets=is_in_sockets)
        assert utilization > 0.97 and queue_s < MAX_QUEUE_S


def test_queue_of_other_traffic_does_not_starve_the_sender():
    utilization, _ = simulate_uplink(Pacer(), [RATE] * 2000, foreign_queue_s=0.1)
    assert utilization > 0.97


def test_one_connection_is_not_paced():
    pacer = Pacer()
    simulate_uplink(pacer, [RATE] * 10, connection_count=1)
    assert pacer.rate is None


def test_slow_peers_are_not_taken_for_the_uplink():
    pacer = Pacer()
    slow, fast = ConnectionSample(50_000, 50_000, 0.3), ConnectionSample(1_000_000, 0, 0.001)
    for samples in [[slow, slow, fast]] * 10 + [[slow, slow]] * 10:
        pacer.add_sample(samples, SAMPLE_INTERVAL_S, has_backlog=True)
        assert pacer.rate is None


def test_stream_reports_each_acknowledged_byte_once(network, monkeypatch):
    monkeypatch.setattr("swarmpipe.transport.endpoint.SAMPLE_INTERVAL_S", 3600)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        connection.stream.sample_delivery()
        await connection.call(Note(0, bytes(1_000_000)), type(None), 30)
        await wait_until(lambda: server.notes)
        sample = connection.stream.sample_delivery()
        assert sample.delivered_bytes == pytest.approx(1_037_000, rel=0.01) and 0 <= sample.queue_s < 10
        assert connection.stream.sample_delivery().delivered_bytes < 1000
        connection.close()
        assert connection.stream.sample_delivery().delivered_bytes == 0

    network.run(run_case)
