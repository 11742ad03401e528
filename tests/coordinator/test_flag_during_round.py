"""A flag restarts only the rounds that it invalidates, and each repetition keeps the valid contributions."""

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.runlog import entries
from swarmpipe.verification.round_rules import get_round_prefix
from tests.coordinator.scripted_stage import CONFIG, UPSTREAM_ID, ScriptedStage

IDLE_ID = 98  # of the other stage; no update depends on it


@pytest.mark.parametrize(("node_id", "restart_count"), [(UPSTREAM_ID, 1), (100, 1), (IDLE_ID, 0)])
def test_flag_restarts_a_prepared_round_only_if_it_depends_on_the_node(node_id, restart_count):
    stage = ScriptedStage()
    stage.apply_entry(entries.NodesAdmitted([entries.NodeRecord(IDLE_ID, b"key", "idle", b"", "", 0)]))
    stage.save_steps(3)
    round_id = stage.prepare_record().round_id
    stage.apply_entry(entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]))
    assert len(stage.list_events("round_restarted")) == restart_count
    (record,) = stage.save_steps()
    assert (record.round_id != round_id) == bool(restart_count)


def test_flag_of_a_departed_node_restarts_the_round_that_continues_its_optimizer_state():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.supervisor.roster.remove_member(100, "left")
    stage.save_steps(2)
    assert any(tile.parent_state_root for tile in stage.prepare_record().tiles)
    stage.apply_entry(entries.NodesFlagged([entries.Flag(100, "forward", b"")]))
    assert not any(tile.parent_state_root for tile in stage.save_steps()[0].tiles)


def flag_node(stage, node_id):
    stage.apply_entry(entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]))


def list_saved_ids(record):
    return {work.node_id for work in record.work if work.updates}


def test_abandoned_round_starts_again_only_after_its_entry():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.prepare_record()
    stage.logs_repetitions = False
    for node_id in (100, 101, 102):
        flag_node(stage, node_id)
        assert stage.prepare_record(timeout_s=5.0) is None
    stage.logs_repetitions = True
    assert list_saved_ids(stage.prepare_record()) == stage.members.keys() - {100, 101, 102}
    assert len(stage.list_events("round_restarted")) == 1


def test_conviction_dismisses_its_node_at_once_and_repeats_no_round():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.prepare_record()
    flag_node(stage, 100)
    first = stage.prepare_record()
    node_id = first.holders[0].node_id
    stage.apply_entry(entries.NodesConvicted([entries.Flag(node_id, "forward", b"")]))
    assert node_id not in stage.supervisor.members and "is flagged" in stage.state.get_rejection(node_id)
    (record,) = stage.save_steps()
    assert record.round_id == first.round_id and node_id not in {holder.node_id for holder in record.holders}
    assert node_id in stage.state.flags and not stage.state.convictions and not stage.state.is_step_repeated
    assert not any(tile.parent_state_root for tile in stage.save_steps()[0].tiles)


@pytest.mark.parametrize("is_expiring", [False, True])
def test_repetition_keeps_the_aggregators_and_adds_only_updates_that_would_expire(is_expiring):
    stage = ScriptedStage()
    stage.save_steps(4)
    stage.prepare_record()
    first_plan = stage.supervisor.saver.round.plan
    stage.submit_update(101, sequence=50, version=stage.state.step - is_expiring * CONFIG.pipeline.max_staleness)
    flag_node(stage, 100)
    stage.prepare_record()
    plan = stage.supervisor.saver.round.plan
    changed_ids = {key for key, updates in first_plan.contributors.items() if plan.contributors.get(key) != updates}
    assert changed_ids == ({100, 101} if is_expiring else {100})
    kept = [old.aggregator_id == new.aggregator_id for old, new in zip(first_plan.tiles, plan.tiles, strict=True)]
    assert [duty.has_inputs for duty in plan.tiles] == kept == [duty.aggregator_id != 100 for duty in first_plan.tiles]


