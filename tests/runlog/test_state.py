import msgspec
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.election import propose_roles
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError

CONFIG = create_config({"model": "tiny", "stage_count": 2, "max_staleness": 2})
HOLDERS = [entries.Holder(100 + index, f"host-{index}") for index in range(3)]


def create_record(state, stage_index, batch_ids=(), version=0, holders=HOLDERS, dependency_ids=(100,)):
    step = state.step + 1
    updates = [entries.SavedUpdate(step, b"id", version, list(batch_ids), False)] if batch_ids else []
    work = [entries.NodeWork(100 + stage_index, step, updates, 1.0, {})]
    dependencies = pack_ids(dependency_ids)
    return entries.StageRecord(
        stage_index, step, b"", b"update", b"", holders, work, dependencies, [], entries.AuditOutcomes()
    )


def save_step(state, first_batch_ids=(), second_batch_ids=()):
    records = [create_record(state, 0, first_batch_ids), create_record(state, 1, second_batch_ids)]
    assert [state.find_record_fault(record) for record in records] == ["", ""]
    apply_entry(state, entries.StepSaved(state.step + 1, [], 0.0, 1.0, 1.0, 0.1), records)


@pytest.fixture
def state():
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 1000, b""))
    nodes = [entries.NodeRecord(item.node_id, b"", item.host_id, b"", item.host_id, 0) for item in HOLDERS]
    apply_entry(state, entries.NodesAdmitted(nodes))
    save_step(state)
    apply_entry(state, entries.BatchesLeased(state.batches.select_batches(4), b""))
    return state


def test_gradient_of_k_steps_ago_is_admitted_and_an_older_one_is_refused(state):
    save_step(state)
    save_step(state)
    assert state.find_record_fault(create_record(state, 0, [0], version=0)) == ""
    save_step(state)
    assert "stale" in state.find_record_fault(create_record(state, 0, [0], version=0))


def test_batch_enters_each_stage_once(state):
    assert "duplicate_batch" in state.find_record_fault(create_record(state, 0, [1, 1]))
    save_step(state, [1])
    assert "duplicate_batch" in state.find_record_fault(create_record(state, 0, [1]))
    assert state.find_record_fault(create_record(state, 1, [1])) == ""
    assert "unleased_batch" in state.find_record_fault(create_record(state, 1, [4]))


def test_only_unsaved_batches_are_reissued_and_only_after_they_are_stale(state):
    save_step(state, [0, 1], [0])
    save_step(state)
    assert state.batches.select_batches(2) == [4, 5]
    save_step(state)
    assert state.batches.select_batches(3) == [2, 3, 4]
    assert (state.batches.complete_count, state.batches.partial_count, state.batches.missing_pair_count) == (1, 1, 1)


def test_flag_invalidates_dependent_work_and_its_holder(state):
    apply_entry(state, entries.NodesFlagged([entries.Flag(102, "forward", b"")]))
    assert "flagged" in state.find_record_fault(create_record(state, 0, [0], dependency_ids=(100, 102)))
    assert "2 hosts" in state.find_record_fault(create_record(state, 0, [0]))


def test_holders_on_one_host_count_once(state):
    holders = [*HOLDERS[:2], entries.Holder(103, "host-0")]
    assert "2 hosts" in state.find_record_fault(create_record(state, 0, holders=holders))


def test_newer_log_format_is_refused():
    created = entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 1, b"")
    with pytest.raises(UserError, match="upgrade swarmpipe"):
        decode_entry(encode(msgspec.structs.replace(created, format_version=99)))


def test_first_live_coordinator_replaces_a_dead_leader_and_keeps_live_supervisors(state):
    apply_entry(state, entries.RolesAssigned(0, [0, 2]))
    apply_entry(state, entries.RunStarted())
    assert propose_roles(state, 1, [0, 1, 2], may_rebalance=False) is None
    assert propose_roles(state, 2, [1, 2], may_rebalance=False) is None
    assert propose_roles(state, 1, [1, 2], may_rebalance=False) == entries.RolesAssigned(1, [1, 2])


def test_coordinator_that_starts_late_gets_its_share_before_the_run_starts(state):
    apply_entry(state, entries.RolesAssigned(0, [0, 0]))
    assert propose_roles(state, 0, [0, 1], may_rebalance=False) == entries.RolesAssigned(0, [1, 0])
    apply_entry(state, entries.RunStarted())
    assert propose_roles(state, 0, [0, 1], may_rebalance=False) is None
