"""Limits how long the saves of a run wait for the screens and checks of any one node."""

from collections.abc import Iterable

REFILL_STEPS = 64  # A node's budget of one screen wait is refilled in this many saved steps.
MAX_DELAY = 4.0  # In screen waits. An outage therefore exhausts a budget for at most 3 * REFILL_STEPS.
ALL_SUSPECTS_ID = (
    0  # No node has this id. Its budget bounds the waits for all suspects together, however many they are.
)
ALL_SUSPECTS_RATIO = 8  # That budget is this many times a node's.


class DelayBudget:
    """A leaky bucket for each node, in units of the screen wait. It penalizes nobody, so it needs no proof."""

    def __init__(self) -> None:
        self._delays: dict[int, float] = {}  # by node id

    def is_exhausted(self, node_id: int) -> bool:
        return self._delays.get(node_id, 0.0) >= 1

    def add_delay(self, node_ids: Iterable[int], delay: float) -> None:
        for node_id in node_ids:
            self._delays[node_id] = min(MAX_DELAY, self._delays.get(node_id, 0.0) + delay)

    def handle_step_saved(self) -> None:
        refill = 1 / REFILL_STEPS
        self._delays = {node_id: delay - refill for node_id, delay in self._delays.items() if delay > refill}
