"""A replica's decisions in one round: when its own tiles close, and when it fetches, reports or stores the others.

This is a state machine without I/O or a clock. After each input, and at wake_time, its driver performs take_effects.
"""

import math
from dataclasses import dataclass, field

from swarmpipe.model.layout import StageLayout, get_published_tile_size
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.protocol.blobs import Blob, get_digest, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.round_schedule import (
    GRACE_S,
    MARGIN_RATIO,
    Deadline,
    list_publication_groups,
    select_first_receiver,
)
from swarmpipe.protocol.session_messages import RoundPlan, RoundResult, TilesMissing
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.round_rules import EMPTY_DIGEST, validate_contribution

MAX_PUBLICATION_RATIO = 2.0  # of the time that the contributions predict; then even most tiles count as missing
FETCH_FRACTION = 0.15  # of the round's duration so far, for a tile with few copies to spread from replica to replica
VALIDATION_BATCH_SIZE = 1 << 24  # parameters; a larger stage is validated while its other tiles arrive


@dataclass(frozen=True)
class AggregateTile:
    tile_index: int
    inputs: list[AggregateInput]


@dataclass(frozen=True)
class FetchTile:
    """Ask other replicas for as long as is_awaited(tile_index), and pass each reply to add_fetched."""

    tile_index: int
    digest: bytes


@dataclass(frozen=True)
class ValidateTiles:
    """The outcome goes to complete_validation."""

    payloads: dict[int, bytes]  # by tile index


@dataclass(frozen=True)
class StoreStep:
    result: RoundResult
    update: Blob


Effect = AggregateTile | FetchTile | ValidateTiles | TilesMissing | StoreStep


@dataclass
class Gathering:
    """Before the result: the replica gathers the contributions to its own tiles, if it has any."""

    deadline: Deadline
    inputs: dict[int, dict[int, AggregateInput]]  # by the index of an open tile, and by contributor
    awaited_ids: dict[int, set[int]]  # by the index of an open tile
    input_bytes: int = 0
    own_input_bytes: int = 0  # of the inputs that crossed no link in this round


@dataclass
class Collecting:
    """After the result: the replica collects the published tiles that it names."""

    result: RoundResult
    deadline: Deadline
    digests: dict[int, bytes]  # by the index of each tile that has an update
    awaited_indices: set[int] = field(default_factory=set)
    unvalidated: dict[int, bytes] = field(default_factory=dict)  # the payloads for the next ValidateTiles
    unvalidated_size: int = 0  # their parameters
    report_time: float | None = None  # it is set when fetching begins


@dataclass
class Collected:
    """The replica has every tile of the result. A revised result returns it to Collecting."""


