from collections import Counter

import msgspec

from swarmpipe.coordinator.leader.placement import (
    CapacityFilter,
    include_connected_replicas,
    measure_stages,
    place_joiner,
    plan_moves,
)
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus


def create_loads(replica_counts, arrivals=None, idle_ids=(), draining_ids=(), suspended_ids=()):
    conditions = dict.fromkeys([*idle_ids, *draining_ids], "idle") | dict.fromkeys(suspended_ids, "suspended")
    statuses = {}
    for stage_index, count in enumerate(replica_counts):
        node_ids = range(1000 * (stage_index + 1), 1000 * (stage_index + 1) + count)
        replicas = [
            ReplicaStatus(Contact(node_id, "", 0), f"host-{node_id}", 5, 10.0, conditions.get(node_id, "working"))
            for node_id in node_ids
        ]
        statuses[stage_index] = StageStatus(stage_index, replicas, "", 0.0, 0.0)
    return measure_stages(len(replica_counts), statuses, arrivals or {}, draining_ids)


def test_joiners_fill_the_slowest_stage_without_overshooting():
    loads = create_loads([10, 6, 10])
    assert Counter(place_joiner(loads) for _ in range(7)) == {0: 1, 1: 5, 2: 1}


def test_unregistered_arrivals_count_toward_their_stage():
    assert place_joiner(create_loads([6, 5], arrivals={1: 1, 2: 1})) == 0


