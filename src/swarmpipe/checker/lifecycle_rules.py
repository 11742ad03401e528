"""Which step may come next, given the operator's entries: pauses, rollbacks, restores and the end of the run."""

from collections.abc import Sequence

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord


class LifecycleRules:
    def __init__(self, creation: entries.RunCreated, findings: Findings) -> None:
        self.step = -1
        self._findings = findings
        self._weights_hashes: dict[int, int] = {}  # of all stages, by step
        self._total_steps = creation.config.optimizer.total_steps
        self._is_imported = creation.is_imported  # An earlier release saved the current step.
        self._next_step = self._skipped_count = 0
        self._requested_step: int | None = None  # of a rollback that is not saved yet
        self._remaining_counts: dict[str, int] = {}  # the training steps that may still be saved, by cause
        self._max_staleness = creation.config.pipeline.max_staleness  # the highest so far
        self._flag_steps: dict[int, int] = {}  # by node id
        self._overturned_step: int | None = None  # the highest step of a flag that was overturned

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        match entry:
            case entries.StepSaved():
                self._check_step(entry, records)
            case entries.RollbackRequested():
                self._requested_step = entry.step
            case entries.ImportFinished():
                self._is_imported = False
            case entries.RollbackCancelled():
                self._requested_step = None
            case entries.StepsSkipped():
                self._skipped_count += max(entry.next_step - self._next_step, 0)
                self._next_step = max(self._next_step, entry.next_step)
            case entries.SettingsChanged():
                self._total_steps = entry.values.get("total_steps", self._total_steps)
                self._max_staleness = max(self._max_staleness, entry.values.get("max_staleness", 0))
            case entries.FlagOverturned():
                self._overturned_step = max(self._overturned_step or 0, self._flag_steps.get(entry.node_id, 0))
            case entries.PauseChanged(is_paused=True):
                self._remaining_counts.setdefault("a pause", 1)  # the step in progress
            case entries.PauseChanged():
                self._remaining_counts.pop("a pause", None)
                self._remaining_counts.pop("a divergence", None)
            case entries.HeldoutMeasured() if entry.pause_reason:
                self._remaining_counts.setdefault("a divergence", 1)
            case entries.FinishRequested():
                self._remaining_counts.setdefault("the request to finish", 1)
            case entries.TrainingEnded() | entries.RunFinished():
                self._remaining_counts["the end of training"] = 0
        self._flag_steps |= {flag.node_id: self.step for flag in entries.list_flags(entry)}

    def _check_step(self, entry: entries.StepSaved, records: Sequence[StageRecord]) -> None:
        step = entry.step
        if step < self._next_step:
            self._findings.add_violation(Promise.PARTITIONS, f"step {step} is saved again after step {self.step}")
        elif step > self._next_step:
            self._report(f"step {step} follows step {self.step}")
        self.step, self._next_step = step, step + 1
        self._weights_hashes[step] = hash(tuple(record.weights_root for record in records))
        if self._requested_step is not None:
            self._check_rollback(self._requested_step, records)
        elif step and not self._is_imported:
            self._check_training_step(records)

    def _check_rollback(self, requested_step: int, records: Sequence[StageRecord]) -> None:
        self._findings.coverage["rollbacks"] += 1
        self._requested_step = None
        self._remaining_counts.pop("a divergence", None)
        if self._weights_hashes[self.step] != self._weights_hashes.get(requested_step):
            self._report(f"step {self.step} is a rollback, but lacks the weights of step {requested_step}")
        for record in records:
            if record.has_work or any(tile.list_roots() for tile in record.tiles):
                self._report(
                    f"the rollback in step {self.step} keeps work or optimizer state of stage {record.stage_index}"
                )

    def _check_training_step(self, records: Sequence[StageRecord]) -> None:
        if not all(record.update_root for record in records):
            self._report(f"step {self.step} replaces the weights without a request for a rollback")
        # Work up to the step of an overturned flag is refused, and only steps make it stale.
        may_be_empty = (
            self._overturned_step is not None and self.step <= self._overturned_step + self._max_staleness + 1
        )
        if not (may_be_empty or any(record.has_work for record in records)):
            self._report(f"step {self.step} has no work")
        if 0 < self._total_steps < self.step - self._skipped_count:
            self._report(f"step {self.step} is saved after total_steps={self._total_steps}")
        for cause, count in self._remaining_counts.items():
            if count <= 0:
                self._report(f"step {self.step} is saved after {cause}")
            self._remaining_counts[cause] = count - 1

    def _report(self, message: str) -> None:
        self._findings.add_violation(Promise.DURABILITY, message)