@pytest.mark.parametrize(
    ("is_expiring", "valid_count", "age_s", "expected_s"),
    [(False, 99, 10.0, 0.0), (True, 0, 10.0, 0.0), (True, 99, 0.0, 0.4), (True, 99, 10.0, 4.0), (True, 20, 10.0, 2.0)],
)
def test_wait_for_repeated_passes_counts_from_the_first_flag_and_grows_with_the_dropped_work(
    is_expiring, valid_count, age_s, expected_s
):
    stage = ScriptedStage()
    stage.save_steps(4)
    stage.prepare_record()
    stage.context.clock.now += 2.0  # The scheduled cutoff is long past, as after a failover.
    stage.prepare_record(timeout_s=0.1)
    flag_time, version = stage.context.now, stage.state.step - is_expiring * CONFIG.pipeline.max_staleness
    for member in stage.supervisor.members.values():
        member.submitted.clear()
    stage.submit_update(101, sequence=50, version=version, valid_count=valid_count).arrival_time = flag_time - age_s
    flag_node(stage, UPSTREAM_ID)
    for node_id in range(102, 105):
        stage.prepare_record(timeout_s=expected_s / 4)
        flag_node(stage, node_id)
    stage.prepare_record()
    assert expected_s <= stage.context.now - flag_time <= expected_s + 0.6


def test_each_flag_repeats_the_round_under_a_new_id_and_with_the_other_contributions():
    stage = ScriptedStage(member_count=24)
    stage.save_steps(3)
    round_ids, leader = [stage.prepare_record().round_id], Leader(stage.state, stage.statuses, 0.0)
    contributors = dict(stage.supervisor.saver.round.plan.contributors)
    for node_id in range(100, 104):
        leader.pending_flags[node_id] = entries.Flag(node_id, "forward", b"")
        stage.apply_entry(leader.propose_entry(0.0, 0.0)[0])
        round_ids.append(stage.prepare_record().round_id)
        del contributors[node_id]
        assert stage.supervisor.saver.round.plan.contributors == contributors
    assert list_saved_ids(stage.commit_record()) == contributors.keys()
    assert len(set(round_ids)) == len(round_ids) and len(set(map(get_round_prefix, round_ids))) == 1


def test_conviction_in_a_log_of_0_6_0_is_flagged_before_its_step():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.prepare_record()
    flag_node(stage, 100)
    stage.prepare_record()
    stage.apply_entry(entries.NodesConvicted([flag := entries.Flag(101, "forward", b"")]))
    entry, _ = Leader(stage.state, stage.statuses, 0.0).propose_entry(0.0, 0.0)
    assert entry == entries.NodesFlagged([flag])
    stage.apply_entry(entry)
    assert list_saved_ids(stage.save_steps()[0]) == stage.members.keys() - {100, 101}


@pytest.mark.parametrize("is_paused", [False, True])
def test_few_expiring_hops_cost_no_wait_and_no_new_contribution_unless_the_step_is_the_last(is_paused):
    stage = ScriptedStage(member_count=24)
    stage.save_steps(4)
    if is_paused:
        stage.apply_entry(entries.PauseChanged(True))
    stage.prepare_record()
    first_plan, version = stage.supervisor.saver.round.plan, stage.state.step - CONFIG.pipeline.max_staleness
    update = stage.submit_update(101, sequence=50, version=version, valid_count=1)
    update.header = replace(update.header, dependencies=pack_ids([100, 101]))
    stage.submit_update(102, sequence=50, version=version)
    flag_node(stage, 100)
    assert bool(stage.supervisor.saver._repetition.handle_flags(0.0)) == is_paused
    stage.prepare_record()
    contributors = stage.supervisor.saver.round.plan.contributors
    changed_ids = {key for key, updates in first_plan.contributors.items() if contributors.get(key) != updates}
    assert changed_ids == ({100, 102} if is_paused else {100})


@pytest.mark.parametrize("dropping_count", [6, 23])
def test_stage_waits_for_expiring_hops_even_if_it_keeps_most_of_its_hops(dropping_count):
    stage = ScriptedStage(member_count=24)
    stage.save_steps(4)
    stage.prepare_record()
    version = stage.state.step - CONFIG.pipeline.max_staleness
    for node_id in range(101, 101 + dropping_count):
        update = stage.submit_update(node_id, sequence=50, version=version, valid_count=2)
        update.header = replace(update.header, dependencies=pack_ids([100, node_id]), batch_ids=[0, 1])
    flag_node(stage, 100)
    assert stage.supervisor.saver._repetition.handle_flags(0.0)
