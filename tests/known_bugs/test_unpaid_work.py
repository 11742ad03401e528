"""Open bugs by which honest work earns nothing, or less."""

import statistics

import pytest

from swarmpipe.runlog import entries
from swarmpipe.runlog.credit import list_hop_prices
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.testbed.scenario import CheaterGroup
from tests.coordinator.scripted_stage import ScriptedStage
from tests.known_bugs.marks import mark_open, require_setup
from tests.testbed.copy_cases import start_copy_case
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import RARE_SAMPLES

CONSUMER_ID = 103


@pytest.mark.parametrize("is_flagged", [False, pytest.param(True, marks=mark_open("only saved hops are paid"))])
def test_honest_hop_is_paid_although_a_node_on_its_path_is_flagged(is_flagged):
    harness = Harness(**RARE_SAMPLES)
    harness.submit(CONSUMER_ID, upstream_id=SUBJECT_ID)
    if is_flagged:
        apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(SUBJECT_ID, "reason", b"evidence")]))
    harness.save_step()
    assert harness.get_credit(CONSUMER_ID).pending


@mark_open("one auditor's silence pauses its subject until a referee replays the check")
def test_false_report_that_a_worker_did_not_answer_does_not_pause_it():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    assignment = harness.pop_task()
    harness.advance(assignment[1].timeout_s)
    harness.report("unanswered", assignment)
    harness.advance(0)
    assert SUBJECT_ID not in harness.audits.excluded_ids


@mark_open("pay follows the delivered tiles, and not the computed hops")
def test_replica_whose_contribution_is_late_at_some_aggregators_gets_its_full_pay():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.members[SUBJECT_ID].contributes_to = lambda aggregator_id: aggregator_id < 103
    prices = {work.node_id: price for work, price in list_hop_prices(stage.prepare_record())}
    assert prices[SUBJECT_ID] == prices[101]


@pytest.mark.known_bug
@pytest.mark.timeout(3600)
@mark_open("one victim's microbatches are too small a share of a cheater's for a suspension")
def test_coalition_that_drops_a_victims_gradients_in_a_wide_stage_is_penalized(tmp_path):
    """Most paths cross the coalition, as they do if it has 5% of each of 22 later stages."""
    cheaters = [CheaterGroup(strategy="drop_victim_paths", stage=2, count=5)]
    with start_copy_case(tmp_path, [8, 40, 6], cheaters=cheaters, stage_count=3, max_window_size=8) as case:
        case.wait_for_steps(20)
        require_setup(case.list_events("cheated"), "a dropped gradient")
        credits = {key: case.sum_credit([key]) for key, node in case.state.nodes.items() if node.stage_index == 1}
        is_penalized = any(key in case.state.penalties.nodes for key in case.list_cheater_ids())
    assert is_penalized or credits[min(credits)] >= statistics.median(credits.values()) / 2
