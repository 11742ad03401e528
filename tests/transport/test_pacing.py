"""The pacer against a fluid model of a modem's queue, and its probes through real sockets."""

import heapq
import random
import statistics
from collections import Counter
from unittest.mock import Mock

import pytest

from swarmpipe.transport import uplink_control
from swarmpipe.transport.frames import Priority
from swarmpipe.transport.pacing import BASE_WINDOW_S, MIN_RATE, PROBES_PER_TICK, TICK_S, BaseDelay, Pacer
from tests.transport.network import Note, wait_until

RATE = 5e6


class Modem:
    """It has a second of buffer, and a sender that always has data."""

    def __init__(self, delayed_probe_share=0.0):
        self.pacer, self.now, self.queue_s, self.replies = Pacer(), 0.0, 0.0, []
        self.delayed_probe_share, self.random = delayed_probe_share, random.Random(0)

    def run(self, duration_s, capacity, foreign_rate=0.0):
        """Return the sender's share of the capacity that is left to it, and the queue after each tick."""
        rates, queues_s = [], []
        for _ in range(round(duration_s / TICK_S)):
            self.now += TICK_S
            self.queue_s = min(1, max(0, self.queue_s + TICK_S * ((self.pacer.rate + foreign_rate) / capacity - 1)))
            rates.append(self.pacer.rate)
            queues_s.append(self.queue_s)
            for _ in range(PROBES_PER_TICK):
                delay_s = self.queue_s + 0.3 * (self.random.random() < self.delayed_probe_share)
                heapq.heappush(self.replies, (self.now + delay_s + self.random.uniform(0.05, 0.2), self.now, delay_s))
            while self.replies[0][0] <= self.now:
                self.pacer.add_sample(*heapq.heappop(self.replies)[1:])
            self.pacer.update_rate(self.now, self.pacer.rate)
        return statistics.fmean(rates) / max(1, capacity - foreign_rate), queues_s


@pytest.mark.parametrize("later_rate", [RATE / 4, RATE, 10 * RATE])
@pytest.mark.parametrize("delayed_probe_share", [0, 0.1])
def test_pacing_fills_the_uplink_with_a_short_queue_and_follows_its_rate(later_rate, delayed_probe_share):
    modem = Modem(delayed_probe_share)
    for rate in (RATE, later_rate):
        modem.run(30, rate)
        utilization, queues_s = modem.run(100, rate)
        assert utilization > 0.97 and max(queues_s) < 0.05


@pytest.mark.parametrize("rate", [RATE / 4, RATE])
def test_sender_gives_way_to_a_video_call_within_two_seconds(rate):
    modem = Modem()
    modem.run(30, rate)
    utilization, queues_s = modem.run(30, rate, foreign_rate=375_000)
    assert utilization > 0.9 and max(queues_s[round(2 / TICK_S) :]) < 0.05


@pytest.mark.parametrize("rate", [RATE / 4, RATE])
def test_first_increase_keeps_the_queue_short(rate):
    assert max(Modem().run(30, rate)[1]) < 0.08


def test_sender_yields_to_a_full_modem_and_recovers():
    modem = Modem()
    modem.run(30, RATE, foreign_rate=RATE)
    assert modem.pacer.rate == MIN_RATE
    modem.run(30, RATE)
    assert modem.run(30, RATE)[0] > 0.95


def test_burst_of_withheld_false_replies_does_not_lower_the_rate():
    pacer = Pacer(RATE)
    for tick in range(100):
        for _ in range(PROBES_PER_TICK - 1):
            pacer.add_sample(tick * TICK_S, 0.0)
        for withheld_tick in range(tick - 9, tick + 1) if tick % 10 == 9 else ():
            pacer.add_sample(withheld_tick * TICK_S, 100.0)
        pacer.update_rate(tick * TICK_S, RATE)
        assert pacer.rate >= RATE


def test_lag_of_a_busy_machine_does_not_count_as_a_queue():
    pacer = Pacer(RATE)
    for tick in range(20):
        pacer.add_sample(tick * TICK_S, 0.1)
        pacer.update_rate(tick * TICK_S, RATE, lag_s=0.1)
    assert pacer.rate > RATE


def test_sources_that_send_little_do_not_lower_the_limit_of_the_others():
    sources = [Mock() for _ in range(100)]
    node = Mock(fetched_bytes=Counter(dict.fromkeys(sources, 10) | dict.fromkeys(sources[:2], 1_000_000)))
    uplink_control._limit_sources(node, RATE)
    sources[0].limit_peer_rate.assert_called_once_with(pytest.approx(RATE / 2, rel=0.01))


def test_base_delay_follows_a_drifting_clock():
    base_delay = BaseDelay()
    queues_s = [base_delay.measure_queue_s(time, 7000 + 50e-6 * time) for time in range(10 * int(BASE_WINDOW_S))]
    assert queues_s[0] is None and max(queues_s[1:]) < 0.013


def test_worker_probes_its_peers_while_it_sends(network, monkeypatch):
    samples = []
    monkeypatch.setattr(uplink_control, "LOOPBACK_PREFIXES", ())
    monkeypatch.setattr(Pacer, "add_sample", lambda _, sent_at, queue_s: samples.append(queue_s))

    async def run_case():
        client, server = await network.start_node(100, upload_mbps=8), await network.start_node(101)
        client.send(server.contact, Note(0, bytes(20_000_000)), Priority.TENSOR)
        await wait_until(lambda: len(samples) > 3)
        assert min(samples) >= 0 and client.get_upload_rate() == 1e6

    network.run(run_case)


def test_fetching_worker_passes_its_download_limit_to_the_source(network, monkeypatch):
    monkeypatch.setattr(uplink_control, "LOOPBACK_PREFIXES", ())
    monkeypatch.setattr(uplink_control, "INITIAL_DOWNLOAD_RATE", MIN_RATE)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101, upload_mbps=8)
        server.register(Note, lambda *_: bytes(30_000_000), ["worker"], Priority.BULK)
        client.start_task(client.call(server.contact, Note(0), bytes, 60))
        await wait_until(lambda: (connection := server.get_connection(100)) and connection.stream.is_paced)

    network.run(run_case)
