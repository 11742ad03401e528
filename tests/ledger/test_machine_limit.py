"""Which nodes count against the limit of their account."""

from unittest import mock

import pytest

from swarmpipe.operations.account_service import AccountService
from swarmpipe.operations.volunteer_messages import AccountAction
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.access import AccessListBuilder
from swarmpipe.runlog.state import INACTIVITY_S
from swarmpipe.runtime.errors import UserError
from tests.ledger.run_log import RunLog, check_credit_rules, close_check, create_signer, open_check

INVITE_ID = b"ada"
ACTIVE_STEP_COUNT = 4


@pytest.fixture
def log(tmp_path):
    """Nodes 101 and 102 fill the account ada."""
    log = RunLog(tmp_path, ["other"], step_interval_s=INACTIVITY_S / ACTIVE_STEP_COUNT, holding_steps=2, audit_rate=1.0)
    log.append_entry(entries.InviteCreated(entries.InviteRecord(INVITE_ID, "ada", 2)))
    admit_node(log)
    admit_node(log)
    save_work(log, 101, 102)
    assert "limit of 2 active machines" in log.state.get_limit_rejection("ADA", 2)
    return log


def admit_node(log):
    assert not log.state.get_limit_rejection("ada", 2)
    node_id = log.state.next_node_id
    node = entries.NodeRecord(node_id, create_signer(node_id).public_key, "ada", INVITE_ID, "", node_id % 2)
    log.append_entry(entries.NodesAdmitted([node]))


def save_work(log, *node_ids, step_count=1):
    for _ in range(step_count):
        log.save_step(*(log.create_work(node_id, [2]) for node_id in node_ids))


def test_removed_node_frees_its_slot_keeps_its_credit_and_never_works_again(log):
    log.append_entry(entries.NodeRemoved(101))
    admit_node(log)
    save_work(log, 102, step_count=3)
    assert log.state.list_active_ids("ada") == [102, 103] and log.state.ledger.get_credit(101).final == 2
    assert "was removed" in log.state.get_rejection(101) and not log.state.get_rejection(103)
    assert list(unpack_ids(AccessListBuilder().create_list(log.state).excluded_ids)) == [101]
    assert not log.state.is_revoked(101), "only the operator's revocation lifts a node's penalties"
    assert not check_credit_rules(log)


def test_revocation_frees_every_slot(log):
    log.append_entry(entries.InviteRevoked(INVITE_ID))
    assert log.state.list_active_ids("ada") == []


@pytest.mark.parametrize(("is_complete", "revokes_invites"), [(True, False), (True, True), (False, False)])
def test_check_that_a_restore_has_made_unanswerable_keeps_no_slot(log, is_complete, revokes_invites):
    log.record_checks(open_check(101, log.state.get_resolved_sequence(101), step=log.state.step))
    log.append_entry(entries.RunRestored(1, b"", is_complete, revokes_invites))
    save_work(log, step_count=ACTIVE_STEP_COUNT + 1)
    assert log.state.list_active_ids("ada") == ([101] if is_complete and not revokes_invites else [])


@pytest.mark.parametrize("entry", [entries.NodeRemoved(101), entries.InviteRevoked(INVITE_ID), None])
def test_open_check_keeps_the_slot_until_it_is_answered(log, entry):
    if entry:
        log.append_entry(entry)
    log.record_checks(open_check(101, sequence := log.state.get_resolved_sequence(101)))
    save_work(log, step_count=ACTIVE_STEP_COUNT + 1)
    assert log.state.list_active_ids("ada") == [101]
    log.record_checks(close_check(101, sequence))
    assert log.state.list_active_ids("ada") == []


def test_inactive_node_frees_its_slot_and_returns_once_there_is_room(log):
    save_work(log, 102, step_count=ACTIVE_STEP_COUNT)
    assert log.state.list_active_ids("ada") == [101, 102]
    save_work(log, 102)
    assert log.state.list_active_ids("ada") == [102] and not log.state.get_rejection(101)
    admit_node(log)
    assert "limit of 2" in log.state.get_rejection(101)
    log.append_entry(entries.NodeRemoved(103))
    assert not log.state.get_rejection(101)


def test_nodes_that_return_together_cannot_exceed_the_limit(log):
    save_work(log, step_count=ACTIVE_STEP_COUNT + 1)
    admit_node(log)
    assert not any(map(log.state.get_rejection, (101, 102, 103)))
    save_work(log, 101, 102, 103)
    assert [bool(log.state.get_rejection(node_id)) for node_id in (101, 102, 103)] == [False, False, True]


def test_invite_with_a_higher_limit_also_applies_to_the_earlier_nodes(log):
    save_work(log, 102, step_count=ACTIVE_STEP_COUNT + 1)
    admit_node(log)
    log.append_entry(entries.InviteCreated(entries.InviteRecord(b"second", "ada", 3)))
    assert not log.state.get_rejection(101)


def test_leader_removes_no_node_with_an_open_check(log):
    coordinator = mock.Mock(state=log.state, stage_statuses={})
    service, action = AccountService(coordinator, mock.AsyncMock()), AccountAction(removed_node_id=101)
    log.record_checks(open_check(101, sequence := log.state.get_resolved_sequence(101)))
    with pytest.raises(UserError, match="has 1 open checks"):
        service._propose_action("ada", action)
    log.record_checks(close_check(101, sequence))
    assert service._propose_action("ada", action) == (entries.NodeRemoved(101), [])
