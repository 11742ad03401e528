import tracemalloc
from types import SimpleNamespace

from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import PathLoss
from swarmpipe.referee.scoring import WINDOW_STEPS, Scorer


def test_memory_stops_growing_after_one_window_of_steps():
    stage = SimpleNamespace(step=0)
    scorer, byte_counts = Scorer(lambda step: None, [stage, stage], None, None), []
    tracemalloc.start()
    try:
        for step in range(20 * WINDOW_STEPS):
            stage.step = step
            scorer.add_losses([PathLoss(step, pack_ids([100, 101 + index]), 1.0, None) for index in range(100)])
            byte_counts.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert byte_counts[-1] < 1.5 * byte_counts[2 * WINDOW_STEPS]
