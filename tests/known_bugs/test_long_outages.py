"""Open bugs that need a partition or an outage of the lab that lasts many step intervals."""

import itertools
from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import MIN_SETTLEMENT_S, CheckTable
from swarmpipe.coordinator.stage_context import OUTAGE_STEPS
from swarmpipe.planning.requirements import RETAINED_SEGMENT_COUNT
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.testbed.simulation.run import SimulationError
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_absent_subjects import assert_accused_forger_flagged
from tests.testbed.test_lifecycle_stalls import AUDIT_DEADLINE_S, finish_with_failing_referee
from tests.testbed.test_outage_before_finish import open_checks

MAX_PARTITION_DELAY_S = 57.0  # of the manual of 0.4.0


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="load-6: after OUTAGE_STEPS, lost workers are offline")
def test_finish_voids_no_credit_after_a_long_outage_of_the_routes_to_most_workers(tmp_path):
    with start_copy_case(tmp_path, replica_counts=7, audit_rate=1.0, screening=False) as case:
        case.wait_for_steps(2)
        open_checks(case)
        machines = case.list_workers(0)[:4] + case.list_workers(1)[:4]
        case.faults.cut_links(machines, case.world.coordinators + case.world.referees)
        with mock.patch.object(CheckTable, "assign_checks"):  # Until their sessions end, peers get their checks.
            case.wait_for_steps(2)
        case.wait_for_steps(OUTAGE_STEPS)
        case.operate_run(FinishRequested())
        case.advance_time(MIN_SETTLEMENT_S + 25.0)
    assert sum(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes) == 0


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


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="record-3: a referee without the log may store a flag")
def test_finish_ends_after_a_failover_although_one_referee_cannot_follow_the_log(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, referee_count=2, audit_deadline_s=AUDIT_DEADLINE_S) as case:
        finish_with_failing_referee(case, monkeypatch)
    assert case.state.phase == "finished"


@pytest.mark.known_bug
@pytest.mark.xfail(raises=SimulationError, strict=True, reason="accuser-1: an accuser keeps its copy only in memory")
def test_absent_forger_is_flagged_after_its_accusers_have_restarted_during_a_referee_outage(tmp_path):
    with assert_accused_forger_flagged(tmp_path) as (case, _):
        for machine in [machine for machine in case.world.workers if machine.process]:
            case.world.kill_machine(machine, is_silent=False)
            case.world.start_machine(machine)
        case.world.start_machine(case.world.referees[0])
