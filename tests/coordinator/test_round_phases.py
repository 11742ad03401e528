"""What a round omits when replicas fail, and what its plan costs the lab."""

import random

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.admission import NodeAdmission
from swarmpipe.coordinator.supervisor.aggregators import TileCustody
from swarmpipe.coordinator.supervisor.holders import select_stored_tiles
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.round_schedule import MAX_AGGREGATOR_COUNT, count_seeds, list_child_indices
from swarmpipe.protocol.work import AggregateStatement, UpdateHeader
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from tests.coordinator.scripted_stage import WEIGHTS, ScriptedStage

CHEATER_ID = 100
COLLUDER_IDS = {100, 101, 102}


def create_member(node_id, host_id=None, step=0):
    relay = Contact(30, "relay.example.org", 7400)
    contact = Contact(node_id, "198.51.100.100", 50_000, "punchable", relay)
    return Member(contact, host_id or str(node_id), "", 0, 0.0, step=step, is_accepting=True)


@pytest.mark.parametrize(
    ("hosts", "masks", "expected_mask"),
    [
        ("abcde", [0b0011] * 2 + [0b1100] * 3, 0b1100),
        ("aabbcde", [0b1110] * 4 + [0b0001] * 3, 0b0001),
        ("abcdefghij", [0b111111] * 3 + [0b011111] * 3 + [0b101111] * 4, 0b001111),
        ("abc", [0b001, 0b010, 0b100], 0),
    ],
    ids=["partition", "larger_side_on_two_hosts", "selective_withholding", "no_links"],
)
def test_revision_keeps_the_tiles_with_most_copies_that_three_hosts_hold(hosts, masks, expected_mask):
    held_masks = {create_member(index, hosts[index]): mask for index, mask in enumerate(masks)}
    assert select_stored_tiles(held_masks, ()) == expected_mask


def test_colluders_that_withhold_their_tiles_cannot_choose_the_root():
    stage = ScriptedStage(member_count=20)
    stage.save_steps(2)
    colluder_ids = {100, 101, 102}

    def patch_member(member, store_result):
        def handle_result(result):
            duties = stage.supervisor.saver.round.plan.tiles
            if member.node_id in colluder_ids:
                member.send(messages.StepStored(result.round_id, bytes(32), result.revision))
            elif result.revision:
                store_result(result)
            else:
                indices = [index for index, duty in enumerate(duties) if duty.aggregator_id in colluder_ids]
                member.send(messages.TilesMissing(result.round_id, indices))

        member.handle_result = handle_result

    for member in stage.members.values():
        patch_member(member, member.handle_result)
    (record,) = stage.save_steps()
    assert record.has_work and record.weights_root == WEIGHTS.root
    assert {node_id for node_id, _ in stage.list_offenses()} == colluder_ids


def test_sole_contributors_of_a_large_stage_cannot_take_all_tiles_with_one_timeout():
    stage = ScriptedStage(member_count=60)
    stage.save_steps(2)
    submit_update, stage.supervisor.saver._timeout_count = stage._submit_update, 1
    stage._submit_update = lambda node_id: node_id < 103 and submit_update(node_id)
    record = stage.prepare_record()
    assert {work.node_id for work in record.work} == {100, 101, 102}
    assert sum(tile.aggregator_id < 103 for tile in record.tiles) < len(record.tiles) / 4


def test_three_hosts_save_while_most_disks_are_full():
    stage = ScriptedStage()
    stage.save_steps(2)
    for member in list(stage.members.values())[3:]:
        member.handle_result = lambda result, member=member: member.send(messages.TilesMissing(result.round_id, []))
    assert stage.prepare_record(timeout_s=1).has_work


def test_round_that_loses_most_aggregators_is_repeated_with_all_remaining_work():
    stage = ScriptedStage()
    stage.save_steps(3)
    for node_id in range(100, 105):
        stage.members[node_id].handle_plan = lambda plan, key=node_id: stage.supervisor.roster.remove_member(
            key, "killed"
        )
    (record,) = stage.save_steps()
    assert {work.node_id: work.delivered_share for work in record.work} == dict.fromkeys(range(105, 108), 1.0)


