import random

from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.supervisor.round_plan import order_replicas
from swarmpipe.protocol.contact import Contact


def create_members(count):
    return [Member(Contact(node_id, "", 0), "", "", 0, 0.0) for node_id in range(count)]


def test_departure_moves_only_the_last_replica():
    members = create_members(20)
    assert order_replicas(members, members[:4]) == members
    assert order_replicas(members[:6] + members[7:], members[:4]) == [*members[:6], members[19], *members[7:19]]


def test_every_replica_is_listed_once_and_owners_are_first():
    members, generator = create_members(30), random.Random(0)
    for _ in range(100):
        replicas = generator.sample(members, generator.randrange(3, 30))
        owners = set(replicas[: generator.randrange(len(replicas) + 1)])
        generator.shuffle(replicas)
        ordered = order_replicas(replicas, owners)
        assert len(ordered) == len(replicas) and set(ordered) == set(replicas)
        assert set(ordered[: len(owners)]) == owners
