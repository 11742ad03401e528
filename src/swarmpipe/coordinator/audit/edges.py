"""Matches both ends of every edge between two stages: the receipt that one consumed, and those the other committed to.

A matched receipt is replayed whenever its producer's update is. Any other receipt must be checked by itself.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.protocol.audit_messages import ReceiptsConsumed
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, get_step_span


class Commitment(NamedTuple):
    step: int  # This is the latest saved step at the admission.
    receipt_ids: set[bytes]


class UnmatchedReceipt(NamedTuple):
    signed: Signed
    step: int  # Its pass ran at this saved step or later.
    is_conflict: bool  # Its signer committed to the same hop with other receipts.


class EdgeTable:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._commitments: dict[tuple[int, int], Commitment] = {}  # by node id and batch id
        self._unmatched: dict[bytes, tuple[Signed, int, int]] = {}  # with the batch id and the step, by receipt id
        self._outgoing: defaultdict[int, list[Signed]] = defaultdict(list)  # by the stage that produced them

    def add_update(self, update: SubmittedUpdate, records: Sequence[HopRecord]) -> None:
        """Record both ends that an admitted update holds."""
        stage_index = self._stage.stage_index
        for batch_id, record in zip(update.header.batch_ids, records, strict=True):
            receipt_ids = {signed.compute_id() for signed in record.list_own_receipts()}
            if earlier := self._commitments.get(key := (update.node_id, batch_id)):
                receipt_ids |= earlier.receipt_ids
            self._commitments[key] = Commitment(self._stage.state.step, receipt_ids)
            for index, signed in ((stage_index - 1, record.upstream), (stage_index + 1, record.downstream)):
                if signed and 0 <= index < self._stage.config.model.stage_count:
                    self._outgoing[index].append(signed)

    def send_consumed(self) -> None:
        stage = self._stage
        while self._outgoing:
            stage_index, receipts = self._outgoing.popitem()
            supervisor_id = FIRST_COORDINATOR_ID + stage.state.supervisor_indices[stage_index]
            stage.send(supervisor_id, ReceiptsConsumed(stage_index, receipts))

    def add_consumed(self, signed: Signed, receipt: Receipt) -> UnmatchedReceipt | None:
        """Record a receipt of this stage that a neighbour used. Return it if it is new and so far unmatched."""
        stage, receipt_id = self._stage, signed.compute_id()
        step = min(receipt.weights_step, stage.state.step)
        if receipt.stage_index != stage.stage_index or receipt_id in self._unmatched:
            return None
        if stage.state.step > step + get_step_span(stage.config):  # No admitted update can have used it.
            return None
        if unmatched := self._match_receipt(receipt_id, signed, receipt.batch_id, step):
            self._unmatched[receipt_id] = signed, receipt.batch_id, step
        return unmatched

    def take_unmatched(self) -> list[UnmatchedReceipt]:
        """After a save, return the conflicts and the receipts that are too old for their signers to commit to."""
        oldest_step, results = self._stage.state.step - self._stage.config.pipeline.max_staleness, []
        for receipt_id, consumed in list(self._unmatched.items()):
            unmatched = self._match_receipt(receipt_id, *consumed)
            if unmatched is None or unmatched.is_conflict or unmatched.step < oldest_step:
                del self._unmatched[receipt_id]
                results += [unmatched] if unmatched else []
        self._commitments = {key: item for key, item in self._commitments.items() if item.step >= oldest_step - 1}
        return results

    def _match_receipt(self, receipt_id: bytes, signed: Signed, batch_id: int, step: int) -> UnmatchedReceipt | None:
        """A commitment from before the pass belongs to an earlier lease of the batch."""
        commitment = self._commitments.get((signed.signer_id, batch_id))
        if commitment and receipt_id in commitment.receipt_ids:
            return None
        return UnmatchedReceipt(signed, step, commitment is not None and commitment.step >= step)
