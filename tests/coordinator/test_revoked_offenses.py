"""What a leaked invite's nodes do must not cost the account's other nodes their work."""

import pytest

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.runlog import entries
from tests.ledger.run_log import RunLog

LEAKED_INVITE_ID, THIEF_ID, OWNER_ID = b"leaked", 106, 107


@pytest.fixture
def log(tmp_path):
    log = RunLog(tmp_path, [f"other-{index}" for index in range(6)])
    log.append_entry(entries.NodesAdmitted([entries.NodeRecord(THIEF_ID, b"a", "ada", LEAKED_INVITE_ID, "", 0)]))
    log.append_entry(entries.NodesAdmitted([entries.NodeRecord(OWNER_ID, b"b", "ada", b"new", "", 0)]))
    return log


def commit_offenses(log, node_id, step_count):
    """Return the tracker, and the penalties that it has recorded for one offense in each step."""
    tracker, penalties = OffenseTracker(log.state, lambda *_, **__: None, 0), []
    for _ in range(step_count):
        tracker.penalize_node(node_id, "a malformed message")
        penalties += tracker.unsaved
        log.save_step(penalties=tracker.unsaved)
        tracker.handle_recorded(penalties)
    return tracker, penalties


def test_revoked_node_causes_no_penalty(log):
    log.append_entry(entries.InviteRevoked(LEAKED_INVITE_ID))
    tracker, penalties = commit_offenses(log, THIEF_ID, 4)
    assert not penalties and tracker.is_allowed(OWNER_ID, "wire")


def test_revocation_lifts_what_its_nodes_have_cost_the_account(log):
    tracker, _ = commit_offenses(log, THIEF_ID, 4)
    assert not tracker.is_allowed(OWNER_ID, "wire")
    log.append_entry(entries.InviteRevoked(LEAKED_INVITE_ID))
    assert tracker.is_allowed(OWNER_ID, "wire")
    assert [penalty.level for penalty in commit_offenses(log, OWNER_ID, 1)[1]] == [0]