def test_moves_level_the_stages():
    counts = [169] * 23 + [125]
    moves = plan_moves(create_loads(counts))
    for node_id, stage_index in moves.items():
        counts[node_id // 1000 - 1] -= 1
        counts[stage_index] += 1
    assert max(counts) <= 1.1 * min(counts)


def test_difference_of_one_replica_causes_no_move():
    assert plan_moves(create_loads([5, 4, 5])) == {}


def test_stage_without_three_hosts_gets_a_spare_but_never_a_needed_copy():
    assert list(plan_moves(create_loads([4, 2, 3])).values()) == [1]
    assert plan_moves(create_loads([3, 2, 3])) == {}


def test_suspended_replica_is_a_copy_of_its_stage_only_while_saves_are_stopped():
    ((mover_id, stage_index),) = plan_moves(create_loads([4, 2], suspended_ids=[1000])).items()
    assert mover_id != 1000 and stage_index == 1
    assert plan_moves(create_loads([3, 3], suspended_ids=[1000])) == {}
    assert plan_moves(create_loads([4, 3], suspended_ids=[1000, 2000])) == {}
    assert plan_moves(create_loads([4, 2], suspended_ids=[1000, 1001, 1002])) == {}


def test_idle_replica_is_a_copy_of_its_stage_only_while_saves_are_stopped():
    assert plan_moves(create_loads([6, 2], idle_ids=range(1002, 1006))) == {1000: 1}
    assert plan_moves(create_loads([6, 2], idle_ids=range(1001, 1006))) == {1001: 1}
    assert plan_moves(create_loads([6, 3], idle_ids=range(1002, 1006), suspended_ids=[2000])) == {}
    assert plan_moves(create_loads([3, 2], idle_ids=[1000])) == {}


def test_stage_without_replicas_is_refilled():
    assert list(plan_moves(create_loads([9, 0])).values()) == [1] * 4


def test_planned_move_is_dropped_when_its_node_has_become_a_needed_copy():
    assert plan_moves(create_loads([7, 3], draining_ids=[1003]), [1003])[1003] == 1
    loads = create_loads([7, 3], draining_ids=[1003])
    loads[0].replicas = [msgspec.structs.replace(replica, host_id="shared") for replica in loads[0].replicas]
    assert plan_moves(loads, [1003]) == {}


def test_joiner_replaces_a_leaving_replica_but_not_a_draining_one():
    loads = create_loads([6, 6, 5], idle_ids=[1000, 1001], draining_ids=[2000, 2001])
    assert [load.capacity for load in loads] == [40, 60, 50]


def test_draining_replica_goes_to_the_stage_that_is_weakest_now():
    assert plan_moves(create_loads([9, 9, 7, 8], draining_ids=[2004]), [2004]) == {2004: 2}
    assert plan_moves(create_loads([9, 9, 8, 7], draining_ids=[2004]), [2004]) == {2004: 3}
    assert plan_moves(create_loads([9, 9, 8, 8], draining_ids=[2004]), [2004]) == {}


def test_stage_donates_only_capacity_that_already_works():
    assert plan_moves(create_loads([10, 7])) and not plan_moves(create_loads([7, 7], arrivals={1: 0, 2: 0, 3: 0}))


def test_cheap_stage_keeps_spare_replicas():
    loads = create_loads([8, 8])
    loads[0].capacity *= 10
    assert len(plan_moves(loads)) == 3


def test_stage_without_three_hosts_gets_a_replica_whose_drain_cannot_end():
    loads = create_loads([4, 2])
    loads[0].replicas[0] = msgspec.structs.replace(loads[0].replicas[0], condition="idle")
    assert plan_moves(loads) == {1000: 1}


def test_planned_moves_do_not_hide_that_a_stage_cannot_save():
    loads = create_loads([7, 1], draining_ids=[1000, 1001])
    assert (loads[1].host_count, loads[1].capacity) == (1, 10.0)


def test_stage_whose_last_replica_is_draining_gets_replicas():
    loads = create_loads([7, 1])
    loads[1].replicas[0] = msgspec.structs.replace(loads[1].replicas[0], condition="idle")
    assert list(plan_moves(loads).values())[:2] == [1, 1]


def test_large_stage_that_loses_a_third_is_refilled_by_one_plan():
    moves = plan_moves(create_loads([417] * 23 + [278]))
    assert set(moves.values()) == {23} and 278 + len(moves) >= 417 / 1.07


def test_slow_replica_moves_where_a_fast_one_would_only_shift_the_bottleneck():
    loads = create_loads([6, 6])
    for load, slow_count in zip(loads, (2, 4), strict=True):
        load.replicas[:slow_count] = [msgspec.structs.replace(r, capacity=5.0) for r in load.replicas[:slow_count]]
        load.capacity -= 5.0 * slow_count
    assert plan_moves(loads) == {1000: 1}


def test_only_a_lasting_slowdown_moves_replicas():
    capacities, move_counts = CapacityFilter(), []
    for now in range(0, 200, 5):
        statuses = {}
        for index, load in enumerate(create_loads([8, 8])):
            capacity = 7.0 if index and now >= 100 else 10.0
            replicas = [msgspec.structs.replace(replica, capacity=capacity) for replica in load.replicas]
            statuses[index] = StageStatus(index, replicas, "", 0.0, 0.0)
        move_counts.append(len(plan_moves(measure_stages(2, capacities.smooth_statuses(statuses, now, 1.0), {}, ()))))
    assert (sum(move_counts[:28]), move_counts[-1]) == (0, 1)


def create_rollback_loads(conditions):
    node_ids = iter(range(100, 200))
    statuses = {}
    for index, names in enumerate(conditions):
        replicas = [ReplicaStatus(Contact(n := next(node_ids), "", 0), f"host-{n}", 6, 0.0, name) for name in names]
        statuses[index] = include_connected_replicas(StageStatus(index, replicas, "", 0.0, 0.0))
    return measure_stages(len(conditions), statuses, {}, ())


def test_rollback_moves_a_spare_replica_that_is_one_step_behind():
    assert list(plan_moves(create_rollback_loads([["idle"] * 4, ["idle"] * 2])).values()) == [1]


def test_joiners_during_a_rollback_count_idle_and_syncing_replicas_alike():
    loads = create_rollback_loads([["idle", "syncing"], ["idle", "idle"]])
    assert sorted(place_joiner(loads) for _ in range(2)) == [0, 1]


def create_fleet_statuses(capacities, condition="working"):
    """capacities has one dictionary by node id for each stage."""
    return {
        index: StageStatus(
            index,
            [ReplicaStatus(Contact(key, "", 0), f"host-{key}", 5, value, condition) for key, value in stage.items()],
            "",
            0.0,
            0.0,
        )
        for index, stage in enumerate(capacities)
    }


def test_one_of_two_fast_machines_moves_and_keeps_its_capacity_until_it_is_confirmed():
    slow = [dict.fromkeys(range(start, start + 10), 1.0) for start in (1000, 2000)]
    capacities = CapacityFilter()

    def plan_fleet(now, stages):
        statuses = capacities.smooth_statuses(create_fleet_statuses(stages), now, 160.0)
        return plan_moves(measure_stages(2, statuses, {}, ()))

    assert plan_fleet(0, [slow[0] | {100: 30.0, 101: 30.0}, slow[1]]) == {100: 1}
    unconfirmed = [slow[0] | {101: 30.0}, slow[1] | {100: 1.0}]
    assert not any(plan_fleet(now, unconfirmed) for now in range(10, 900, 10))
    assert any(plan_fleet(now, unconfirmed) for now in range(900, 2000, 10))
