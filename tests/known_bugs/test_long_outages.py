"""Open bugs that need a partition or an outage of the lab that lasts many step intervals."""

import itertools

import pytest

from swarmpipe.planning.requirements import RETAINED_SEGMENT_COUNT
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from tests.testbed.copy_cases import start_copy_case

MAX_PARTITION_DELAY_S = 57.0  # of the manual of 0.4.0


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="K39: a small side needs several link surveys")
def test_partition_with_a_small_side_delays_no_save_beyond_57_seconds(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[3, 23]) as case:
        case.wait_for_steps(2)
        case.advance_time(1.0)
        side = case.list_workers(0) + case.list_workers(1)[:3]
        case.faults.cut_links(side, case.list_workers(1)[3:])
        case.advance_time(2 * MAX_PARTITION_DELAY_S)
        save_times = [*case.oracle.save_times, case.world.scheduler.now]
    assert max(later - earlier for earlier, later in itertools.pairwise(save_times)) <= MAX_PARTITION_DELAY_S


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="caps-5: open checks pin segments beyond the estimate")
@pytest.mark.parametrize("has_referee", [False, True])
def test_checkpoints_stay_within_the_disk_estimate(tmp_path, has_referee):
    """A stage of three replicas has no peer auditor, so its checks stay open until a referee has judged them."""
    with start_copy_case(tmp_path, audit_rate=0.2, screening=False, snapshot_steps=8) as case:
        case.wait_for_steps(1)
        if not has_referee:
            case.remove_machines(case.world.referees)
        case.wait_for_steps(33)
        directories = [get_checkpoint_directory(machine.directory, 0) for machine in case.list_workers(0)]
        segment_count = max(len(list(directory.glob("[0-9]*"))) for directory in directories)
    assert segment_count <= RETAINED_SEGMENT_COUNT
