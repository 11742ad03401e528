"""The checker requires that each recorded forgery fails its audit, so an exact pass must not be recorded."""

import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import StepSummary
from tests.verification.miniature import Miniature


@pytest.mark.parametrize("has_work", [False, True])
def test_stale_pass_is_a_forgery_only_if_the_skipped_step_changed_the_weights(tmp_path, has_work):
    swarm, events = Miniature(tmp_path, {2: "stale_weights"}), []
    swarm.is_cheating, trainer = True, swarm.trainers[2]
    trainer.context.events.emit = lambda event, **fields: events.append(event)
    values = [np.ones((tile.row_count, tile.column_count), np.float32) for tile in trainer.layout.tiles]
    update = Blob([encode_tile(tile, swarm.config.optimizer.published_bits) if has_work else b"" for tile in values])
    trainer.saved.advance(StepSummary(1, 0.01, update.root, b""), update)
    trainer.context.saved_step = 1
    trainer.load_local_weights(1)
    swarm.run_microbatch()
    assert ("cheated" in events) == has_work
