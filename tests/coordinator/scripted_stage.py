"""A production supervisor whose members are scripts: they sign statements, but compute and transfer nothing."""

import random
from collections import deque

import msgspec

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.commit_rule import find_blocker
from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.sessions import SubmittedUpdate
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.stage import Supervisor
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.audit_messages import Attestation, AuditAssignment, AuditReport, Verdict, get_replay_id
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.referee_messages import CandidateStatus, StoreCandidate
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.weights_tree import create_proof
from swarmpipe.protocol.work import AggregateStatement, Grant, ProofStatement, UpdateHeader
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import StagePrepared
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import EMPTY_DIGEST

CONFIG = create_config({"model": "tiny", "stage_count": 2, "screening": False, "audit_rate": 0, "tile_rows": 32})
LAYOUT = create_layout(CONFIG, 1)
UPSTREAM_ID = 99  # of the other stage; every update depends on it
TICK_S = 0.05
WEIGHTS = SavedWeights(LAYOUT)
WEIGHTS.reset(0, create_initial_weights(LAYOUT))


class ScriptedMember:
    """A correct member. Tests replace its methods."""

    def __init__(self, stage, node_id):
        self.stage, self.node_id = stage, node_id
        self.signer = Signer(node_id, hash_bytes(encode(node_id)))
        self.roots = set()
        self.incarnation = 0
        self.is_accepting = True

    def send(self, message):
        if self.node_id in self.stage.supervisor.members:
            try:
                self.stage.supervisor.handle(self.node_id, message)
            except ProtocolError as error:
                self.stage.refusals.append((self.node_id, str(error)))

    def register(self):
        self.incarnation += 1
        self.stage.supervisor.roster.register(Contact(self.node_id, "", 1), self.get_host_id(), self.incarnation)
        self.send(messages.StatesHeld(list(self.roots)))

    def get_host_id(self):
        return f"host-{self.node_id}"

    def create_heartbeat(self):
        return messages.Heartbeat(self.stage.state.step, 0.1, 0.0, self.is_accepting)

    def select_contributors(self, plan):
        return [node_id for node_id in plan.contributors if self.stage.members[node_id].contributes_to(self.node_id)]

    def contributes_to(self, aggregator_id):
        return True

    def list_own_indices(self, plan):
        return [index for index, duty in enumerate(plan.tiles) if duty.aggregator_id == self.node_id]

    def create_statement(self, plan, index):
        parent_root, root = plan.tiles[index].parent_root, hash_bytes(encode((plan.round_id, index)))
        assert not parent_root or parent_root in self.roots
        contributor_ids = pack_ids(self.select_contributors(plan))
        digest = root if contributor_ids else EMPTY_DIGEST
        sum_root = root if plan.is_sketched and contributor_ids else b""
        return AggregateStatement(plan.round_id, 1, index, contributor_ids, root, parent_root, root, digest, sum_root)

    def fetch_parent(self, duty):
        """Return whether this member has the parent state afterwards."""
        if any(self.stage.members[node_id].serves_state(duty.parent_root) for node_id in duty.source_ids):
            self.roots.add(duty.parent_root)
        return duty.parent_root in self.roots or not duty.source_ids

    def serves_state(self, root):
        return root in self.roots

    def handle_plan(self, plan):
        if own_indices := self.list_own_indices(plan):
            statements = [self.create_statement(plan, i) for i in own_indices if self.fetch_parent(plan.tiles[i])]
            self.statements = list(map(self.signer.sign, statements))
            self.send(messages.TilesAggregated(plan.round_id, self.statements))
            self.roots.update(statement.state_root for statement in statements)

    def handle_seed(self, message):
        proofs = [
            self.signer.sign(ProofStatement(signed.compute_id(), message.seed, b"")) for signed in self.statements
        ]
        self.send(messages.TilesProven(message.round_id, proofs))

    def handle_assignment(self, assignment):
        """Answer the replays of a round, and ignore the sampled checks."""
        if assignment.task_id == get_replay_id(assignment.task.statement):
            for signed in (assignment.task.statement, *dict(assignment.other_tiles)):
                if outcome := self.stage.members[signed.signer_id].get_replay_outcome(self.node_id):
                    self.report_replay(signed, outcome)

    def get_replay_outcome(self, verifier_id):
        """Return what verifier_id finds for this member's tiles, or None if it gets no reply."""
        return "passed" if self.node_id in self.stage.supervisor.members else None

    def report_replay(self, signed, outcome):
        statement, witness = signed.read(AggregateStatement), b"witness" * (outcome == "passed")
        if witness:
            self.roots.add(statement.state_root)
        attestation = self.signer.sign(Attestation(signed.compute_id(), witness))
        report = AuditReport(get_replay_id(signed), 1, Verdict(outcome, witness=witness), attestation)
        self.stage.supervisor.audits.handle(self.node_id, report)

    def handle_tiles_due(self):
        pass

    def handle_result(self, result):
        self.send(messages.StepStored(result.round_id, WEIGHTS.root, result.revision))

    def handle_challenge(self, challenge):
        snapshot = WEIGHTS.get_snapshot()
        self.send(create_proof(challenge, snapshot.digests, snapshot.chunks[challenge.tile_index]))


