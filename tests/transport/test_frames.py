import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.transport.connection import NODE_FRAME_COUNT
from swarmpipe.transport.frames import (
    FRAGMENT_HEADER,
    MAX_FRAGMENT_BYTES,
    REQUEST,
    FrameDecoder,
    Signal,
    encode_fragment,
    encode_frame_header,
    encode_signal,
)
from tests.transport.network import Echo, wait_until

FUZZ_SETTINGS = settings(max_examples=200, deadline=None, derandomize=True, database=None)

frame_headers = st.builds(
    encode_frame_header,
    st.integers(0, 4),
    st.integers(0, 3),
    st.sampled_from([b"", b"Echo", b"Note", b"Introduction", b"\xff"]),
    st.integers(0, 12) | st.just(2**32 - 1),
)
plausible_fragments = st.one_of(
    st.builds(encode_fragment, st.integers(0, 5), frame_headers | st.just(b""), st.binary(max_size=6)),
    st.builds(encode_signal, st.sampled_from(Signal), st.binary(max_size=2)),
    st.binary(max_size=20),
)


class RecordingSink:
    def __init__(self, refused_name=b"refused"):
        self.refused_name = refused_name
        self.declared_sizes = set()
        self.frames = []

    def accept_frame(self, kind, call_id, name, body_size):
        self.declared_sizes.add((call_id, body_size))
        return name != self.refused_name

    def receive_frame(self, kind, call_id, name, body):
        assert (call_id, len(body)) in self.declared_sizes
        self.frames.append((call_id, bytes(body)))

    def receive_signal(self, signal, payload):
        self.frames.append((signal, payload))


def split_bytes(data, size):
    return [data[start : start + size] for start in range(0, len(data), size)]


@FUZZ_SETTINGS
@given(st.lists(st.tuples(st.integers(0, 4), st.binary(max_size=200), st.booleans())), st.randoms())
def test_interleaved_frames_survive_any_segmentation(frames, random):
    queues = [[] for _ in range(5)]
    for call_id, (priority, body, is_refused) in enumerate(frames):
        header = encode_frame_header(REQUEST, call_id, b"refused" if is_refused else b"Echo", len(body))
        for index, payload in enumerate(split_bytes(body, random.randint(1, 80)) or [b""]):
            queues[priority].append(encode_fragment(priority, b"" if index else header, payload))
    data = b""
    while any(queues):
        data += random.choice([queue for queue in queues if queue]).pop(0)
    sink = RecordingSink()
    decoder = FrameDecoder(sink)
    for segment in split_bytes(data, random.randint(1, 100)):
        decoder.feed_bytes(segment)
    expected = [(call_id, body) for call_id, (_, body, is_refused) in enumerate(frames) if not is_refused]
    assert sorted(sink.frames) == expected
    assert decoder.buffered_bytes == 0


@FUZZ_SETTINGS
@given(st.lists(plausible_fragments).map(b"".join), st.integers(1, 30))
def test_arbitrary_bytes_raise_only_protocol_errors_and_buffer_only_what_arrived(data, segment_size):
    results = []
    for segments in ([data], split_bytes(data, segment_size)):
        sink = RecordingSink()
        decoder = FrameDecoder(sink)
        with contextlib.suppress(ProtocolError):
            for segment in segments:
                decoder.feed_bytes(segment)
                assert 0 <= decoder.buffered_bytes <= len(data)
        results.append(sink.frames)
    assert results[0] == results[1]


def test_refused_frame_is_not_buffered():
    decoder = FrameDecoder(RecordingSink())
    decoder.feed_bytes(encode_fragment(0, encode_frame_header(REQUEST, 1, b"refused", 2**31), bytes(1000)))
    decoder.feed_bytes(encode_fragment(0, b"", bytes(1000)))
    assert decoder.buffered_bytes == 0


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (FRAGMENT_HEADER.pack(0, MAX_FRAGMENT_BYTES + 1), "fragment length=16382 exceeds"),
        (encode_fragment(1, b"", b"x"), "no unfinished frame to continue"),
        (encode_fragment(1, b"x", b""), "no complete header"),
        (encode_fragment(1, encode_frame_header(9, 1, b"", 0), b""), "invalid kind=9"),
        (encode_fragment(1, encode_frame_header(0, 1, b"", 1), b"xyz"), "exceeds its body_size by 2"),
        (encode_fragment(1, encode_frame_header(0, 1, b"", 9), b"x") * 2, "already has an unfinished frame"),
        (encode_signal(Signal.ABORT, b"\x01"), "ABORT names no unfinished frame"),
    ],
)
def test_malformed_fragment_names_its_cause(data, expected):
    with pytest.raises(ProtocolError, match=expected):
        FrameDecoder(RecordingSink()).feed_bytes(data)


def test_endpoint_survives_fuzzed_fragments_and_bodies(network, caplog):
    streams = []
    complete_frames = st.builds(
        lambda name, body: encode_fragment(0, encode_frame_header(REQUEST, 1, name, len(body)), body),
        st.sampled_from([b"Echo", b"Note"]),
        st.binary(max_size=30) | st.just(b"\x81\xa1x" + b"\x91" * 15_000),
    )

    @settings(FUZZ_SETTINGS, max_examples=100)
    @given(st.lists(complete_frames | plausible_fragments, max_size=8))
    def collect_stream(fragments):
        streams.append(fragments)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        for fragments in streams:
            connection = await client.connect(server.contact)
            for fragment in filter(None, fragments):
                connection.stream.write_immediately(connection.stream.encrypt(fragment))
            connection.close()
        await wait_until(lambda: server.connection_count == 0)
        assert await client.call(server.contact, Echo(b"x"), Echo, 30) == Echo(b"x")
        assert server._node.held_bytes == 0

    collect_stream()
    network.run(run_case)
    assert [record for record in caplog.records if record.levelname == "ERROR"] == []


def test_old_unfinished_frames_are_evicted_before_a_larger_new_one(network):
    async def run_case():
        node, peer = await network.start_node(100, max_frame_bytes=30_000), await network.start_node(101)
        for index in range(2 * NODE_FRAME_COUNT):
            stream = (await (await network.start_node(200 + index)).connect(node.contact)).stream
            header = encode_frame_header(REQUEST, 1, b"Echo", 15_001)
            stream.write_immediately(stream.encrypt(encode_fragment(0, header, bytes(15_000))))
        await wait_until(lambda: node._node.held_bytes == NODE_FRAME_COUNT * 30_000)
        for connection in node._node.connections:
            connection.held_since -= 3600
        assert await node.call(peer.contact, Echo(bytes(29_000)), Echo, 30) == Echo(bytes(29_000))

    network.run(run_case)
