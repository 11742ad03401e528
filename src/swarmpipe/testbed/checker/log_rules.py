"""What the promises require of each log entry, given the entries before it and each node's true host."""

from collections.abc import Collection, Mapping, Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.testbed.checker.findings import Findings, Promise

REQUIRED_HOST_COUNT = 3


class LogRules:
    """Unlike the coordinator, this remembers every batch of the run and never closes a lease."""

    def __init__(self, config: RunConfig, host_ids: Mapping[int, str], findings: Findings) -> None:
        self.config = config
        self.step = -1
        self.leader_index = -1
        self._rollback_step = 0  # it closes every lease
        self.flagged_ids: set[int] = set()
        self.lease_steps: dict[int, int] = {}  # batch id -> the step of its latest lease
        self._host_ids = host_ids
        self._findings = findings
        self._stage_masks: dict[int, int] = {}  # batch id -> the stages that saved it
        self._unsaved_steps: dict[int, int] = {}  # lease_steps of the batches that no stage has saved

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.RolesAssigned):
            self.leader_index = entry.leader_index
        elif isinstance(entry, entries.NodesFlagged):
            self.flagged_ids.update(flag.node_id for flag in entry.flags)
        elif isinstance(entry, entries.FlagOverturned):
            self.flagged_ids.discard(entry.node_id)
        elif isinstance(entry, entries.BatchesLeased):
            self._check_lease(entry.batch_ids)
        elif isinstance(entry, entries.StepSaved):
            self._check_step(entry.step, records)

    def check_version(self, subject: str, version: int) -> None:
        """Verify the version of a gradient in the step that check_entry saw last."""
        staleness = self.step - 1 - version
        if not 0 <= staleness <= self.config.max_staleness:
            self._findings.add_violation(
                Promise.STALENESS,
                f"step {self.step} contains {subject} with version={version}: staleness={staleness} is outside "
                f"0 to max_staleness={self.config.max_staleness}",
            )

    def check_dependencies(self, subject: str, node_ids: Collection[int]) -> None:
        """Verify the nodes that a part of the step that check_entry saw last was computed from."""
        if flagged_ids := self.flagged_ids.intersection(node_ids):
            self._findings.add_violation(
                Promise.CREDIT_AND_EXCLUSION,
                f"step {self.step} contains {subject}, which depends on the flagged nodes {sorted(flagged_ids)}",
            )

    def _check_lease(self, batch_ids: Sequence[int]) -> None:
        def report(message: str) -> None:
            self._findings.add_violation(Promise.AT_MOST_ONCE, f"a lease at step {self.step} {message}")

        oldest_fresh_step = max(self._rollback_step, self.step - self.config.max_staleness)
        has_new_batch = False
        for batch_id in batch_ids:
            earlier_step = self.lease_steps.get(batch_id)
            if batch_id in self._stage_masks:
                report(f"reissues batch {batch_id}, which a stage has saved")
            elif earlier_step is not None and earlier_step >= oldest_fresh_step:
                report(f"reissues batch {batch_id} while its lease of step {earlier_step} can still be saved")
            has_new_batch |= earlier_step is None
            self.lease_steps[batch_id] = self._unsaved_steps[batch_id] = self.step
        if has_new_batch and min(self._unsaved_steps.values()) < oldest_fresh_step:
            skipped_id = min(self._unsaved_steps, key=self._unsaved_steps.__getitem__)
            report(f"issues new batches and skips batch {skipped_id}, which no stage saved")

    def _check_step(self, step: int, records: Sequence[StageRecord]) -> None:
        if step <= self.step:
            self._findings.add_violation(Promise.PARTITIONS, f"step {step} is saved again after step {self.step}")
        elif step > self.step + 1:
            self._findings.add_violation(Promise.DURABILITY, f"step {step} follows step {self.step}")
        self.step = step
        if records and not any(record.update_root or record.work for record in records):
            self._rollback_step = step
        self._findings.coverage["saved steps"] += 1
        actual_keys = [(record.stage_index, record.step) for record in records]
        if actual_keys != [(stage_index, step) for stage_index in range(self.config.stage_count)]:
            self._findings.add_violation(
                Promise.DURABILITY, f"step {step} has the records of (stage, step)={actual_keys}"
            )
        for record in records:
            self._check_holders(record)
            self._check_work(record)

    def _check_holders(self, record: StageRecord) -> None:
        holder_ids = [holder.node_id for holder in record.holders if holder.node_id not in self.flagged_ids]
        host_ids = {self._host_ids[node_id] for node_id in holder_ids if node_id in self._host_ids}
        if len(host_ids) < REQUIRED_HOST_COUNT:
            self._findings.add_violation(
                Promise.DURABILITY,
                f"step {self.step} of stage {record.stage_index} has the unflagged holders {holder_ids} on "
                f"{len(host_ids)} hosts; {REQUIRED_HOST_COUNT} are required",
            )

    def _check_work(self, record: StageRecord) -> None:
        node_ids = {tile.aggregator_id for tile in record.tiles} | set(unpack_ids(record.dependencies))
        node_ids.update(work.node_id for work in record.work if work.updates)
        self.check_dependencies(f"the record of stage {record.stage_index}", node_ids)
        for work in record.work:
            for update in work.updates:
                subject = f"update {update.sequence} of node {work.node_id}"
                self.check_version(subject, update.version)
                self._findings.coverage["saved hops"] += len(update.batch_ids)
                lease_steps = [self._mark_saved(batch_id, record.stage_index) for batch_id in update.batch_ids]
                self.check_version(f"a lease of {subject}", min(lease_steps, default=update.version))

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
        return self.step - 1 if lease_step is None else lease_step
