from collections import Counter

import msgspec
import pytest

from swarmpipe.coordinator.leader import rebalancing
from swarmpipe.coordinator.leader.rebalancing import MAX_DRAIN_STEPS
from swarmpipe.coordinator.supervisor import aggregators
from swarmpipe.optimization.state import get_backup_steps, get_state_size
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import Heartbeat, StatesHeld
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import LAYOUT, UPSTREAM_ID, ScriptedStage
from tests.coordinator.test_tile_replays import pass_referee_replays

DRAIN_STEPS = 3  # max_staleness + 1


@pytest.fixture
def stage():
    stage = ScriptedStage()
    stage.save_steps(4)
    return stage


def get_lineage(stage):
    return stage.state.stages[1].optimizer


def save_continuous_step(stage):
    """Save a step, and assert that every tile continued from its latest state."""
    expected_roots = [tile.state_root for tile in get_lineage(stage).tiles]
    (record,) = stage.save_steps()
    assert all(expected_roots) and [tile.parent_state_root for tile in record.tiles] == expected_roots
    return record


def flag_node(stage, node_id):
    stage.apply_entry(entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]))


def test_aggregators_stay_when_a_flag_discards_their_states():
    stage = ScriptedStage(member_count=3 * len(LAYOUT.tiles))
    expected_ids = {tile.aggregator_id for tile in stage.save_steps(3)[-1].tiles}
    flag_node(stage, min(stage.members.keys() - expected_ids))
    assert {tile.aggregator_id for tile in stage.save_steps()[-1].tiles} == expected_ids


def test_states_survive_the_crash_of_one_replica_a_step(stage):
    for node_id in range(100, 105):
        stage.supervisor.roster.remove_member(node_id, "disconnected")
        save_continuous_step(stage)
    assert stage.list_offenses() == set()


@pytest.mark.parametrize("seed", range(6))
def test_tiles_move_to_a_joiner_and_away_from_a_draining_replica_with_their_states(seed):
    stage = ScriptedStage(member_count=5)  # In a larger stage, INCUMBENT_TOLERANCE can absorb the joiner's share.
    stage.context.random.seed(seed)
    stage.save_steps(4)
    stage.supervisor.roster.remove_member(100, "disconnected")
    stage.members[100].roots.clear()
    stage.members[101].is_accepting = False
    stage.save_steps()
    stage.members[100].register()
    for _ in range(3):
        record = save_continuous_step(stage)
    loads = Counter(tile.aggregator_id for tile in record.tiles)
    assert loads.keys() == stage.members.keys() - {101}
    assert max(loads.values()) <= 2 * len(record.tiles) / len(loads)


def test_replica_that_is_about_to_move_hands_its_tiles_over(stage):
    stage.apply_entry(entries.NodesDraining([100], stage.state.step + 3))
    assert all(tile.aggregator_id != 100 for tile in save_continuous_step(stage).tiles)


@pytest.mark.parametrize(("has_auditors", "expected_step_count"), [(True, DRAIN_STEPS), (False, MAX_DRAIN_STEPS)])
def test_move_waits_for_a_second_copy_but_not_forever(monkeypatch, has_auditors, expected_step_count):
    stage = ScriptedStage()
    if not has_auditors:
        pass_referee_replays(stage)
        monkeypatch.setattr("swarmpipe.coordinator.audit.check_table.CheckTable._select_peer", lambda *_: 0)
        monkeypatch.setattr(aggregators, "select_aggregators", lambda _, members, *__: members)  # It keeps its tiles.
    stage.save_steps(2)
    stage.state.training_s = 1e9
    monkeypatch.setattr(rebalancing, "plan_moves", lambda *_: {100: 0})
    leader = rebalancing.Rebalancer(stage.state, dict.fromkeys([0, 1], stage.statuses[1]), 0.0)
    start_step = stage.state.step
    while not isinstance(entry := leader.propose_entry(stage.context.now), entries.NodesMoved):
        if entry:
            stage.apply_entry(entry)
        stage.save_steps()
        assert stage.state.step - start_step <= MAX_DRAIN_STEPS
    assert stage.state.step - start_step == expected_step_count


def test_new_leader_completes_the_drain_of_its_predecessor(monkeypatch):
    stage = ScriptedStage()
    stage.save_steps(2)
    stage.state.training_s = 1e9
    monkeypatch.setattr(rebalancing, "plan_moves", lambda *_: {100: 0})
    statuses, now = dict.fromkeys([0, 1], stage.statuses[1]), stage.context.now
    stage.apply_entry(rebalancing.Rebalancer(stage.state, statuses, 0.0).propose_entry(now))
    successor = rebalancing.Rebalancer(stage.state, statuses, now)
    assert successor.propose_entry(now) is None
    stage.save_steps(DRAIN_STEPS)
    entry = successor.propose_entry(now)
    assert entry == entries.NodesMoved({100: 0})
    stage.apply_entry(entry)
    assert stage.state.drain_end_steps == {}


