import msgspec
import pytest

from swarmpipe.coordinator.supervisor.repetition import SALVAGE_RATIO
from swarmpipe.coordinator.supervisor.round_plan import select_deferred_ids
from swarmpipe.coordinator.supervisor.stage_status import get_reported_median
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.blobs import get_digest
from swarmpipe.protocol.hosts import count_independent, get_network
from swarmpipe.protocol.round_schedule import GRACE_S
from swarmpipe.runlog import entries
from swarmpipe.runlog.credit import list_hop_prices
from swarmpipe.verification.round_rules import EMPTY_DIGEST
from tests.coordinator.scripted_stage import LAYOUT, UPSTREAM_ID, ScriptedStage

CHEATER_ID = 100


@pytest.fixture
def stage():
    stage = ScriptedStage()
    stage.save_steps(3)
    return stage


def list_aggregator_ids(record):
    return {tile.aggregator_id for tile in record.tiles}


def withhold_tiles(stage, aggregator_id, receivers):
    def patch_member(member, handle_result):
        def report_missing(result):
            owner_ids = [duty.aggregator_id for duty in stage.supervisor.saver.round.plan.tiles]
            indices = [
                index
                for index, owner_id in enumerate(owner_ids)
                if owner_id == aggregator_id and get_digest(result.digests, index) not in (b"", EMPTY_DIGEST)
            ]
            if indices:
                return member.send(messages.TilesMissing(result.round_id, indices, result.revision))
            return handle_result(result)

        member.handle_result = report_missing

    for member in receivers:
        patch_member(member, member.handle_result)


def test_withheld_tiles_are_dropped_without_a_restart_and_the_penalty_outlasts_the_session(stage):
    withhold_tiles(stage, CHEATER_ID, list(stage.members.values())[1:])
    assert 0 in list_aggregator_ids(stage.save_steps()[0])
    for _ in range(5):
        stage.members[CHEATER_ID].register()
        assert list_aggregator_ids(stage.save_steps()[0]).isdisjoint({0, CHEATER_ID})
    assert stage.list_offenses() == {(CHEATER_ID, "aggregating"), (CHEATER_ID, "registering")}
    assert not stage.list_events("round_restarted") and stage.state.stages[1].optimizer.reset_count == 0


def test_false_reports_of_missing_tiles_drop_no_tile(stage):
    withhold_tiles(stage, 102, [stage.members[100], stage.members[101]])
    assert all(102 in list_aggregator_ids(record) for record in stage.save_steps(4))
    assert stage.list_offenses() == set()


def test_silent_aggregator_delays_one_step(stage):
    stage.members[CHEATER_ID].handle_plan = lambda plan: None
    start_time = stage.context.now
    stage.save_steps(5)
    assert stage.context.now - start_time < 2.5
    assert stage.list_offenses() == {(CHEATER_ID, "aggregating")}


@pytest.mark.parametrize(
    ("kept_count", "period", "step_count"), [(1, 7, 4), (1, 8, 4), (5, 7, 5), (5, 8, 6), (7, 7, 7), (7, 8, 8)]
)
def test_aggregator_that_drops_contributions_loses_its_duty(stage, kept_count, period, step_count):
    member = stage.members[CHEATER_ID]
    member.select_contributors = lambda plan: sorted(
        plan.contributors, key=lambda node_id: (node_id + stage.state.step) % period if node_id != CHEATER_ID else -1
    )[:kept_count]
    assert CHEATER_ID not in list_aggregator_ids(stage.save_steps(step_count)[-1])
    assert stage.list_offenses() == {(CHEATER_ID, "aggregating")}


@pytest.mark.parametrize("cheater_ids", [[100], [100, 101]])
@pytest.mark.parametrize("is_aggregator", [False, True])
def test_isolated_omissions_cost_their_victim_no_duty(stage, cheater_ids, is_aggregator):
    victim_id = 105
    for member in map(stage.members.get, cheater_ids):
        if is_aggregator:
            member.select_contributors = lambda plan: [node_id for node_id in plan.contributors if node_id != victim_id]
        else:
            member.contributes_to = lambda aggregator_id: aggregator_id != victim_id
    assert all(victim_id in list_aggregator_ids(record) for record in stage.save_steps(12))
    assert stage.list_offenses() == set()


