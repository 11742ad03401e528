import pytest

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.reports.statements import create_node_rows, sum_by_account
from swarmpipe.runlog import entries
from swarmpipe.runlog.accounts import LEADER_COUNT, CreditSum
from swarmpipe.runlog.appeals import OVERTURN_ANSWER, Appeal
from tests.ledger.run_log import RunLog

HOLDING_STEPS = 6
TOKEN = bytes(16)


@pytest.fixture
def log(tmp_path):
    log = RunLog(tmp_path, ["ada", "ada", "ada", "bob"], holding_steps=HOLDING_STEPS, max_staleness=2)
    log.append_entry(entries.InviteCreated(entries.InviteRecord(hash_bytes(TOKEN), "ada", 3)))
    return log


def find_join_rejection(log):
    return Leader(log.state, {}, 0.0).find_join_rejection(JoinRequest(token=TOKEN, public_key=bytes(32)))


def is_unwired(log, node_id):
    return not OffenseTracker(log.state, lambda *_, **__: None, 0).is_allowed(node_id, "wire")


def count_suspended_steps(log):
    first_step = log.state.step
    while "is suspended after a flag" in find_join_rejection(log):
        assert is_unwired(log, 102) and not is_unwired(log, 103)
        log.save_step()
    assert not is_unwired(log, 102)
    return log.state.step - first_step


def test_flag_suspends_the_account_for_twice_as_long_at_each_incident(log):
    log.flag_node(100)
    assert count_suspended_steps(log) == HOLDING_STEPS
    assert not find_join_rejection(log), "a new node may replace the flagged one"
    assert "join with a new --directory" in log.state.get_rejection(100)
    log.flag_node(101)
    assert count_suspended_steps(log) == 2 * HOLDING_STEPS


def test_flags_during_a_suspension_are_the_same_incident(log):
    log.flag_node(100)
    log.save_step()
    log.flag_node(101)
    assert count_suspended_steps(log) == HOLDING_STEPS - 1


def test_other_nodes_of_a_suspended_account_keep_their_credit_and_their_sessions(log):
    log.save_step(log.create_work(100, [3]), log.create_work(102, [5]))
    log.flag_node(100)
    assert not log.state.get_rejection(102)
    count_suspended_steps(log)
    assert (log.get_amounts(100), log.get_amounts(102)) == ((0, 0, 3), (5, 0, 0))


def test_overturn_ends_the_suspension_forgets_the_incident_and_replaces_the_answer(log):
    log.flag_node(100)
    log.append_entry(entries.AppealFiled(Appeal(100, "it was the memory", 0.0, 0, "")))
    log.append_entry(entries.AppealAnswered(100, "no"))
    log.append_entry(entries.FlagOverturned(100))
    assert count_suspended_steps(log) == 0 and log.state.appeals[100].answer == OVERTURN_ANSWER
    log.flag_node(101)
    assert count_suspended_steps(log) == HOLDING_STEPS


@pytest.mark.parametrize(("flagged_id", "expected_ids"), [(100, [101, 102]), (104, [100, 101, 102])])
def test_suspension_follows_the_invite_of_each_other_node(log, flagged_id, expected_ids):
    log.append_entry(entries.InviteCreated(entries.InviteRecord(b"trusted", "ada", 9, True)))
    log.append_entry(entries.NodesAdmitted([entries.NodeRecord(n, b"", "ada", b"trusted", "", 0) for n in (104, 105)]))
    log.flag_node(flagged_id)
    assert [
        node_id for node_id in log.state.nodes if node_id != flagged_id and is_unwired(log, node_id)
    ] == expected_ids


def test_flag_of_a_trusted_node_leaves_the_other_machines_of_its_account_working(log):
    log.append_entry(entries.InviteCreated(entries.InviteRecord(log.state.nodes[100].invite_id, "ada", 3, True)))
    log.flag_node(100)
    assert "suspended" in find_join_rejection(log) and not is_unwired(log, 102)


def test_workers_are_told_only_of_recent_flags(log):
    log.flag_node(100)
    count_suspended_steps(log)
    log.flag_node(103)
    assert list(log.state.recent_flag_steps) == [100, 103]
    log.save_step()
    assert list(log.state.recent_flag_steps) == [103] and log.state.get_rejection(100)


def test_sums_and_leaders_equal_those_of_the_export(tmp_path):
    log = RunLog(tmp_path, [f"account-{index // 2}" for index in range(50)], holding_steps=2)
    for step in range(5):
        node_ids = range(100 + 10 * step, 110 + 10 * step)
        log.save_step(*(log.create_work(n, [n - 99], refused_hops={"stale": step}) for n in node_ids))
        log.flag_node(node_ids[-1])
    log.save_step()
    log.save_step(log.create_work(100, [1]))
    rows, accounts = sum_by_account(create_node_rows(log.state)), log.state.accounts
    sums = {row.account: (row.final, row.pending, row.void, row.refused) for row in rows}
    assert all(accounts.get_account(name).credit == CreditSum(*values) for name, values in sums.items())
    assert accounts.credit == CreditSum(*map(sum, zip(*sums.values(), strict=True)))
    assert [sums[name][0] for name in accounts.leaders] == sorted((row.final for row in rows), reverse=True)[
        :LEADER_COUNT
    ]
