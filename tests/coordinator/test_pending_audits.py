"""The stages' audit outcomes share entries."""

from swarmpipe.coordinator.leader.pending_audits import URGENT_INTERVAL_S, PendingAudits, get_audit_interval_s
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import RecordAudits
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.storage.log import MAX_ENTRY_BYTES, check_entry_size
from tests.coordinator.test_lifecycle import create_state


def add_events(pending, stage_index, entry_count, *events):
    entry = entries.AuditsRecorded.create(stage_index, entries.AuditOutcomes(list(events)))
    pending.add_message(stage_index, RecordAudits(entry, entry_count))


def create_check(node_id, index=0, task=b""):
    return entries.CheckOpened(bytes([node_id, index]), node_id, 0, -1, task)


def log_proposal(state, pending, now):
    apply_entry(state, entry := pending.propose_entry(now))
    pending.handle_entry(entry, now)
    return entry


def test_one_entry_opens_each_check_in_the_stage_that_sent_it():
    pending = PendingAudits(state := create_state())
    add_events(pending, 1, state.entry_count, create_check(101), create_check(102))
    add_events(pending, 0, state.entry_count, create_check(100))
    log_proposal(state, pending, 0.0)
    stage_indices = {check.opened.node_id: check.stage_index for check in state.ledger.iterate_open_checks()}
    assert stage_indices == {100: 0, 101: 1, 102: 1}
    assert pending.propose_entry(100.0) is None


def test_routine_outcomes_wait_for_their_interval_unless_another_stage_has_urgent_ones():
    pending = PendingAudits(state := create_state())
    add_events(pending, 0, state.entry_count, create_check(100))
    log_proposal(state, pending, 0.0)
    add_events(pending, 0, state.entry_count, create_check(100, 1))
    assert pending.propose_entry(URGENT_INTERVAL_S) is None
    assert pending.propose_entry(get_audit_interval_s(state, entries.AuditOutcomes()))
    add_events(pending, 1, state.entry_count, entries.CheckProgress(bytes([100, 0]), 100, b"state"))
    assert pending.propose_entry(URGENT_INTERVAL_S).event_counts == {0: 1, 1: 1}


def test_message_that_precedes_its_stages_latest_entry_is_dropped():
    pending = PendingAudits(state := create_state())
    add_events(pending, 0, entry_count := state.entry_count, create_check(100))
    log_proposal(state, pending, 0.0)
    add_events(pending, 0, entry_count, create_check(100))
    add_events(pending, 1, entry_count, create_check(101))
    assert pending.propose_entry(100.0).event_counts == {1: 1}


def test_outcomes_above_the_size_limit_get_consecutive_entries_without_a_delay():
    pending = PendingAudits(state := create_state())
    for index in range(2):
        add_events(pending, index, state.entry_count, create_check(100 + index, task=bytes(MAX_ENTRY_BYTES * 2 // 3)))
    for index in range(2):
        check_entry_size(encode(entry := log_proposal(state, pending, 0.0)))
        assert entry.event_counts == {index: 1}
