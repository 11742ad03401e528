"""Finds work that others depend on but that its signer never submitted, so that no sample could have covered it."""

from collections import deque
from collections.abc import Iterator, Sequence

from swarmpipe.coordinator.audit.open_task import OpenTask, create_task, describe_update
from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.protocol.audit_messages import ReceiptTask, UpdateTask
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Receipt, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError

MAX_WAITING_RECEIPTS = 64
HISTORY_STEPS = 64  # for which the ids of submitted updates are kept


class SubmissionHistory:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._start_step = stage.state.step
        self._waiting_receipts: deque[tuple[int, ReceiptTask]] = deque(maxlen=MAX_WAITING_RECEIPTS)  # (due step, task)
        # Both by step.
        self._updates: deque[list[SubmittedUpdate]] = deque([[]], maxlen=stage.config.pipeline.max_staleness + 3)
        self._update_ids: deque[set[bytes]] = deque([set()], maxlen=HISTORY_STEPS)

    def add_update(self, update: SubmittedUpdate) -> None:
        self._updates[-1].append(update)
        self._update_ids[-1].add(update.update_id)

    def add_receipt(self, task: ReceiptTask) -> None:
        self._waiting_receipts.append((self._stage.state.step + 1, task))

    def end_step(self) -> int:
        """Return the number of hops that were submitted since the previous call."""
        hop_count = sum(len(update.header.batch_ids) for update in self._updates[-1])
        self._updates.append([])
        self._update_ids.append(set())
        return hop_count

    def iterate_receipt_checks(self) -> Iterator[OpenTask]:
        """Yield a check of each due receipt whose pass is in no update."""
        stage, waiting = self._stage, self._waiting_receipts
        while waiting and waiting[0][0] <= stage.state.step:
            _, task = waiting.popleft()
            receipt, oldest_step = (
                task.receipt.read(Receipt),
                stage.state.step - stage.config.pipeline.max_staleness - 1,
            )
            updates = (update for updates in self._updates for update in updates if update.node_id == task.node_id)
            is_retained = receipt.weights_step >= max(self._start_step + 1, oldest_step)
            if is_retained and not any(receipt.batch_id in update.header.batch_ids for update in updates):
                entry = create_task(stage, "spot_check", task, task.receipt.signature, [task.node_id])
                entry.blame_until_step = entry.opened_step + 1
                yield entry

    def create_offset_check(self, node_id: int, signed_headers: Sequence[Signed]) -> OpenTask | None:
        """Return a check of one update of an audited offset that was not submitted. An auditor supplies the headers."""
        stage = self._stage
        first_step = max(self._start_step + 1, stage.state.step + 2 - HISTORY_STEPS)
        for signed in signed_headers:
            update_id = encode_blob(signed).root
            if signed.signer_id != node_id or any(update_id in items for items in reversed(self._update_ids)):
                continue
            try:
                header = signed.verify(UpdateHeader, stage.state.nodes[node_id].public_key)
            except ProtocolError:
                continue
            if header.version >= first_step and header.stage_index == stage.stage_index:
                self._update_ids[-1].add(update_id)
                sample = describe_update(stage, SubmittedUpdate(node_id, update_id, header))
                entry = create_task(stage, "spot_check", UpdateTask(node_id, update_id), update_id, [node_id], sample)
                entry.is_unsubmitted = True
                return entry
        return None
