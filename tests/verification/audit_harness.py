"""One stage's admission and audit decisions, with a real log state and scripted workers and verifiers."""

import itertools
import random

from msgspec.structs import replace

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, Sessions
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.admission import AdmissionControl
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditAssignment,
    AuditReport,
    CheckForfeited,
    Forfeit,
    ReceiptsConsumed,
    RetainEvidence,
    Verdict,
)
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, REFEREE_ID, Contact
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.session_messages import SubmitUpdate
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import Grant, HopRecord, Receipt, UpdateHeader
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState

SUBJECT_ID = 100
WITNESS = b"witness"


def create_submission(signer, header, grants, receipts=None, sent=None):
    """Return the submission of header, with one hop for each grant. receipts are its backward receipts."""
    receipts = receipts or grants
    chunks = [
        encode(HopRecord(grant, None, None, None, item, sent)) for grant, item in zip(grants, receipts, strict=True)
    ]
    return SubmitUpdate(signer.sign(replace(header, hops_root=Blob(chunks).root, offset_root=b"offset")), chunks)


class Harness:
    """The supervisor of stage 1 of 3. Node 101 shares the subject's host, and node 102 its account."""

    def __init__(self, node_count=6, **settings):
        config = create_config({"model": "tiny", "stage_count": 3, "screening": False, **settings})
        state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 10**6, b""))
        self.sent, self.members, self.statuses, self._absent_members = [], {}, {}, {}
        self.stage = StageEnvironment(
            state=state,
            stage_index=1,
            secret=RunSecret(bytes(32)),
            random=random.Random(0),
            send=lambda node_id, message: self.sent.append((node_id, message)),
            emit=lambda event, **fields: None,
            clock=Clock(100.0),
        )
        self.signers = {node_id: Signer(node_id, bytes([node_id]) * 32) for node_id in range(100, 100 + node_count)}
        for node_id, signer in self.signers.items():
            host_id, account = str(100 if node_id == 101 else node_id), str(100 if node_id == 102 else node_id)
            node = entries.NodeRecord(node_id, signer.public_key, account, b"", host_id, 1)
            apply_entry(state, entries.NodesAdmitted([node]))
            self.members[node_id] = Member(Contact(node_id, "", 0), host_id, account, 1, 0.0, 0, True)
        apply_entry(state, entries.RolesAssigned(0, [0, 1, 2]))
        self._sequences = itertools.count()
        self.start_scheduler()
        self.set_step(0)

    def start_scheduler(self):
        """Start, or fail over to, a supervisor that knows only the log."""
        self.sent.clear()
        self.offenses = OffenseTracker(self.stage.state, self.stage.emit, self.stage.stage_index)
        self.audits = AuditScheduler(self.stage, Sessions(self.members, {}), self.offenses, {})
        grants = GrantTable(self.stage, self.members, self.offenses, {})
        self.admission = AdmissionControl(self.stage, self.members, grants, self.audits)
        for node_id, member in self.members.items():
            member.submitted = {}
            self.register_member(node_id)
        self.audits.tick()

    def register_member(self, node_id=SUBJECT_ID, last_update=None):
        self.audits.on_member_registered(node_id, last_update)
        self.audits.on_member_joined(node_id)

    def remove_member(self, node_id=SUBJECT_ID):
        self._absent_members[node_id] = self.members.pop(node_id)

    def return_member(self, node_id=SUBJECT_ID):
        self.members[node_id] = member = self._absent_members.pop(node_id)
        member.step, member.submitted = self.stage.state.step, {}
        self.restart_member(node_id)
        self.advance(0)

    def forfeit_checks(self, node_id=SUBJECT_ID):
        """Sign what a worker with --forfeit-audits signs."""
        for check_id in self.get_retention(node_id).unserved_ids:
            self.audits.handle(node_id, CheckForfeited(self.signers[node_id].sign(Forfeit(check_id))))

    def restart_member(self, node_id=SUBJECT_ID):
        self.members[node_id].incarnation += 1
        self.register_member(node_id)

    def sign_receipt(self, batch_id=None, node_id=SUBJECT_ID, output_root=b"output"):
        """Return a backward receipt at the latest step, by default of a newly leased batch."""
        state = self.stage.state
        if batch_id is None:
            state.batches.open_lease(state.step, batch_ids := state.batches.select_batches(1))
            batch_id = batch_ids[0]
        receipt = Receipt(batch_id, 1, True, state.step, b"", b"", state.step, b"", b"", b"", output_root)
        return self.signers[node_id].sign(receipt)

    def consume_receipt(self, receipt):
        self.audits.handle(FIRST_COORDINATOR_ID, ReceiptsConsumed(1, [receipt]))

    def submit(self, node_id=SUBJECT_ID, hop_count=1, receipts=None, upstream_id=None, sent=None):
        """Submit an update that commits to receipts. self.submission is then its message."""
        stage, path = self.stage, [upstream_id or node_id, node_id]
        receipts = receipts or [self.sign_receipt(node_id=node_id) for _ in range(hop_count)]
        values = [signed.read(Receipt) for signed in receipts]
        grants = [stage.secret.sign_grant(Grant(item.batch_id, item.version, pack_ids(path), b"")) for item in values]
        batch_ids, dependencies = [item.batch_id for item in values], pack_ids(sorted(set(path)))
        sequence, arithmetic = next(self._sequences), stage.config.model.arithmetic
        header = UpdateHeader(1, sequence, values[0].version, batch_ids, dependencies, b"tiles", b"", arithmetic)
        self.submission = create_submission(self.signers[node_id], header, grants, receipts, sent)
        self.admission.handle_submission(self.members[node_id], self.submission)
        return self.members[node_id].submitted[sequence]

    def resubmit(self, admission):
        """Repeat the latest submission, as its worker does in a new session."""
        member = self.members[self.submission.header.signer_id]
        self.admission.handle_submission(member, replace(self.submission, admission=admission))
        return member.submitted[self.submission.header.read(UpdateHeader).sequence]

    def sample_updates(self, count, hop_count=1):
        samples = []
        for _ in range(count):
            samples.append(self.submit(hop_count=hop_count).is_sampled)
            self.report_all("passed")
            self.save_step()
            self.sent.clear()
        return samples

    def log_openings(self):
        """Log the checks that have opened, and nothing else. No check is assigned before that."""
        events = self.audits.get_outcomes().checks
        if openings := [event for event in events if isinstance(event, entries.CheckOpened)]:
            apply_entry(self.stage.state, entries.AuditsRecorded.create(1, entries.AuditOutcomes(openings)))
            self.audits.follow_log()

    def pop_task(self):
        self.log_openings()
        index = next(index for index, (_, message) in enumerate(self.sent) if isinstance(message, AuditAssignment))
        return self.sent.pop(index)

    def count_tasks(self):
        self.log_openings()
        return sum(isinstance(message, AuditAssignment) for _, message in self.sent)

    def report(self, outcome, assignment=None, witness=WITNESS, **fields):
        """Answer the oldest assignment, and return its verifier and task."""
        verifier_id, assignment = assignment or self.pop_task()
        verdict, attestation = Verdict(outcome, witness=witness if outcome == "passed" else b"", **fields), None
        if verifier_id != REFEREE_ID:
            attestation = self.signers[verifier_id].sign(
                Attestation(assignment.task.statement.compute_id(), verdict.witness)
            )
        self.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, verdict, attestation))
        return verifier_id, assignment.task

    def report_all(self, outcome):
        """Answer every assignment, also those that the answers cause, and return their verifiers."""
        verifier_ids = []
        while self.count_tasks():
            verifier_ids.append(self.report(outcome)[0])
        return verifier_ids

    def get_retention(self, holder_id=SUBJECT_ID):
        return [item for node_id, item in self.sent if node_id == holder_id and type(item) is RetainEvidence][-1]

    def list_results(self):
        return [event for event in self.audits.get_outcomes().checks if isinstance(event, entries.CheckClosed)]

    def list_outcomes(self):
        return [result.outcome for result in self.list_results()]

    def list_admitted(self):
        admissions = self.admission.select_updates(self.members.values())
        return [update for admission in admissions.values() for update in admission.admitted]

    def record_outcomes(self):
        apply_entry(self.stage.state, entry := entries.AuditsRecorded.create(1, self.audits.get_outcomes()))
        self.audits.on_outcomes_recorded(entry.audits)

    def save_step(self, count=1):
        """Save the outcomes and the admitted updates, as a supervisor would."""
        for _ in range(count):
            state, work, members = self.stage.state, [], self.members
            for node_id, admission in self.admission.select_updates(members.values()).items():
                updates = [
                    entries.SavedUpdate(u.header.sequence, u.update_id, 0, u.header.batch_ids, u.is_sampled)
                    for u in admission.admitted
                ]
                last, member = admission.resolved_sequence, members[node_id]
                work.append(entries.NodeWork(node_id, last, updates, 1.0, {}))
                member.submitted = {key: u for key, u in member.submitted.items() if key > last}
            for member in members.values():
                member.step = state.step + 1
            holders = [entries.Holder(node_id, str(node_id)) for node_id in list(self.signers)[:3]]
            empty = entries.StageRecord(0, state.step + 1, b"", b"", b"", holders, [], b"", [], entries.AuditOutcomes())
            record = replace(empty, stage_index=1, work=work, audits=self.audits.get_outcomes())
            records = [empty, record, replace(empty, stage_index=2)]
            apply_entry(state, entries.StepSaved(record.step, [], 0.0, 1.0, 1.0, 0.0), records)
            self.audits.on_step_saved(record)

    def get_credit(self, node_id=SUBJECT_ID):
        return self.stage.state.ledger.get_credit(node_id)

    def is_allowed(self, duty, node_id=SUBJECT_ID):
        return self.offenses.is_allowed(node_id, duty)

    def set_step(self, step):
        self.stage.state.last_saved = entries.StepSaved(step, [], 0.0, 1.0, 1.0, 0.0)

    def advance(self, seconds):
        self.stage.clock.now += seconds
        self.audits.tick()