class ScriptedStage:
    def __init__(self, member_count=8, get_account=str):
        self.state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 10**6, b""))
        self.members = {node_id: ScriptedMember(self, node_id) for node_id in range(100, 100 + member_count)}
        nodes = [
            entries.NodeRecord(n, m.signer.public_key, get_account(n), b"", "", 1) for n, m in self.members.items()
        ]
        nodes.append(entries.NodeRecord(UPSTREAM_ID, bytes(32), "upstream", b"", "", 0))
        for entry in (entries.NodesAdmitted(nodes), entries.RolesAssigned(0, [0, 0]), entries.RunStarted()):
            apply_entry(self.state, entry)
        self.events, self.refusals, self.statuses = [], [], {}
        self.record, self.logs_repetitions = None, True
        self._outbox, self._documents = deque(), {}
        self.context = StageEnvironment(
            state=self.state,
            stage_index=1,
            secret=RunSecret(bytes(32)),
            random=random.Random(0),
            send=lambda node_id, message: self._outbox.append((node_id, message)),
            emit=lambda event, **fields: self.events.append({"event": event, **fields}),
            clock=Clock(100.0),
        )
        self.supervisor = Supervisor(self.context, self.statuses, lambda status: self.statuses.update({1: status}))
        for member in self.members.values():
            member.register()

    def list_events(self, name):
        return [event for event in self.events if event["event"] == name]

    def list_offenses(self):
        return {(event["offender_id"], event["kind"]) for event in self.list_events("offense_recorded")}

    def apply_entry(self, entry, records=()):
        apply_entry(self.state, entry, records)
        self.supervisor.handle_entry(entry, records)

    def prepare_record(self, timeout_s=60.0):
        """Return the next prepared record, or None after timeout_s."""
        self.record, deadline = None, self.context.now + timeout_s
        while self.record is None and self.context.now < deadline:
            self.context.clock.now += TICK_S
            for node_id, member in self.members.items():
                member.send(member.create_heartbeat())
                self._submit_update(node_id)
            self.supervisor.tick()
            if self.logs_repetitions and (entry := Leader(self.state, self.statuses, 0.0)._propose_repetition()):
                self.apply_entry(entry)
            while self._outbox:
                self._deliver_message(*self._outbox.popleft())
        return self.record

    def save_steps(self, step_count=1):
        """Return the saved records. The other stage saves an empty one."""
        records = []
        for _ in range(step_count):
            assert self.prepare_record()
            records.append(self.commit_record())
        return records

    def commit_record(self):
        record = self.record
        assert find_blocker(self.state, self.prepared) == ""
        other = entries.StageRecord(0, record.step, b"", b"", b"", [], [], b"", [], entries.AuditOutcomes())
        entry = entries.StepSaved(
            record.step, [], 0.0, 1.0, TICK_S, 0.01, late_flags=list(self.state.convictions.values())
        )
        self.apply_entry(entry, [other, record])
        return record

    def submit_update(self, node_id, sequence, version, valid_count=0):
        """valid_count of its hops did not cross UPSTREAM_ID."""
        self.state.batches.open_lease(self.state.step, batch_ids := self.state.batches.select_batches(1))
        dependencies = pack_ids([UPSTREAM_ID, node_id])
        header = UpdateHeader(1, sequence, version, batch_ids, dependencies, b"", b"", CONFIG.model.arithmetic)
        update = SubmittedUpdate(node_id, hash_bytes(encode(header)), header, arrival_time=self.context.now)
        update.grants = [Grant(0, version, pack_ids([node_id]), b"")] * valid_count
        self.supervisor.members[node_id].submitted[sequence] = update
        return update

    def handle_candidate(self, request):
        """Answer as a referee that stores every step at once."""
        root = request.candidate.weights_root or WEIGHTS.root
        self.supervisor.saver.handle_candidate_status(CandidateStatus(request.candidate, root, "", False))

    def _submit_update(self, node_id):
        member, step = self.supervisor.members.get(node_id), self.state.step
        if member and not member.submitted and step >= 0:
            self.submit_update(node_id, step, step)

    def _deliver_message(self, node_id, message: msgspec.Struct):
        if isinstance(message, messages.RoundPlan | messages.RoundResult):
            self._documents[hash_bytes(encode(message))] = message
        elif isinstance(message, messages.RoundNotice):
            message = self._documents[message.digest]
        if isinstance(message, StagePrepared):
            self.record, self.prepared = message.record, message
        elif isinstance(message, StoreCandidate):
            self.handle_candidate(message)
        elif isinstance(message, messages.RoundPlan):
            self.members[node_id].handle_plan(message)
        elif isinstance(message, AuditAssignment) and node_id in self.members:
            self.members[node_id].handle_assignment(message)
        elif isinstance(message, messages.ProveTiles):
            self.members[node_id].handle_seed(message)
        elif isinstance(message, messages.TilesDue):
            self.members[node_id].handle_tiles_due()
        elif isinstance(message, messages.RoundResult):
            self.members[node_id].handle_result(message)
        elif isinstance(message, messages.StorageChallenge):
            self.members[node_id].handle_challenge(message)
