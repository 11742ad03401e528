"""A verdict precedes the next step. Only 0.6.0 let it follow a step that had repeated its rounds."""

from collections.abc import Iterable, Iterator, Sequence

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import Flag, StageRecord

LogItem = tuple[entries.Entry, Sequence[StageRecord]]


class LateFlags(entries.NodesFlagged, frozen=True):
    """Stands for StepSaved.late_flags. It has no index in the log."""


class FlagRules:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._has_flag = False  # since the latest step or repetition
        self._is_repeated = False  # since the latest step
        self._convictions: dict[int, Flag] = {}

    def check_entries(self, items: Iterable[LogItem]) -> Iterator[LogItem]:
        """Yield items, and after a step its late flags, so that other rules treat them like any flag."""
        for entry, records in items:
            self.check_entry(entry)
            yield entry, records
            if isinstance(entry, entries.StepSaved) and entry.late_flags:
                yield LateFlags(entry.late_flags, entry.unix_time), []

    def check_entry(self, entry: entries.Entry) -> None:
        match entry:
            case entries.NodesFlagged():
                self._has_flag = True
                for flag in entry.flags:
                    self._convictions.pop(flag.node_id, None)
            case entries.RoundsRepeated():
                if not self._has_flag:
                    cause = "a second time for the same flags" if self._is_repeated else "without a flag"
                    self._report(f"the rounds of step {entry.step} are repeated {cause}")
                self._has_flag, self._is_repeated = False, True
            case entries.NodesConvicted():
                node_ids = [flag.node_id for flag in entry.flags]
                if not self._is_repeated:
                    self._report(f"the flags of nodes {node_ids} wait for a step that has not repeated its rounds")
                self._convictions.update(zip(node_ids, entry.flags, strict=True))
            case entries.RunFinished() if self._convictions:
                self._report(f"the run finished without the flags of the convicted nodes {sorted(self._convictions)}")
            case entries.StepSaved():
                self._check_step(entry)
                self._has_flag = self._is_repeated = False
                self._convictions = {}

    def _check_step(self, entry: entries.StepSaved) -> None:
        late_ids = sorted(flag.node_id for flag in entry.late_flags)
        if entry.late_flags != list(self._convictions.values()):
            self._report(f"step {entry.step} flags {late_ids}, but nodes {sorted(self._convictions)} were convicted")
        if late_ids and entry.excludes_convicted_nodes:
            self._report(f"step {entry.step} was saved between the verdicts against nodes {late_ids} and their flags")
        elif late_ids:
            self._findings.coverage["steps with late flags"] += 1
            self._findings.add_warning(
                f"step {entry.step} had repeated its rounds when nodes {late_ids} were convicted, so it can contain "
                "their work; their flags follow it, and they earn nothing for it"
            )

    def _report(self, message: str) -> None:
        self._findings.add_violation(Promise.CREDIT_AND_EXCLUSION, message)
