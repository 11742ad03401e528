import pytest

from swarmpipe.replication.joiner_budget import BUDGET_BYTES_PER_PARAMETER, FEW_REPLICA_COUNT, JoinerBudget
from tests.ledger.run_log import RunLog

PARAMETER_COUNT = 1000


@pytest.fixture
def log(tmp_path):
    return RunLog(tmp_path, ["ada", "bob", "eve"])


def test_each_node_gets_its_budget_once_in_a_snapshot_interval_even_if_no_step_is_saved(log):
    budget, state = JoinerBudget(log.state, [PARAMETER_COUNT] * 2), log.state
    period_s = state.config.membership.snapshot_steps * state.step_interval_s
    sent_bytes = {100: 0, 101: 0}
    for tick in range(3000):
        for node_id in sent_bytes:
            if not budget.find_refusal(node_id, period_s * (1 + tick / 1000)):
                budget.charge_node(node_id, 100)
                sent_bytes[node_id] += 100
    assert set(sent_bytes.values()) == {3 * BUDGET_BYTES_PER_PARAMETER * PARAMETER_COUNT}


def test_large_stage_is_served_only_while_no_step_is_saved_and_a_flagged_node_never(log):
    budget = JoinerBudget(log.state, [PARAMETER_COUNT] * 2)
    log.flag_node(102)
    log.state.stages[0].worker_count = FEW_REPLICA_COUNT
    assert [bool(budget.find_refusal(node_id, 0.0)) for node_id in (100, 101, 102, 999)] == [True, False, True, True]
    assert [bool(budget.find_refusal(node_id, 3 * log.state.step_interval_s)) for node_id in (100, 102)] == [
        False,
        True,
    ]
