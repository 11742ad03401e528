"""Follows the values that cheaters forged into saved steps. It reads what was forged, never a strategy's name."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec

from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog.entries import BatchesLeased, Entry, StageRecord

# "hop" is a pass's weight gradient or loss, which no neighbour consumes.
ForgedValue = Literal["activation", "gradient", "hop", "update", "contribution", "aggregate"]


class Forgery(msgspec.Struct, frozen=True, gc=False):
    """The fields of a `cheated` event that has a value."""

    node_id: int
    stage_index: int
    value: ForgedValue
    saved_step: int  # the latest when it was forged
    is_gross: bool = False  # it is unrelated to the true value, so that a screen recognizes it
    is_equivocated: bool = False  # its receiver got it, but the node's update commits to the true value
    batch_id: int = -1
    sequence: int = -1


class SavedForgery(NamedTuple):
    """A hop in a saved step that is a forgery, or was computed from one. An aggregate has no sequence or batch id."""

    forgery: Forgery
    node_id: int
    sequence: int = -1
    batch_id: int = -1

    @property
    def is_falsified(self) -> bool:
        """False for the honest hop of a node that only sent a forged gradient."""
        forgery = self.forgery
        return not (forgery.is_equivocated and forgery.value == "gradient" and forgery.node_id == self.node_id)


class ForgeryTracker:
    def __init__(self, forgeries: Iterable[Forgery]) -> None:
        self._step = -1
        self._by_batch: defaultdict[int, list[Forgery]] = defaultdict(list)
        self._by_update: dict[tuple[int, int], Forgery] = {}  # by node id and sequence
        self._by_round: dict[tuple[str, int, int], Forgery] = {}  # by value, node id and step
        self._lease_steps: dict[int, int] = {}  # of the forged batches
        self._saver_ids: dict[tuple[int, int], int] = {}  # of the forged batches, by batch id and stage index
        for forgery in forgeries:
            if forgery.batch_id >= 0:
                self._by_batch[forgery.batch_id].append(forgery)
            elif forgery.sequence >= 0:
                self._by_update[forgery.node_id, forgery.sequence] = forgery
            else:
                self._by_round[forgery.value, forgery.node_id, forgery.saved_step + 1] = forgery

    def follow_entry(self, entry: Entry, records: Sequence[StageRecord]) -> list[SavedForgery]:
        """Return what entry saves of the forgeries. A hop occurs once for each forgery that it consumed."""
        if not (self._by_batch or self._by_update or self._by_round):
            return []
        if isinstance(entry, BatchesLeased):
            self._lease_steps.update(dict.fromkeys(self._by_batch.keys() & entry.batch_ids, self._step))
        for record in records:
            self._step = record.step
            for work in record.work:
                batch_ids = self._by_batch.keys() & {key for update in work.updates for key in update.batch_ids}
                self._saver_ids.update({(batch_id, record.stage_index): work.node_id for batch_id in batch_ids})
        return [item for record in records for item in self._iterate_saved_forgeries(record)]

    def _iterate_saved_forgeries(self, record: StageRecord) -> Iterator[SavedForgery]:
        for node_id in {tile.aggregator_id for tile in record.tiles}:
            if aggregate := self._by_round.get(("aggregate", node_id, record.step)):
                yield SavedForgery(aggregate, node_id)
        dependency_ids = set(unpack_ids(record.dependencies))
        for work in record.work:
            contribution = self._by_round.get(("contribution", work.node_id, record.step))
            for update in work.updates:
                own = (self._by_update.get((work.node_id, update.sequence)), work.delivered_share and contribution)
                for batch_id in update.batch_ids:
                    consumed = [
                        forgery
                        for forgery in self._by_batch.get(batch_id, ())
                        if (forgery.node_id == work.node_id or forgery.node_id in dependency_ids)
                        and self._is_consumed(forgery, record.stage_index)
                    ]
                    for forgery in (*own, *consumed):
                        if isinstance(forgery, Forgery):
                            yield SavedForgery(forgery, work.node_id, update.sequence, batch_id)

    def _is_consumed(self, forgery: Forgery, stage_index: int) -> bool:
        """A later lease of the batch, or another replica's hop in the forger's stage, is another attempt."""
        saver_id = self._saver_ids.get((forgery.batch_id, forgery.stage_index), forgery.node_id)
        if saver_id != forgery.node_id or self._lease_steps.get(forgery.batch_id, -1) > forgery.saved_step + 1:
            return False
        is_upstream = forgery.value == "gradient" and stage_index < forgery.stage_index
        return forgery.value == "activation" or is_upstream or stage_index == forgery.stage_index


def count_hops(saved_forgeries: Iterable[SavedForgery]) -> int:
    return len({(item.node_id, item.batch_id) for item in saved_forgeries if item.batch_id >= 0 and item.is_falsified})
