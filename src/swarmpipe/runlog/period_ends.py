"""The entries other than saves at which a payout period ends."""

import msgspec

from swarmpipe.runlog import entries


class PeriodEnd(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The period of step ends with this entry. It replaces the save of step, if there is one."""

    entry_index: int
    step: int
    unix_time: float = 0.0  # Only a decision after the finish has one. The others follow the date of the latest save.
    is_skipped: bool = False  # Only a former lab can have the rest of this step's entries.


class PeriodEnds(msgspec.Struct):
    """An end never moves once its period can be exported, except after a finish that 0.4.0 or earlier logged."""

    items: list[PeriodEnd] = []
    date_steps: dict[float, int] = {}  # The first_step of each PeriodClosed, by unix_time.
    is_step_open: bool = False  # The latest step was saved as the run's last, so its period awaits the settlement.
    is_finished: bool = False
    is_old_finish: bool = False  # 0.4.0 or earlier logged it, and then exported future dates without a PeriodClosed.
    is_growing: bool = False  # The last period includes every entry until the first decision with a unix_time.

    def apply_entry(self, entry: entries.Entry, entry_index: int, step: int, next_step: int) -> None:
        """step and next_step are those of the state before entry."""
        match entry:
            case entries.RunFinished():
                has_own_step = entry.ends_period and not self.is_step_open
                self.items.append(PeriodEnd(entry_index, next_step if has_own_step else step))
                self.is_step_open, self.is_finished = False, True
                self.is_old_finish = self.is_growing = not entry.ends_period
            case entries.FlagOverturned() | entries.CreditCompensated() if self.is_finished and entry.unix_time:
                self.items.append(PeriodEnd(entry_index, max(next_step, self.items[-1].step + 1), entry.unix_time))
                self.is_growing = False
            case entries.PeriodClosed():
                self.date_steps[entry.unix_time] = entry.first_step
            case _ if self.is_growing:
                self.items[-1] = PeriodEnd(entry_index, step)

    def clamp_step(self, unix_time: float, first_step: int) -> int:
        """Return the step nearest to first_step for which unix_time keeps its order among the exported dates."""
        min_step = max([first_step, *(step for date, step in self.date_steps.items() if date <= unix_time)])
        return min([min_step, *(step for date, step in self.date_steps.items() if date >= unix_time)])

    def update_open_step(self, entry: entries.Entry, has_last_step: bool) -> None:
        """has_last_step is that of the state after entry. A period that was closed once never reopens."""
        self.is_step_open = has_last_step and (self.is_step_open or isinstance(entry, entries.StepSaved))
