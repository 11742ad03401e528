import contextlib

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.fetch_budget import BURST_BYTES_PER_PARAMETER, BURST_S, FetchBudget

UPLOAD_RATE, REPLICA_COUNT, PARAMETER_COUNT, REPLY_BYTES = 5e6, 100, 10**7, 10**6


def test_flooding_peer_gets_one_burst_and_its_share_and_costs_other_peers_nothing():
    budget, byte_counts = FetchBudget(PARAMETER_COUNT), {1: 0, 2: 0}
    for now in range(3600):
        for peer_id in [1] * 5 + [2] * (now % 30 == 0):
            with contextlib.suppress(UnavailableError):
                budget.check_peer(peer_id, now, UPLOAD_RATE, REPLICA_COUNT)
                budget.charge_peer(peer_id, REPLY_BYTES)
                byte_counts[peer_id] += REPLY_BYTES
    expected_bytes = BURST_BYTES_PER_PARAMETER * PARAMETER_COUNT + UPLOAD_RATE * (BURST_S + 3600 / REPLICA_COUNT)
    assert byte_counts == {1: pytest.approx(expected_bytes, rel=0.01), 2: 120 * REPLY_BYTES}
