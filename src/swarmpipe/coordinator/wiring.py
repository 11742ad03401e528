"""Stochastic wiring: each replica's small random set of successors."""

import heapq
import random
from collections.abc import Collection, Mapping


def draw_wiring(
    previous: Mapping[int, Collection[int]],
    sender_ids: Collection[int],
    capacities: Mapping[int, float],
    successor_count: int,
    redraw_probability: float,
    generator: random.Random,
) -> dict[int, list[int]]:
    """Return each sender's successors, so that a receiver's in-degree is about proportional to its capacity.

    Existing edges persist, since each costs a connection. With redraw_probability a sender loses a random one.
    """
    if not sender_ids or not capacities:
        return {sender_id: [] for sender_id in sender_ids}
    # Few senders must still reach every receiver about twice.
    degree = min(len(capacities), max(successor_count, -(-2 * len(capacities) // len(sender_ids))))
    edges_per_capacity = degree * len(sender_ids) / sum(capacities.values())
    targets = {node_id: max(1.0, capacity * edges_per_capacity) for node_id, capacity in capacities.items()}
    wiring = {
        sender_id: [r for r in previous.get(sender_id, ()) if r in capacities][:degree] for sender_id in sender_ids
    }
    in_degrees = dict.fromkeys(capacities, 0)
    for successors in wiring.values():
        for receiver_id in successors:
            in_degrees[receiver_id] += 1

    order = generator.sample(sorted(wiring), len(wiring))
    shortfall = sum(max(0, int(0.8 * targets[node_id] + 0.2) - count) for node_id, count in in_degrees.items())
    shortfall -= sum(degree - len(successors) for successors in wiring.values())
    for sender_id in order:
        successors = wiring[sender_id]
        if len(successors) < degree or degree == len(capacities):
            continue
        if shortfall > 0:
            removed_id = max(successors, key=lambda node_id: in_degrees[node_id] / targets[node_id])
            if in_degrees[removed_id] <= targets[removed_id]:
                continue
            shortfall -= 1
        elif generator.random() < redraw_probability:
            removed_id = generator.choice(successors)
        else:
            continue
        successors.remove(removed_id)
        in_degrees[removed_id] -= 1

    def rank_receiver(node_id: int) -> tuple[float, int]:
        # The noise lets a redrawn edge reach another receiver than the one that just lost it.
        noise = generator.uniform(0, 1.5) if in_degrees[node_id] else 0.0
        return (in_degrees[node_id] + noise) / targets[node_id], node_id

    queue = sorted(map(rank_receiver, capacities))
    for sender_id in order:
        successors, popped_ids = wiring[sender_id], []
        while len(successors) < degree:
            popped_ids.append(receiver_id := heapq.heappop(queue)[1])
            if receiver_id not in successors:
                successors.append(receiver_id)
                in_degrees[receiver_id] += 1
        for receiver_id in popped_ids:
            heapq.heappush(queue, rank_receiver(receiver_id))
    return wiring
