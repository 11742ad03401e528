"""One stage's AuditScheduler with a real log state and scripted verifiers."""

import itertools
import random

from msgspec.structs import replace

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditAssignment,
    AuditReport,
    RetainEvidence,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.runlog.entries import (
    LOG_FORMAT_VERSION,
    AuditOutcomes,
    NodeRecord,
    NodeWork,
    RunCreated,
    SavedUpdate,
    StageRecord,
    StepSaved,
)
from swarmpipe.runlog.state import RunState

SUBJECT_ID = 100


class Harness:
    """Node 101 shares the subject's host and node 102 its account."""

    def __init__(self, node_count=6, **settings):
        config = create_config({"model": "tiny", "stage_count": 3, "screening": False, **settings})
        state = RunState.create(RunCreated(LOG_FORMAT_VERSION, config, 10**6, b""))
        self.sent = []
        self.stage = StageContext(
            state=state,
            layout=create_layout(config, 1),
            secret=RunSecret(bytes(32)),
            random=random.Random(0),
            send=lambda node_id, message: self.sent.append((node_id, message)),
            emit=lambda event, **fields: None,
            now=100.0,
        )
        self.signers = {node_id: Signer(node_id, bytes([node_id]) * 32) for node_id in range(100, 100 + node_count)}
        for node_id, signer in self.signers.items():
            host_id, account = str(100 if node_id == 101 else node_id), str(100 if node_id == 102 else node_id)
            state.nodes[node_id] = NodeRecord(node_id, signer.public_key, account, b"", host_id, 1)
            self.stage.members[node_id] = Member(Contact(node_id, "", 0), host_id, account, 0, 0.0, 0, True)
        self._sequences = itertools.count()
        self.set_step(0)
        self.start_scheduler()

    def start_scheduler(self):
        """Start, or fail over to, a supervisor that knows only the log."""
        self.sent.clear()
        self.stage.offenses = OffenseTracker(self.stage.state, self.stage.emit)
        self.audits = AuditScheduler(self.stage)
        for node_id in self.stage.members:
            self.audits.on_member_joined(node_id)

    def submit(self, node_id=SUBJECT_ID, hop_count=1):
        sequence, state = next(self._sequences), self.stage.state
        batch_ids = state.batches.select_batches(hop_count)
        state.batches.open_lease(state.step, batch_ids)
        header = UpdateHeader(1, sequence, state.step, batch_ids, pack_ids([node_id]), b"tiles", b"hops")
        update = SubmittedUpdate(node_id, hash_bytes(b"%d" % sequence), header)
        update.is_sampled = self.audits.on_submitted(update)
        self.stage.members[node_id].submitted[sequence] = update
        return update

    def sample_updates(self, count, hop_count=1):
        samples = []
        for _ in range(count):
            samples.append(self.submit(hop_count=hop_count).is_sampled)
            while self.count_tasks():
                self.report("passed")
            self.save_step()
            self.sent.clear()
        return samples

    def pop_task(self):
        index = next(index for index, (_, message) in enumerate(self.sent) if isinstance(message, AuditAssignment))
        return self.sent.pop(index)

    def count_tasks(self):
        return sum(isinstance(message, AuditAssignment) for _, message in self.sent)

    def report(self, outcome, assignment=None, reason="", is_small_mismatch=False, delay_s=0.0, **errors):
        """Answer the oldest assignment, and return its verifier and task."""
        verifier_id, assignment = assignment or self.pop_task()
        attestation = None
        if verifier_id != REFEREE_ID and isinstance(assignment.task, UpdateTask):
            attestation = self.signers[verifier_id].sign(
                Attestation(assignment.task.node_id, assignment.task.update_id, assignment.seed, b"")
            )
        verdict = Verdict(
            outcome,
            0 if outcome == "passed" else assignment.task.node_id,
            reason,
            errors,
            is_small_mismatch=is_small_mismatch,
            delay_s=delay_s,
        )
        self.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, verdict, attestation))
        return verifier_id, assignment.task

    def get_pins(self, holder_id=SUBJECT_ID):
        pins = [message for node_id, message in self.sent if node_id == holder_id and type(message) is RetainEvidence]
        return set(pins[-1].update_ids)

    def save_step(self, has_work=True):
        """Save the outcomes and the submitted updates of the members, as a supervisor would."""
        state, work = self.stage.state, []
        for node_id, member in self.stage.members.items():
            if member.submitted and has_work:
                updates = [
                    SavedUpdate(sequence, update.update_id, 0, update.header.batch_ids, update.is_sampled)
                    for sequence, update in member.submitted.items()
                ]
                work.append(NodeWork(node_id, max(member.submitted), updates, 1.0, {}))
                member.submitted = {}
            member.step = state.step + 1
        record = StageRecord(1, state.step + 1, b"", b"", b"", [], work, b"", [], self.audits.get_outcomes())
        records = [
            record if i == 1 else replace(record, stage_index=i, work=[], audits=AuditOutcomes()) for i in range(3)
        ]
        state.apply_entry(StepSaved(record.step, [], 0.0, 1.0, 1.0, 0.0), records)
        self.audits.on_step_saved(record)

    def get_credit(self, node_id=SUBJECT_ID):
        return self.stage.state.ledger.get_credit(node_id)

    def is_allowed(self, duty, node_id=SUBJECT_ID):
        return self.stage.offenses.is_allowed(node_id, duty)

    def set_step(self, step):
        self.stage.state.last_saved = StepSaved(step, [], 0.0, 1.0, 1.0, 0.0)

    def advance(self, seconds):
        self.stage.now += seconds
        self.audits.tick()
