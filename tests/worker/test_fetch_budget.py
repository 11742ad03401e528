import pytest

from swarmpipe.worker.fetch_budget import BURST_BYTES_PER_PARAMETER, BURST_S, MAX_OUTSIDE_BUDGETS, FetchBudget

UPLOAD_RATE, REPLICA_COUNT, PARAMETER_COUNT, REPLY_BYTES = 5e6, 100, 10**7, 10**6


def test_flooding_peer_gets_one_burst_and_its_share_and_costs_other_peers_nothing():
    budget, byte_counts = FetchBudget(PARAMETER_COUNT), {1: 0, 2: 0}
    for now in range(3600):
        for peer_id in [1] * 5 + [2] * (now % 30 == 0):
            if not budget.get_wait_s(peer_id, now, UPLOAD_RATE, REPLICA_COUNT):
                budget.charge_peer(peer_id, REPLY_BYTES)
                byte_counts[peer_id] += REPLY_BYTES
    expected_bytes = BURST_BYTES_PER_PARAMETER * PARAMETER_COUNT + UPLOAD_RATE * (BURST_S + 3600 / REPLICA_COUNT)
    assert byte_counts == {1: pytest.approx(expected_bytes, rel=0.01), 2: 120 * REPLY_BYTES}


def test_coalition_shares_max_budget_count_budgets_and_cannot_block_another_peer():
    budget, byte_count = FetchBudget(PARAMETER_COUNT, MAX_OUTSIDE_BUDGETS), 0
    for now in range(0, 3600, 60):
        for peer_id in range(200):
            if not budget.get_wait_s(peer_id, now, UPLOAD_RATE, REPLICA_COUNT):
                budget.charge_peer(peer_id, REPLY_BYTES)
                byte_count += REPLY_BYTES
    assert budget.get_wait_s(200, now, UPLOAD_RATE, REPLICA_COUNT) == 0
    peer_bytes = BURST_BYTES_PER_PARAMETER * PARAMETER_COUNT + UPLOAD_RATE * (BURST_S + 3600 / REPLICA_COUNT)
    assert byte_count <= MAX_OUTSIDE_BUDGETS * peer_bytes + 200 * REPLY_BYTES


def test_peer_over_its_budget_is_served_after_its_wait():
    budget = FetchBudget(0)
    budget.charge_peer(1, int((BURST_S + 1) * UPLOAD_RATE))
    assert [budget.get_wait_s(1, now, UPLOAD_RATE, 3) for now in (0.0, 3.0)] == [pytest.approx(3.0), 0.0]
