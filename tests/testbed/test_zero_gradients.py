"""A hop that skips the work on a partner's zero gradient is a forgery, with production processes in virtual time."""

from tests.testbed.trust_cases import start_case


def test_hops_that_skipped_the_weight_gradient_of_a_zero_gradient_are_not_paid(tmp_path, monkeypatch):
    """Every update of stage 0 is sampled, and none of stage 1, whose cheater would otherwise be flagged first."""
    monkeypatch.setattr("swarmpipe.audit.sampling.Sampler.sample_work", lambda self, *_: self._stage.stage_index == 0)
    run = {"screening": False, "max_window_size": 8}
    groups = {"count": 2, "stage": None, "start_s": 10.0}
    with start_case(tmp_path, "zero_gradient_pay", run, seed=2, **groups) as case:
        work = []
        case.oracle.listeners.append(lambda _, records: work.extend(records[0].work if records else ()))
        case.wait_for_steps(12)
        case.finish_run()
        events = [event for event in case.list_events("cheated") if event["stage_index"] == 0]
        skipped_keys = {(event["node_id"], event["batch_id"]) for event in events}
        paid_work = [item for item in work if not case.state.ledger.get_credit(item.node_id).void]
        paid_keys = {(item.node_id, key) for item in paid_work for update in item.updates for key in update.batch_ids}
    assert skipped_keys and not skipped_keys & paid_keys
