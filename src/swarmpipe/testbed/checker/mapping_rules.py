"""A batch id stands for the same tokens at its supervisor as in the log."""

from swarmpipe.runlog import entries
from swarmpipe.testbed.checker.findings import Findings, Promise


class MappingRules:
    """A new mix or batch shape applies from the first id that was never leased. An issuer must have known of it."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._entry_count = 1
        self._next_batch_id = 0
        self._omitted_indices: list[int] = []
        self._changes: list[tuple[int, int]] = []  # the entry's index, and the first batch id that it maps

    def check_entry(self, entry: entries.Entry, changes_shape: bool) -> None:
        if changes_shape or (isinstance(entry, entries.SettingsChanged) and entry.datasets):
            self._changes.append((self._entry_count, self._next_batch_id))
            self._omitted_indices = []
        elif isinstance(entry, entries.BatchesLeased):
            if entry.omitted_indices != self._omitted_indices:
                self._changes.append((self._entry_count, self._next_batch_id))
                self._omitted_indices = entry.omitted_indices
            self._next_batch_id = max(self._next_batch_id, max(entry.batch_ids, default=-1) + 1)
            for known_count, batch_id in entry.max_issued_ids.items():
                for index, first_batch_id in self._changes:
                    if index >= known_count and batch_id >= first_batch_id:
                        self._findings.add_violation(
                            Promise.AT_MOST_ONCE,
                            f"batch {batch_id} was issued without entry {index}, which changes the tokens of every "
                            f"batch from {first_batch_id}, so it may repeat the tokens of another batch",
                        )
        self._entry_count += 1