class RoundMachine:
    def __init__(self, layout: StageLayout, node_id: int, plan: RoundPlan, now: float) -> None:
        self.plan = plan
        self.own_indices = [index for index, duty in enumerate(plan.tiles) if duty.aggregator_id == node_id]
        self.published = {EMPTY_DIGEST: b""}  # by digest
        self.wake_time = math.inf
        # These stay until the step is saved, since a repetition reuses them. By tile index and contributor.
        self.inputs: dict[int, dict[int, AggregateInput]] = {index: {} for index in self.own_indices}
        self._input_deadline = Deadline(now, plan.schedule.contribution_s, plan.schedule.timeout_s)
        self.phase: Gathering | Collecting | Collected = Gathering(
            self._input_deadline,
            dict(self.inputs),
            {index: set(plan.contributors) for index in self.own_indices},
        )
        self._layout = layout
        self._input_sizes = {i: get_tile_contribution_size(layout.config, layout.tiles[i]) for i in self.own_indices}
        self._start_time = now
        self._gathering_s = 0.0  # until the latest contribution of another replica arrived
        self._node_id = node_id
        self._published_indices: set[int] = set()
        self._validities: dict[int, bool] = {}  # by tile index
        self._lost_ids: set[int] = set()
        # No input of these has arrived since a round that awaited one. A phase's pace is that of the others.
        self._unreachable_ids: set[int] = set()
        self._sender_ids: set[int] = set()  # An input of these has arrived in this round, on time or late.
        groups = list_publication_groups(plan.replicas)
        self._group = next((group for group in groups if any(item.node_id == node_id for item in group)), ())

    def inherit_unreachable(self, previous: "RoundMachine") -> None:
        is_open = isinstance(previous.phase, Gathering) and previous.phase.inputs  # if it was abandoned
        awaited_ids = previous.plan.contributors.keys() if previous.own_indices and not is_open else ()
        replica_ids = {contact.node_id for contact in self.plan.replicas}
        self._unreachable_ids = (previous._unreachable_ids.union(awaited_ids) - previous._sender_ids) & replica_ids

    def reuse_inputs(self, first: "RoundMachine") -> None:
        """Take the inputs of the round that this one repeats, except those of contributors whose updates changed."""
        phase, contributors = self.phase, self.plan.contributors
        assert isinstance(phase, Gathering)
        for index in self.inputs.keys() & first.inputs.keys():
            for node_id, item in first.inputs[index].items():
                if contributors.get(node_id) == first.plan.contributors[node_id]:
                    phase.inputs[index][node_id] = item
                    phase.awaited_ids[index].remove(node_id)
                    self._sender_ids.add(node_id)
                    phase.input_bytes += self._input_sizes[index]
        phase.own_input_bytes = phase.input_bytes
        if all(self.inputs.values()):  # The few contributors that send again must not set the pace.
            phase.deadline.projected_s = first._input_deadline.projected_s

    def add_input(self, tile_index: int, statement: Signed, payload: bytes, now: float) -> None:
        """Accept a contribution whose signature is verified. A repeated one is ignored."""
        node_id, admitted = statement.signer_id, self.plan.contributors.get(statement.signer_id, ())
        if tile_index not in self.own_indices:
            raise ProtocolError(f"tile {tile_index} has another aggregator in the admission plan")
        item = AggregateInput(statement, [hop_count for _, hop_count in admitted], payload)
        validate_contribution(self._layout.config, self._layout.tiles[tile_index], self.plan.round_id, admitted, item)
        self._sender_ids.add(node_id)
        self._unreachable_ids.discard(node_id)
        if not isinstance(phase := self.phase, Gathering) or tile_index not in phase.inputs:
            raise UnavailableError(f"tile {tile_index} is closed")
        is_new = phase.inputs[tile_index].setdefault(node_id, item) is item
        phase.input_bytes += is_new * self._input_sizes[tile_index]
        phase.awaited_ids[tile_index].discard(node_id)
        if node_id == self._node_id:
            phase.own_input_bytes += is_new * self._input_sizes[tile_index]
        else:
            self._gathering_s = now - self._start_time

    def stop_awaiting(self, node_ids: list[int]) -> None:
        """Let the open tiles close without these contributors."""
        if isinstance(self.phase, Gathering):
            for awaited_ids in self.phase.awaited_ids.values():
                awaited_ids.difference_update(node_ids)

    def remove_replicas(self, node_ids: list[int]) -> None:
        self._lost_ids.update(node_ids)
        self.stop_awaiting(node_ids)

    def add_published(self, sender_id: int, tile_index: int, payload: bytes) -> list[Contact]:
        """Keep the first payload from the tile's aggregator or first receiver. Return the replicas to relay it to."""
        if tile_index >= len(self.plan.tiles) or sender_id not in (
            self.plan.tiles[tile_index].aggregator_id,
            self._get_first_receiver_id(tile_index),
        ):
            raise ProtocolError(f"node {sender_id} does not aggregate tile {tile_index}")
        tile = self._layout.tiles[tile_index]
        if len(payload) > get_published_tile_size(self._layout.config, tile):
            raise ProtocolError(f"published tile {tile_index} has size={len(payload)}")
        if tile_index in self._published_indices:
            return []
        self._published_indices.add(tile_index)
        self.published[hash_bytes(payload)] = payload
        self._collect_tile(tile_index)
        is_first_receiver = self._get_first_receiver_id(tile_index) == self._node_id
        return [contact for contact in self._group if is_first_receiver and contact.node_id != self._node_id]

    def add_fetched(self, fetch: FetchTile, payload: bytes) -> None:
        if hash_bytes(payload) == fetch.digest:
            self.published[fetch.digest] = payload
            self._collect_tile(fetch.tile_index)

    def is_awaited(self, tile_index: int) -> bool:
        return isinstance(self.phase, Collecting) and tile_index in self.phase.awaited_indices

    def set_result(self, result: RoundResult, now: float) -> None:
        schedule, elapsed_s = self.plan.schedule, now - self._start_time
        # The contributions have shown the real speed of the links. A revised result names only tiles that were overdue.
        size_ratio = max(1.0, schedule.publication_s / (schedule.contribution_s or 1.0))
        timeout_s = (
            0.0
            if result.revision
            else MAX_PUBLICATION_RATIO * (size_ratio * (self._gathering_s or elapsed_s) + schedule.publication_s)
        )
        expected_s = schedule.contribution_s + schedule.publication_s
        deadline = Deadline(self._start_time, expected_s, elapsed_s + min(timeout_s, schedule.timeout_s))
        digests = {tile.index: get_digest(result.digests, tile.index) for tile in self._layout.tiles}
        digests = {index: digest for index, digest in digests.items() if digest != EMPTY_DIGEST}
        self.phase = Collecting(result, deadline, digests, set(digests))
        for index in digests:
            self._collect_tile(index)

    def complete_validation(self, validities: dict[int, bool]) -> None:
        self._validities.update(validities)

    def take_effects(self, now: float) -> list[Effect]:
        self.wake_time = math.inf
        if isinstance(self.phase, Gathering):
            return self._advance_gathering(self.phase, now)
        return self._advance_collecting(self.phase, now) if isinstance(self.phase, Collecting) else []

    def _get_first_receiver_id(self, tile_index: int) -> int:
        aggregator_id = self.plan.tiles[tile_index].aggregator_id
        return select_first_receiver(self._group, aggregator_id).node_id if self._group else self._node_id

    def _is_sent_directly(self, tile_index: int) -> bool:
        """Fetching waits only for such tiles, so a member of the group cannot delay the others by withholding."""
        is_lost = self.plan.tiles[tile_index].aggregator_id in self._lost_ids
        return not is_lost and self._get_first_receiver_id(tile_index) == self._node_id

    def _collect_tile(self, index: int) -> None:
        if isinstance(phase := self.phase, Collecting) and index in phase.awaited_indices:
            if (payload := self.published.get(phase.digests[index])) is None:
                return
            phase.awaited_indices.remove(index)
            if index not in self._validities:
                phase.unvalidated[index] = payload
                phase.unvalidated_size += self._layout.tiles[index].size

    def _advance_gathering(self, phase: Gathering, now: float) -> list[Effect]:
        awaited_bytes = sum(
            (len(ids) - len(ids & self._unreachable_ids)) * self._input_sizes[index]
            for index, ids in phase.awaited_ids.items()
        )
        phase.deadline.record_progress(now, phase.input_bytes, awaited_bytes, phase.own_input_bytes)
        effects: list[Effect] = []
        for position, index in enumerate(self.own_indices):
            if index not in phase.inputs or (self.wake_time < math.inf and phase.awaited_ids[index]):
                continue  # No incomplete tile closes before an earlier one.
            # Tiles arrive in order. The first ones need no margin, and are published while the last ones use theirs.
            later_share = (len(self.own_indices) - 1 - position) / max(1, len(self.own_indices) - 1)
            close_time = phase.deadline.get_time(MARGIN_RATIO - later_share * (MARGIN_RATIO - 1))
            if phase.awaited_ids[index] and now < close_time:
                self.wake_time = close_time
            else:
                del phase.awaited_ids[index]
                effects.append(AggregateTile(index, [item for _, item in sorted(phase.inputs.pop(index).items())]))
        return effects

    def _advance_collecting(self, phase: Collecting, now: float) -> list[Effect]:
        effects: list[Effect] = []
        awaited_indices, result = phase.awaited_indices, phase.result
        phase.deadline.record_progress(now, len(phase.digests) - len(awaited_indices), len(awaited_indices))
        if phase.report_time is None:
            self.wake_time = phase.deadline.get_time(margin_ratio=1.0)  # fetching is the margin
            if now >= self.wake_time or not any(map(self._is_sent_directly, awaited_indices)):
                phase.report_time = now + FETCH_FRACTION * (now - self._start_time) + GRACE_S
                effects += [FetchTile(index, phase.digests[index]) for index in sorted(awaited_indices)]
        if phase.unvalidated_size >= (VALIDATION_BATCH_SIZE if phase.report_time is None else 1):
            effects.append(ValidateTiles(phase.unvalidated))
            phase.unvalidated, phase.unvalidated_size = {}, 0
        if phase.report_time is None:
            return effects
        if not awaited_indices and all(map(self._validities.get, phase.digests)):
            self.phase, self.wake_time = Collected(), math.inf
            chunks = [self.published[phase.digests.get(tile.index, EMPTY_DIGEST)] for tile in self._layout.tiles]
            return [StoreStep(result, Blob(chunks, result.digests))]
        self.wake_time = phase.report_time if now < phase.report_time else math.inf
        if now >= phase.report_time:
            invalid_indices = {index for index in phase.digests if self._validities.get(index) is False}
            if missing_indices := sorted(awaited_indices | invalid_indices):
                phase.report_time = math.inf
                effects.append(TilesMissing(result.round_id, missing_indices, result.revision))
        return effects
