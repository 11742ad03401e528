"""The scheduler against a simulated clock, then through real sockets."""

import asyncio
import random
from functools import partial
from types import SimpleNamespace

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.simulation.scheduler import Scheduler as SimulationScheduler
from swarmpipe.testbed.simulation.uplink import SharedUplink
from swarmpipe.transport import scheduler as scheduler_module
from swarmpipe.transport.frames import MESSAGE, FrameDecoder, Priority, encode_frame_header
from swarmpipe.transport.scheduler import Outbox, Scheduler
from tests.transport.network import Echo, Note, wait_until

RATE = 5e6


class Simulation:
    """A scheduler whose timers fire lateness_s late. completions maps each frame's name to when it had left."""

    def __init__(self, monkeypatch, lateness_s=0.0, is_shaped=True):
        self.now = 0.0
        self.lateness_s = lateness_s
        self.timer = None
        self.completions = {}
        monkeypatch.setattr(scheduler_module, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(scheduler_module, "asyncio", SimpleNamespace(get_running_loop=lambda: self))
        link = SimpleNamespace(upload_rate=RATE, tensor_weight=1.0, get_frame_weight=lambda header, body: 1.0)
        self.scheduler = Scheduler(link, None) if is_shaped else Scheduler(None, 40)

    def call_later(self, delay_s, callback):
        self.timer = (self.now + delay_s + self.lateness_s, callback)
        return SimpleNamespace(cancel=lambda: None)

    def run_until(self, deadline):
        while self.timer is not None and self.timer[0] <= deadline:
            (self.now, callback), self.timer = self.timer, None
            callback()
        self.now = deadline

    def create_outbox(self):
        def write(data, sent_at):
            sink.receive_frame = lambda kind, call_id, name, body: self.completions.update({name.decode(): sent_at})
            decoder.feed_bytes(data)

        sink = SimpleNamespace(accept_frame=lambda *_: True)
        decoder = FrameDecoder(sink)
        stream = SimpleNamespace(is_writable=True, is_closed=False, encrypt=bytes, write=write)
        stream.write_immediately = lambda data: write(data, self.scheduler.reserve_uplink(len(data)))
        return Outbox(stream)

    def submit_frame(self, outbox, name, priority, size):
        header = encode_frame_header(MESSAGE, 0, name.encode(), size)
        return self.scheduler.submit_frame(outbox, priority, header, bytes(size))


@pytest.mark.parametrize("lateness_s", [0.0, 0.007, 0.3])
def test_rate_and_order_do_not_depend_on_late_timers(monkeypatch, lateness_s):
    simulation = Simulation(monkeypatch, lateness_s)
    outboxes = [simulation.create_outbox() for _ in range(7)]
    for index in range(50):
        simulation.submit_frame(outboxes[index % 7], str(index), Priority.TENSOR, 100_000)
    assert simulation.scheduler.get_backlog_s() == pytest.approx(1.04, rel=0.01)
    simulation.run_until(10)
    expected = [(index + 1) * 100_000 * 1.037 / RATE for index in range(50)]
    assert list(simulation.completions) == [str(index) for index in range(50)]
    assert list(simulation.completions.values()) == pytest.approx(expected, rel=0.003)
    assert simulation.scheduler.queued_bytes == 0


def test_busy_time_counts_every_priority_except_bulk_and_idle(monkeypatch):
    simulation = Simulation(monkeypatch)
    for priority in (Priority.AVERAGING, Priority.TENSOR, Priority.BULK, Priority.IDLE):
        simulation.submit_frame(simulation.create_outbox(), priority.name, priority, 1_000_000)
    simulation.run_until(10)
    assert len(simulation.completions) == 4
    assert simulation.scheduler.busy_s == pytest.approx(2 * 1_000_000 * 1.037 / RATE, rel=0.01)


def test_cap_limits_the_burst_after_a_late_timer(monkeypatch):
    simulation = Simulation(monkeypatch, lateness_s=1.0, is_shaped=False)
    simulation.submit_frame(simulation.create_outbox(), "bulk", Priority.BULK, 10_000_000)
    simulation.run_until(1.5)
    assert 200_000 < simulation.scheduler.written_bytes < 300_000


@pytest.mark.parametrize("is_shaped", [False, True])
def test_control_overtakes_in_the_middle_of_a_frame(monkeypatch, is_shaped):
    simulation = Simulation(monkeypatch, is_shaped=is_shaped)
    outbox = simulation.create_outbox()
    simulation.submit_frame(outbox, "large", Priority.AVERAGING, 5_000_000)
    simulation.run_until(0.5)
    simulation.submit_frame(outbox, "control", Priority.CONTROL, 100)
    simulation.run_until(10)
    assert 0.5 < simulation.completions["control"] < 0.505
    assert simulation.completions["large"] == pytest.approx(1.037, rel=0.003)


# URGENT_FETCH and BULK send 1 of every 3 bytes. While AVERAGING or URGENT_FETCH waits, BULK sends 1 of 17.
@pytest.mark.parametrize(
    "expected",
    [
        {"CONTROL": 1, "URGENT_TENSOR": 2.5, "BULK": 4, "TENSOR": 4, "IDLE": 5},
        {"CONTROL": 1, "URGENT_TENSOR": 2.6, "URGENT_FETCH": 3.39, "TENSOR": 4.52, "BULK": 5, "IDLE": 6},
        {"CONTROL": 1, "URGENT_TENSOR": 2.6, "URGENT_FETCH": 4.19, "AVERAGING": 4.19, "TENSOR": 5.69, "BULK": 6},
    ],
)
def test_priorities_are_strict_but_fetches_and_bulk_get_a_share(monkeypatch, expected):
    simulation = Simulation(monkeypatch)
    for name in reversed(expected):
        simulation.submit_frame(simulation.create_outbox(), name, Priority[name], 1_000_000)
    simulation.run_until(10)
    frame_s = 1_000_000 * 1.037 / RATE
    assert {name: at / frame_s for name, at in simulation.completions.items()} == pytest.approx(expected, abs=0.06)
    clock, departures = SimulationScheduler(random.Random(0), 1.0), {}
    uplink = SharedUplink(clock)
    for name in list(expected)[1:]:  # the simulator's model does not charge CONTROL frames to the others
        uplink.submit_frame(Priority[name], 1.0, partial(departures.__setitem__, name), None)
    clock.run_until(10)
    assert departures == pytest.approx({name: expected[name] - 1 for name in list(expected)[1:]}, abs=0.06)


def test_averaging_that_is_first_takes_half_of_the_uplink_from_queued_tensors(monkeypatch):
    simulation, frame_s = Simulation(monkeypatch), 1_000_000 * 1.037 / RATE
    clock, departures = SimulationScheduler(random.Random(0), 1.0), {}
    uplink = SharedUplink(clock)
    for name, priority in [
        ("tensor", Priority.URGENT_TENSOR),
        ("first", Priority.AVERAGING),
        ("second", Priority.AVERAGING),
    ]:
        simulation.submit_frame(simulation.create_outbox(), name, priority, 1_000_000)
        uplink.submit_frame(priority, 1.0, partial(departures.__setitem__, name), None)
    for end_time, is_first in [(0.25, True), (1.25, False), (10.0, False)]:
        simulation.run_until(end_time * frame_s)
        clock.run_until(end_time)
        simulation.scheduler.set_averaging_first(is_first)
        uplink.set_averaging_first(is_first)
        if is_first:
            backlog_s = simulation.scheduler.get_backlog_s(Priority.URGENT_TENSOR)
            assert (backlog_s / frame_s, uplink.get_backlog_s(Priority.URGENT_TENSOR)) == pytest.approx(
                (1.5, 1.5), abs=0.1
            )
    expected = pytest.approx({"tensor": 1.5, "first": 2.0, "second": 3.0}, abs=0.06)
    assert {name: at / frame_s for name, at in simulation.completions.items()} == expected
    assert departures == expected


def test_stalled_stream_is_skipped_and_resumes_in_order(monkeypatch):
    simulation = Simulation(monkeypatch)
    stalled, healthy = simulation.create_outbox(), simulation.create_outbox()
    simulation.submit_frame(stalled, "first", Priority.TENSOR, 1_000_000)
    simulation.submit_frame(healthy, "healthy", Priority.TENSOR, 1_000_000)
    simulation.run_until(0.1)
    stalled.stream.is_writable = False
    simulation.submit_frame(stalled, "second", Priority.TENSOR, 10)
    simulation.run_until(1)
    assert list(simulation.completions) == ["healthy"]
    assert simulation.scheduler.get_backlog_s() == 0
    stalled.stream.is_writable = True
    simulation.scheduler.resume_outbox(stalled)
    simulation.run_until(2)
    assert list(simulation.completions) == ["healthy", "first", "second"]
    assert simulation.completions["first"] > 1.1


def test_cancelled_frames_leave_the_queue_even_when_partly_sent(monkeypatch):
    simulation = Simulation(monkeypatch)
    outbox = simulation.create_outbox()
    frames = [simulation.submit_frame(outbox, name, Priority.BULK, 1_000_000) for name in ("partial", "unsent", "kept")]
    simulation.run_until(0.1)
    simulation.scheduler.cancel_frame(frames[0])
    simulation.scheduler.cancel_frame(frames[1])
    simulation.run_until(10)
    assert simulation.completions == {"kept": pytest.approx(0.31, abs=0.01)}
    assert simulation.scheduler.queued_bytes == outbox.queued_bytes == 0


def test_timed_out_and_cancelled_requests_are_never_delivered(network):
    async def run_case():
        client, server = await network.start_node(100, upload_mbps=0.1), await network.start_node(101)
        connection = await client.connect(server.contact)
        cancelled = asyncio.create_task(connection.call(Note(1, bytes(1_000_000)), type(None), 600, Priority.BULK))
        with pytest.raises(UnavailableError, match="timed out"):
            await connection.call(Note(2, bytes(1_000_000)), type(None), 0.3, Priority.TENSOR)
        cancelled.cancel()
        await connection.call(Note(3), type(None), 30, Priority.BULK)
        assert server.notes == [Note(3)]

    network.run(run_case)


@pytest.mark.parametrize("upload_mbps", [None, 1000])
def test_peer_that_does_not_read_blocks_nobody_and_its_queue_is_bounded(network, upload_mbps):
    async def run_case():
        client = await network.start_node(100, upload_mbps=upload_mbps, max_frame_bytes=4_000_000)
        stalled, healthy = await network.start_node(101), await network.start_node(102)
        await client.call(stalled.contact, Echo(), Echo, 30)
        socket_transport = stalled.get_connection(100).stream._transport
        socket_transport.pause_reading()
        for index in range(40):
            client.send(stalled.contact, Note(index, bytes(1_000_000)), Priority.TENSOR)
        assert client.get_connection(101).queued_bytes < 18_000_000
        client.send(stalled.contact, Note(-1))
        accepted_count = 41 - client.dropped_message_count
        await client.call(healthy.contact, Echo(bytes(1_000_000)), Echo, 30, Priority.TENSOR)
        socket_transport.resume_reading()
        await wait_until(lambda: len(stalled.notes) == accepted_count)
        assert 10 < accepted_count < 41
        assert Note(-1) in stalled.notes

    network.run(run_case)


def test_control_overtakes_data_queued_behind_a_full_socket(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        connection.send(Note(0, bytes(30_000_000)), Priority.AVERAGING)
        connection.send(Note(1))
        await wait_until(lambda: len(server.notes) == 2)
        assert [note.index for note in server.notes] == [1, 0]

    network.run(run_case)


def test_idle_frames_leave_room_in_the_queue(network):
    async def run_case():
        client = await network.start_node(100, upload_mbps=0.1, max_frame_bytes=4_000_000)
        server = await network.start_node(101)
        connection = await client.connect(server.contact)
        for index in range(20):
            client.send(server.contact, Note(index, bytes(1_000_000)), Priority.IDLE)
        assert client.dropped_message_count >= 15
        await connection.call(Note(-1), type(None), 30, Priority.BULK)
        assert server.notes == [Note(-1)]

    network.run(run_case)


@pytest.mark.parametrize("priority", [Priority.URGENT_FETCH, Priority.BULK])
def test_reply_waits_for_one_frame_of_a_peer_that_requested_many(monkeypatch, priority):
    simulation = Simulation(monkeypatch)
    flooded, other = simulation.create_outbox(), simulation.create_outbox()
    for index in range(20):
        simulation.submit_frame(flooded, str(index), priority, 100_000)
    simulation.submit_frame(other, "evidence", priority, 100_000)
    simulation.run_until(10)
    assert list(simulation.completions) == ["0", "evidence", *map(str, range(1, 20))]


def test_tensor_gets_a_third_of_the_uplink_while_a_peer_requests_fetches_without_end(monkeypatch):
    simulation = Simulation(monkeypatch)
    flooded = simulation.create_outbox()
    for index in range(20):
        simulation.submit_frame(flooded, str(index), Priority.URGENT_FETCH, 400_000)
    simulation.submit_frame(simulation.create_outbox(), "tensor", Priority.TENSOR, 1_000_000)
    simulation.run_until(20)
    assert simulation.completions["tensor"] == pytest.approx(3 * 1_000_000 * 1.037 / RATE, rel=0.02)
