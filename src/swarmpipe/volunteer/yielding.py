"""Gives the machine's owner precedence: low priority, and no work on battery, under memory pressure or under load."""

import contextlib
import math
import sys
import time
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
LOAD_WINDOW_S = 15.0
IDLE_DURATION_S = 300.0  # A start downloads the steps that the worker has missed, so a short lull does not repay it.
MAX_IDLE_CPU_FRACTION = 0.25  # of the machine
MAX_IDLE_CPU_COUNT = 0.75  # A program with one busy thread counts, however many CPUs the machine has.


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


def read_other_cpu_seconds() -> float:
    """Return the CPU time of all other processes, up to a constant."""
    times = psutil.cpu_times()
    return float(times.user + times.system + getattr(times, "nice", 0.0)) - time.process_time()


class LoadGuard:
    """Decides `--only-when-idle` from the samples of read_other_cpu_seconds; no I/O."""

    def __init__(self, cpu_count: int) -> None:
        self._max_load = min(MAX_IDLE_CPU_COUNT, MAX_IDLE_CPU_FRACTION * cpu_count)
        self._window_start: tuple[float, float] | None = None  # a time, and the CPU seconds at that time
        self._busy_time = -math.inf

    def find_suspension(self, cpu_seconds: float, now: float) -> Suspension | None:
        start_time, start_seconds = self._window_start = self._window_start or (now, cpu_seconds)
        if now >= start_time + LOAD_WINDOW_S:
            self._window_start = now, cpu_seconds
            if cpu_seconds - start_seconds > self._max_load * (now - start_time):
                self._busy_time = now
        if now >= self._busy_time + IDLE_DURATION_S:
            return None
        return Suspension("drain", f"other programs use the CPU; work resumes {IDLE_DURATION_S / 60:g} minutes later")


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
