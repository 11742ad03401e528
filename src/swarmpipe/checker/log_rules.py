"""What the promises require of each log entry, given the entries before it and each node's true host."""

import ipaddress
from collections import defaultdict
from collections.abc import Mapping, Sequence

from swarmpipe.checker.findings import Findings, Promise, Rule
from swarmpipe.checker.lifecycle_rules import LifecycleRules
from swarmpipe.checker.log_position import LogPosition
from swarmpipe.checker.mapping_rules import MappingRules
from swarmpipe.checker.optimizer_rules import OptimizerRules
from swarmpipe.checker.release_rules import ReleaseRules
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord

REQUIRED_HOST_COUNT = 3
IPV6_PREFIX_LENGTH = 64
MIN_UNSAMPLED_PROBABILITY = 1e-12
MIN_UNSAMPLED_COUNT = 32
LEASE_RETENTION_STEPS = 32  # beyond max_staleness; later, one bit remembers that the batch is saved
BITMAP_PAGE_SIZE = 4096


def get_network(host_id: str) -> str:
    """One machine can use every IPv6 address of its prefix."""
    try:
        return str(ipaddress.IPv6Network((host_id, IPV6_PREFIX_LENGTH), strict=False)) if ":" in host_id else host_id
    except ValueError:
        return host_id


