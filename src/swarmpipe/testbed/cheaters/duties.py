"""Cheats on storage, audits and routing."""

import msgspec

from swarmpipe.protocol.audit_messages import AuditAssignment, Verdict
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob
from swarmpipe.protocol.peer_messages import Abort, Chunks, FetchChunks
from swarmpipe.protocol.session_messages import RoundResult, StorageChallenge, StorageProof
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.pipeline.driver import Pipeline
from swarmpipe.worker.pipeline.effects import Effect, RunJob, Send
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.saver import Candidate, Saver
from swarmpipe.worker.work_items import LocalUpdate


class FalseStorage(Dishonest, Saver):
    """Reports a step as stored without keeping it, and guesses the challenged leaf."""

    _discarded_round_id = b""

    def persist_update(self, result: RoundResult, update: Blob) -> None:
        if self.try_cheat(step=result.step):
            self._discarded_round_id = result.round_id
        else:
            super().persist_update(result, update)

    def create_proof(self, candidate: Candidate, challenge: StorageChallenge) -> StorageProof:
        proof = super().create_proof(candidate, challenge)
        if challenge.round_id == self._discarded_round_id:
            return msgspec.structs.replace(proof, leaf=bytes(len(proof.leaf)))
        return proof


class CorruptSnapshot(Dishonest, Replica):
    def read_stored_chunks(self, request: FetchChunks) -> Chunks:
        reply = super().read_stored_chunks(request)
        if any(reply.chunks) and self.try_cheat(step=self.context.saved_step):
            return Chunks([chunk[::-1] for chunk in reply.chunks], reply.digests)
        return reply


class LazyAuditor(Dishonest, Auditor):
    """Passes work without downloading or computing anything."""

    def is_covering(self, assignment: AuditAssignment) -> bool:
        return self.try_cheat(step=self.context.saved_step)

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        if not self.is_covering(assignment):
            return await super().verify_assignment(assignment)
        return Verdict("passed", witness=bytes(DIGEST_SIZE))


class PartnerAuditor(LazyAuditor):
    def is_covering(self, assignment: AuditAssignment) -> bool:
        return assignment.task.node_id in self.plan.get_partner_ids() and super().is_covering(assignment)


class FalseAccusation(Dishonest, Auditor):
    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        if self.try_cheat(step=self.context.saved_step):
            return Verdict("failed", "the replay differs")
        return await super().verify_assignment(assignment)


class BlackHole(Dishonest, Pipeline):
    """Acknowledges microbatches at once, which attracts more, and drops them silently."""

    _dropped_id = -1

    def execute_effect(self, effect: Effect) -> None:
        if isinstance(effect, RunJob) and effect.open_hop and not (effect.open_hop.hop.forward or effect.segment_index):
            if self.try_cheat(batch_id=effect.open_hop.batch_id):
                self._dropped_id = effect.open_hop.batch_id
                return self.apply_effects(self.machine.complete(effect, UnavailableError("dropped"), self.state.now))
        elif isinstance(effect, Send) and effect.message == Abort(self._dropped_id, False):
            return None
        super().execute_effect(effect)


class NeverLodge(Dishonest, Replica):
    """Gives up all pay, so that no sample or screen ever covers its passes."""

    def submit_update(self, update: LocalUpdate) -> None:
        if not self.plan.is_active():
            super().submit_update(update)


class VanishWhenAudited(Dishonest, Replica):
    """Serves no evidence while one of its updates is sampled or disputed."""

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        if self.plan.is_active() and self.auditor.open_audit_count:
            return Chunks([])
        return await super().handle_fetch(connection, request)
