"""Where releases up to 0.5.0 ended payout periods, other than at saves. Frozen."""

from typing import Any

from swarmpipe.runlog.entries import PeriodEnd


class StoredPeriodEnds:
    def __init__(self) -> None:
        self.items: list[PeriodEnd] = []
        self._is_step_open = False  # The latest step was saved as the run's last, so its period awaits the settlement.
        self._is_finished = False
        self._is_growing = False  # After a finish of 0.4.0 or earlier, until the first decision with a date.

    def apply_entry(
        self, fields: dict[str, Any], indices: range, step: int, next_step: int, has_last_step: bool
    ) -> None:
        """indices are those of the converted entries. The steps are as before them, and has_last_step as after."""
        kind, ends_period, last_index = fields["type"], fields.get("ends_period", False), indices.stop - 1
        if kind == "RunRestored" and ends_period and not fields["covers_payouts"]:
            end_step = step if self._is_step_open else next_step
            self.items.append(PeriodEnd(indices.start - 1, end_step, is_skipped=not self._is_step_open))
            self._is_step_open = False
        elif kind == "RunFinished":
            self.items.append(PeriodEnd(last_index, next_step if ends_period and not self._is_step_open else step))
            self._is_step_open, self._is_finished, self._is_growing = False, True, not ends_period
        elif kind in ("FlagOverturned", "CreditCompensated") and self._is_finished and fields.get("unix_time"):
            self.items.append(PeriodEnd(last_index, max(next_step, self.items[-1].step + 1), fields["unix_time"]))
            self._is_growing = False
        elif self._is_growing and kind != "PeriodClosed":
            self.items[-1] = PeriodEnd(last_index, step)
        self._is_step_open = has_last_step and (self._is_step_open or kind == "StepSaved")
