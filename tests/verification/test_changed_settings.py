"""Work from before `admin update` is replayed under the settings that it was computed with."""

import asyncio
import dataclasses

import pytest

from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.audit_messages import UpdateTask
from swarmpipe.verification.verifier import verify_task
from tests.verification.miniature import SEED, Miniature


@pytest.mark.parametrize("changes", [{"sequence_length": 256}, {"arithmetic": "fp32"}])
@pytest.mark.parametrize(("strategies", "expected"), [({}, "passed"), ({1: "scaled_activation"}, "failed")])
def test_update_is_replayed_under_its_own_settings(tmp_path, changes, strategies, expected):
    swarm = Miniature(tmp_path, strategies)
    task = UpdateTask(1, swarm.create_updates()[1].signed_header)
    earlier = swarm.create_materials(1)
    later = dataclasses.replace(earlier, layout=create_layout(swarm.config.replace_values(**changes), 1))
    materials = dataclasses.replace(later, select_layout={0: earlier.layout}.__getitem__)
    assert asyncio.run(verify_task(task, SEED, materials)).outcome == expected