def test_mover_without_unsaved_work_moves_a_step_sooner(monkeypatch):
    stage = ScriptedStage()
    stage.save_steps(2)
    stage.state.training_s = 1e9
    monkeypatch.setattr(rebalancing, "plan_moves", lambda *_: {100: 0})
    stage.apply_entry(entries.NodesDraining([100], stage.state.step + MAX_DRAIN_STEPS))
    stage.save_steps(DRAIN_STEPS - 1)
    for has_unsaved_work, expected in ((True, None), (False, entries.NodesMoved({100: 0}))):
        stage.supervisor.handle(100, Heartbeat(stage.state.step, 0.1, 0.0, True, has_unsaved_work=has_unsaved_work))
        statuses = dict.fromkeys([0, 1], stage.supervisor._create_status())
        assert rebalancing.Rebalancer(stage.state, statuses, 0.0).propose_entry(stage.context.now) == expected


@pytest.mark.parametrize("max_staleness", [2, 14])
def test_mover_of_any_plan_drains_until_its_hops_are_stale(monkeypatch, max_staleness):
    def plan_move(loads, _):
        """The weakest stage gains far more than the mover computes."""
        for load in loads:
            load.capacity += 1e6
        return {100: 0}

    stage = ScriptedStage()
    stage.save_steps(2)
    stage.state.training_s, stage.state.config = 1e9, stage.state.config.replace_values(max_staleness=max_staleness)
    monkeypatch.setattr(rebalancing, "plan_moves", plan_move)
    rebalancer = rebalancing.Rebalancer(stage.state, dict.fromkeys([0, 1], stage.statuses[1]), 0.0)
    stage.apply_entry(rebalancer.propose_entry(0.0))
    stage.save_steps(max_staleness)
    assert rebalancer.propose_entry(0.0) is None
    stage.save_steps()
    assert rebalancer.propose_entry(0.0) == entries.NodesMoved({100: 0})


def test_drains_overlap_and_an_obsolete_one_is_cancelled(monkeypatch):
    stage, moves = ScriptedStage(), {100: 0}
    stage.save_steps(2)
    stage.state.training_s = 1e9
    monkeypatch.setattr(rebalancing, "plan_moves", lambda *_: moves)
    rebalancer = rebalancing.Rebalancer(stage.state, dict.fromkeys([0, 1], stage.statuses[1]), 0.0)
    end_step = stage.state.step + MAX_DRAIN_STEPS
    stage.apply_entry(rebalancer.propose_entry(stage.context.now))
    stage.save_steps()
    moves[101] = 0
    stage.apply_entry(rebalancer.propose_entry(stage.context.now))
    assert stage.state.drain_end_steps == {100: end_step, 101: end_step + 1}
    del moves[100]
    stage.apply_entry(rebalancer.propose_entry(stage.context.now))
    conditions = {replica.contact.node_id: replica.condition for replica in stage.supervisor._create_status().replicas}
    assert (conditions[100], conditions[101]) == ("working", "idle")


def test_loss_of_the_latest_state_is_counted_as_a_rollback_and_of_all_copies_as_a_reset(stage):
    first, second = get_lineage(stage).tiles[:2]
    for member in stage.members.values():
        member.roots -= {first.state_root, *second.list_roots()}
        member.register()
    (record,) = stage.save_steps()
    assert [tile.parent_state_root for tile in record.tiles[:2]] == [first.backup_root, b""]
    assert (get_lineage(stage).rollback_count, get_lineage(stage).reset_count) == (1, 1)


@pytest.mark.parametrize("member_count", [3, 6, 20])
def test_auditors_change_within_the_budget_for_states_and_no_tile_keeps_one_for_long(member_count):
    sizes = list(map(get_state_size, LAYOUT.tiles))
    max_bytes = sum(sizes) / get_backup_steps(LAYOUT, member_count) + member_count * max(sizes)
    stage, redrawn_counts = ScriptedStage(member_count), Counter()
    stage.save_steps(3)
    for _ in range(40):
        stage.prepare_record()
        current = stage.supervisor.saver.round
        redrawn = [index for index, item in enumerate(current.assignments) if not item.auditor]
        assert {current.assignments[index].owner for index in redrawn} == set(current.list_owners())
        assert sum(sizes[index] for index in redrawn) <= max_bytes
        assert all(item.parent_root in item.auditor.state_roots for item in current.assignments if item.auditor)
        redrawn_counts.update(redrawn)
        stage.commit_record()
    assert len(redrawn_counts) == len(LAYOUT.tiles)


