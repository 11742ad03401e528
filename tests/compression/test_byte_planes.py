import zlib

import numpy as np
import pytest

from swarmpipe.compression.byte_planes import pack_floats, unpack_floats
from swarmpipe.runtime.errors import ProtocolError

WEIGHTS = (0.02 * np.random.default_rng(0).standard_normal(10_000, np.float32)).tobytes()


def test_weights_shrink_and_return_bit_for_bit():
    assert len(packed := pack_floats(WEIGHTS)) < 0.85 * len(WEIGHTS)
    assert unpack_floats(packed, len(WEIGHTS)) == WEIGHTS


@pytest.mark.parametrize(
    "packed",
    [b"", WEIGHTS, bytes(30_000), pack_floats(WEIGHTS)[:-100], bytes(30_000) + zlib.compress(bytes(1 << 20))],
    ids=["empty", "unpacked", "no_exponents", "truncated", "oversized"],
)
def test_malformed_floats_are_a_protocol_error(packed):
    with pytest.raises(ProtocolError, match="byte_count=40000"):
        unpack_floats(packed, len(WEIGHTS))
