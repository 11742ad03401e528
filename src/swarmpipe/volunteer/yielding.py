"""Gives the machine's owner precedence: low priority, and no work on battery or under memory pressure."""

import contextlib
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import psutil

from swarmpipe.runtime.formatting import format_bytes
from swarmpipe.runtime.machine import Memory, measure_private_memory, read_memory
from swarmpipe.volunteer.limits import Suspension

NICENESS = 15  # a weight of 3.5% against an ordinary process
POWER_SUPPLY_DIRECTORY = Path("/sys/class/power_supply")
PRESSURE_DURATION_S = 5.0
# Fractions of the total memory. The worker drains below the first, and stops below the second.
DRAIN_MEMORY_FRACTION = 0.05
STOP_MEMORY_FRACTION = 0.02
RESUME_MEMORY_FRACTION = 0.10  # must be available in addition to the memory that the worker released


def lower_priority() -> None:
    """Call it before any thread starts: on Linux, priorities belong to threads and are inherited."""
    process = psutil.Process()
    with contextlib.suppress(psutil.AccessDenied):  # The priority is lower already.
        if sys.platform == "win32":
            process.nice(psutil.BELOW_NORMAL_PRIORITY_CLASS)
        else:
            process.nice(max(NICENESS, process.nice()))
        if sys.platform == "linux":
            process.ionice(psutil.IOPRIO_CLASS_BE, 7)


def is_on_battery() -> bool:
    if sys.platform != "linux":
        battery = psutil.sensors_battery()
        return battery is not None and battery.power_plugged is False

    def read_attribute(supply: Path, name: str) -> str:
        with contextlib.suppress(OSError):
            return (supply / name).read_text().strip()
        return ""

    # psutil takes the battery of a wireless mouse, whose scope is "Device", for that of the machine.
    supplies = [supply for supply in POWER_SUPPLY_DIRECTORY.glob("*") if read_attribute(supply, "scope") != "Device"]
    batteries = [supply for supply in supplies if read_attribute(supply, "type") in ("Battery", "UPS")]
    is_plugged_in = any(
        read_attribute(supply, "online") in ("1", "2") for supply in supplies if supply not in batteries
    )
    return not is_plugged_in and any(read_attribute(supply, "status") == "Discharging" for supply in batteries)


@dataclass(frozen=True)
class MachineSample:
    is_on_battery: bool
    memory: Memory
    worker_bytes: int

    @classmethod
    def read(cls) -> Self:
        return cls(is_on_battery(), read_memory(), measure_private_memory())


class OwnerGuard:
    """Decides from samples; no I/O."""

    def __init__(self) -> None:
        self._relief_time: float | None = None  # the latest sample without memory pressure
        self._working_bytes: int | None = None  # the worker's memory when the current suspension began

    def find_suspension(self, sample: MachineSample, now: float) -> Suspension | None:
        total_bytes, available_bytes = sample.memory
        if self._relief_time is None or available_bytes >= DRAIN_MEMORY_FRACTION * total_bytes:
            self._relief_time = now
        elif self._working_bytes is None and now >= self._relief_time + PRESSURE_DURATION_S:
            self._working_bytes = sample.worker_bytes
        if self._working_bytes is not None:
            required_bytes = RESUME_MEMORY_FRACTION * total_bytes + max(0, self._working_bytes - sample.worker_bytes)
            if available_bytes < required_bytes:
                return Suspension(
                    "stop" if available_bytes < STOP_MEMORY_FRACTION * total_bytes else "drain",
                    f"the machine is short of memory; work resumes when {format_bytes(required_bytes)} is available",
                    serves_audits=False,
                )
            self._working_bytes = None
        return Suspension("drain", "the machine is on battery power") if sample.is_on_battery else None
