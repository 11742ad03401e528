import random
from collections import Counter

import pytest

from swarmpipe.coordinator.supervisor.wiring import (
    compute_shares,
    drop_relayed_edges,
    sample_wiring,
    swap_relayed_edges,
)

SENDERS = range(100)


def count_in_degrees(wiring):
    return Counter(receiver for successors in wiring.values() for receiver in successors)


@pytest.mark.parametrize("seed", range(10))
def test_in_degree_follows_capacity(seed):
    capacities = {200 + index: 1.0 if index % 2 else 3.0 for index in range(100)}
    wiring = sample_wiring({}, SENDERS, capacities, 6, 0.0, random.Random(seed))
    assert all(len(set(successors)) == 6 for successors in wiring.values())
    for receiver, degree in count_in_degrees(wiring).items():
        assert abs(degree - 3 * capacities[receiver]) <= 2


def test_departure_changes_only_its_own_edges():
    generator, capacities = random.Random(0), dict.fromkeys(range(200, 300), 1.0)
    before = sample_wiring({}, SENDERS, capacities, 6, 0.0, generator)
    del capacities[200]
    after = sample_wiring(before, SENDERS, capacities, 6, 0.0, generator)
    assert 200 not in count_in_degrees(after)
    assert all(set(before[sender]) - {200} <= set(after[sender]) for sender in SENDERS)


def test_joiner_gets_its_share_at_once():
    generator, capacities = random.Random(0), dict.fromkeys(range(200, 300), 1.0)
    before = sample_wiring({}, SENDERS, capacities, 6, 0.0, generator)
    after = sample_wiring(before, SENDERS, {**capacities, 999: 1.0}, 6, 0.0, generator)
    assert count_in_degrees(after)[999] >= 3


def test_resamples_replace_neighbours_over_time():
    generator, capacities = random.Random(0), dict.fromkeys(range(200, 300), 1.0)
    initial = wiring = sample_wiring({}, SENDERS, capacities, 6, 0.0, generator)
    for _ in range(200):
        wiring = sample_wiring(wiring, SENDERS, capacities, 6, 0.2, generator)
    assert sum(len(set(initial[sender]) & set(wiring[sender])) for sender in SENDERS) < 150


def test_few_senders_reach_every_receiver():
    wiring = sample_wiring({}, [1, 2], dict.fromkeys(range(200, 240), 1.0), 6, 0.0, random.Random(0))
    assert len(count_in_degrees(wiring)) == 40


def create_nat_stages(open_count, punchable_count, relayed_count):
    kinds = ["open"] * open_count + ["punchable"] * punchable_count + ["relayed"] * relayed_count
    reachabilities = dict(enumerate(kinds)) | dict(enumerate(kinds, 1000))
    return range(len(kinds)), dict.fromkeys(range(1000, 1000 + len(kinds)), 1.0), reachabilities


def count_relayed_edges(wiring, reachabilities):
    pairs = [{reachabilities[s], reachabilities[r]} for s, successors in wiring.items() for r in successors]
    return sum("relayed" in pair and "open" not in pair for pair in pairs)


@pytest.mark.parametrize("seed", range(10))
def test_swaps_remove_every_relayed_edge_of_a_large_stage_and_keep_the_degrees(seed):
    generator, (sender_ids, capacities, reachabilities) = random.Random(seed), create_nat_stages(34, 118, 17)
    wiring = {}
    for _ in range(5):
        sampled = sample_wiring(wiring, sender_ids, capacities, 6, 0.2, generator)
        wiring = swap_relayed_edges(sampled, reachabilities, generator)
        assert count_relayed_edges(sampled, reachabilities) > count_relayed_edges(wiring, reachabilities) == 0
        assert count_in_degrees(wiring) == count_in_degrees(sampled)
        assert all(len(set(wiring[sender_id])) == 6 for sender_id in sender_ids)


@pytest.mark.parametrize("seed", range(10))
def test_small_stage_drops_its_relayed_edges_and_settles(seed):
    generator, (sender_ids, capacities, reachabilities) = random.Random(seed), create_nat_stages(3, 8, 1)
    wirings = [{}]
    for _ in range(10):
        sampled = sample_wiring(wirings[-1], sender_ids, capacities, 6, 0.0, generator)
        wirings.append(swap_relayed_edges(sampled, reachabilities, generator))
    assert wirings[-1] == wirings[-2]
    wiring = drop_relayed_edges(wirings[-1], reachabilities)
    assert count_relayed_edges(wiring, reachabilities) == 0 < count_relayed_edges(wirings[-1], reachabilities)
    assert min(map(len, wiring.values())) >= 2
    assert all(count_in_degrees(wiring)[receiver_id] >= 2 for receiver_id in capacities)


@pytest.mark.parametrize("counts", [(0, 9, 1), (0, 0, 10), (2, 3, 5)])
def test_relayed_edges_stay_if_open_nodes_cannot_replace_them(counts):
    generator, (sender_ids, capacities, reachabilities) = random.Random(0), create_nat_stages(*counts)
    wiring = swap_relayed_edges(sample_wiring({}, sender_ids, capacities, 6, 0.0, generator), reachabilities, generator)
    assert drop_relayed_edges(wiring, reachabilities) == wiring
    assert all(len(successors) == 6 for successors in wiring.values())


def test_shares_load_each_receiver_by_its_capacity_in_a_mixed_stage():
    speeds = [30.0] * 5 + [3.0] * 25 + [1.0] * 70
    sender_ids, receiver_ids = list(range(100, 200)), list(range(200, 300))
    capacities = dict(zip(sender_ids + receiver_ids, 2 * [100 * speed / sum(speeds) for speed in speeds], strict=True))
    receivers = {node_id: capacities[node_id] for node_id in receiver_ids}
    wiring = sample_wiring({}, sender_ids, receivers, 6, 0.0, random.Random(0), (), capacities)
    assert [len(wiring[node_id]) for node_id in (100, 110, 199)] == [32, 6, 6]
    loads = Counter()
    for sender_id, shares in compute_shares(wiring, capacities).items():
        assert sum(shares) == pytest.approx(1, abs=0.01)
        loads.update({key: share * capacities[sender_id] for key, share in zip(wiring[sender_id], shares, strict=True)})
    assert sum(min(loads[node_id], capacity) for node_id, capacity in receivers.items()) > 95


def test_senders_without_successors_have_no_shares():
    assert compute_shares({100: []}, {100: 1.0}) == {100: []}
