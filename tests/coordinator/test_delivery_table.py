import itertools

from swarmpipe.coordinator.delivery_table import DeliveryTable

NODE_IDS, ACCOUNTS = range(6), "abcdef"


def run_step(table, has_failed, node_ids=NODE_IDS, accounts=ACCOUNTS):
    """Each edge carries two microbatches. has_failed gets the node id and the partner's account."""
    for node_id in node_ids:
        for account in 2 * accounts:
            table.add_outcome(node_id, account, has_failed(node_id, account))
    weights = table.compute_weights(NODE_IDS, ())
    table.close_step()
    return weights


def test_node_that_starts_to_lose_everything_is_throttled_before_the_step_ends():
    table = DeliveryTable()
    for _ in range(10):
        run_step(table, lambda *_: False)
    weights = table.compute_weights(NODE_IDS, [(0, account) for account in 2 * ACCOUNTS])
    assert weights[0] < 0.02 and {weights[node_id] for node_id in NODE_IDS[1:]} == {1.0}


def test_two_accounts_of_six_cannot_lower_a_weight():
    table = DeliveryTable()
    for _ in range(20):
        weights = run_step(table, lambda node_id, account: account in ("a", "ab", "", "", "", "")[node_id])
    assert weights[0] == weights[1] == 1.0


def test_outage_of_half_of_a_stage_throttles_nobody():
    assert set(run_step(DeliveryTable(), lambda node_id, _: node_id < 3).values()) == {1.0}


def count_throttled_steps(failed_step_count):
    """Node 0 fails in the first steps, and gets no microbatch afterwards."""
    table = DeliveryTable()
    for _ in range(failed_step_count):
        run_step(table, lambda node_id, _: node_id == 0)
    return next(count for count in range(999) if run_step(table, lambda *_: False, NODE_IDS[1:])[0] > 1 / 35)


def test_throttling_ends_without_traffic_and_lasts_longer_after_each_further_step_with_failures():
    counts = list(map(count_throttled_steps, (1, 2, 3, 4)))
    assert counts[0] <= 4 and all(later >= 2 * earlier for earlier, later in itertools.pairwise(counts))


def test_returned_microbatches_restore_a_weight_much_sooner_than_time():
    def list_weights(node_ids):
        run_step(table := DeliveryTable(), lambda node_id, _: node_id == 0)
        return [run_step(table, lambda *_: False, node_ids)[0] for _ in range(20)]

    idle_weights = list_weights(NODE_IDS[1:])
    assert idle_weights[5] < 1 / 8 and idle_weights[-1] > 1 / 2 and list_weights(NODE_IDS)[2] > 1 / 2


def test_fast_node_with_many_partners_and_rare_failures_keeps_its_weight():
    table, accounts = DeliveryTable(), list(range(32))
    for step in range(10):
        for _ in range(3):
            for account in accounts:
                table.add_outcome(0, account, has_failed=False)
        table.add_outcome(0, step, has_failed=True)
        table.add_outcome(0, step + 10, has_failed=True)
        table.close_step()
    assert table.compute_weights(NODE_IDS, ())[0] > 0.85
