"""Attributes a report of unserved evidence to the subject or to the reporter, for the pay of the next auditor."""

from collections import deque
from collections.abc import Collection
from typing import NamedTuple

from swarmpipe.runlog.penalties import FORGIVENESS_STEPS


class UnservedReport(NamedTuple):
    step: int
    subject_id: int
    reporter_id: int


class UnservedReports:
    """Either party can cause such a report, but the one that does so repeatedly has more of them than its peers."""

    def __init__(self) -> None:
        self._reports: deque[UnservedReport] = deque()  # of the latest FORGIVENESS_STEPS, oldest first

    def add_reports(self, step: int, subject_id: int, reporter_ids: Collection[int]) -> None:
        self._reports.extend(UnservedReport(step, subject_id, key) for key in reporter_ids)
        while self._reports and self._reports[0].step + FORGIVENESS_STEPS <= step:
            self._reports.popleft()

    def is_caused_by_subject(self, subject_id: int, reporter_id: int) -> bool:
        """Return whether more reports name subject_id than reporter_id has sent."""
        subject_count = sum(report.subject_id == subject_id for report in self._reports)
        return subject_count > sum(report.reporter_id == reporter_id for report in self._reports)
