"""Checks the promises after each commit, against what the model workers really computed and stored."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import cast

from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.hops import iterate_hops
from swarmpipe.ledger.statements import WHOLE_RUN, compute_node_rows
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.credit import CreditRules
from swarmpipe.testbed.checker.findings import Findings, Promise
from swarmpipe.testbed.checker.log_rules import LogRules
from swarmpipe.testbed.simulation.storage import ModelArchive


@dataclass(frozen=True, slots=True)
class ModelUpdate:
    """A local update. Model workers are truthful, so header is what it was really computed from."""

    node_id: int
    update_id: bytes
    header: UpdateHeader


@dataclass(eq=False)
class Aggregate:
    """The tiles that one aggregator published in one round."""

    aggregator_id: int
    tile_indices: list[int]
    digest: bytes
    contributions: list[list[ModelUpdate]]
    is_spread: bool = False  # other replicas can forward it


@dataclass
class Candidate:
    """The true contents of the weights with one root."""

    parent_root: bytes
    aggregates: list[Aggregate]
    holder_ids: set[int] = field(default_factory=set)  # those that fsynced it


class Oracle:
    def __init__(self, config: RunConfig) -> None:
        self.findings = Findings()
        self.host_ids: dict[int, str] = {}
        self.dishonest_ids: set[int] = set()
        self.blobs: dict[bytes, bytes] = {}
        self.candidates: dict[int, dict[bytes, Candidate]] = {}  # by step and weights root
        self.saved_roots: list[list[bytes]] = []  # by step and stage
        self.saved_hop_counts = [0] * config.stage_count
        self.refused_hops: Counter[str] = Counter()
        self.entry_counts: Counter[str] = Counter()
        self.log = LogRules(config, self.host_ids, self.findings)
        self._credit: CreditRules | None = None

    def check_commit(self, writer_index: int, entry: entries.Entry, copy_digests: Sequence[set[bytes]]) -> None:
        """copy_digests are the blobs that each coordinator has ever fsynced."""
        self.entry_counts[type(entry).__name__] += 1
        if isinstance(entry, entries.RunCreated):
            self._credit = CreditRules(entry, self.host_ids, self.findings)
        elif not isinstance(entry, entries.RolesAssigned) and writer_index != self.log.leader_index:
            self.findings.add_violation(
                Promise.PARTITIONS,
                f"coordinator {writer_index} appended {type(entry).__name__} under leader {self.log.leader_index}",
            )
        for flag in entry.flags if isinstance(entry, entries.NodesFlagged) else ():
            if flag.node_id not in self.dishonest_ids:
                self.findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"the honest node {flag.node_id} is flagged")
        records = self._read_records(entry, copy_digests) if isinstance(entry, entries.StepSaved) else []
        assert self._credit is not None, "the log starts with RunCreated"
        self.log.check_entry(entry, records)
        self._credit.check_entry(entry, records)
        if isinstance(entry, entries.StepSaved):
            candidates = self.candidates.pop(entry.step, {})
            for record in records:
                self._check_contents(record, candidates.get(record.weights_root, Candidate(b"", [])))
            self.saved_roots.append([record.weights_root for record in records])

    def check_applied_step(self, node_id: int, stage_index: int, step: int, weights_root: bytes) -> None:
        if step >= len(self.saved_roots) or self.saved_roots[step][stage_index] != weights_root:
            self.findings.add_violation(Promise.PARTITIONS, f"node {node_id} applied a step {step} that the log lacks")

    def check_ledger(self, archive: ModelArchive) -> None:
        """archive must hold the whole log."""
        assert self._credit is not None
        source = cast(Archive, archive)
        self._credit.check_export(iterate_hops(source), compute_node_rows(source, WHOLE_RUN))

    def _read_records(self, entry: entries.StepSaved, copy_digests: Sequence[set[bytes]]) -> list[StageRecord]:
        for digest in entry.record_digests:
            if 2 * (copy_count := sum(digest in digests for digests in copy_digests)) <= len(copy_digests):
                self.findings.add_violation(
                    Promise.DURABILITY, f"a record of step {entry.step} is on only {copy_count} coordinators"
                )
        return [decode(self.blobs[digest], StageRecord) for digest in entry.record_digests if digest in self.blobs]

    def _check_contents(self, record: StageRecord, candidate: Candidate) -> None:
        subject = f"step {record.step} of stage {record.stage_index}"
        if false_ids := {holder.node_id for holder in record.holders} - candidate.holder_ids:
            self.findings.add_violation(Promise.DURABILITY, f"{subject} is not on the disks of {sorted(false_ids)}")
        if self.saved_roots and candidate.parent_root != self.saved_roots[-1][record.stage_index]:
            self.findings.add_violation(Promise.DURABILITY, f"{subject} was not computed from the previous step")
        self.log.check_dependencies(subject, [aggregate.aggregator_id for aggregate in candidate.aggregates])
        contributions = {
            updates[0].node_id: updates for aggregate in candidate.aggregates for updates in aggregate.contributions
        }
        actual_ids = {}
        for update in (update for updates in contributions.values() for update in updates):
            name = f"update {update.header.sequence} of node {update.node_id}"
            self.log.check_version(name, update.header.version)
            self.log.check_dependencies(name, unpack_ids(update.header.dependencies))
            actual_ids[update.update_id] = update.header.batch_ids
        if actual_ids != {update.update_id: update.batch_ids for work in record.work for update in work.updates}:
            self.findings.add_violation(
                Promise.AT_MOST_ONCE, f"the weights of {subject} contain other updates than its record lists"
            )
        self.saved_hop_counts[record.stage_index] += sum(map(len, actual_ids.values()))
        for work in record.work:
            self.refused_hops.update(work.refused_hops)