def test_tiles_that_exceed_the_budget_of_an_emulation_are_redrawn_at_their_mean_rate():
    stage, redrawn_count = ScriptedStage(member_count=len(LAYOUT.tiles)), 0
    stage.state.config = stage.state.config.replace_values(emulated_size_ratio=1e4, state_backup_steps=4)
    stage.save_steps(3)
    for _ in range(8):
        stage.prepare_record()
        redrawn_count += sum(not item.auditor for item in stage.supervisor.saver.round.assignments)
        stage.commit_record()
    assert redrawn_count == pytest.approx(2 * len(LAYOUT.tiles), rel=0.1)


def test_replica_cannot_become_the_auditor_of_a_tile_by_claiming_its_state():
    stage = ScriptedStage(member_count=4)
    previous = stage.save_steps(3)[-1].tiles
    stage.members[100].roots.update(tile.state_root for tile in previous)
    stage.members[100].register()
    stage.prepare_record()
    auditors = stage.supervisor.saver.round.replays.auditors
    assert auditors and all(
        item.node_id in (previous[index].backup_holder_id, previous[index].state_holder_id)
        for index, item in auditors.items()
    )


def test_state_that_the_referee_has_replayed_falls_back_to_the_previous_auditors_copy(stage):
    pass_referee_replays(stage)
    stage.members[100].get_replay_outcome = lambda verifier_id: None
    (record,) = stage.save_steps()
    assert {tile.backup_holder_id for tile in record.tiles if tile.aggregator_id == 100} == {0}
    stage.supervisor.roster.remove_member(100, "disconnected")
    stage.save_steps()
    assert get_lineage(stage).reset_count == 0 < get_lineage(stage).rollback_count


def test_states_survive_the_crash_of_an_aggregator_and_its_auditor(stage):
    stage.save_steps(8)
    tile = get_lineage(stage).tiles[0]
    for node_id in (tile.aggregator_id, tile.backup_holder_id):
        stage.supervisor.roster.remove_member(node_id, "disconnected")
    stage.save_steps()
    assert get_lineage(stage).reset_count == 0


def test_outage_that_penalizes_every_aggregator_loses_no_state(stage):
    for node_id in stage.members:
        stage.supervisor.offenses.suspend_node("aggregating", node_id, "")
    save_continuous_step(stage)
    save_continuous_step(stage)


def test_overdue_replica_hands_over_the_states_that_only_it_holds(stage):
    roots = {tile.state_root for tile in get_lineage(stage).tiles if tile.aggregator_id == 100}
    for member in list(stage.members.values())[1:]:
        member.roots -= roots
        member.register()
    checks = stage.supervisor.audits._table
    checks.excluded_ids, checks.refresh_subject = {100}, lambda node_id: None
    assert all(work.node_id != 100 for work in save_continuous_step(stage).work)
    assert all(tile.aggregator_id != 100 for tile in save_continuous_step(stage).tiles)


def test_state_of_another_size_is_not_assigned_as_the_parent_of_a_tile(stage):
    index, tile = next((i, tile) for i, tile in enumerate(get_lineage(stage).tiles) if tile.aggregator_id == 100)
    other_size = get_state_size(LAYOUT.tiles[index]) + 1
    for member in stage.members.values():
        if tile.state_root in member.roots:
            roots = [tile.state_root, *member.roots - {tile.state_root}]
            member.send(StatesHeld(roots, [other_size]))
    stage.supervisor.roster.remove_member(100, "disconnected")
    (record,) = stage.save_steps()
    assert tile.backup_root and record.tiles[index].parent_state_root == tile.backup_root


def test_aggregator_cannot_reset_a_state(stage):
    member, previous = stage.members[100], get_lineage(stage).tiles
    create_statement = member.create_statement
    member.create_statement = lambda *args: msgspec.structs.replace(create_statement(*args), parent_state_root=b"")
    (record,) = stage.save_steps()
    assert [node_id for node_id, _ in stage.refusals] == [100]
    skipped = [(tile, old) for tile, old in zip(record.tiles, previous, strict=True) if not tile.aggregator_id]
    assert skipped and all(tile.state_root == old.state_root for tile, old in skipped)


