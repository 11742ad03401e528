"""A rollback needs no earlier step, so a replica that cannot download that step must still be movable."""

import pytest

from swarmpipe.coordinator.leader.placement import include_syncing_replicas, measure_stages, plan_moves
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="intermittent-2: a replica one step behind is idle")
def test_rollback_moves_a_spare_replica_that_is_one_step_behind():
    replicas = [ReplicaStatus(Contact(100 + index, "", 0), f"host-{index}", 6, 0.0, "idle") for index in range(6)]
    statuses = {
        index: include_syncing_replicas(StageStatus(index, items, "", 0.0, 0.0))
        for index, items in enumerate([replicas[:4], replicas[4:]])
    }
    assert list(plan_moves(measure_stages(2, statuses, {}, ())).values()) == [1]
