"""Decides which contributions enter an aggregator's tiles, and when each tile closes. No I/O and no clock."""

from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.session_messages import AggregatorDuty, RoundPlan
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.round_rules import validate_contribution

QUORUM_FRACTION = 0.6  # of the contributors; the rest then get a grace period
GRACE_FRACTION = 0.4  # of the time until the quorum, for the last tile
WAIT_TIMEOUT_FRACTION = 0.7  # of the round's timeout; the rest is for computing and reporting


class InputWindow:
    """Deadlines follow the quorum, so a minority of contributors delays a tile by at most its grace period."""

    def __init__(self, layout: StageLayout, plan: RoundPlan, duty: AggregatorDuty, now: float) -> None:
        self.deadline = now + WAIT_TIMEOUT_FRACTION * plan.timeout_s
        self._layout = layout
        self._plan = plan
        self._contributors = duty.contributors
        self._start_time = now
        self._positions = {item.tile_index: position for position, item in enumerate(duty.tiles)}
        self._inputs: dict[int, dict[int, AggregateInput]] = {index: {} for index in self._positions}  # open tiles
        awaited_ids = duty.contributors.keys() - set(duty.unawaited_ids)
        self._awaited_counts = dict.fromkeys(awaited_ids, len(duty.tiles))  # tiles still to come
        self._quorum_time: float | None = None

    def add_input(self, tile_index: int, statement: Signed, payload: bytes, now: float) -> None:
        """Accept a contribution whose signature is verified. A repeated one is ignored."""
        node_id, admitted = statement.signer_id, self._contributors.get(statement.signer_id, ())
        if tile_index not in self._positions:
            raise ProtocolError(f"tile {tile_index} has another aggregator in the admission plan")
        item = AggregateInput(statement, [hop_count for _, hop_count in admitted], payload)
        validate_contribution(self._layout.config, self._layout.tiles[tile_index], self._plan.round_id, admitted, item)
        if (inputs := self._inputs.get(tile_index)) is None:
            raise UnavailableError(f"tile {tile_index} is closed")
        if inputs.setdefault(node_id, item) is item:
            if self._awaited_counts.get(node_id, 0) > 1:
                self._awaited_counts[node_id] -= 1
            else:
                self.stop_awaiting(node_id, now)

    def stop_awaiting(self, node_id: int, now: float) -> None:
        self._awaited_counts.pop(node_id, None)
        if self._quorum_time is None and len(self._awaited_counts) <= (1 - QUORUM_FRACTION) * len(self._contributors):
            self._quorum_time = now

    def expire(self, now: float) -> None:
        self.deadline = min(self.deadline, now)

    def get_close_time(self, tile_index: int) -> float:
        """Earlier tiles get less grace, so they are published while later ones wait."""
        if self._awaited_counts.keys() <= self._inputs[tile_index].keys():
            return self._start_time
        if self._quorum_time is None:
            return self.deadline
        fraction = GRACE_FRACTION * (self._positions[tile_index] + 1) / len(self._positions)
        grace_s = max(self._plan.grace_s, fraction * (self._quorum_time - self._start_time))
        return min(self.deadline, self._quorum_time + grace_s)

    def close_tile(self, tile_index: int) -> list[AggregateInput]:
        return list(self._inputs.pop(tile_index).values())
