"""The case of tests/testbed/test_zero_gradients.py at the default audit rate."""

import pytest

from tests.testbed.trust_cases import start_case


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="K19, K22: only a sampled skip is caught, by chance")
def test_hops_that_skipped_the_weight_gradient_of_a_zero_gradient_are_not_paid(tmp_path):
    run = {"screening": False, "max_window_size": 8}
    groups = {"count": 2, "stage": None, "start_s": 10.0}
    with start_case(tmp_path, "zero_gradient_pay", run, seed=2, **groups) as case:
        work = []
        case.oracle.listeners.append(lambda _, records: work.extend(records[0].work if records else ()))
        case.wait_for_steps(12)
        skipped_keys = {(event["node_id"], event["batch_id"]) for event in case.list_events("cheated")}
        paid_work = [item for item in work if not case.state.ledger.get_credit(item.node_id).void]
        paid_keys = {(item.node_id, key) for item in paid_work for update in item.updates for key in update.batch_ids}
    assert not skipped_keys & paid_keys