def test_replica_that_arrives_during_a_failing_round_takes_part_in_the_next():
    stage = ScriptedStage(member_count=4)
    stage.save_steps(2)
    stage.members[CHEATER_ID].handle_result = lambda result: None
    stage.supervisor.roster.remove_member(103, "disconnected")
    assert stage.prepare_record(timeout_s=1) is None
    stage.members[103].register()
    assert {holder.node_id for holder in stage.prepare_record(timeout_s=10).holders} == {101, 102, 103}


@pytest.mark.parametrize("aggregator_count", [4, 8])
def test_timeout_doubles_while_a_whole_stage_is_too_slow_and_costs_no_duty(monkeypatch, aggregator_count):
    monkeypatch.setattr("swarmpipe.coordinator.supervisor.aggregators.MAX_AGGREGATOR_COUNT", aggregator_count)
    stage, timeouts_s = ScriptedStage(), set()
    stage.save_steps(2)
    for member in stage.members.values():
        member.handle_plan = lambda plan: timeouts_s.add(plan.schedule.timeout_s)
    assert stage.prepare_record(timeout_s=45) is None
    assert [timeout_s / min(timeouts_s) for timeout_s in sorted(timeouts_s)] == [1, 2, 4]
    assert "could exchange most tiles" in stage.statuses[1].pause_reason and not stage.list_offenses()


def create_stage_with_barred_holder():
    """CHEATER_ID may not aggregate, and alone holds every optimizer state."""
    stage = ScriptedStage(member_count=4)
    stage.save_steps(3)
    roots = set().union(*(member.roots for member in stage.members.values()))
    for node_id, member in stage.members.items():
        member.roots = roots if node_id == CHEATER_ID else set()
        member.send(messages.StatesHeld(list(member.roots)))
    stage.supervisor.offenses.suspend_node("aggregating", CHEATER_ID, "")
    stage.events.clear()
    return stage, stage.members[CHEATER_ID]


def test_states_of_a_barred_holder_move_to_other_aggregators_at_once():
    stage, _ = create_stage_with_barred_holder()
    assert {tile.aggregator_id for tile in stage.save_steps()[0].tiles}.isdisjoint({0, CHEATER_ID})
    assert stage.state.stages[1].optimizer.reset_count == 0


def test_barred_holder_that_withholds_every_state_costs_one_round():
    stage, member = create_stage_with_barred_holder()
    member.serves_state = lambda root: False
    assert {tile.aggregator_id for tile in stage.save_steps()[0].tiles}.isdisjoint({0, CHEATER_ID})
    assert len(stage.list_events("round_started")) == 2 and not stage.list_offenses()


def test_replica_that_stores_each_step_late_still_contributes_to_the_next():
    stage = ScriptedStage()
    stage.save_steps(2)
    member = stage.members[100]
    member.handle_result = lambda result: member.send(messages.TilesMissing(result.round_id, [0]))
    member.create_heartbeat = lambda: messages.Heartbeat(stage.state.step - 1, 0.1, 0.0, True)
    assert all(len(record.work) == len(stage.members) for record in stage.save_steps(4))


def test_aggregator_that_reports_some_of_its_tiles_as_empty_loses_its_duty():
    stage = ScriptedStage()
    stage.save_steps(2)
    member = stage.members[CHEATER_ID]

    def create_statement(plan, index):
        is_first = index == member.list_own_indices(plan)[0]
        member.select_contributors = lambda plan: list(plan.contributors) if is_first else []
        return type(member).create_statement(member, plan, index)

    member.create_statement = create_statement
    assert {tile.aggregator_id for tile in stage.save_steps(6)[-1].tiles}.isdisjoint({0, CHEATER_ID})
    assert stage.list_offenses() == {(CHEATER_ID, "aggregating")}


def test_slow_contributor_that_delivers_most_of_its_tiles_keeps_its_wiring():
    stage = ScriptedStage()
    for member in stage.members.values():

        def create_statement(plan, index, member=member):
            is_late = index == member.list_own_indices(plan)[-1]
            member.select_contributors = lambda plan: [key for key in plan.contributors if key != 100 or not is_late]
            return type(member).create_statement(member, plan, index)

        member.create_statement = create_statement
    (share,) = (work.delivered_share for work in stage.save_steps(10)[-1].work if work.node_id == 100)
    assert 0.5 < share < 1 and not stage.list_offenses()


