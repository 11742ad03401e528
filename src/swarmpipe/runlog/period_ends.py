"""The entries other than saves at which a period of the ledger ends."""

import msgspec

from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import PeriodEnd


class PeriodEnds(msgspec.Struct):
    """An end never moves once its period can be exported."""

    items: list[PeriodEnd] = []
    date_steps: dict[float, int] = {}  # The first_step of each PeriodClosed, by unix_time.
    is_step_open: bool = False  # The latest step was saved as the run's last, so its period ends with RunFinished.

    def apply_entry(self, entry: entries.Entry, entry_index: int, step: int, has_last_step: bool) -> None:
        """step and has_last_step are those of the state after entry. A period that was closed once never reopens."""
        match entry:
            case entries.RunFinished():
                self.items.append(PeriodEnd(entry_index, step if self.is_step_open else step + 1))
                self.is_step_open = False
            case entries.PeriodClosed():
                self.date_steps[entry.unix_time] = entry.first_step
            case entries.ImportFinished():
                self.items = list(entry.period_ends)
                self.is_step_open &= all(end.step < step for end in self.items)
        self.is_step_open = has_last_step and (self.is_step_open or isinstance(entry, entries.StepSaved))

    def add_late_entry(self, entry_index: int, unix_time: float) -> None:
        """Each entry that transfers credit after the finish has the next step number as a period of its own."""
        self.items.append(PeriodEnd(entry_index, self.items[-1].step + 1, unix_time))

    def clamp_step(self, unix_time: float, first_step: int) -> int:
        """Return the step nearest to first_step for which unix_time keeps its order among the exported dates."""
        min_step = max([first_step, *(step for date, step in self.date_steps.items() if date <= unix_time)])
        return min([min_step, *(step for date, step in self.date_steps.items() if date >= unix_time)])
