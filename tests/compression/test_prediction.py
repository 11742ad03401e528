import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.activations import count_context_chunks, decode_tensor, encode_tensor
from swarmpipe.compression.segments import get_positions, join_segments
from swarmpipe.compression.variable_rate import decode_rows, encode_rows
from swarmpipe.config.defaults import create_config
from swarmpipe.native.kernels import SETTINGS
from swarmpipe.runtime.errors import ProtocolError
from tests.compression.tensors import measure_snr

CONTEXT_ROWS = 128
EXPONENT_OFFSET = 2


def create_rows(width=256, rank=0, row_count=CONTEXT_ROWS):
    generator = np.random.default_rng(0)
    if not rank:
        return generator.standard_normal((row_count, width), np.float32)
    return (generator.standard_normal((row_count, rank)) @ generator.standard_normal((rank, width))).astype(np.float32)


def measure_rate(chunks, values):
    return 8 * sum(map(len, chunks)) / values.size


@pytest.mark.parametrize("bits", [2, 3, 4.5, 6, 8])
@pytest.mark.parametrize("is_gradient", [False, True])
def test_independent_rows_take_their_entropy(bits, is_gradient):
    values = create_rows(1024)
    chunks = encode_rows(values, bits, is_gradient, CONTEXT_ROWS)
    assert measure_snr(values, decode_rows(chunks, 1024, CONTEXT_ROWS)) == pytest.approx(6.02 * bits - 1.53, abs=0.4)
    assert measure_rate(chunks, values) == pytest.approx(bits + 0.05, abs=0.1)


@pytest.mark.parametrize("bits", [5, 8])
@pytest.mark.parametrize("is_gradient", [False, True])
def test_rows_of_low_rank_take_few_bits_at_the_same_noise(bits, is_gradient):
    values = create_rows(1024, rank=8)
    chunks = encode_rows(values, bits, is_gradient, CONTEXT_ROWS)
    assert measure_rate(chunks, values) < 1.7
    assert measure_snr(values, decode_rows(chunks, 1024, CONTEXT_ROWS)) > 6.02 * bits - 2


def test_a_prefix_decodes_alone_and_other_parts_are_rejected():
    values = create_rows(rank=8)
    values[32:64] = 0
    chunks = encode_rows(values, 4, False, CONTEXT_ROWS)
    decoded = decode_rows(chunks, 256, CONTEXT_ROWS)
    assert not decoded[32:64].any() and measure_snr(values[64:], decoded[64:]) > 21
    np.testing.assert_array_equal(decode_rows(chunks[:1], 256, CONTEXT_ROWS), decoded[:32])
    other_chunks = encode_rows(create_rows(), 4, False, CONTEXT_ROWS)
    for part in (chunks[1:], chunks[::-1], [chunks[0], other_chunks[1]]):
        with pytest.raises(ProtocolError, match="invalid header"):
            decode_rows(part, 256, CONTEXT_ROWS)


@pytest.mark.parametrize(("sequence_length", "expected"), [(64, 1), (256, 4), (1152, 9), (1088, 1)])
def test_segments_and_audit_windows_start_a_context(sequence_length, expected):
    settings = {"sequence_length": sequence_length, "sequence_chunk_count": 2}
    config = create_config({"model": "small", "stage_count": 4, **settings})
    values = create_rows(rank=8, row_count=2 * sequence_length)
    chunks, sequences = encode_tensor(config, values, is_gradient=False), values.reshape(2, sequence_length, -1)
    segments = [
        encode_tensor(config, sequences[:, get_positions(config, index)], is_gradient=False) for index in (0, 1)
    ]
    assert count_context_chunks(config) == expected and join_segments(config, segments) == chunks
    rows = slice(32 * expected, None)
    np.testing.assert_array_equal(decode_tensor(config, chunks[expected:]), decode_tensor(config, chunks)[rows])


@pytest.mark.parametrize(("width", "expected"), [(256, "454b4c6cf0848b05"), (48, "69a1dac1bab2da97")])
def test_encoding_and_decoding_are_identical_on_every_machine(width, expected):
    integers = np.frombuffer(blake3(b"rows").digest(CONTEXT_ROWS * width), np.int8).reshape(-1, width).cumsum(0)
    values = integers.astype(np.float32) / np.float32(77)
    chunks = encode_rows(values, 5, False, CONTEXT_ROWS) + encode_rows(values, 3, True, CONTEXT_ROWS)
    assert blake3(b"".join(chunks) + decode_rows(chunks, width, CONTEXT_ROWS).tobytes()).hexdigest(8) == expected


@pytest.mark.parametrize("is_gradient", [False, True])
def test_threads_change_no_bit(monkeypatch, is_gradient):
    values, results = create_rows(1040, rank=8, row_count=224), []
    for thread_count in (1, 3):
        monkeypatch.setattr(SETTINGS, "thread_count", thread_count)
        chunks = encode_rows(values, 5, is_gradient, CONTEXT_ROWS)
        results.append((chunks, decode_rows(chunks, 1040, CONTEXT_ROWS).tobytes()))
    assert results[0] == results[1]


def test_truncated_extended_and_random_streams_are_rejected():
    first, second, *_ = encode_rows(create_rows(48, rank=8), 4, False, CONTEXT_ROWS)
    generator = np.random.default_rng(0)
    malformed_chunks = [second[:size] for size in range(len(second))] + [second + b"\0\0", second * 100]
    malformed_chunks += [second[:4] + bytes([value]) * 5000 for value in (0, 255)]
    malformed_chunks += [second[:size] + generator.bytes(500) for size in range(4, len(second))]
    for malformed in malformed_chunks:
        with pytest.raises(ProtocolError, match="invalid header"):
            decode_rows([first, malformed], 48, CONTEXT_ROWS)
