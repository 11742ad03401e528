import tracemalloc

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights


def test_step_0_is_written_without_a_whole_stage_in_memory(tmp_path):
    layout = create_layout(create_config({"model": "medium", "stage_count": 3, "tile_rows": 64}), 1)
    tracemalloc.start()
    Checkpoints(tmp_path, layout).create_initial_step(saved := SavedWeights(layout))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < layout.parameter_count  # a quarter of the weights
    assert saved.read_weights(0).tobytes() == create_initial_weights(layout).tobytes()
