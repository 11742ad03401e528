import random
from collections import Counter

import pytest

from swarmpipe.coordinator.wiring import draw_wiring

SENDERS = range(100)


def count_in_degrees(wiring):
    return Counter(receiver for successors in wiring.values() for receiver in successors)


@pytest.mark.parametrize("seed", range(10))
def test_in_degree_follows_capacity(seed):
    capacities = {200 + index: 1.0 if index % 2 else 3.0 for index in range(100)}
    wiring = draw_wiring({}, SENDERS, capacities, 6, 0.0, random.Random(seed))
    assert all(len(set(successors)) == 6 for successors in wiring.values())
    for receiver, degree in count_in_degrees(wiring).items():
        assert abs(degree - 3 * capacities[receiver]) <= 2


def test_departure_changes_only_its_own_edges():
    generator, capacities = random.Random(0), dict.fromkeys(range(200, 300), 1.0)
    before = draw_wiring({}, SENDERS, capacities, 6, 0.0, generator)
    del capacities[200]
    after = draw_wiring(before, SENDERS, capacities, 6, 0.0, generator)
    assert 200 not in count_in_degrees(after)
    assert all(set(before[sender]) - {200} <= set(after[sender]) for sender in SENDERS)


def test_joiner_gets_its_share_at_once():
    generator, capacities = random.Random(0), dict.fromkeys(range(200, 300), 1.0)
    before = draw_wiring({}, SENDERS, capacities, 6, 0.0, generator)
    after = draw_wiring(before, SENDERS, {**capacities, 999: 1.0}, 6, 0.0, generator)
    assert count_in_degrees(after)[999] >= 3


def test_redraws_replace_neighbours_over_time():
    generator, capacities = random.Random(0), dict.fromkeys(range(200, 300), 1.0)
    initial = wiring = draw_wiring({}, SENDERS, capacities, 6, 0.0, generator)
    for _ in range(200):
        wiring = draw_wiring(wiring, SENDERS, capacities, 6, 0.2, generator)
    assert sum(len(set(initial[sender]) & set(wiring[sender])) for sender in SENDERS) < 150


def test_few_senders_reach_every_receiver():
    wiring = draw_wiring({}, [1, 2], dict.fromkeys(range(200, 240), 1.0), 6, 0.0, random.Random(0))
    assert len(count_in_degrees(wiring)) == 40
