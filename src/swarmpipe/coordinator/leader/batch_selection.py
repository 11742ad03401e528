"""Which unsaved and which new batches a lease gets."""

from collections import Counter
from collections.abc import Collection, Sequence

from swarmpipe.data.mix_records import DataPhase
from swarmpipe.data.mixture import get_dataset_index
from swarmpipe.runlog.batches import BatchTable

MAX_BACKLOG_RATIO = 16  # of a failing dataset's unsaved batches to a lease's count


class BatchSelector:
    """Unsaved batches come first, unless they would leave a dataset under half of its share of the lease."""

    def __init__(self, table: BatchTable, phases: Sequence[DataPhase]) -> None:
        self._table = table
        self._phases = phases
        self._dataset_indices: dict[int, int] = {}  # A cache by batch id. No later phase covers a leased id.

    def select_omitted_indices(self, count: int, failed_indices: Collection[int]) -> list[int]:
        """Return the omitted_indices of a BatchesLeased. A dataset stays omitted until half of that backlog is gone."""
        phase, max_count = self._phases[-1], MAX_BACKLOG_RATIO * count
        limits = dict.fromkeys(failed_indices, max_count) | dict.fromkeys(phase.omitted_indices, max_count // 2)
        counts = Counter(map(self._get_dataset_index, self._table.reissue_ids if limits else ()))
        weighted_indices = [index for index, record in enumerate(phase.datasets) if record.weight]
        omitted_indices = [index for index in weighted_indices if index in limits and counts[index] >= limits[index]]
        return omitted_indices if omitted_indices != weighted_indices else []

    def select_batches(
        self, count: int, failed_indices: Collection[int], omitted_indices: Collection[int] = ()
    ) -> tuple[list[int], int]:
        """Return the batch_ids and the deferred_count of a BatchesLeased. A dataset without weight gets no reissue."""
        table, datasets = self._table, enumerate(self._phases[-1].datasets)
        weights = [0.0 if index in (*failed_indices, *omitted_indices) else record.weight for index, record in datasets]
        if len(self._dataset_indices) > 2 * len(table.reissue_ids):
            self._dataset_indices.clear()
        reissue_ids = table.reissue_ids
        if not all(weights):
            reissue_ids = [batch_id for batch_id in reissue_ids if weights[self._get_dataset_index(batch_id)]]
        batch_ids = table.select_batches(count, reissue_ids)
        if omitted_indices:
            batch_ids = self._insert_backlogs(batch_ids, omitted_indices)
            return batch_ids, len(table.reissue_ids) - sum(batch_id < table.next_batch_id for batch_id in batch_ids)
        if len(weights) == 1 or len(reissue_ids) <= count // 2 or self._is_mixed(batch_ids, weights):
            return batch_ids, len(table.reissue_ids) - len(reissue_ids)
        # The supervisor may issue only a prefix of the lease, so new and unsaved batches alternate.
        batch_ids[::2], batch_ids[1::2] = table.select_batches(count - count // 2, ()), reissue_ids[: count // 2]
        return batch_ids, len(table.reissue_ids) - count // 2

    def _insert_backlogs(self, batch_ids: list[int], omitted_indices: Collection[int]) -> list[int]:
        """Give each omitted dataset its share, and at least one batch, from its backlog. Its read detects a repair."""
        datasets = self._phases[-1].datasets
        queues = [(sum(item.weight for i, item in enumerate(datasets) if i not in omitted_indices), batch_ids)]
        for index in omitted_indices:
            backlog = [batch_id for batch_id in self._table.reissue_ids if self._get_dataset_index(batch_id) == index]
            queues.append((datasets[index].weight, backlog))
        ranked = sorted((rank / weight, batch_id) for weight, queue in queues for rank, batch_id in enumerate(queue))
        return [batch_id for _, batch_id in ranked[: len(batch_ids)]]

    def _is_mixed(self, batch_ids: list[int], weights: list[float]) -> bool:
        counts = Counter(map(self._get_dataset_index, batch_ids))
        total_weight = sum(record.weight for record in self._phases[-1].datasets)
        return all(counts[i] >= int(len(batch_ids) * weight / total_weight / 2) for i, weight in enumerate(weights))

    def _get_dataset_index(self, batch_id: int) -> int:
        if (index := self._dataset_indices.get(batch_id)) is None:
            index = self._dataset_indices[batch_id] = get_dataset_index(self._phases, batch_id)
        return index
