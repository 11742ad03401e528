"""The samples and results that a supervisor holds until the log has them."""

from collections import defaultdict
from collections.abc import Iterable

from swarmpipe.runlog.entries import AuditMismatch, AuditOutcomes, AuditPass, AuditProgress, AuditSample, Penalty

UpdateKey = tuple[int, int]  # node id and sequence


class UnsavedOutcomes:
    def __init__(self) -> None:
        self.samples: dict[UpdateKey, AuditSample] = {}
        self.results: dict[UpdateKey, AuditPass | AuditMismatch] = {}
        self._result_sequences: defaultdict[int, list[int]] = defaultdict(list)  # an index of results, by node id
        self.last_sequences: dict[int, int] = {}  # of the nodes that forfeit their pending credit
        self._unverified_ids: set[int] = set()  # those of them whose credit the operator may compensate

    def __bool__(self) -> bool:
        return bool(self.samples or self.results or self.last_sequences)

    def add_result(self, result: AuditPass | AuditMismatch) -> None:
        self.samples.pop((result.node_id, result.sequence), None)
        self.results[result.node_id, result.sequence] = result
        self._result_sequences[result.node_id].append(result.sequence)

    def list_result_ids(self, node_id: int) -> list[bytes]:
        """Return the update ids of the node's results."""
        return [self.results[node_id, sequence].update_id for sequence in self._result_sequences.get(node_id, ())]

    def add_forfeiture(self, node_id: int, last_sequence: int, is_unverified: bool) -> None:
        if not is_unverified:
            self._unverified_ids.discard(node_id)
        elif node_id not in self.last_sequences:
            self._unverified_ids.add(node_id)
        self.last_sequences[node_id] = max(last_sequence, self.last_sequences.get(node_id, -1))
        self.samples = {key: sample for key, sample in self.samples.items() if sample.node_id != node_id}

    def is_closed(self, node_id: int, sequence: int) -> bool:
        return (node_id, sequence) in self.results or sequence <= self.last_sequences.get(node_id, -1)

    def create_record(
        self, hop_price: int, penalties: Iterable[Penalty], progress: Iterable[AuditProgress]
    ) -> AuditOutcomes:
        return AuditOutcomes(
            passes=[result for result in self.results.values() if isinstance(result, AuditPass)],
            expired_ids=sorted(self.last_sequences.keys() - self._unverified_ids),
            penalties=list(penalties),
            samples=list(self.samples.values()),
            progress=list(progress),
            mismatches=[result for result in self.results.values() if isinstance(result, AuditMismatch)],
            unverified_ids=sorted(self._unverified_ids),
            last_sequences=dict(self.last_sequences),
            hop_price=hop_price,
        )

    def create_urgent_record(self, hop_price: int, penalties: Iterable[Penalty]) -> AuditOutcomes:
        """Return what a node would escape in a failover. Applying it twice within one step changes nothing.

        A forfeiture closes all logged audits of its node, so that node's later samples wait for the same record.
        """
        return AuditOutcomes(
            penalties=list(penalties),
            samples=[sample for sample in self.samples.values() if sample.node_id not in self.last_sequences],
            mismatches=[result for result in self.results.values() if isinstance(result, AuditMismatch)],
            hop_price=hop_price,
        )

    def remove_saved(self, saved: AuditOutcomes) -> None:
        """saved may be a previous supervisor's record, with another auditor. A second pass would be paid again."""
        for sample in saved.samples:
            self.samples.pop((sample.node_id, sample.sequence), None)
        for audit_pass in saved.passes:
            self.samples.pop(key := (audit_pass.node_id, audit_pass.sequence), None)
            if isinstance(self.results.get(key), AuditPass):
                del self.results[key]
        for mismatch in saved.mismatches:
            self.samples.pop(key := (mismatch.node_id, mismatch.sequence), None)
            self.results.pop(key, None)
        self._result_sequences.clear()
        for node_id, sequence in self.results:
            self._result_sequences[node_id].append(sequence)
        for node_id, last_sequence in saved.last_sequences.items():
            if self.last_sequences.get(node_id, -1) <= last_sequence:
                self.last_sequences.pop(node_id, None)
                self._unverified_ids.discard(node_id)
