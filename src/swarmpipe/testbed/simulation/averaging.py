"""A model replica's part in a round. Tiles are digests, and transfers between replicas are delays, not messages."""

import functools
from typing import TYPE_CHECKING

from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.blobs import DIGEST_SIZE, get_digest, hash_bytes
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.weights_tree import count_leaves
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.testbed.simulation.oracle import Aggregate, Candidate, ModelUpdate

if TYPE_CHECKING:
    from swarmpipe.testbed.simulation.replica import ModelReplica

FSYNC_S = 0.02


@functools.lru_cache(maxsize=256)
def create_tree(leaf: bytes, leaf_count: int, tile_count: int) -> tuple[bytes, bytes, bytes]:
    """Return the weights root, tile roots and leaf digests of weights that repeat one leaf."""
    leaf_digests = hash_bytes(leaf) * leaf_count
    tile_roots = hash_bytes(leaf_digests) * tile_count
    return hash_bytes(tile_roots), tile_roots, leaf_digests


class ModelAverager:
    def __init__(self, replica: "ModelReplica") -> None:
        self.plan: messages.RoundPlan | None = None
        self.contribution: list[ModelUpdate] = []
        self._replica = replica
        self._world = world = replica.world
        layout = replica.layout
        self._transfer_s = layout.parameter_count / 8 / world.settings.upload_rate  # of one bit a parameter
        self._tree_shape = count_leaves(max(tile.size for tile in layout.tiles)), len(layout.tiles)
        self._received: tuple[messages.RoundResult, list[Aggregate]] | None = None
        self._result: messages.RoundResult | None = None
        self._stored_round_id = self._leaf = b""

    def handle_plan(self, plan: messages.RoundPlan) -> None:
        replica = self._replica
        if self.plan and self.plan.round_id == plan.round_id:
            return
        self.plan = plan
        updates = [replica.updates[update_id] for update_id in plan.update_ids if update_id in replica.updates]
        self.contribution = updates if len(updates) == len(plan.update_ids) else []
        if plan.duty:
            delay_s = self._world.settings.round_trip_s[1] + self._transfer_s * self._world.config.contribution_bits
            replica.process.call_later(delay_s, self._aggregate_tiles, plan, plan.duty)

    def handle_result(self, result: messages.RoundResult) -> None:
        self._result = result
        delay_s = FSYNC_S + (self._transfer_s * self._world.config.published_bits if result.step else 0)
        self._replica.process.call_later(delay_s, self._collect_tiles, result)

    def handle_challenge(self, challenge: messages.StorageChallenge) -> None:
        if challenge.round_id == self._stored_round_id:
            _, tile_roots, leaf_digests = create_tree(self._leaf, *self._tree_shape)
            leaf = b"" if self._replica.machine.is_faking_storage else self._leaf
            self._replica.session.send(messages.StorageProof(challenge.round_id, tile_roots, leaf_digests, leaf))

    def store_step(self) -> None:
        """Store the received round, once this replica holds its parent step."""
        replica, machine = self._replica, self._replica.machine
        if self._received is None or self._received[0].step != replica.step + 1 or machine.is_disk_full:
            return
        (result, aggregates), self._received = self._received, None
        self._leaf = hash_bytes(
            encode((replica.stage_index, replica.weights_root, result.learning_rate, result.digests))
        )
        weights_root = create_tree(self._leaf, *self._tree_shape)[0]
        if not machine.is_faking_storage:
            machine.stored_steps[weights_root] = result.step
            candidates = self._world.oracle.candidates.setdefault(result.step, {})
            candidate = candidates.setdefault(weights_root, Candidate(replica.weights_root, aggregates))
            candidate.holder_ids.add(replica.node_id)
        self._stored_round_id = result.round_id
        replica.session.send(messages.StepStored(result.round_id, weights_root))

    def _aggregate_tiles(self, plan: messages.RoundPlan, duty: messages.AggregatorDuty) -> None:
        replica, world = self._replica, self._world
        if plan is not self.plan:
            return
        contributions = []
        for node_id in duty.contributors:
            peer = world.replicas[node_id]
            is_planned = peer.averager.plan is not None and peer.averager.plan.round_id == plan.round_id
            is_late = world.random.random() < world.network.reorder_rate
            if is_planned and not is_late and peer.averager.contribution and peer.is_reachable_from(replica):
                contributions.append(peer.averager.contribution)
        contributor_ids = pack_ids([updates[0].node_id for updates in contributions])
        digest = world.random.randbytes(DIGEST_SIZE)
        aggregate = Aggregate(replica.node_id, [tile.tile_index for tile in duty.tiles], digest, contributions)
        world.aggregates.setdefault(plan.step, {}).setdefault(plan.round_id, []).append(aggregate)
        statements = [
            AggregateStatement(
                plan.round_id,
                replica.stage_index,
                tile.tile_index,
                contributor_ids,
                b"inputs",
                tile.copies[0][0] if tile.copies else b"",
                digest,
                digest,
            )
            for tile in duty.tiles
        ]
        replica.session.send(
            messages.TilesAggregated(plan.round_id, list(map(replica.machine.signer.sign, statements)))
        )
        # Each replica gets the tiles in another order, so the first copies of all of them leave early.
        spread_s = replica.machine.round_trip_s + self._transfer_s * world.config.published_bits / len(duty.replicas)
        replica.process.call_later(spread_s, setattr, aggregate, "is_spread", True)

    def _collect_tiles(self, result: messages.RoundResult) -> None:
        replica, world = self._replica, self._world
        if result is not self._result or (result.step and not (self.plan and self.plan.round_id == result.round_id)):
            return
        aggregates = [
            aggregate
            for aggregate in world.aggregates.get(result.step, {}).get(result.round_id, ())
            if get_digest(result.digests, aggregate.tile_indices[0]) == aggregate.digest
        ]
        has_source = any(
            world.replicas[contact.node_id].is_reachable_from(replica)
            for contact in result.sources
            if contact.node_id != replica.node_id and contact.node_id in world.replicas
        )
        missing_indices = [
            index
            for aggregate in aggregates
            if not (
                (has_source and aggregate.is_spread)
                or world.replicas[aggregate.aggregator_id].is_reachable_from(replica)
            )
            for index in aggregate.tile_indices
        ]
        if missing_indices:
            replica.session.send(messages.TilesMissing(result.round_id, missing_indices))
        else:
            self._received = result, aggregates
            self.store_step()