class LogRules(LogPosition):
    """Unlike the coordinator, this remembers of every batch of the run whether it is saved."""

    def __init__(self, creation: entries.RunCreated, host_ids: Mapping[int, str], findings: Findings) -> None:
        super().__init__(creation.config, findings)
        self.worker_ids: dict[int, list[int]] = {}  # by stage, of its latest step with work
        self.is_finished = False
        self.open_checks: dict[bytes, int] = {}  # the subject by check id
        self._host_ids = host_ids
        self._reported_indices: set[int] = set()  # of the datasets whose failure has caused a warning
        self._lifecycle = LifecycleRules(creation, findings)
        self._releases = ReleaseRules(creation.config, findings)
        self._mapping = MappingRules(creation, findings)
        self._optimizer = OptimizerRules(findings)
        self._trusted_invite_ids: set[bytes] = set()
        self._owners: dict[int, str | int] = {}  # the account, or the node id if the operator vouches for its host
        self._unsampled: dict[int, tuple[int, float]] = {}  # count and probability of a node's latest updates
        self._stage_masks: dict[int, int] = {}  # batch id -> the stages that saved it
        self._old_batches: defaultdict[int, int] = defaultdict(int)  # a bitmap by page, of the other saved batches
        self._unsaved_steps: dict[int, int] = {}  # lease_steps of the batches that no stage has saved

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        self._lifecycle.check_entry(entry, records)
        self._releases.check_entry(entry)
        self._optimizer.follow_entry(entry)
        self.is_finished |= isinstance(entry, entries.RunFinished)
        for record in [entry] if isinstance(entry, entries.AuditsRecorded) else records:
            for event in record.audits.checks:
                if isinstance(event, entries.CheckOpened):
                    self.open_checks[event.check_id] = event.node_id
                elif isinstance(event, entries.CheckClosed):
                    self.open_checks.pop(event.check_id, None)
        if isinstance(entry, entries.InviteCreated) and entry.invite.is_trusted:
            self._trusted_invite_ids.add(entry.invite.invite_id)
        elif isinstance(entry, entries.NodesAdmitted):
            for node in entry.nodes:
                self._owners[node.node_id] = (
                    node.node_id if node.invite_id in self._trusted_invite_ids else node.account
                )
        elif isinstance(entry, entries.InviteChanged) and entry.invite_id in self._trusted_invite_ids:
            self._owners[entry.node_id] = entry.node_id  # No node may change back to an untrusted invite.
        elif isinstance(entry, entries.BatchesLeased):
            self._check_lease(entry)
        batch_shape = self.config.pipeline.microbatch_size, self.config.model.sequence_length
        self.follow_entry(entry)
        if isinstance(entry, entries.StepSaved):
            self._check_step(entry.step, records, {flag.node_id for flag in entry.late_flags})
        changes_shape = batch_shape != (self.config.pipeline.microbatch_size, self.config.model.sequence_length)
        self._mapping.check_entry(entry, changes_shape)
        if changes_shape:
            self._unsaved_steps.clear()  # batches of the former shape cannot be reissued

    def _check_lease(self, lease: entries.BatchesLeased) -> None:
        def report(message: str) -> None:
            self._findings.add_violation(Promise.AT_MOST_ONCE, f"a lease at step {self.step} {message}")

        oldest_fresh_step = max(self.step - self.config.pipeline.max_staleness, self.closing_step)
        new_count = 0
        for batch_id in lease.batch_ids:
            earlier_step = self.lease_steps.get(batch_id)
            if batch_id in self._stage_masks or self._is_old_batch(batch_id):
                report(f"reissues batch {batch_id}, which a stage has saved")
            elif earlier_step is not None and earlier_step >= oldest_fresh_step:
                report(f"reissues batch {batch_id} while its lease of step {earlier_step} can still be saved")
            new_count += earlier_step is None
            self.lease_steps[batch_id] = self._unsaved_steps[batch_id] = self.step
        skipped_ids = [batch_id for batch_id, step in self._unsaved_steps.items() if step < oldest_fresh_step]
        if new_count and (skipped_id := self._find_unexcused_batch(lease, new_count, skipped_ids)) is not None:
            report(f"issues new batches and skips batch {skipped_id}, which no stage saved")

    def _find_unexcused_batch(self, lease: entries.BatchesLeased, new_count: int, skipped_ids: list[int]) -> int | None:
        """A batch may wait while its dataset has weight 0 or fails, or while half of a mix's lease is reissued."""
        if len(skipped_ids) > lease.deferred_count:  # The leader has lost a batch id.
            return min(skipped_ids, key=self._unsaved_steps.__getitem__)
        datasets = self._mapping.datasets
        failed_indices = range(len(datasets)) if lease.failed_indices is None else lease.failed_indices
        is_half_reissued = len(datasets) > 1 and 2 * new_count <= len(lease.batch_ids) + 1
        for batch_id, index in self._mapping.get_dataset_indices(skipped_ids).items():
            if not datasets[index].weight:
                continue
            if index not in failed_indices and index not in lease.omitted_indices:
                if not is_half_reissued:
                    return batch_id
            elif index not in self._reported_indices:
                self._reported_indices.add(index)
                self._findings.add_warning(
                    f"from step {self.step}, unsaved batches were not reissued, as dataset {index} could not be read"
                )
        return None

    def _check_step(self, step: int, records: Sequence[StageRecord], convicted_ids: set[int]) -> None:
        self._findings.coverage["saved steps"] += 1
        actual_keys = [(record.stage_index, record.step) for record in records]
        if actual_keys != [(stage_index, step) for stage_index in range(self.config.model.stage_count)]:
            self._findings.add_violation(
                Promise.DURABILITY, f"step {step} has the records of (stage, step)={actual_keys}"
            )
        for record in records:
            self._check_holders(record, convicted_ids)
            self._check_work(record)
            self._optimizer.check_record(record, self.flagged_ids)
        if step % LEASE_RETENTION_STEPS == 0:
            self._forget_leases(step - self.config.pipeline.max_staleness - LEASE_RETENTION_STEPS)

    def _forget_leases(self, oldest_step: int) -> None:
        for batch_id in [key for key in self._stage_masks if self.lease_steps.get(key, -1) < oldest_step]:
            page_index, bit_index = divmod(batch_id, BITMAP_PAGE_SIZE)
            self._old_batches[page_index] |= 1 << bit_index
            del self._stage_masks[batch_id]
            self.lease_steps.pop(batch_id, None)

    def _is_old_batch(self, batch_id: int) -> bool:
        page_index, bit_index = divmod(batch_id, BITMAP_PAGE_SIZE)
        return bool(self._old_batches.get(page_index, 0) >> bit_index & 1)

    def _check_holders(self, record: StageRecord, convicted_ids: set[int]) -> None:
        holder_ids = [holder.node_id for holder in record.holders if holder.node_id not in self.flagged_ids]
        holder_ids = [node_id for node_id in holder_ids if node_id not in convicted_ids]
        host_ids = {self._host_ids[node_id] for node_id in holder_ids if node_id in self._host_ids}
        if len(host_ids) < REQUIRED_HOST_COUNT:
            self._findings.add_violation(
                Promise.DURABILITY,
                f"step {self.step} of stage {record.stage_index} has the unflagged holders {holder_ids} on "
                f"{len(host_ids)} hosts; {REQUIRED_HOST_COUNT} are required",
            )
        elif len({self._owners.get(node_id, node_id) for node_id in holder_ids}) < REQUIRED_HOST_COUNT:
            self._findings.add_violation(
                Promise.DURABILITY,
                f"step {self.step} of stage {record.stage_index} has the holders {holder_ids}, of fewer than "
                f"{REQUIRED_HOST_COUNT} accounts",
            )

    def _check_work(self, record: StageRecord) -> None:
        node_ids = {tile.aggregator_id for tile in record.tiles} | set(unpack_ids(record.dependencies))
        if worker_ids := [work.node_id for work in record.work if work.updates]:
            self.worker_ids[record.stage_index] = worker_ids
        node_ids.update(worker_ids)
        self.check_dependencies(f"the record of stage {record.stage_index}", node_ids)
        for work in record.work:
            for update in work.updates:
                subject = f"update {update.sequence} of node {work.node_id}"
                self.check_version(subject, update.version)
                self._findings.coverage["saved hops"] += len(update.batch_ids)
                lease_steps = [self._mark_saved(batch_id, record.stage_index) for batch_id in update.batch_ids]
                self.check_version(f"a lease of {subject}", min(lease_steps, default=update.version))
                self._check_sampling(work.node_id, update)

    def _check_sampling(self, node_id: int, update: entries.SavedUpdate) -> None:
        count, probability = self._unsampled.pop(node_id, (0, 1.0))
        if update.is_sampled:
            return
        rate = min(self.list_audit_rates(update.version))  # Its supervisor admitted it after that step.
        count, probability = count + 1, probability * (1 - rate)
        if probability < MIN_UNSAMPLED_PROBABILITY and count > MIN_UNSAMPLED_COUNT:
            self._findings.add_violation(
                Rule.NO_SELF_ASSESSMENT,
                f"none of {count} updates of node {node_id} was sampled at audit_rate={rate}",
            )
        else:
            self._unsampled[node_id] = count, probability

    def _mark_saved(self, batch_id: int, stage_index: int) -> int:
        """Return the step of the batch's latest lease."""
        mask, lease_step = self._stage_masks.get(batch_id, 0), self.lease_steps.get(batch_id)
        if mask >> stage_index & 1 or lease_step is None:
            cause = "without a lease" if lease_step is None else "a second time"
            self._findings.add_violation(
                Promise.AT_MOST_ONCE, f"step {self.step} saves batch {batch_id} at stage {stage_index} {cause}"
            )
        self._stage_masks[batch_id] = mask | 1 << stage_index
        self._unsaved_steps.pop(batch_id, None)
        return self.parent_step if lease_step is None else lease_step
