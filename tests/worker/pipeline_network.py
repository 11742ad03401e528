"""Production pipeline machines, trainers and grant tables, joined by an event queue in virtual time."""

import asyncio
import heapq
import itertools
import math
import random
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.audit_messages import RetainEvidence, UpdateTask
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode, encode, pack_ids
from swarmpipe.protocol.peer_messages import CheckHop, Chunks, Forward, GetLoad, Repair
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import Admission, HopRecord, Lease, WiringPermit, encode_tokens
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL
from swarmpipe.verification.evidence import LocalReplayer
from swarmpipe.verification.materials import ChunkFetcher, Materials
from swarmpipe.verification.verifier import verify_task
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.pipeline.effects import Call, Emit, JobResult, ReleasePass, Reply, RunJob, Send
from swarmpipe.worker.pipeline.machine import PipelineMachine
from swarmpipe.worker.pipeline.trainer import Trainer

LINK_DELAY_S = 0.05
JOB_S = 0.01
SECRET = RunSecret(bytes(32))


class Node:
    """A replica's context, driver and compute thread. intercept may replace or drop what it sends."""

    def __init__(self, network, node_id, stage_index):
        self.network, self.node_id, self.config = network, node_id, network.config
        self.layout = create_layout(self.config, stage_index)
        self.contact, self.signer = Contact(node_id, "", 1), Signer(node_id, node_id.to_bytes(32))
        self.grant_public_key = SECRET.grant_signer.public_key
        self.view = messages.StageView([], -1, b"", False, 1.0, 1.0, 1.0)
        self.flagged_ids, self.commit_times, self.saved_step = frozenset(), {}, 0
        self.has_session_expired, self.supervisor_round_trip_s = False, 2 * LINK_DELAY_S
        self.spill_directory = network.directory
        self.evidence = EvidenceStore(network.directory / str(node_id))
        self.evidence.heap_budget.max_bytes = 1 << 30
        self.events = SimpleNamespace(emit=lambda event, **fields: network.events[event].append((node_id, fields)))
        saved = SavedWeights(self.layout)
        saved.reset(0, create_initial_weights(self.layout))
        self.trainer = Trainer(self, saved, itertools.count())
        self.trainer.load_local_weights(0)
        self.machine = PipelineMachine(self, random.Random(node_id), 0.0)
        self.machine.state.is_accepting = self.is_alive = True
        self.intercept = lambda contact, message: message
        self._free_time, self._timer_time = 0.0, math.inf

    def get_upload_rate(self):
        return 1e9

    def get_upload_backlog_s(self):
        return 0.0

    def will_be_fresh(self, version):
        return version >= self.saved_step - self.config.pipeline.max_staleness

    def depends_on_flagged(self, path):
        return False

    def receive(self, sender, message, answer=lambda result: None):
        if not self.is_alive:
            return
        now = self.network.now
        try:
            message = decode(encode(message), type(message))
            effects = self.machine.handle_message(sender.node_id, sender.signer.public_key, message, now, answer)
        except (ProtocolError, UnavailableError) as error:
            if isinstance(error, ProtocolError):
                self.apply_effects(self.machine.handle_rejection(sender.node_id, str(error), now))
            return answer(UnavailableError(str(error)))
        if not isinstance(message, Forward | Repair | GetLoad | CheckHop):
            answer(None)
        self.apply_effects(effects)

    def apply_effects(self, effects):
        network = self.network
        for effect in effects:
            match effect:
                case Emit():
                    self.events.emit(effect.event, **effect.fields)
                case Reply():
                    effect.request(effect.result)
                case ReleasePass():
                    self.trainer.release_pass(effect.hop)
                case Send():
                    self._transmit(effect.contact, effect.message, lambda result: None)
                case Call():
                    self._send_call(effect)
                case RunJob():
                    self._free_time = max(self._free_time, network.now) + JOB_S
                    network.schedule(self._free_time - network.now, self._finish_job, effect)
        if self.machine.state.wake_time < self._timer_time:
            self._timer_time = self.machine.state.wake_time
            network.schedule(self._timer_time - network.now + 1e-9, self._tick)

    def close_update(self):
        """Submit the accumulated hops, and return their batch ids once the update has passed admission and an audit."""
        if (closed := self.trainer.close_update()) is None:
            return []
        update, network = closed[0], self.network
        network.grant_tables[self.layout.stage_index].read_submission(self.node_id, update.header, list_grants(update))

        async def request_chunks(request):
            blob = self.evidence.get(request.root)
            return select_chunks(blob, request) if blob else Chunks([])

        materials = Materials(
            self.layout,
            ChunkFetcher(request_chunks, self.config, network.directory),
            LocalReplayer(self.layout, {0: self.trainer.saved.read_weights(0)}),
            {node_id: node.signer.public_key for node_id, node in network.nodes.items()},
            self.grant_public_key,
            "fp32",
            True,
        )
        verdict = asyncio.run(
            verify_task(UpdateTask(self.layout.stage_index, update.signed_header), b"seed", materials)
        )
        assert verdict.outcome == "passed", f"node {self.node_id}: {verdict.reason}"
        admission = SECRET.grant_signer.sign(Admission(update.update_id, is_sampled=True))
        self.evidence.apply_retention(RetainEvidence(0, -1, admissions=[admission]))
        return update.header.batch_ids

    def _tick(self):
        self._timer_time = math.inf
        if self.is_alive:
            self.apply_effects(self.machine.tick(self.network.now))

    def _complete(self, effect, result):
        if self.is_alive:
            self.apply_effects(self.machine.complete(effect, result, self.network.now))

    def _finish_job(self, job):
        self.network.jobs.append((self.node_id, job.kind, job.open_hop and job.open_hop.batch_id, self.network.now))
        try:
            output = self.trainer.run_job(job.kind, job.open_hop and job.open_hop.hop, job.segment_index, job.chunks)
            result = JobResult(0.0, JOB_S, JOB_S, self.trainer.deferred_job_count, output)
        except (UnavailableError, ProtocolError, FloatingPointError) as error:
            result = error
        self._complete(job, result)

    def _send_call(self, call):
        pending = [call]

        def finish(result):
            if pending:
                self._complete(pending.pop(), result)

        self.network.schedule(call.timeout_s, finish, UnavailableError("timeout"))
        self._transmit(call.contact, call.message, partial(self.network.schedule, LINK_DELAY_S, finish))

    def _transmit(self, contact, message, answer):
        network = self.network
        if (message := self.intercept(contact, message)) is not None:
            network.message_counts[type(message).__name__] += 1
            receive = network.nodes[contact.node_id].receive if contact else network.receive_at_supervisor
            network.schedule(LINK_DELAY_S, receive, self, message, answer)


