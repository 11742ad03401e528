"""ObjectsReleased never takes what the latest step, a rollback, an appeal or a running backup needs."""

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.config.run import RunConfig
from swarmpipe.runlog import entries
from swarmpipe.runlog.state import PIN_STEPS


class ReleaseRules:
    def __init__(self, config: RunConfig, findings: Findings) -> None:
        self._findings = findings
        self._holding_steps = config.verification.holding_steps
        self._step = -1
        self._segments: list[list[entries.Segment]] = []
        self._rollback_step: int | None = None
        self._flags: dict[int, tuple[entries.Flag, int]] = {}  # by node id, with the step at which each was logged
        self._backup_steps: dict[bytes, int] = {}  # of the latest BackupStarted of each running backup

    def check_entry(self, entry: entries.Entry) -> None:
        match entry:
            case entries.StepSaved():
                self._step, self._rollback_step = entry.step, None
            case entries.RollbackRequested():
                self._rollback_step = entry.step
                self._require_step(entry.step, "the target of a rollback")
            case entries.RollbackCancelled() | entries.TrainingEnded():
                self._rollback_step = None
            case entries.FlagOverturned():
                self._flags.pop(entry.node_id, None)
            case entries.BackupStarted():
                self._backup_steps[entry.backup_id] = self._step
            case entries.BackupFinished() | entries.BackupAborted() | entries.BackupExpired():
                self._backup_steps.pop(entry.backup_id, None)
            case entries.RunRestored():
                self._backup_steps.clear()
            case entries.ObjectsReleased():
                self._check_release(entry)
        self._flags |= {flag.node_id: (flag, self._step) for flag in entries.list_flags(entry)}

    def _check_release(self, entry: entries.ObjectsReleased) -> None:
        self._findings.coverage["releases"] += 1
        for index, previous in enumerate(self._segments):
            bases = {first for first, _ in previous}
            if steps := [first for first, _ in entry.segments[index] if first < max(bases) and first not in bases]:
                self._report(f"the released snapshot of step {steps[0]} of stage {index} is used again")
        self._segments = entry.segments
        if any(not segments or segments[-1][0] > self._step for segments in entry.segments):
            self._report(f"the latest step {self._step} is released")
            self._segments = []
        if self._rollback_step is not None:
            self._require_step(self._rollback_step, "the target of a rollback")
        if any(self._step < step + PIN_STEPS for step in self._backup_steps.values()):
            self._report(f"objects are released at step {self._step}, while a backup runs")
        for flag, step in self._flags.values():
            is_released = any(flag.evidence_id.hex() in name for name in entry.names if name.startswith("evidence/"))
            if is_released and self._step <= step + self._holding_steps:
                self._report(f"the evidence against node {flag.node_id} is released while it can be appealed")

    def _require_step(self, step: int, role: str) -> None:
        for segments in self._segments:
            if step < segments[-1][0] and not any(first <= step <= last for first, last in segments):
                return self._report(f"step {step}, {role}, is released")
        return None

    def _report(self, message: str) -> None:
        self._findings.add_violation(Promise.DURABILITY, message)
