from collections import Counter

import msgspec
import pytest

from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.launch.targets import select_targets
from swarmpipe.testbed.node.conditions import Conditions, Fault
from swarmpipe.testbed.node.run_view import RunView
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import Event, Scenario

PROFILES = [{"fraction": 0.75}, {"fraction": 0.25, "upload_mbps": 10, "rtt_ms": [120, 130], "slowdown": 3}]


def create_scenario(swarm=None, **values):
    defaults = {"duration_s": 600, "run": {"model": "tiny", "stage_count": 4}}
    return msgspec.convert(defaults | values | {"swarm": {"replicas_per_stage": 6, **(swarm or {})}}, Scenario)


def get_workers(plan):
    return [plan.nodes[name] for name in plan.get_names("worker")]


def select_names(event, view=None, swarm=None, **values):
    plan = create_plan(create_scenario(swarm, events=[event], **values))
    present_names = {name for name, node in plan.nodes.items() if node.is_initial}
    groups = select_targets(plan, plan.events[0], present_names, view or RunView())
    return plan, [name for group in groups for name in group]


def test_seed_fixes_the_plan():
    values = {"swarm": {"host_count": 9, "host_skew": 1, "churn_per_hour": 3}, "profiles": PROFILES}
    assert create_plan(create_scenario(seed=1, **values)) == create_plan(create_scenario(seed=1, **values))
    assert create_plan(create_scenario(seed=1, **values)).nodes != create_plan(create_scenario(seed=2, **values)).nodes


def test_calm_twin_has_the_same_links_and_hosts():
    swarm = {"host_count": 9, "host_skew": 1}
    calm = create_plan(create_scenario(swarm, profiles=PROFILES))
    cheaters = [{"strategy": "skip_layers"}]
    faulty = create_plan(create_scenario(swarm | {"churn_per_hour": 3}, profiles=PROFILES, cheaters=cheaters))
    assert calm.nodes == {name: msgspec.structs.replace(faulty.nodes[name], cheat=None) for name in calm.nodes}


@pytest.mark.parametrize("seed", range(10))
def test_each_stage_starts_on_three_hosts_despite_skew(seed):
    workers = get_workers(create_plan(create_scenario({"host_count": 5, "host_skew": 4}, seed=seed)))
    for stage_index in range(4):
        assert len({node.host_id for node in workers if node.stage_index == stage_index}) >= 3
    assert Counter(node.host_id for node in workers).most_common(1)[0][0] == "host-0"


def test_profiles_match_their_fractions():
    plan = create_plan(create_scenario(profiles=PROFILES))
    slow_workers = [node for node in get_workers(plan) if node.slowdown == 3]
    assert len(slow_workers) == 6
    assert all(node.upload_mbps == 10 and 120 <= node.rtt_ms <= 130 for node in slow_workers)
    assert (plan.nodes["referee"].rtt_ms, plan.nodes["referee"].upload_mbps) == (50, None)


def test_churn_has_equal_departures_and_arrivals():
    plan = create_plan(create_scenario({"churn_per_hour": 3}))
    assert Counter(planned.event.action for planned in plan.events) == {"join": 6, "kill": 3, "leave": 3}
    assert sum(not node.is_initial for node in get_workers(plan)) == 6


def test_churn_leaves_placement_to_the_leader_only_after_rebalance_after_s():
    run = {"model": "tiny", "stage_count": 4, "rebalance_after_s": 300}
    plan = create_plan(create_scenario({"churn_per_hour": 30}, run=run))
    arrivals = [(planned.event.at_s, plan.nodes[name]) for planned in plan.events for name in planned.joiner_names]
    assert {node.stage_index for at_s, node in arrivals if at_s < 300} == {0, 1, 2, 3}
    assert {node.stage_index for at_s, node in arrivals if at_s >= 300} == {None}


def test_coalition_spans_two_stages():
    plan = create_plan(create_scenario(cheaters=[{"strategy": "collude_adjacent", "count": 3, "stage": 1}]))
    cheaters = [node for node in get_workers(plan) if node.cheat]
    assert [node.stage_index for node in cheaters] == [1, 1, 2]
    assert all({node.name, *node.partner_names} == {other.name for other in cheaters} for node in cheaters)


def test_too_many_cheaters_are_an_error():
    with pytest.raises(UserError, match=r"cheaters\[0\].count=7"):
        create_plan(create_scenario(cheaters=[{"strategy": "skip_layers", "count": 7, "stage": 1}]))


def test_each_machine_is_one_host():
    plan = create_plan(create_scenario({"coordinator_count": 3}), machine_count=8)
    assert [node.machine_index for node in plan.nodes.values() if node.role != "worker"] == [0, 1, 2, 3]
    assert Counter((node.machine_index, node.host_id) for node in get_workers(plan)) == {
        (index, f"host-{index}"): 6 for index in range(4, 8)
    }
    with pytest.raises(UserError, match="machine_count=6"):
        create_plan(plan.scenario, machine_count=6)


def test_stage_filter_follows_moved_workers():
    view = RunView(stage_indices={"worker-0000": 1, "worker-0006": 0})
    _, names = select_names({"action": "kill", "stage": 1}, view)
    assert sorted(names) == ["worker-0000", *(f"worker-{index:04d}" for index in range(7, 12))]


def test_fraction_selects_cheaters_last():
    cheaters = [{"strategy": "skip_layers", "stage": 2, "count": 4}]
    plan, names = select_names({"action": "kill", "stage": 2, "fraction": 0.33}, cheaters=cheaters)
    assert [(plan.nodes[name].stage_index, plan.nodes[name].cheat) for name in names] == [(2, None)] * 2


def test_partition_takes_whole_hosts_and_the_leader():
    event = {"action": "partition", "target": "hosts", "count": 2, "coordinator_count": 1}
    plan, names = select_names(event, RunView(leader_index=2), {"host_count": 8, "coordinator_count": 3})
    assert sorted(Counter(plan.nodes[name].host_id for name in names).values()) == [1, 3, 3]
    assert "coordinator-2" in names


def test_holders_and_all():
    view = RunView(holder_names={"worker-0001", "worker-0007"})
    assert select_names({"action": "pause", "target": "checkpoint_holders", "stage": 0}, view)[1] == ["worker-0001"]
    plan, names = select_names({"action": "power_cut", "target": "all"})
    assert set(names) == plan.nodes.keys()


@pytest.mark.parametrize(
    ("direction", "expected_target", "expected_other"),
    [
        ("both", ({"b", "c"}, {"b", "c"}), ({"a"}, {"a"})),
        ("outbound", (set(), {"b", "c"}), ({"a"}, set())),
        ("inbound", ({"b", "c"}, set()), (set(), {"a"})),
    ],
)
def test_partition_direction(direction, expected_target, expected_other):
    conditions = Conditions(faults={0: Fault(Event(action="partition", direction=direction), {"a"})})
    assert conditions.find_blocked_names("a", "abc") == expected_target
    assert conditions.find_blocked_names("b", "abc") == expected_other
