"""Processes that can use more memory than `plan` prints."""

from types import SimpleNamespace

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.planning.lab_requirements import estimate_lab_requirements
from swarmpipe.planning.requirements import list_distinct_layouts
from swarmpipe.referee.verdicts import MAX_REPLAYED_PARAMETERS, TASK_SLOT_COUNT
from swarmpipe.verification.replay import estimate_replay_bytes
from swarmpipe.worker.memory import PROCESS_BYTES


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="input-9: `plan` ignores the number of replay slots")
def test_planned_referee_memory_covers_its_concurrent_replays():
    config = create_config({"model": "medium", "stage_count": 2, "vocabulary_size": 50257})
    layout = max(list_distinct_layouts(config), key=lambda layout: layout.parameter_count)
    # VerdictService has separate slots for urgent and for routine tasks.
    replay_count = 2 * min(TASK_SLOT_COUNT, MAX_REPLAYED_PARAMETERS // layout.parameter_count)
    swarm = SimpleNamespace(replica_counts=[3, 3], churn_per_hour=0.0, flags_per_hour=0.0)
    planned_bytes = estimate_lab_requirements(config, swarm, step_count=100, interval_s=15.0).referee_memory_bytes
    assert planned_bytes >= PROCESS_BYTES + replay_count * estimate_replay_bytes(layout)