def test_holders_that_withhold_their_states_cost_a_moved_tile_one_step(stage):
    for node_id in (100, 101, 102):
        stage.supervisor.roster.remove_member(node_id, "disconnected")
        stage.save_steps(2)
    stage.members[100].roots.clear()
    for member in stage.members.values():
        member.serves_state = lambda root: False
    stage.members[100].register()
    first, second = stage.save_steps(2)
    omitted_indices = [index for index, tile in enumerate(first.tiles) if not tile.aggregator_id]
    assert omitted_indices and all(second.tiles[index].aggregator_id for index in omitted_indices)
    assert (get_lineage(stage).reset_count, get_lineage(stage).rollback_count) == (0, 0)


def test_flag_discards_every_state_of_its_node_s_stage(stage):
    node_id = 100
    tainted_roots = {root for member in stage.members.values() for root in member.roots}
    prepared = stage.prepare_record()
    flag_node(stage, node_id)
    stage.apply_entry(entries.FlagOverturned(node_id))
    assert "discarded" in stage.state.find_record_fault(prepared)
    for record in stage.save_steps(2):
        roots = {root for tile in record.tiles for root in (tile.parent_state_root, tile.backup_root, tile.state_root)}
        assert roots.isdisjoint(tainted_roots)
    assert (get_lineage(stage).discard_count, get_lineage(stage).reset_count) == (1, 0)
    save_continuous_step(stage)


def test_flag_in_another_stage_refuses_the_unsaved_work_and_keeps_the_states(stage):
    prepared = stage.prepare_record()
    flag_node(stage, UPSTREAM_ID)
    assert "flagged" in stage.state.find_record_fault(prepared)
    stage.apply_entry(entries.FlagOverturned(UPSTREAM_ID))
    for member in stage.supervisor.members.values():
        assert [update.refusal for update in member.submitted.values()] == ["flagged_dependency"]
    assert not stage.save_steps()[0].has_work  # An overturn admits no work of the same version either.
    save_continuous_step(stage)


def test_flag_of_a_node_without_saved_work_keeps_the_states(stage):
    stage.apply_entry(entries.NodesAdmitted([entries.NodeRecord(200, bytes(32), "newcomer", b"", "", 0)]))
    flag_node(stage, 200)
    save_continuous_step(stage)


def test_first_optimizer_state_survives_a_crash_of_its_aggregator_at_the_commit():
    stage = ScriptedStage()
    _, record = stage.save_steps(2)
    stage.supervisor.roster.remove_member(record.tiles[0].aggregator_id, "disconnected")
    stage.save_steps(2)
    assert stage.state.stages[1].optimizer.reset_count == 0


@pytest.mark.parametrize(
    ("draining_count", "other_count", "delay_s"), [(5, 3, 0.0), (5, 2, 0.0), (3, 2, rebalancing.MIN_OUTAGE_S)]
)
def test_drains_end_if_a_stage_needs_their_replicas(stage, draining_count, other_count, delay_s):
    def create_status(stage_index, conditions):
        replicas = [
            ReplicaStatus(Contact(node_id, "", 1), str(node_id), stage.state.step, 1.0, condition)
            for node_id, condition in enumerate(conditions, 200 - 100 * stage_index)
        ]
        return StageStatus(stage_index, replicas, "", 0.0, 0.0)

    stage.state.training_s, node_ids = 1e9, list(range(100, 100 + draining_count))
    for node_id in node_ids:
        stage.state.nodes[node_id] = msgspec.structs.replace(stage.state.nodes[100], node_id=node_id)
    apply_entry(stage.state, entries.NodesDraining(node_ids, stage.state.step + MAX_DRAIN_STEPS))
    conditions = ["idle"] * draining_count + ["working"] * (5 - draining_count)
    statuses = {0: create_status(0, ["working"] * other_count), 1: create_status(1, conditions)}
    rebalancer = rebalancing.Rebalancer(stage.state, statuses, 0.0)
    apply_entry(stage.state, entry := rebalancer.propose_entry(delay_s))
    assert stage.state.drain_end_steps == {} if draining_count == 5 else [*entry.stage_indices.values()] == [0]
    rebalancer.handle_entry(entry, delay_s)
    cancellation = entries.NodesDraining([], stage.state.step + MAX_DRAIN_STEPS)
    assert rebalancer.propose_entry(delay_s) == (None if draining_count == 5 else cancellation)


def test_moved_state_comes_first_from_the_holder_that_aggregates_nothing(stage):
    stage.apply_entry(entries.NodesDraining([100], stage.state.step + 3))
    stage.prepare_record()
    source_lists = [duty.source_ids for duty in stage.supervisor.saver.round.plan.tiles if 100 in duty.source_ids]
    assert source_lists and all(len(source_ids) == 2 for source_ids in source_lists) and source_lists[0][0] == 100
