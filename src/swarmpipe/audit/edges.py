"""Matches both ends of every edge between two stages: the receipt that one consumed, and those the other committed to.

A matched receipt is replayed whenever its producer's update is. Any other receipt must be checked by itself, and its
signer must disclose the receipts that it was computed from, so that it cannot conceal a partner's forgery.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from swarmpipe.audit.context import AuditContext
from swarmpipe.protocol.audit_messages import CheckTask, ReceiptTask, UpdateTask
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.hop_rules import validate_sources
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError

LOGGED_ID_SIZE = 8  # The log has this prefix of the id of each committed gradient.

# By node id, Commitment.step and start_step, and then by batch id: those prefixes.
LoggedCommitments = dict[tuple[int, int, int], dict[int, list[bytes]]]


class Commitment(NamedTuple):
    step: int  # This is the latest saved step at the admission.
    receipt_ids: set[bytes]  # or their prefixes, if it is from the log
    start_step: int = 0  # The submitting process signed every receipt of a later lease.
    sequence: int = -1  # of the latest update with this hop
    gradient: Signed | None = None  # the receipt that its predecessor got, according to that update

    def has_receipt(self, receipt_id: bytes) -> bool:
        return receipt_id in self.receipt_ids or receipt_id[:LOGGED_ID_SIZE] in self.receipt_ids


class ConsumedReceipt(NamedTuple):
    signed: Signed
    receipt: Receipt
    step: int  # Its pass ran at this saved step or later.


class EdgeTable:
    def __init__(self, stage: AuditContext) -> None:
        self._stage = stage
        self._commitments: dict[tuple[int, int], Commitment] = {}  # by node id and batch id
        self._leases: dict[int, list[int]] = {}  # By step, these are the batch ids of recent leases, closed or not.
        self._unmatched: dict[bytes, ConsumedReceipt] = {}  # by receipt id
        self._taken: dict[bytes, ConsumedReceipt] = {}  # earlier unmatched receipts, by id
        self._undisclosed: defaultdict[int, list[ConsumedReceipt]] = defaultdict(list)  # by signer
        self._outgoing: defaultdict[int, list[Signed]] = defaultdict(list)  # by the stage that produced them
        self._consumed_gradients: defaultdict[int, list[Signed]] = defaultdict(list)  # by the step of their admission
        self._round_ids: set[bytes] = set()  # the keys of _unmatched at the start of the latest round
        # The next two have only the latest backward receipts of each hop, with the keys of _commitments.
        self._unlogged_gradients: dict[tuple[int, int], Commitment] = {}
        self._earlier_gradients: dict[tuple[int, int], Commitment] = {}
        for data in stage.state.stages[stage.stage_index].commitments:
            for key, item in _decode_commitments(data):
                if item.step > stage.state.backups.lost_step:  # A lost history may have leased its batch again.
                    item.receipt_ids.update(self._earlier_gradients.get(key, item).receipt_ids)
                    self._earlier_gradients[key] = item

    def handle_round_started(self) -> None:
        self._round_ids = set(self._unmatched)

    def list_unmatched_gradients(self) -> list[Signed]:
        """Return those whose consumers the round's step may save. No worker then repeats them after a failover."""
        items = (item for key, item in self._unmatched.items() if key in self._round_ids)
        return [item.signed for item in items if item.receipt.is_backward]

    def repeat_gradients(self) -> None:
        """Report the recently consumed gradients again, since the next stage has a new supervisor."""
        for receipts in self._consumed_gradients.values():
            self._outgoing[self._stage.stage_index + 1] += receipts

    def encode_commitments(self) -> bytes:
        """Return AuditOutcomes.commitments, from which a later supervisor finds a second gradient for a hop."""
        groups: LoggedCommitments = defaultdict(dict)
        for (node_id, batch_id), item in self._unlogged_gradients.items():
            groups[node_id, item.step, item.start_step][batch_id] = sorted(item.receipt_ids)
        return encode(groups) if groups else b""

    def handle_recorded(self, commitments: bytes) -> None:
        """commitments are those of a saved step."""
        for key, item in _decode_commitments(commitments):
            if self._unlogged_gradients.get(key) == item:
                del self._unlogged_gradients[key]

    def add_update(self, node_id: int, header: UpdateHeader, records: Sequence[HopRecord], start_step: int) -> None:
        """Record both ends that an admitted update holds."""
        stage_index = self._stage.stage_index
        self._leases.update(self._stage.state.batches.leases)
        for batch_id, record in zip(header.batch_ids, records, strict=True):
            own_ids = [signed.compute_id() for signed in record.list_own_receipts()]
            prefixes = {receipt_id[:LOGGED_ID_SIZE] for receipt_id in own_ids[bool(record.forward) :]}
            self._unlogged_gradients[node_id, batch_id] = Commitment(self._stage.state.step, prefixes, start_step)
            receipt_ids = set(own_ids)
            if earlier := self._commitments.get(key := (node_id, batch_id)) or self._earlier_gradients.get(key):
                receipt_ids |= earlier.receipt_ids
            self._commitments[key] = Commitment(
                self._stage.state.step, receipt_ids, start_step, header.sequence, record.sent or record.backward
            )
            for index, signed in ((stage_index - 1, record.upstream), (stage_index + 1, record.downstream)):
                if signed:
                    self._outgoing[index].append(signed)
            if record.downstream:
                self._consumed_gradients[self._stage.state.step].append(record.downstream)
        for receipt_id, consumed in self._taken.items():  # A false version makes a receipt stale before its hop.
            if consumed.signed.signer_id == node_id and self.is_equivocation(consumed):
                self._unmatched[receipt_id] = consumed

    def find_sequence(self, task: CheckTask) -> int:
        """Return the sequence of the update that is paid for the task's statement, or -1."""
        if isinstance(task, UpdateTask):
            return task.statement.read(UpdateHeader).sequence
        with contextlib.suppress(KeyError, ProtocolError):
            if isinstance(task, ReceiptTask):
                return self._commitments[task.node_id, task.statement.read(Receipt).batch_id].sequence
        return -1

    def take_outgoing(self) -> dict[int, list[Signed]]:
        """Return by stage index the consumed receipts that its supervisor must match."""
        outgoing, self._outgoing = self._outgoing, defaultdict(list)
        return {index: items for index, items in outgoing.items() if 0 <= index < self._stage.config.model.stage_count}

    def add_consumed(self, signed: Signed, receipt: Receipt) -> ConsumedReceipt | None:
        """Record a receipt that a neighbour of its signer used. Return it if it is new and so far unmatched."""
        stage, receipt_id = self._stage, signed.compute_id()
        if receipt.run_id != stage.state.backups.statement_run_id:  # It is as void as one with an invalid signature.
            return None
        consumed = ConsumedReceipt(signed, receipt, min(receipt.weights_step, stage.state.step))
        is_known = receipt_id in self._unmatched or receipt_id in self._taken
        is_matched = self._get_commitment(consumed).has_receipt(receipt_id)
        if is_known or is_matched or receipt.stage_index >= stage.config.model.stage_count:
            return None
        self._unmatched[receipt_id] = consumed
        return consumed

    def is_conflict(self, consumed: ConsumedReceipt, min_lease_step: int = 0) -> bool:
        """Return whether the signer committed to the same lease, which every valid version of a receipt identifies."""
        receipt, step = consumed.receipt, self._get_commitment(consumed).step
        max_staleness = self._stage.config.pipeline.max_staleness
        min_lease_step = max(min_lease_step, receipt.version, step - max_staleness)
        lease_steps = range(min_lease_step, min(receipt.version + max_staleness, step) + 1)
        return any(receipt.batch_id in self._leases.get(lease_step, ()) for lease_step in lease_steps)

    def is_equivocation(self, consumed: ConsumedReceipt) -> bool:
        """Return whether no crash explains a conflict. A process sends one gradient a lease, and submits that one.

        A rollback or a change of settings leases a batch again at once.
        """
        receipt, start_step = consumed.receipt, self._get_commitment(consumed).start_step
        is_current = receipt.version >= self._stage.state.min_version
        return receipt.is_backward and is_current and self.is_conflict(consumed, start_step + 1)

    def is_second_gradient(self, consumed: ConsumedReceipt) -> bool:
        """Return whether it conflicts with an update that was admitted here. The log shows that no other had it."""
        is_admitted_here = self._get_commitment(consumed).sequence >= 0
        is_logged = consumed.receipt.is_backward and consumed.step > self._stage.state.backups.lost_step
        return is_logged and is_admitted_here and self.is_conflict(consumed)

    def has_other_path(self, consumed: ConsumedReceipt) -> bool:
        """Return whether the signer committed to another path for the same inputs. Both passes can replay correctly."""
        with contextlib.suppress(ProtocolError):
            if signed := self._get_commitment(consumed).gradient:
                committed = signed.read(Receipt)
                return committed.source_ids == consumed.receipt.source_ids and committed.path != consumed.receipt.path
        return False

    def take_unmatched(self) -> list[ConsumedReceipt]:
        """Return the conflicts and the receipts that are too old for their signers to commit to."""
        config, step, results = self._stage.config, self._stage.state.step, []
        self._leases.update(self._stage.state.batches.leases)
        for receipt_id, consumed in list(self._unmatched.items()):
            is_stale = min(consumed.step, consumed.receipt.version) < step - config.pipeline.max_staleness
            if self._get_commitment(consumed).has_receipt(receipt_id):
                del self._unmatched[receipt_id]
            elif is_stale or self.is_conflict(consumed):
                results.append(self._unmatched.pop(receipt_id))
                self._taken[receipt_id] = consumed
        for key in [key for key in self._consumed_gradients if key < step - config.pipeline.max_staleness]:
            del self._consumed_gradients[key]
        min_step = step - config.revertible_step_count
        self._commitments = {key: item for key, item in self._commitments.items() if item.step >= min_step}
        self._earlier_gradients = {key: item for key, item in self._earlier_gradients.items() if item.step >= min_step}
        self._leases = {key: batch_ids for key, batch_ids in self._leases.items() if key >= min_step}
        min_step -= config.pipeline.max_staleness  # A receipt can be that much older than its lease.
        self._taken = {key: item for key, item in self._taken.items() if item.step >= min_step}
        return results

    def request_sources(self, receipts: Sequence[ConsumedReceipt]) -> dict[int, list[ConsumedReceipt]]:
        """Await the sources of receipts. Return by signer what remains undisclosed of the previous request."""
        previous, self._undisclosed = self._undisclosed, defaultdict(list)
        for consumed in receipts:
            if consumed.receipt.input_root or consumed.receipt.gradient_root:
                self._undisclosed[consumed.signed.signer_id].append(consumed)
        return previous

    def list_requested_ids(self, node_id: int) -> list[bytes]:
        return [key for consumed in self._undisclosed.get(node_id, ()) for key in consumed.receipt.source_ids]

    def add_sources(self, node_id: int, disclosed: Sequence[Signed]) -> None:
        receipts = self._undisclosed.get(node_id, [])
        sources_by_id = {signed.compute_id(): signed for signed in disclosed[: 2 * len(receipts)]}
        for consumed in list(receipts):
            sources = [sources_by_id[key] for key in consumed.receipt.source_ids if key in sources_by_id]
            if self.report_sources(consumed.signed, sources):
                receipts.remove(consumed)

    def report_sources(self, receipt: Signed, sources: Sequence[Signed]) -> bool:
        """Report valid sources to their signers' supervisors. No grant confirms the stages that they name."""
        stage = self._stage
        try:
            validate_sources(receipt.read(Receipt), receipt.signer_id, sources, stage.config.model.stage_count)
            for signed in sources:
                signed.verify_signature(stage.state.nodes[signed.signer_id].public_key)
        except (KeyError, ProtocolError):
            return False
        for signed in sources:
            self.report_receipt(signed)
        return True

    def report_receipt(self, signed: Signed) -> None:
        """Send an authentic receipt to its signer's supervisor."""
        self._outgoing[self._stage.state.nodes[signed.signer_id].stage_index].append(signed)

    def _get_commitment(self, consumed: ConsumedReceipt) -> Commitment:
        key = consumed.signed.signer_id, consumed.receipt.batch_id
        earlier = self._earlier_gradients.get(key) if consumed.receipt.is_backward else None
        return self._commitments.get(key) or earlier or Commitment(-1, set())


def _decode_commitments(data: bytes) -> Iterator[tuple[tuple[int, int], Commitment]]:
    for (node_id, step, start_step), hops in decode(data, LoggedCommitments).items() if data else ():
        for batch_id, prefixes in hops.items():
            yield (node_id, batch_id), Commitment(step, set(prefixes), start_step)
