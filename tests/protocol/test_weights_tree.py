import pytest
from blake3 import blake3

from swarmpipe.native.kernels import list_instruction_sets, load_kernels
from swarmpipe.protocol import weights_tree
from swarmpipe.protocol.weights_tree import LEAF_BYTES, hash_leaves


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.parametrize(("leaf_count", "remainder"), [(0, 0), (0, 4), (15, 8), (16, 0), (17, 1024), (41, 16380)])
def test_digests_of_leaves_equal_those_of_the_library(monkeypatch, instruction_set, leaf_count, remainder):
    monkeypatch.setattr(weights_tree, "get_kernels", lambda: load_kernels(instruction_set))
    tile = memoryview(blake3(b"tile").digest(1 + leaf_count * LEAF_BYTES + remainder))[1:]  # not aligned
    expected = [blake3(tile[start : start + LEAF_BYTES]).digest() for start in range(0, len(tile), LEAF_BYTES)]
    assert hash_leaves(tile) == b"".join(expected)
