import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.config.defaults import create_config
from swarmpipe.config.presets import PRESETS
from swarmpipe.model.evaluation_size import count_evaluated_sequences
from swarmpipe.model.layout import create_initial_weights, create_layout, get_block_indices


def create_weights(stage_index=1, **overrides):
    config = create_config({"model": "tiny", "stage_count": 4, **overrides})
    return create_initial_weights(create_layout(config, stage_index))


@pytest.mark.parametrize("model", PRESETS)
@pytest.mark.parametrize("stage_index", range(3))
def test_tiles_partition_the_parameters_into_whole_rows(model, stage_index):
    config = create_config({"model": model, "stage_count": 3, "vocabulary_size": 4099})
    layout, position = create_layout(config, stage_index), 0
    for index, tile in enumerate(layout.tiles):
        matrix = layout.matrices[tile.matrix_index]
        assert (tile.index, tile.start, tile.column_count) == (index, position, matrix.column_count)
        assert matrix.start <= tile.start < tile.stop <= matrix.stop
        assert tile.size == tile.row_count * tile.column_count and tile.row_count <= config.model.tile_rows
        position = tile.stop
    assert position == layout.parameter_count


def test_end_stages_trade_a_block_for_a_large_vocabulary():
    config = create_config({"model": "20b", "stage_count": 4, "vocabulary_size": 49152})
    assert [list(get_block_indices(config, index)) for index in range(4)] == [[0], [1, 2], [3, 4], [5]]
    assert [round(create_layout(config, index).parameter_count / 1e6) for index in range(4)] == [706, 834, 834, 706]


def test_initial_weights_depend_on_seed_and_stage_but_not_on_tiling():
    np.testing.assert_array_equal(create_weights(tile_rows=7), create_weights())
    for other in (create_weights(seed=1), create_weights(stage_index=2)):
        assert abs(np.corrcoef(other, create_weights())[0, 1]) < 0.03


def test_initial_weights_are_identical_on_every_machine():
    weights = create_weights(
        0, width=64, feed_forward_width=176, initial_embedding_rms=0.6, initial_input_scale=1, initial_residual_scale=1
    )
    assert blake3(weights.tobytes()).hexdigest(8) == "79273c227ffe73c4"


@pytest.mark.parametrize(("model", "expected_count"), [("tiny", 256), ("20b", 32)])
def test_reported_loss_uses_fewer_sequences_for_a_large_model(model, expected_count):
    assert count_evaluated_sequences(create_config({"model": model, "stage_count": 24})) == expected_count
