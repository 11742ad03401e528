"""Batch leases and the at-most-once rule."""

import itertools
from collections.abc import Iterable

import msgspec

from swarmpipe.runlog.entries import RefusalReason


class BatchTable(msgspec.Struct):
    """Tracks only the batches of open leases. A lease closes once staleness rules out all of its attempts."""

    next_batch_id: int = 0
    reissue_ids: list[int] = []
    leases: dict[int, list[int]] = {}  # lease step -> batch ids
    stage_masks: dict[int, int] = {}  # open batch id -> bit mask of the stages that saved it
    complete_count: int = 0
    partial_count: int = 0
    missing_pair_count: int = 0  # (batch, stage) pairs of the partly applied batches
    skipped_count: int = 0  # unsaved when the shape of a batch changed

    def select_batches(self, count: int, reissue_ids: Iterable[int] | None = None) -> list[int]:
        """reissue_ids are those of the table that may be issued now, by default all."""
        reissued = list(itertools.islice(self.reissue_ids if reissue_ids is None else reissue_ids, count))
        return reissued + list(range(self.next_batch_id, self.next_batch_id + count - len(reissued)))

    def open_lease(self, step: int, batch_ids: list[int]) -> None:
        self.leases.setdefault(step, []).extend(batch_ids)
        self.stage_masks.update(dict.fromkeys(batch_ids, 0))
        self.reissue_ids = [batch_id for batch_id in self.reissue_ids if batch_id not in self.stage_masks]
        self.next_batch_id = max(self.next_batch_id, max(batch_ids) + 1)

    def find_conflict(self, stage_index: int, batch_ids: list[int], planned_ids: set[int]) -> RefusalReason | None:
        """Return why the stage may not save batch_ids in a step that already holds planned_ids."""
        masks, unique_ids = set(map(self.stage_masks.get, batch_ids)), set(batch_ids)
        if len(unique_ids) < len(batch_ids) or not unique_ids.isdisjoint(planned_ids):
            return "duplicate_batch"
        for mask in masks:
            if mask and mask >> stage_index & 1:
                return "duplicate_batch"
        return "unleased_batch" if None in masks else None

    def mark_saved(self, stage_index: int, batch_ids: Iterable[int]) -> None:
        bit = 1 << stage_index
        for batch_id in batch_ids:
            self.stage_masks[batch_id] |= bit

    def skip_unsaved(self) -> None:
        self.skipped_count += len(self.reissue_ids)
        self.reissue_ids = []

    def close_leases(self, oldest_fresh_step: int, stage_count: int) -> None:
        for step in [step for step in self.leases if step < oldest_fresh_step]:
            for batch_id in self.leases.pop(step):
                saved_count = self.stage_masks.pop(batch_id).bit_count()
                if saved_count == 0:
                    self.reissue_ids.append(batch_id)
                elif saved_count == stage_count:
                    self.complete_count += 1
                else:
                    self.partial_count += 1
                    self.missing_pair_count += stage_count - saved_count
