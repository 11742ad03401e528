"""Which unsaved and which new batches a lease gets."""

from collections import Counter
from collections.abc import Collection, Sequence

from swarmpipe.data.mix_records import DataPhase
from swarmpipe.data.mixture import get_dataset_index
from swarmpipe.runlog.batches import BatchTable


class BatchSelector:
    """Unsaved batches come first, unless they would leave a dataset under half of its share of the lease."""

    def __init__(self, table: BatchTable, phases: Sequence[DataPhase]) -> None:
        self._table = table
        self._phases = phases
        self._dataset_indices: dict[int, int] = {}  # A cache by batch id. No later phase covers a leased id.

    def select_batches(self, count: int, failed_indices: Collection[int]) -> tuple[list[int], int]:
        """Return the batch_ids and the deferred_count of a BatchesLeased. A dataset without weight gets no reissue."""
        table, datasets = self._table, enumerate(self._phases[-1].datasets)
        weights = [0.0 if index in failed_indices else record.weight for index, record in datasets]
        if len(self._dataset_indices) > 2 * len(table.reissue_ids):
            self._dataset_indices.clear()
        reissue_ids = table.reissue_ids
        if not all(weights):
            reissue_ids = [batch_id for batch_id in reissue_ids if weights[self._get_dataset_index(batch_id)]]
        batch_ids = table.select_batches(count, reissue_ids)
        if len(weights) == 1 or len(reissue_ids) <= count // 2 or self._is_mixed(batch_ids, weights):
            return batch_ids, len(table.reissue_ids) - len(reissue_ids)
        # The supervisor may issue only a prefix of the lease, so new and unsaved batches alternate.
        batch_ids[::2], batch_ids[1::2] = table.select_batches(count - count // 2, ()), reissue_ids[: count // 2]
        return batch_ids, len(table.reissue_ids) - count // 2

    def _is_mixed(self, batch_ids: list[int], weights: list[float]) -> bool:
        counts = Counter(map(self._get_dataset_index, batch_ids))
        total_weight = sum(record.weight for record in self._phases[-1].datasets)
        return all(counts[i] >= int(len(batch_ids) * weight / total_weight / 2) for i, weight in enumerate(weights))

    def _get_dataset_index(self, batch_id: int) -> int:
        if (index := self._dataset_indices.get(batch_id)) is None:
            index = self._dataset_indices[batch_id] = get_dataset_index(self._phases, batch_id)
        return index
