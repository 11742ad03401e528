import asyncio
from types import SimpleNamespace

import numpy as np

from swarmpipe.config import create_config
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol.session_messages import Sources, StepSummary
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.saved_weights import SavedWeights


def test_restarted_referee_rebuilds_a_step_that_the_sources_no_longer_list(tmp_path):
    layout = create_layout(create_config({"model": "tiny", "stage_count": 2}), 0)
    expected = SavedWeights(layout)
    expected.reset(0, create_initial_weights(layout))

    async def call(*arguments, **options):
        return Sources([StepSummary(0, 0.0, b"", expected.root)], [])

    client = SimpleNamespace(endpoint=None, call=call)
    asyncio.run(StageCopy(client, tmp_path, layout, 64).catch_up())
    assert np.array_equal(StageCopy(client, tmp_path, layout, 64).read_weights(0), expected.read_weights(0))
