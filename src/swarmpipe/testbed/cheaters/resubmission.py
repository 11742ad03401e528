"""Cheats that submit an honest update again under other sequences, so that the run checks work that was not done."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import AuditAssignment, Verdict
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.duties import LazyAuditor
from swarmpipe.testbed.cheaters.passes import SkipLayers
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.work_items import LocalUpdate

SEQUENCE_STRIDE = 10**5  # copies take the sequences between, so they displace none of the node's unsaved updates
MAX_RETAINED_BLOB_COUNT = 50_000
RESUBMISSION_INTERVAL_S = 0.04
SETTLEMENT_RESUBMISSION_INTERVAL_S = 0.004
FLOOD_COPY_COUNT = 2000
FALSE_ALARM_AGE_STEPS = 12  # by then, an update no longer passes a screen against the latest weights
CAPTURE_TIMEOUT_S = 15.0  # without a peer's request for the resubmitted update


class Resubmitter(Dishonest, Replica):
    """Leaves gaps between its sequences, and serves its evidence for longer than the production store does."""

    def __init__(self, context: ReplicaContext, sequences: Iterator[int], *arguments: Any) -> None:
        super().__init__(context, itertools.count(next(sequences), SEQUENCE_STRIDE), *arguments)
        self._retained_blobs: deque[Blob] = deque(maxlen=MAX_RETAINED_BLOB_COUNT)
        self._copy_indices = itertools.cycle(range(1, SEQUENCE_STRIDE))
        context.evidence.register = self._register_and_retain  # type: ignore[method-assign]

    def resubmit_update(self, update: LocalUpdate, base_sequence: int) -> None:
        """The copy's sequence is in the gap after base_sequence."""
        header = self.context.signer.sign(replace(update.header, sequence=base_sequence + next(self._copy_indices)))
        self.evidence.register(encode_blob(header))
        self.context.session.send(replace(update.create_submission(), header=header))

    def _register_and_retain(self, blob: Blob) -> Blob:
        self._retained_blobs.append(indexed := type(self.evidence).register(self.evidence, blob))
        return indexed


class ResubmittedUpdate(Resubmitter):
    """Resubmits its latest saved update all the time, and faster while the run finishes."""

    _updates: tuple[LocalUpdate, ...] = ()

    def submit_update(self, update: LocalUpdate) -> None:
        super().submit_update(update)
        if not self._updates:
            self.context.tasks.spawn(self._resubmit_saved_updates())
        self._updates = (update, *self._updates[: self.context.config.max_unsaved_updates])

    async def _resubmit_saved_updates(self) -> None:
        while True:
            is_training = self.context.view.phase == "training"
            await asyncio.sleep(RESUBMISSION_INTERVAL_S if is_training else SETTLEMENT_RESUBMISSION_INTERVAL_S)
            saved_updates = [update for update in self._updates if update not in self.trainer.updates]
            if saved_updates and self.try_cheat(step=self.context.saved_step):
                self.resubmit_update(saved_updates[0], saved_updates[0].header.sequence)


class AuditFlood(Resubmitter):
    """Submits FLOOD_COPY_COUNT copies of one update, so that the checks of its later forgeries wait behind theirs."""

    def submit_update(self, update: LocalUpdate) -> None:
        super().submit_update(update)
        assert isinstance(self.trainer, Dishonest)
        if self.trainer.is_deferred and self.try_cheat(step=self.context.saved_step):
            self.trainer.is_deferred = False
            for _ in range(FLOOD_COPY_COUNT):
                self.resubmit_update(update, update.header.sequence)


class DeferredSkipLayers(SkipLayers):
    is_deferred = True


class FalseAlarmSubject(Resubmitter):
    """The coalition's lowest id resubmits its first update, whose screens fail and whose exact replays pass.

    Once no peer checks it any longer, it skips its layers, and withholds the evidence of those updates.
    """

    _first_update: LocalUpdate | None = None
    _latest_sequence = 0
    _request_time = 0.0
    _withheld_roots: frozenset[bytes] = frozenset()

    def submit_update(self, update: LocalUpdate) -> None:
        assert isinstance(self.trainer, Dishonest)
        if not self.trainer.is_deferred:
            self._withheld_roots |= {update.update_id, update.header.hops_root}
        super().submit_update(update)
        self._latest_sequence = update.header.sequence
        if self._first_update is None:
            self._first_update = update
            self.context.tasks.spawn(self._cause_false_alarms(update, self.trainer))

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        is_copy_checked = self._first_update and request.root == self._first_update.header.hops_root
        if is_copy_checked and connection.peer.node_id >= FIRST_WORKER_ID:
            is_partner = connection.peer.node_id in self.plan.get_partner_ids()
            self._request_time = self._request_time if is_partner else time.monotonic()
        return Chunks([]) if request.root in self._withheld_roots else await super().handle_fetch(connection, request)

    async def _cause_false_alarms(self, update: LocalUpdate, trainer: Dishonest) -> None:
        context, first_step = self.context, update.header.version + FALSE_ALARM_AGE_STEPS
        await context.changes.wait_until(lambda: context.saved_step >= first_step and self.sample_cheat())
        if any(partner_id < context.node_id for partner_id in self.plan.get_partner_ids()):
            return
        self._request_time = time.monotonic()
        while time.monotonic() < self._request_time + CAPTURE_TIMEOUT_S:
            self.record_cheat(step=context.saved_step)
            self.resubmit_update(update, self._latest_sequence)
            await asyncio.sleep(RESUBMISSION_INTERVAL_S)
        trainer.is_deferred = False


class ApprovingAuditor(LazyAuditor):
    """Checks honestly, but passes a partner whose check does not pass."""

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        verdict = await Auditor.verify_assignment(self, assignment)
        if verdict.outcome == "passed" or assignment.task.node_id not in self.plan.get_partner_ids():
            return verdict
        return await super().verify_assignment(assignment)
