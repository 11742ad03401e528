"""A backlog of checks is bounded, costs the supervisor little, and does not outlast its cause."""

from unittest import mock

from swarmpipe.coordinator.audit.check_table import MAX_BACKLOG_STEPS
from swarmpipe.coordinator.audit.logged_checks import CheckLog
from swarmpipe.coordinator.audit.peers import PeerSelector
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.work import AggregateStatement
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import start_round

ROUND_COUNT = 20
TILE_COUNT = 8


def test_open_checks_of_tiles_are_bounded_or_pause_their_subject():
    """The auditors answer nothing, and no timeout passes. The bound is the tiles of twelve rounds."""
    harness = Harness(audit_rate=1.0)
    for round_index in range(ROUND_COUNT):
        start_round(harness, {})
        statements = [
            AggregateStatement(b"round", 1, index, b"", bytes([round_index]), b"", b"state", b"payload")
            for index in range(TILE_COUNT)
        ]
        harness.audits.on_aggregates(b"round", list(map(harness.signers[SUBJECT_ID].sign, statements)))
        harness.save_step()
    assert harness.get_credit().open_audit_count <= 12 * TILE_COUNT or SUBJECT_ID in harness.audits.excluded_ids


def open_tile_checks(harness, tile_count):
    start_round(harness, {})
    statements = [
        AggregateStatement(b"round", 1, 0, b"", b"%d %d" % (harness.stage.state.step, index), b"", b"state", b"payload")
        for index in range(tile_count)
    ]
    harness.audits.on_aggregates(b"round", list(map(harness.signers[SUBJECT_ID].sign, statements)))
    harness.save_step()


def test_pause_for_a_backlog_of_tiles_ends_with_their_checks():
    harness = Harness(audit_rate=1.0)
    for _ in range(MAX_BACKLOG_STEPS + 1):
        assert not harness.audits.excluded_ids
        open_tile_checks(harness, TILE_COUNT)
    assert harness.audits.excluded_ids == {SUBJECT_ID}
    harness.report_all("passed")
    assert not harness.audits.excluded_ids


def count_calls_of_report(tile_count):
    open_tile_checks(harness := Harness(node_count=4, audit_rate=1.0), tile_count)
    assignment = harness.pop_task()
    with (
        mock.patch.object(CheckLog, "list_checks", autospec=True, side_effect=CheckLog.list_checks) as list_checks,
        mock.patch.object(PeerSelector, "select_peer", autospec=True, side_effect=PeerSelector.select_peer) as select,
    ):
        harness.report("deferred", assignment)
    return list_checks.call_count, select.call_count


def test_report_scans_no_checks_and_draws_no_peer_for_each_waiting_check():
    assert count_calls_of_report(10) == count_calls_of_report(100)


def test_checks_that_lacked_a_peer_return_from_the_queue_of_the_referee():
    harness = Harness(audit_rate=1.0)
    for member in harness.members.values():
        member.is_accepting = False
    open_tile_checks(harness, TILE_COUNT)
    assert harness.pop_task()[0] == REFEREE_ID and not harness.count_tasks()
    for member in harness.members.values():
        member.is_accepting = True
    harness.save_step()
    assert set(harness.report_all("passed")) == {103, 104, 105}


def test_check_that_a_peer_has_attempted_gets_no_second_draw():
    harness = Harness(audit_rate=1.0)
    open_tile_checks(harness, 3)
    for assignment in [harness.pop_task() for _ in range(3)]:
        harness.report("withheld", assignment)
    harness.save_step()
    assert harness.report_all("passed") == [REFEREE_ID] * 3


def test_alarm_of_the_referee_does_not_discard_its_other_verdicts():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    for node_id in (SUBJECT_ID, 103):
        harness.submit(node_id)
    for _ in range(2):
        harness.report("deferred")
    for assignment in [harness.pop_task() for _ in range(2)]:
        assert harness.report("failed", assignment)[0] == REFEREE_ID
    assert harness.audits.excluded_ids == {SUBJECT_ID, 103}


def test_referee_does_not_take_a_backlog_one_by_one_while_peers_are_idle():
    harness = Harness(audit_rate=1.0)
    with mock.patch.object(PeerSelector, "select_peer", return_value=0):
        open_tile_checks(harness, TILE_COUNT)
    assert harness.report_all("passed").count(REFEREE_ID) == 2
