"""The neighbours, fellow replicas and supervisor of one replica, as direct calls with synthetic tensors."""

import asyncio
import itertools
from types import SimpleNamespace

import msgspec
import numpy as np

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.compression.factors import encode_factor
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.optimization.contribution_format import get_contribution_bits, is_whitened
from swarmpipe.optimization.state import decode_state, encode_state
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.audit_messages import AuditAssignment
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import FIRST_WORKER_ID, Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.peer_messages import BackUpState, Contribute, FetchChunks, Publish
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement, Grant, Receipt, encode_tokens
from swarmpipe.runtime.averages import MovingAverage
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.transport.certificates import Peer
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.compute import ComputeThread
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.pipeline.hop_inputs import attach_gradient
from swarmpipe.worker.work_items import Hop

NODE_ID = FIRST_WORKER_ID
FIRST_PATH_ID = 10_000
TIMEOUT_S = 3600.0
SEED = b"seed"


class Peers:
    """Also serves as the replica's endpoint and session. Set `replica` before use."""

    needs_welcome = False

    def __init__(self, layout, replica_count, precision, directory):
        self.layout, self.config = layout, layout.config
        self.replica = None
        self.round_trip = MovingAverage(0.15)
        config = self.config
        self.contacts = [Contact(NODE_ID + index, "", 0) for index in range(replica_count)]
        self.path_ids = [FIRST_PATH_ID + index for index in range(config.model.stage_count)]
        self.path_ids[layout.stage_index] = NODE_ID
        node_ids = [0, *self.path_ids, *(contact.node_id for contact in self.contacts)]
        self.signers = {node_id: Signer(node_id, hash_bytes(encode(node_id))) for node_id in node_ids}
        self.context = ReplicaContext(
            config=config,
            layout=layout,
            directory=directory,
            endpoint=self,
            contact=self.contacts[0],
            signer=self.signers[NODE_ID],
            grant_public_key=self.signers[0].public_key,
            events=EventLog(directory),
            session=self,
            compute=ComputeThread(),
            evidence=EvidenceStore(directory / "evidence"),
            precision=precision,
            device="cpu",
            view=messages.StageView([], -1, b"", False, config.optimizer.step_interval_s, TIMEOUT_S, 1.0),
        )
        self._generator = np.random.default_rng(0)
        self.noise = self._generator.standard_normal(
            (config.pipeline.microbatch_size, config.model.sequence_length, config.model.width), np.float32
        )
        self._inbox = asyncio.Queue()
        self._batch_ids = itertools.count()
        self._state_roots = {}
        self._aggregators = self.contacts[: len(layout.tiles)]
        self._tile_owners = [tile.index % len(self._aggregators) for tile in layout.tiles]
        self._resolved_sequence = -1  # once the latest round is committed

    # The replica's endpoint and session

    def send(self, message):
        if not isinstance(message, messages.StatesHeld):
            self._inbox.put_nowait(message)

    async def call(self, contact, message, reply_type, timeout_s, priority=None):
        await asyncio.sleep(0)
        if isinstance(message, FetchChunks):
            return await self.replica.handle_fetch(None, message)
        if not isinstance(message, Contribute | Publish | BackUpState):
            raise UnavailableError(f"the benchmark does not answer {type(message).__name__}")
        return None

    def retire_keys(self, key_generations):
        pass

    def get_upload_busy_s(self) -> float:
        return 0.0

    def get_upload_rate(self):
        return 5e6

    # Neighbours

    def create_hop(self):
        """Return a hop as it is after its activation has arrived."""
        config, stage_index, step = self.config, self.layout.stage_index, self.context.saved_step
        shape = config.pipeline.microbatch_size, config.model.sequence_length + 1
        tokens = encode_tokens(config, self._generator.integers(config.model.vocabulary_size, size=shape))
        hop = Hop(next(self._batch_ids), tokens, hash_bytes(tokens), step, pack_ids([NODE_ID]))
        if self.layout.is_first:
            return hop
        receipt, chunks = self._sign_tensor(hop, stage_index - 1, self.path_ids[:stage_index], b"")
        hop.upstream, hop.input, hop.path = receipt, Blob(chunks), pack_ids(self.path_ids[: stage_index + 1])
        return hop

    def return_gradient(self, hop):
        hop.grant = self.signers[0].sign(
            Grant(hop.batch_id, hop.version, pack_ids(self.path_ids), hop.token_digest, [])
        )
        if not self.layout.is_last:
            receipt, chunks = self._sign_tensor(
                hop, self.layout.stage_index + 1, self.path_ids, hop.forward.output.root
            )
            attach_gradient(hop, hop.grant, receipt, Blob(chunks))

    def sample_noise(self):
        """Return an activation that differs from the previous one, since equal blobs would share memory."""
        self.noise[..., 0] = self._generator.standard_normal(self.noise.shape[:2])
        return self.noise

    def _sign_tensor(self, hop, stage_index, path_ids, input_root):
        is_backward = stage_index > self.layout.stage_index
        chunks = encode_tensor(self.config, self.sample_noise(), is_gradient=is_backward)
        identity = hop.batch_id, stage_index, is_backward, hop.version, pack_ids(path_ids), hop.token_digest
        receipt = Receipt(*identity, hop.version, b"", input_root, b"", Blob(chunks).root)
        return self.signers[self.path_ids[stage_index]].sign(receipt), chunks

    # Fellow replicas and the supervisor

    def create_task(self, task):
        public_keys = {node_id: signer.public_key for node_id, signer in self.signers.items()}
        return AuditAssignment(
            b"", self.layout.stage_index, task, SEED, self.contacts[0], public_keys, TIMEOUT_S, False, 0
        )

    async def create_initial_step(self):
        result = messages.RoundResult(b"initial", 0, 0.0, b"")
        await self.commit_step(result, await self.store_step(result))

    async def run_round(self):
        """Return the result of a round in which the replica contributes, aggregates its share and gets all tiles."""
        config, tiles, averager = self.config, self.layout.tiles, self.replica.averager
        step, updates = self.context.saved_step + 1, self.replica.trainer.updates
        round_id, own_tiles = hash_bytes(encode(step)), [t for t in tiles if self._tile_owners[t.index] == 0]
        self._resolved_sequence = updates[-1].header.sequence
        admitted = [(update.update_id, len(update.header.batch_ids)) for update in updates]
        update_ids = [update_id for update_id, _ in admitted]
        backup_ids = {0: NODE_ID + 1, 1: NODE_ID}  # by owner, so the replica holds as many backups as it sends
        duties = [
            messages.TileDuty(NODE_ID + owner, self._state_roots.get(index, b""), backup_ids.get(owner, 0))
            for index, owner in enumerate(self._tile_owners)
        ]
        contributors = {contact.node_id: admitted for contact in self.contacts}
        schedule = messages.RoundSchedule(TIMEOUT_S, TIMEOUT_S, TIMEOUT_S)
        averager.start_round(messages.RoundPlan(round_id, step, self.contacts, contributors, duties, schedule))
        for tile in own_tiles:
            payload = self._encode_noise(tile, get_contribution_bits(config, tile))
            if is_whitened(config, tile):
                payload += encode_factor(np.eye(min(tile.row_count, tile.column_count), dtype=np.float32))
            for contact in self.contacts[1:]:
                statement = ContributionStatement(round_id, tile.index, update_ids, hash_bytes(payload))
                message = Contribute(self.signers[contact.node_id].sign(statement), bytes(bytearray(payload)))
                await averager.handle_contribution(self._get_connection(contact.node_id), message)
                await asyncio.sleep(0)
        digests = {}
        for signed in (await self._receive(messages.TilesAggregated)).statements:
            statement = signed.read(AggregateStatement)
            digests[statement.tile_index] = statement.payload_digest
            self._state_roots[statement.tile_index] = statement.state_root
        for tile in tiles:
            connection = self._get_connection(self._aggregators[self._tile_owners[tile.index]].node_id)
            if tile.index not in digests:
                payload = self._encode_noise(tile, config.optimizer.published_bits)
                digests[tile.index] = hash_bytes(payload)
                await averager.handle_publication(connection, Publish(round_id, tile.index, payload))
                await asyncio.sleep(0)
            if duties[tile.index].backup_id == NODE_ID:
                state = decode_state(tile, None)
                state.step_count = step * len(tiles) + tile.index  # makes its root unique
                await averager.handle_backup(connection, BackUpState(round_id, tile.index, encode_state(state)))
        packed_digests = b"".join(digests[tile.index] for tile in tiles)
        return messages.RoundResult(round_id, step, config.optimizer.learning_rate, packed_digests)

    async def store_step(self, result):
        self.replica.averager.collect_result(result)
        return (await self._receive(messages.StepStored)).weights_root

    async def commit_step(self, result, weights_root):
        view = self.context.view
        update_root = hash_bytes(result.digests) if result.step else b""
        summary = messages.StepSummary(result.step, result.learning_rate, update_root, weights_root)
        self.replica.set_view(
            msgspec.structs.replace(
                view, recent_steps=[*view.recent_steps, summary], resolved_sequence=self._resolved_sequence
            )
        )
        await self.context.changes.wait_until(lambda: self.replica.saver.follower.durable_step >= result.step)

    async def _receive(self, message_type):
        message = await self._inbox.get()
        assert isinstance(message, message_type), f"the replica sent {message}; expected {message_type.__name__}"
        return message

    def _encode_noise(self, tile, bits):
        values = np.resize(self.noise.ravel()[self._generator.integers(self.noise.size // 2) :][: tile.size], tile.size)
        return encode_tile(values.reshape(tile.row_count, tile.column_count), bits)

    def _get_connection(self, node_id):
        return SimpleNamespace(peer=Peer(node_id, "worker", self.signers[node_id].public_key))