@pytest.mark.parametrize("document_size", [2_000, 31_000, 150_000])
def test_every_replica_but_the_seeds_has_two_earlier_relays(document_size):
    parents = [[] for _ in range(417)]
    for index in range(len(parents)):
        for child_index in list_child_indices(index, len(parents), document_size):
            assert index < min(child_index, MAX_AGGREGATOR_COUNT)
            parents[child_index].append(index)
    seed_count = count_seeds(document_size)
    assert [len(set(indices)) for indices in parents] == [0] * seed_count + [2] * (len(parents) - seed_count)


def test_round_of_417_replicas_of_20b_costs_the_lab_under_a_megabyte():
    config, generator, sizes = (
        create_config({"model": "20b", "stage_count": 24, "tile_rows": 128}),
        random.Random(0),
        [],
    )
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 10**6, b""))
    stage = StageEnvironment(
        state=state,
        stage_index=1,
        secret=ScriptedStage(3).context.secret,
        random=generator,
        send=lambda node_id, message: sizes.append(len(encode(message))),
        emit=lambda event, **fields: None,
        clock=Clock(0.0),
    )
    members = {node_id: create_member(node_id) for node_id in range(10_000, 10_417)}
    offenses = OffenseTracker(state, stage.emit, 1)
    apply_entry(state, entries.NodesAdmitted([entries.NodeRecord(i, b"", str(i), b"", "", 1) for i in members]))
    replicas = list(members.values())
    for tile in stage.layout.tiles:
        holder, root = replicas[tile.index % MAX_AGGREGATOR_COUNT], generator.randbytes(32)
        state.stages[1].optimizer.tiles.append(entries.TileRecord(0, root, holder.node_id, generator.randbytes(32)))
        holder.state_roots.add(root)
    update = SubmittedUpdate(0, bytes(32), UpdateHeader(1, 0, 0, [0, 1, 2], b"", b"", b""))
    admissions = {node_id: NodeAdmission(0, [update] * 4) for node_id in members}
    assignments = TileCustody(stage, members, offenses).assign_tiles(replicas, ())
    current = Round(stage, members, offenses, replicas, admissions, assignments)
    statement = AggregateStatement(b"", 1, 0, b"", b"", b"", b"", bytes(32))
    current._announce_result(dict.fromkeys(range(len(stage.layout.tiles)), statement))
    assert len(stage.layout.tiles) == 960 and len(sizes) == 2 * len(replicas)
    assert len({duty.aggregator_id for duty in current.plan.tiles}) == MAX_AGGREGATOR_COUNT
    assert sum(sizes) < 1e6


def test_three_colluders_never_aggregate_a_whole_large_stage():
    stage = ScriptedStage(member_count=60)
    stage.save_steps(2)
    submit_update, stage.supervisor.saver._timeout_count = stage._submit_update, 4
    stage._submit_update = lambda node_id: node_id in COLLUDER_IDS and submit_update(node_id)
    aggregator_ids = {tile.aggregator_id for tile in stage.prepare_record().tiles}
    assert not aggregator_ids <= COLLUDER_IDS


def test_three_of_sixty_replicas_that_are_alone_in_a_round_cannot_choose_its_root():
    stage = ScriptedStage(member_count=60)
    stage.save_steps(2)
    others = {member for node_id, member in stage.supervisor.members.items() if node_id not in COLLUDER_IDS}
    stage.supervisor.saver._left_out_steps = dict.fromkeys(others, 2)
    for member in map(stage.members.get, COLLUDER_IDS):
        member.handle_result = lambda result, send=member.send: send(messages.StepStored(result.round_id, bytes(32)))
    assert stage.prepare_record().weights_root == WEIGHTS.root
    assert stage.list_events("round_restarted")[0]["reason"] == "fewer than 3 hosts stored step 2 in time"


def test_three_sole_contributors_that_fail_every_round_do_not_stop_the_saves():
    stage = ScriptedStage(member_count=60)
    stage.save_steps(2)
    submit_update = stage._submit_update
    stage._submit_update = lambda node_id: node_id in COLLUDER_IDS and submit_update(node_id)
    for node_id in COLLUDER_IDS:
        stage.members[node_id].contributes_to = COLLUDER_IDS.__contains__
    assert not stage.prepare_record().has_work
