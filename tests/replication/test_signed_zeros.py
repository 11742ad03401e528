"""With half-bit updates, 0.6.0 saved other signs of zeros on AVX-512 than elsewhere. Both histories must rebuild."""

import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets, restrict_kernels
from swarmpipe.protocol.blobs import Blob, hash_bytes, hash_chunks
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights

VALUES = {"model": "tiny", "stage_count": 3, "width": 128, "head_width": 128, "feed_forward_width": 384}
VALUES |= {"query_key_norm": True, "norm_gains": True, "published_bits": 0.5, "weight_decay": 0.1}
RATIO_KEYS = ("query_key_rate_ratio", "residual_rate_ratio", "depth_rate_ratio")
LAYOUT = create_layout(create_config(VALUES | dict.fromkeys(RATIO_KEYS, 1)), 1)
# The weights roots of steps 1 to 4 that 0.6.0 (f6c970e5) computed, by the kernels that computed each step.
RELEASED_ROOTS = {
    ("avx2", "avx2", "avx2", "avx2"): [
        "26be03c1c295b33107960e4f158a1a54087fb0101854b64d4c6184edb88c68cf",
        "a16002e90c5bc2f74fe96d358683de72d3de4f4dc5ed49c3249a5d7fcb3ef42d",
        "0144f04cd9254cd3da8cdf3ec773b84585bac46832369955604420a37015a32b",
        "9afcf0c757e5fed9fb0d4e6d8519af8a02714b23cec193c7893a8d9d44095ead",
    ],
    ("avx512", "avx512", "avx512", "avx512"): [
        "161b96e52d69995b8a37cf8c15273edf71ce0749dc4b2f3e6c22da626502dd91",
        "f030acd06a47fc6851dfcba2dcc69b2ed754c23379e3d4e5a7aca8df67209735",
        "86ebc9801050bed506f67998522e4dc8ba0ad54664118503d24702adae00ba55",
        "448805eb6508151a7196a32bdcc743b14ddac19e80aa404d6a50fe3bd99ca1f2",
    ],
    ("avx512", "avx512", "avx2", "avx2"): [
        "161b96e52d69995b8a37cf8c15273edf71ce0749dc4b2f3e6c22da626502dd91",
        "f030acd06a47fc6851dfcba2dcc69b2ed754c23379e3d4e5a7aca8df67209735",
        "3cecf4c61f38b84d4190338c05bd85d97608e4794190c8b9d0606c43c2b23aef",
        "9afcf0c757e5fed9fb0d4e6d8519af8a02714b23cec193c7893a8d9d44095ead",
    ],
}


def create_update(step):
    """Step 3 omits every second tile, which therefore keeps the zeros of step 2."""
    payloads = [
        np.ones(tile.row_count, "<f4").tobytes()
        + blake3(bytes([step, tile.index])).digest(get_tile_size(tile.row_count, tile.column_count, 0.5))[
            4 * tile.row_count :
        ]
        for tile in LAYOUT.tiles
    ]
    return Blob([b"" if step == 3 and index % 2 else payload for index, payload in enumerate(payloads)])


def create_initial_values():
    integers = np.frombuffer(blake3(b"weights").digest(LAYOUT.parameter_count), np.int8)
    return integers * (integers % 3 > 0).astype(np.float32)  # with zeros of both signs


def store_history(directory, kernels):
    checkpoints, saved = Checkpoints(directory, LAYOUT), SavedWeights(LAYOUT)
    saved.reset(0, create_initial_values())
    checkpoints.put_snapshot(saved)
    history = [StepSummary(0, 0.0, b"", saved.root)]
    for step, root in enumerate(RELEASED_ROOTS[kernels], 1):
        checkpoints.put_update(step, update := create_update(step))
        history.append(StepSummary(step, 0.01, update.root, bytes.fromhex(root)))
    return checkpoints, saved, history


@pytest.fixture(params=list_instruction_sets())
def build(request, monkeypatch):
    monkeypatch.setattr(SETTINGS, "excluded_instruction_sets", ())
    restrict_kernels(request.param)


@pytest.mark.parametrize("kernels", RELEASED_ROOTS)
def test_every_step_of_a_released_run_is_rebuilt(tmp_path, build, kernels):
    checkpoints, _, history = store_history(tmp_path, kernels)
    for step in range(1, len(history)):
        assert checkpoints.rebuild_step(history[: step + 1]), f"{step=}"


@pytest.mark.parametrize("kernels", RELEASED_ROOTS)
def test_follower_of_a_released_run_serves_each_step(tmp_path, build, kernels):
    checkpoints, saved, history = store_history(tmp_path, kernels)
    checkpoints.serve_step(history[0], saved.get_snapshot().digests, has_snapshot=True)
    for summary in history[1:]:
        saved.advance(summary, checkpoints.get_update(summary))
        checkpoints.serve_step(summary, saved.get_snapshot().digests, has_snapshot=False)
        for blob in (saved.get_snapshot(), checkpoints.get_blob(summary.weights_root)):
            assert hash_bytes(b"".join(map(hash_weight_tile, blob.chunks))) == summary.weights_root


def test_step_with_another_root_leaves_the_weights_unchanged(tmp_path):
    checkpoints, saved, history = store_history(tmp_path, ("avx2",) * 4)
    saved.advance(StepSummary(1, 0.01, history[1].update_root, hash_chunks([b""])), checkpoints.get_update(history[1]))
    assert hash_bytes(b"".join(map(hash_weight_tile, saved.get_snapshot().chunks))) == history[1].weights_root
    assert saved.root == history[1].weights_root