def test_contributor_that_omits_another_aggregator_in_each_round_loses_its_wiring(stage):
    stage.members[CHEATER_ID].contributes_to = lambda aggregator_id: aggregator_id != 101 + stage.state.step % 7
    for record in stage.save_steps(6):
        assert {work.delivered_share for work in record.work if work.node_id != CHEATER_ID} == {1.0}
    assert stage.list_offenses() == {(CHEATER_ID, "contributing")}


def test_aggregator_that_restarts_after_each_report_fails_three_rounds_even_as_one_of_three_hosts():
    stage = ScriptedStage(member_count=3)
    stage.save_steps(2)
    member = stage.members[CHEATER_ID]
    handle_plan = member.handle_plan
    member.handle_plan = lambda plan: (handle_plan(plan), member.list_own_indices(plan) and member.register())
    assert CHEATER_ID not in list_aggregator_ids(stage.save_steps()[0])
    assert len(stage.list_events("round_restarted")) == 3
    assert (CHEATER_ID, "registering") in stage.list_offenses()


@pytest.mark.parametrize(("restarting_count", "expected"), [(1, {(CHEATER_ID, "registering")}), (8, set())])
def test_reconnecting_in_every_step_costs_the_wiring_unless_the_whole_stage_does(stage, restarting_count, expected):
    for _ in range(3):
        stage.save_steps()
        for member in list(stage.members.values())[:restarting_count]:
            stage.supervisor.roster.remove_member(member.node_id, "disconnected")
            member.register()
    stage.save_steps()
    assert stage.list_offenses() == expected
    assert stage.supervisor.offenses.is_allowed(CHEATER_ID, "wire") == (not expected)


def test_contributor_that_withholds_its_contributions_loses_its_wiring(stage):
    stage.members[CHEATER_ID].contributes_to = lambda aggregator_id: aggregator_id == CHEATER_ID
    stage.save_steps(3)
    assert stage.list_offenses() == {(CHEATER_ID, "contributing")}


def test_false_root_is_outvoted_and_penalized(stage):
    member = stage.members[CHEATER_ID]
    member.handle_result = lambda result: member.send(messages.StepStored(result.round_id, bytes(32)))
    assert stage.save_steps()[0].weights_root != bytes(32)
    assert stage.list_offenses() == {(CHEATER_ID, "proven")}


def test_three_colluders_cannot_choose_the_root_while_the_others_are_slow():
    stage = ScriptedStage(member_count=60)
    stage.save_steps()
    for member in list(stage.members.values())[3:]:
        member.handle_result = lambda result: None
    assert stage.prepare_record(timeout_s=8) is None


def test_false_storage_is_never_a_holder():
    stage = ScriptedStage(member_count=4)
    member = stage.members[CHEATER_ID]
    member.handle_challenge = lambda challenge: member.send(messages.StorageProof(challenge.round_id, b"", b"", b""))
    assert all(holder.node_id != CHEATER_ID for record in stage.save_steps(3) for holder in record.holders)
    assert stage.list_offenses() == {(CHEATER_ID, "proven")}


def test_replica_that_blocks_a_save_is_not_counted_as_a_host():
    stage = ScriptedStage(member_count=3)
    stage.save_steps()
    stage.members[CHEATER_ID].handle_result = lambda result: None
    assert stage.prepare_record(timeout_s=8) is None
    assert [replica.may_hold for replica in stage.statuses[1].replicas] == [False, True, True]


def test_report_of_an_unknown_tile_is_refused(stage):
    stage.prepare_record()
    stage.members[CHEATER_ID].send(messages.TilesMissing(stage.record.round_id, [len(LAYOUT.tiles)]))
    assert "outside tile_count" in stage.refusals[0][1]


def test_few_heartbeats_cannot_choose_a_median():
    assert get_reported_median([1e6, 0, 0, 0]) == get_reported_median([1e6, 1e6, *[0] * 38]) == 0
    assert get_reported_median([1e6, 2.0, 0]) == get_reported_median([1e-9, 2.0, 2.0, 1e6]) == 2.0


def test_two_accounts_cannot_save_a_step():
    stage = ScriptedStage(get_account=lambda node_id: str(node_id % 2))
    assert stage.prepare_record(timeout_s=3) is None
    assert "ready on 2 hosts" in stage.statuses[1].pause_reason


