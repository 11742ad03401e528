"""Stochastic wiring: each replica's small random set of successors."""

import heapq
import math
import random
from collections import Counter
from collections.abc import Collection, Container, Iterable, Mapping, Sequence

import numpy as np

from swarmpipe.protocol.contact import Reachability

MIN_KEPT_DEGREE = 2  # a repair needs a substitute
MIN_KEPT_FRACTION = 1 / 3  # of the sampled degree; a router samples only some successors, which limits one edge's share
MAX_FAST_DEGREE = 32  # of a sender that gets more successors for its capacity
SCALING_COUNT = 8  # More would approach extreme shares where the edges cannot carry every replica's capacity.
MIN_SHARE = 1e-4

Edge = tuple[int, int]  # sender id, receiver id


def sample_wiring(
    previous: Mapping[int, Collection[int]],
    sender_ids: Collection[int],
    capacities: Mapping[int, float],
    successor_count: int,
    resample_probability: float,
    generator: random.Random,
    failing_edges: Container[tuple[int, int | None]] = (),
    relative_capacities: Mapping[int, float] = {},
) -> dict[int, list[int]]:
    """Return each sender's successors, so that a receiver's in-degree is about proportional to its capacity.

    relative_capacities are the senders', over their mean. A sender's degree doubles with each doubling of that.

    Existing edges persist, since each costs a connection. With resample_probability a sender loses a random one.
    A sender gets failing_edges only while it has fewer than MIN_KEPT_DEGREE others.
    """
    if not sender_ids or not capacities:
        return {sender_id: [] for sender_id in sender_ids}
    # Few senders must still reach every receiver about twice.
    min_degree = max(successor_count, -(-2 * len(capacities) // len(sender_ids)))

    def get_degree(sender_id: int) -> int:
        factor = 2 ** math.floor(math.log2(max(1.0, relative_capacities.get(sender_id, 1.0))))
        return min(len(capacities), max(min_degree, min(MAX_FAST_DEGREE, int(factor) * successor_count)))

    degrees = {sender_id: get_degree(sender_id) for sender_id in sender_ids}
    edges_per_capacity = sum(degrees.values()) / sum(capacities.values())
    targets = {
        node_id: min(len(sender_ids), max(1.0, capacity * edges_per_capacity))
        for node_id, capacity in capacities.items()
    }
    wiring = {
        sender_id: [r for r in previous.get(sender_id, ()) if r in capacities and (sender_id, r) not in failing_edges]
        for sender_id in sender_ids
    }
    in_degrees = dict.fromkeys(capacities, 0)
    for sender_id, successors in wiring.items():
        del successors[degrees[sender_id] :]
        for receiver_id in successors:
            in_degrees[receiver_id] += 1

    order = generator.sample(sorted(wiring), len(wiring))
    shortfall = sum(max(0, int(0.8 * targets[node_id] + 0.2) - count) for node_id, count in in_degrees.items())
    shortfall -= sum(degrees.values()) - sum(map(len, wiring.values()))
    for sender_id in order:
        successors, degree = wiring[sender_id], degrees[sender_id]
        if len(successors) < degree or degree == len(capacities):
            continue
        if shortfall > 0:
            removed_id = max(successors, key=lambda node_id: in_degrees[node_id] / targets[node_id])
            if in_degrees[removed_id] <= targets[removed_id]:
                continue
            shortfall -= 1
        elif generator.random() < resample_probability:
            removed_id = generator.choice(successors)
        else:
            continue
        successors.remove(removed_id)
        in_degrees[removed_id] -= 1

    def rank_receiver(node_id: int) -> tuple[float, int]:
        # The noise lets a resampled edge reach another receiver than the one that just lost it.
        noise = generator.uniform(0, 1.5) if in_degrees[node_id] else 0.0
        return (in_degrees[node_id] + noise) / targets[node_id], node_id

    queue = sorted(map(rank_receiver, capacities))
    for sender_id in order:
        successors, degree, popped_ids = wiring[sender_id], degrees[sender_id], []
        kept_count = len(successors)
        while len(successors) < degree and queue:
            popped_ids.append(receiver_id := heapq.heappop(queue)[1])
            if receiver_id not in successors and (sender_id, receiver_id) not in failing_edges:
                successors.append(receiver_id)
        failing_ids = [receiver_id for receiver_id in popped_ids if receiver_id not in successors]
        successors += failing_ids[: max(0, min(degree, MIN_KEPT_DEGREE) - len(successors))]
        for receiver_id in successors[kept_count:]:
            in_degrees[receiver_id] += 1
        for receiver_id in popped_ids:
            heapq.heappush(queue, rank_receiver(receiver_id))
    return wiring


def compute_shares(wiring: Mapping[int, Sequence[int]], capacities: Mapping[int, float]) -> dict[int, list[float]]:
    """Return how each sender divides its microbatches, so that each receiver's load follows its capacity.

    capacities has the senders and the receivers. The flows on the edges are scaled to each side's in turn.
    """
    node_ids = np.array([(s, r) for s, successors in wiring.items() for r in successors], np.int64).reshape(-1, 2)
    sides = [np.unique(column, return_inverse=True) for column in node_ids.T[::-1]]
    sides = [(np.array([capacities[key] for key in keys.tolist()]), indices) for keys, indices in sides]
    flows = np.ones(len(node_ids))
    for side_capacities, indices in SCALING_COUNT * sides:
        flows *= (side_capacities / np.bincount(indices, flows))[indices]
    shares = iter(np.maximum(MIN_SHARE, flows / side_capacities[indices]).tolist())
    return {sender_id: [next(shares) for _ in successors] for sender_id, successors in wiring.items()}


def swap_relayed_edges(
    wiring: Mapping[int, Collection[int]], reachabilities: Mapping[int, Reachability], generator: random.Random
) -> dict[int, list[int]]:
    """Give "relayed" nodes open neighbours, the only ones that they reach directly. Every node keeps its degree."""
    edges = _swap_receivers(_list_edges(wiring), reachabilities, generator)
    reversed_edges = _swap_receivers([(r, s) for s, r in edges], reachabilities, generator)
    return _group_edges(wiring, ((s, r) for r, s in reversed_edges))


def drop_relayed_edges(
    wiring: Mapping[int, Collection[int]], reachabilities: Mapping[int, Reachability]
) -> dict[int, list[int]]:
    """Remove edges that need a relay, which remain after the swaps if a stage has fewer open nodes than the degree.

    An edge stays if an end would have too few others, or if the open nodes lack the capacity to replace it.
    """
    edges = _list_edges(wiring)
    degrees = Counter(node_id for edge in edges for node_id in edge)
    min_degrees = {node_id: max(MIN_KEPT_DEGREE, MIN_KEPT_FRACTION * degree) for node_id, degree in degrees.items()}
    sender_counts = Counter(reachabilities[sender_id] for sender_id, _ in edges)
    receiver_counts = Counter(reachabilities[receiver_id] for _, receiver_id in edges)
    droppable_pairs: set[tuple[Reachability, Reachability]] = set()
    if sender_counts["relayed"] <= receiver_counts["open"]:
        droppable_pairs.add(("relayed", "punchable"))
    if receiver_counts["relayed"] <= sender_counts["open"]:
        droppable_pairs.add(("punchable", "relayed"))
    if len(droppable_pairs) == 2:
        droppable_pairs.add(("relayed", "relayed"))
    kept_edges = []
    for edge in edges:
        is_droppable = (reachabilities[edge[0]], reachabilities[edge[1]]) in droppable_pairs
        if is_droppable and all(degrees[node_id] - 1 >= min_degrees[node_id] for node_id in edge):
            degrees.subtract(edge)
        else:
            kept_edges.append(edge)
    return _group_edges(wiring, kept_edges)


def _swap_receivers(
    edges: list[Edge], reachabilities: Mapping[int, Reachability], generator: random.Random
) -> list[Edge]:
    """Let each "relayed" sender exchange its receivers for the open ones of senders that do not need them."""
    relayed_edges = [(s, r) for s, r in edges if reachabilities[s] == "relayed" and reachabilities[r] != "open"]
    if not relayed_edges:
        return edges
    spare_edges = [(s, r) for s, r in edges if reachabilities[s] != "relayed" and reachabilities[r] == "open"]
    generator.shuffle(relayed_edges)
    generator.shuffle(spare_edges)
    result = set(edges)
    for sender_id, receiver_id in relayed_edges:
        for index, (donor_id, open_id) in enumerate(spare_edges):
            if result.isdisjoint(new_edges := [(sender_id, open_id), (donor_id, receiver_id)]):
                result.difference_update([(sender_id, receiver_id), spare_edges.pop(index)])
                result.update(new_edges)
                break
    return sorted(result)


def _list_edges(wiring: Mapping[int, Collection[int]]) -> list[Edge]:
    return sorted((sender_id, receiver_id) for sender_id, successors in wiring.items() for receiver_id in successors)


def _group_edges(sender_ids: Iterable[int], edges: Iterable[Edge]) -> dict[int, list[int]]:
    wiring: dict[int, list[int]] = {sender_id: [] for sender_id in sender_ids}
    for sender_id, receiver_id in sorted(edges):
        wiring[sender_id].append(receiver_id)
    return wiring