def list_grants(update):
    return [decode(chunk, HopRecord).grant.body for chunk in update.hop_records.chunks]


class Network:
    """Node 100 * (stage_index + 1) + i is replica i of its stage, and is wired to all replicas of the next."""

    def __init__(self, directory, replica_counts, batch_count, **settings):
        self.directory, self.now = directory, 0.0
        values = {**MINIMAL_MODEL, "stage_count": len(replica_counts), "probe_rate": 0.0, "kept_activation_mib": 0}
        self.config = create_config(values | settings)
        self.events, self.message_counts, self.jobs = defaultdict(list), Counter(), []
        self._queue, self._numbers, self._batch_ids = [], itertools.count(), list(range(batch_count))
        self.stages = [
            [Node(self, 100 * (stage_index + 1) + index, stage_index) for index in range(count)]
            for stage_index, count in enumerate(replica_counts)
        ]
        self.nodes = {node.node_id: node for stage in self.stages for node in stage}
        state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, self.config, 1000, b""))
        records = [
            entries.NodeRecord(node_id, node.signer.public_key, str(node_id), b"", "", node.layout.stage_index)
            for node_id, node in self.nodes.items()
        ]
        apply_entry(state, entries.NodesAdmitted(records))
        state.last_saved = entries.StepSaved(0, [], 0.0, 1.0, 1.0, 0.01)
        state.batches.open_lease(0, self._batch_ids.copy())
        self.contexts = [self._create_context(state, stage) for stage in self.stages]
        self.members = [{node.node_id: Member(node.contact, "", "", 0, 0.0) for node in nodes} for nodes in self.stages]
        self.offenses = [OffenseTracker(state, context.emit, context.stage_index) for context in self.contexts]
        self.statuses = {}
        self.grant_tables = [
            GrantTable(*parts, self.statuses) for parts in zip(self.contexts, self.members, self.offenses, strict=True)
        ]
        for stage, successors in itertools.pairwise(self.stages):
            for node in stage:
                self.wire_node(node, successors)

    def wire_node(self, node, successors):
        successor_ids = pack_ids([successor.node_id for successor in successors])
        permit = SECRET.grant_signer.sign(WiringPermit(node.contact, node.layout.stage_index, successor_ids, 0))
        tag_key = SECRET.derive_tag_key(node.contact.node_id)
        node.receive(node, messages.Wiring([successor.contact for successor in successors], permit, tag_key))

    def kill_node(self, node):
        node.is_alive = False
        del self.members[node.layout.stage_index][node.node_id]

    def schedule(self, delay_s, function, *arguments):
        heapq.heappush(self._queue, (self.now + delay_s, next(self._numbers), function, arguments))

    def suspend(self, duration_s):
        self.now += duration_s
        self._queue = [(time + duration_s, *rest) for time, *rest in self._queue]

    def run_until(self, predicate=lambda: False, timeout_s=30.0):
        deadline = self.now + timeout_s
        while self._queue and self._queue[0][0] < deadline and not predicate():
            self.now, _, function, arguments = heapq.heappop(self._queue)
            function(*arguments)

    def list_saved_batches(self, excluded=()):
        """Return by stage the sorted batch ids of the live nodes' updates, each of which passes its audit."""
        stages = ([node for node in stage if node.is_alive and node not in excluded] for stage in self.stages)
        return [sorted(batch_id for node in stage for batch_id in node.close_update()) for stage in stages]

    def list_rejected_ids(self):
        return sorted({fields["sender_id"] for _, fields in self.events["message_rejected"]})

    def receive_at_supervisor(self, sender, message, answer):
        table = self.grant_tables[sender.layout.stage_index]
        try:
            if isinstance(message, messages.RequestLeases):
                reply = self._lease_batches(sender.node_id, message.count)
            elif isinstance(message, messages.ReleaseHop):
                reply = table.handle_release(sender.node_id, message.batch_id)
            else:
                handle = table.handle_claim if isinstance(message, messages.Claim) else table.handle_repair
                reply = handle(sender.node_id, message)
        except ProtocolError as error:
            self.events["message_rejected"].append((0, {"sender_id": sender.node_id}))
            reply = UnavailableError(str(error))
        except UnavailableError as error:
            reply = error
        answer(reply)

    def _lease_batches(self, node_id, count):
        batch_ids, self._batch_ids, batches = self._batch_ids[:count], self._batch_ids[count:], []
        if not batch_ids:
            raise UnavailableError("no batch is leased")
        for batch_id in batch_ids:
            shape = self.config.pipeline.microbatch_size, self.config.model.sequence_length + 1
            tokens = encode_tokens(self.config, np.random.default_rng(batch_id).integers(256, size=shape))
            batches.append((SECRET.sign_ticket(Lease(batch_id, 0, node_id, hash_bytes(tokens))), tokens))
        return messages.Leases(batches)

    def _send_from_supervisor(self, node_id, message):
        self.schedule(LINK_DELAY_S, self.nodes[node_id].receive, self.nodes[node_id], message)

    def _create_context(self, state, nodes):
        return StageEnvironment(
            state=state,
            stage_index=nodes[0].layout.stage_index,
            secret=SECRET,
            random=random.Random(0),
            send=self._send_from_supervisor,
            emit=lambda event, **fields: self.events[event].append((0, fields)),
            clock=Clock(0.0),
        )