def test_holders_have_three_accounts_even_if_one_account_has_most_hosts():
    stage = ScriptedStage(member_count=20, get_account=lambda node_id: str(max(node_id, 117)))
    (record,) = stage.save_steps()
    assert {118, 119} < {holder.node_id for holder in record.holders}
    holders = [entries.Holder(node_id, f"host-{node_id}") for node_id in (100, 101, 119)]
    assert "on 2 hosts" in stage.state.find_record_fault(
        msgspec.structs.replace(record, step=1, update_root=b"update", holders=holders)
    )


@pytest.mark.parametrize(
    ("keys", "expected_count"),
    [
        ([("a", "x"), ("b", "x"), ("c", "x")], 1),
        ([("a", "x"), ("a", "y"), ("a", "")], 1),
        ([("a", ""), ("b", ""), ("c", "")], 3),
        ([("a", "x"), ("a", "y"), ("b", "x"), ("c", "z")], 3),
        ([("a", "x"), ("a", "y"), ("a", "z"), ("b", "x"), ("c", "x")], 2),
    ],
)
def test_independent_hosts_differ_in_network_and_account(keys, expected_count):
    assert count_independent(keys, 3) == expected_count


def test_addresses_of_one_machine_are_one_network():
    assert get_network("2001:db8:0:1::1") == get_network("2001:db8:0:1:ffff::2") != get_network("2001:db8:0:2::1")
    assert get_network("::ffff:192.0.2.1") == get_network("2002:c000:201:7::1") == get_network("192.0.2.1")


def test_aggregator_without_a_quorum_is_told_to_close_before_its_deadline(stage):
    member, plans = stage.members[101], []
    handle_plan, member.handle_plan = member.handle_plan, plans.append
    member.handle_tiles_due = lambda: handle_plan(plans[-1])
    assert 101 in list_aggregator_ids(stage.save_steps()[0])
    assert stage.list_offenses() == set()


def test_three_of_eight_replicas_cannot_delay_a_save_beyond_the_deadlines(stage):
    late, silent, withholder = (stage.members[node_id] for node_id in (100, 101, 102))
    handle_plan, plans = late.handle_plan, []
    late.handle_plan, late.handle_tiles_due = plans.append, lambda: handle_plan(plans[-1])
    silent.handle_plan = silent.handle_result = late.handle_challenge = lambda message: None
    withhold_tiles(stage, withholder.node_id, list(stage.members.values())[3:])
    for _ in range(12):
        start_time = stage.context.now
        assert stage.save_steps()[0].has_work
        assert stage.context.now - start_time < 4 * GRACE_S
    assert not stage.list_events("round_restarted")


def test_holders_that_leave_during_a_late_commit_are_replaced_within_the_round(stage):
    record = stage.prepare_record()
    for _ in range(10):
        stage.prepare_record()
    for holder in record.holders[:3]:
        stage.supervisor.roster.remove_member(holder.node_id, "disconnected")
    assert stage.prepare_record().round_id == record.round_id


def test_first_receivers_are_a_fast_majority_with_three_hosts(stage):
    members = list(stage.supervisor.members.values())
    for index, member in enumerate(members):
        member.service_s = 1.0 + index
    assert select_deferred_ids(stage.supervisor.offenses, members) == [105, 106, 107]
    for member in members[:6]:
        member.host_id = "shared"
    assert select_deferred_ids(stage.supervisor.offenses, members) == [103, 104, 105]
    assert select_deferred_ids(stage.supervisor.offenses, members[5:]) == []


def delay_reports(stage, delays_s):
    """Each member in delays_s handles a plan at its first heartbeat that is this many seconds later."""

    def patch_member(member, handle_plan, create_heartbeat):
        plans = []

        def handle_due_plans():
            if plans and plans[0][0] <= stage.context.now:
                handle_plan(plans.pop()[1])
            return create_heartbeat()

        def store_plan(plan):
            plans[:] = [(stage.context.now + delays_s[member.node_id], plan)]

        member.handle_plan, member.create_heartbeat = store_plan, handle_due_plans

    for member in map(stage.members.get, delays_s):
        patch_member(member, member.handle_plan, member.create_heartbeat)


