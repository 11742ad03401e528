"""The volunteer's caps on hours, traffic, memory and disk, and the decision that they imply. No I/O."""

import calendar
import re
from dataclasses import dataclass
from datetime import date, datetime, timedelta
from typing import Literal, NamedTuple, Self

from swarmpipe.planning.part_time import DRAIN_TRAFFIC_FRACTION, MAX_JOIN_TRAFFIC_FRACTION
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import format_bytes

_MINUTES_PER_DAY = 24 * 60
STOP_TRAFFIC_FRACTION = 0.98  # of the monthly cap; the rest covers the bytes that are in flight when the worker stops


@dataclass(frozen=True)
class DailyHours:
    """A range of local time, which may cross midnight."""

    start_minute: int
    end_minute: int

    @classmethod
    def parse(cls, text: str) -> Self:
        time_pattern = r"\s*(\d{1,2})(?::([0-5]\d))?\s*"
        if match := re.fullmatch(f"{time_pattern}[-\N{EN DASH}]{time_pattern}", text):
            start_hour, start_minute, end_hour, end_minute = map(int, match.groups("0"))
            start, end = 60 * start_hour + start_minute, 60 * end_hour + end_minute
            if start != end and start < _MINUTES_PER_DAY and end <= _MINUTES_PER_DAY:
                return cls(start, end)
        raise UserError(f"hours={text!r} is not a range of two different 24-hour times, such as 22:00-07:30")

    @property
    def duration_hours(self) -> float:
        return ((self.end_minute - self.start_minute) % _MINUTES_PER_DAY or _MINUTES_PER_DAY) / 60

    def contains(self, time: datetime) -> bool:
        minute = 60 * time.hour + time.minute
        if self.start_minute < self.end_minute:
            return self.start_minute <= minute < self.end_minute
        return minute >= self.start_minute or minute < self.end_minute

    def __str__(self) -> str:
        return "-".join(f"{minute // 60:02}:{minute % 60:02}" for minute in (self.start_minute, self.end_minute))


def get_billing_period(local_time: datetime, billing_day: int) -> tuple[date, date]:
    """Return the first day of the period that contains local_time, and that of the next one."""
    month = local_time.date().replace(day=1)
    months = [month - timedelta(1), month, month + timedelta(31)]
    starts = [day.replace(day=min(billing_day, calendar.monthrange(day.year, day.month)[1])) for day in months]
    return (starts[0], starts[1]) if local_time.date() < starts[1] else (starts[1], starts[2])


class Suspension(NamedTuple):
    """Why the worker may not run now. It starts again by itself when the reason ends."""

    departure: Literal["drain", "stop"]
    reason: str
    serves_audits: bool = True  # it can outlast the run, so open audits are still answered


@dataclass(frozen=True, kw_only=True)
class Limits:
    """None means no cap. The worker itself enforces the caps on threads and upload rate."""

    memory_bytes: float | None = None
    disk_bytes: float | None = None
    monthly_traffic_bytes: float | None = None
    billing_day: int = 1  # the day of the month on which the traffic count restarts
    hours: DailyHours | None = None
    is_dedicated: bool = False  # The worker does not yield to other programs, or to a battery.
    needs_idle_machine: bool = False

    def is_traffic_spent(self, month_traffic_bytes: int) -> bool:
        """Return whether the worker may not even answer audits. They stay open, and hold its credit."""
        cap = self.monthly_traffic_bytes
        return cap is not None and month_traffic_bytes >= STOP_TRAFFIC_FRACTION * cap

    def find_suspension(
        self, local_time: datetime, month_traffic_bytes: int, join_traffic_fraction: float = 0.0
    ) -> Suspension | None:
        """Each day adds its share of the monthly cap to the allowance, which the worker spends at full speed.

        Averaging costs the same bytes at any speed, so a throttled worker would earn less for each byte.
        join_traffic_fraction is the share of the running session's traffic that preceded its first hop.
        """
        if (cap := self.monthly_traffic_bytes) is not None:
            start, end = get_billing_period(local_time, self.billing_day)
            usable_bytes = DRAIN_TRAFFIC_FRACTION * cap
            resume_date = min(
                end, start + timedelta(int(min(1, month_traffic_bytes / usable_bytes) * (end - start).days))
            )
            if resume_date == end or (
                resume_date > local_time.date() and join_traffic_fraction <= MAX_JOIN_TRAFFIC_FRACTION
            ):
                is_spent = self.is_traffic_spent(month_traffic_bytes)
                return Suspension(
                    "stop" if is_spent else "drain",
                    f"{format_bytes(month_traffic_bytes)} of the monthly {format_bytes(cap)} is used; "
                    f"work resumes on {resume_date}",
                    serves_audits=not is_spent,
                )
        if self.hours is not None and not self.hours.contains(local_time):
            return Suspension("drain", f"the local time is outside --hours {self.hours}")
        return None

    def check_usage(self, memory_bytes: int, disk_bytes: int) -> None:
        for resource, used, cap in (("memory", memory_bytes, self.memory_bytes), ("disk", disk_bytes, self.disk_bytes)):
            if cap is not None and used > cap:
                raise UserError(
                    f"the worker uses {format_bytes(used)} of {resource}, above its cap of {format_bytes(cap)}; "
                    f"raise --max-{resource}-gb"
                )
