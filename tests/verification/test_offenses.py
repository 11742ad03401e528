from swarmpipe.runlog.entries import NodeRecord
from swarmpipe.runlog.penalties import FORGIVENESS_STEPS
from tests.verification.audit_harness import SUBJECT_ID, Harness

SIBLING_ID = 102


def test_penalty_applies_at_once_outlasts_a_failover_and_ends():
    harness = Harness()
    harness.offenses.suspend_node("aggregating", SUBJECT_ID, "")
    assert not harness.is_allowed("aggregate") and harness.is_allowed("hold")
    harness.save_step()
    harness.start_scheduler()
    allowed = []
    for _ in range(10):
        allowed.append(harness.is_allowed("aggregate"))
        harness.save_step()
    assert allowed == [False] * 9 + [True]


def test_repeats_double_the_penalty_and_time_forgives_them():
    harness, step_counts = Harness(), []
    for idle_step_count in (0, 0, 0, 40 + 2 * FORGIVENESS_STEPS):
        harness.set_step(harness.stage.state.step + idle_step_count)
        for _ in range(2):
            harness.offenses.suspend_node("aggregating", SUBJECT_ID, "")
        (penalty,) = harness.audits.get_outcomes().penalties
        step_counts.append(penalty.until_step - harness.stage.state.step)
        harness.save_step()
    assert step_counts == [10, 20, 40, 20]


def test_new_key_inherits_a_penalty_and_repeats_cover_the_whole_account():
    harness = Harness()
    harness.offenses.penalize_node(SUBJECT_ID, "")
    harness.save_step()
    new_id = harness.stage.state.next_node_id
    harness.stage.state.nodes[new_id] = NodeRecord(new_id, b"", str(SUBJECT_ID), b"", "", 0)
    assert harness.offenses.list_barred_ids(harness.stage.state.nodes, "aggregate") == {SUBJECT_ID, new_id}
    for node_id in (new_id, SUBJECT_ID):
        assert harness.is_allowed("aggregate", SIBLING_ID)
        harness.offenses.penalize_node(node_id, "")
    assert not harness.is_allowed("aggregate", SIBLING_ID)
