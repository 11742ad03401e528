"""Statements of the manual of 0.4.0 that conflict with a promise of the brief; see journal/bugs/strict-8-*."""

import pytest

from tests.coordinator.scripted_stage import ScriptedStage
from tests.testbed.copy_cases import start_copy_case


def mark_open(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@mark_open("durability-2: only a referee can confirm that a single coordinator's disk is no old image")
def test_single_coordinator_saves_after_a_restart_without_a_referee(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(1)
        case.remove_machines([*case.world.referees, *case.world.coordinators])
        case.restart_machines(case.world.coordinators)
        case.advance_time(30.0)
    assert case.state.step > 2


@mark_open("K48: fewer than a quarter of the replicas may be colluders, so they choose no weights root")
def test_round_that_three_of_sixty_hosts_store_does_not_fail():
    stage = ScriptedStage(member_count=60)
    stage.save_steps(2)
    stage.supervisor.partitions.handle_unsaved_round(set(list(stage.context.members.values())[3:]))
    stage.prepare_record()
    assert not stage.list_events("round_restarted")


@mark_open("leads-7: a worker may have one of the last copies of the latest step")
def test_interrupted_worker_leaves_at_once_while_no_referee_runs(tmp_path):
    with start_copy_case(tmp_path, 3) as case:
        case.remove_machines(case.world.referees)
        case.wait_for_steps(2)
        (worker := case.world.workers[0].worker).leave(drain=False, hand_over=True)
        case.advance_time(5.0)
        lost_ids = [event["member_id"] for event in case.list_events("member_lost")]
    assert worker.node_id in lost_ids


@mark_open("K25: all evidence is synced, so a `20b` replica writes far more than 90 GB a day")
def test_evidence_of_an_unchecked_pass_is_not_written(tmp_path):
    with start_copy_case(tmp_path) as case:
        evidence = case.world.workers[0].worker.replica.evidence
        case.wait_until(evidence.count_passes, lambda: "a pass")
        synced_ids = list(filter(evidence.is_synced, evidence.list_evidence_ids()))
    assert not synced_ids