def test_deadline_follows_a_slow_majority_and_costs_no_duty(stage):
    delay_reports(stage, {node_id: 7.0 if node_id < 102 else 5.5 for node_id in stage.members})
    assert all(list_aggregator_ids(record) == stage.members.keys() for record in stage.save_steps(4))
    assert not stage.list_offenses()


def test_scores_outlast_a_failover(stage):
    stage.members[CHEATER_ID].contributes_to = lambda aggregator_id: aggregator_id == CHEATER_ID
    for _ in range(3):
        stage.save_steps(2)
        stage.supervisor.offenses.__init__(stage.state, stage.context.emit, 1)  # It now knows only the log.
    assert stage.list_offenses() == {(CHEATER_ID, "contributing")}


def test_aggregators_on_the_smaller_side_of_a_partition_are_not_suspended(stage):
    members = list(stage.members.values())
    for index, member in enumerate(members):
        withhold_tiles(stage, member.node_id, members[2:] if index < 2 else members[:2])
    assert 0 in list_aggregator_ids(stage.save_steps()[0])
    assert stage.list_offenses() == set()


def test_aggregator_that_feigns_a_partition_drops_its_tiles_in_three_rounds_at_most(stage):
    withhold_tiles(stage, CHEATER_ID, list(stage.members.values())[1:])
    member = stage.members[CHEATER_ID]
    store_result = member.handle_result
    member.handle_result = lambda result: (
        member.list_own_indices(stage.supervisor.saver.round.plan) or store_result(result)
    )
    assert sum(0 in list_aggregator_ids(record) for record in stage.save_steps(30)) in (1, 2, 3)
    assert stage.list_offenses() <= {(CHEATER_ID, "aggregating")}


def test_sole_contributor_fails_three_rounds_at_most(stage):
    submit_update = stage._submit_update
    stage._submit_update = lambda node_id: node_id == CHEATER_ID and submit_update(node_id)
    stage.members[CHEATER_ID].contributes_to = lambda aggregator_id: False
    assert stage.prepare_record(timeout_s=5) is not None
    assert len(stage.list_events("round_restarted")) == 3


def test_unwired_replica_is_not_reported_as_working_capacity(stage):
    stage.supervisor.offenses.suspend_node("receiving", CHEATER_ID, "")
    stage.context.clock.now += 1.0
    stage.supervisor.tick()
    assert [replica.condition for replica in stage.statuses[1].replicas] == ["idle", *7 * ["working"]]


def test_slow_uplink_that_misses_other_aggregators_in_each_round_keeps_its_wiring(stage):
    for node_id, member in stage.members.items():
        report = messages.PipelineReport(upload_rate=2e6 if node_id == 100 else 5e6)
        member.create_heartbeat = lambda report=report: messages.Heartbeat(stage.state.step, 0.1, 0.0, True, [], report)
    stage.members[100].contributes_to = lambda aggregator_id: aggregator_id != 101 + stage.state.step % 7
    stage.save_steps(10)
    assert stage.list_offenses() == set()


def test_flags_postpone_a_cutoff_by_one_wait_at_most():
    stage = ScriptedStage()
    stage.save_steps(4)
    context, supervisor = stage.context, stage.supervisor
    cutoff_time = supervisor.saver.cutoff_time
    stage.submit_update(102, 50, version=stage.state.step - stage.state.config.pipeline.max_staleness, valid_count=9)
    stage.apply_entry(entries.NodesFlagged([entries.Flag(UPSTREAM_ID, "forward", b"")]))
    for node_id in (100, 101):
        stage.apply_entry(entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]))
        context.clock.now = supervisor.saver.cutoff_time
    assert context.now == pytest.approx(cutoff_time + SALVAGE_RATIO * stage.state.step_interval_s)


@pytest.mark.parametrize(("omitting_ids", "is_fully_paid"), [({100}, True), ({100, 101}, False)])
def test_one_aggregator_cannot_lower_the_price_of_a_contributor(omitting_ids, is_fully_paid):
    stage = ScriptedStage(member_count=5)
    stage.members[104].contributes_to = lambda aggregator_id: aggregator_id not in omitting_ids
    prices = {work.node_id: price for work, price in list_hop_prices(stage.save_steps(2)[-1])}
    assert (prices[104] == prices[103]) == is_fully_paid
