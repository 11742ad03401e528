"""A batch id stands for the same tokens at its supervisor as in the log."""

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.checker.flag_rules import LateFlags
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.mixture import get_dataset_index
from swarmpipe.runlog import entries


class MappingRules:
    """A new mix or batch shape applies from the first id that was never leased. An issuer must have known of it."""

    def __init__(self, creation: entries.RunCreated, findings: Findings) -> None:
        self.datasets = creation.datasets or [DatasetRecord("", creation.dataset_digest, 1.0)]
        self._findings = findings
        self._entry_count = 1
        self._next_batch_id = 0
        self._phases = [DataPhase(0, 0, 0, self.datasets)]  # The dataset of a batch does not depend on its shape.
        self._dataset_indices: dict[int, int] = {}  # a cache by batch id
        self._changes: list[tuple[int, int]] = []  # the entry's index, and the first batch id that it maps

    def get_dataset_indices(self, batch_ids: list[int]) -> dict[int, int]:
        """Return the dataset of each of batch_ids, which must have been leased."""
        cache = self._dataset_indices
        self._dataset_indices = {
            key: cache[key] if key in cache else get_dataset_index(self._phases, key) for key in batch_ids
        }
        return self._dataset_indices

    def check_entry(self, entry: entries.Entry, changes_shape: bool) -> None:
        if isinstance(entry, entries.SettingsChanged) and entry.datasets:
            self.datasets = entry.datasets
            self._add_phase([])
        elif changes_shape:
            self._add_phase([])
        elif isinstance(entry, entries.BatchesLeased):
            if entry.omitted_indices != self._phases[-1].omitted_indices:
                self._check_omissions(entry)
                self._add_phase(entry.omitted_indices)
            self._next_batch_id = max(self._next_batch_id, max(entry.batch_ids, default=-1) + 1)
            for known_count, batch_id in entry.max_issued_ids.items():
                for index, first_batch_id in self._changes:
                    if index >= known_count and batch_id >= first_batch_id:
                        self._findings.add_violation(
                            Promise.AT_MOST_ONCE,
                            f"batch {batch_id} was issued without entry {index}, which changes the tokens of every "
                            f"batch from {first_batch_id}, so it may repeat the tokens of another batch",
                        )
        self._entry_count += not isinstance(entry, LateFlags)

    def _check_omissions(self, lease: entries.BatchesLeased) -> None:
        new_indices = set(lease.omitted_indices).difference(self._phases[-1].omitted_indices)
        if lease.failed_indices is not None and (indices := sorted(new_indices.difference(lease.failed_indices))):
            self._findings.add_violation(
                Promise.AT_MOST_ONCE, f"entry {self._entry_count} omits the datasets {indices}, which have not failed"
            )

    def _add_phase(self, omitted_indices: list[int]) -> None:
        self._changes.append((self._entry_count, self._next_batch_id))
        self._phases.append(DataPhase(self._next_batch_id, 0, 0, self.datasets, omitted_indices))
