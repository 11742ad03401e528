import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.runtime.stopwatch import count_time
from swarmpipe.worker.compute import ComputeThread, Urgency
from swarmpipe.worker.core_time import CoreTime


@pytest.fixture
def advance_clock(monkeypatch):
    durations = []
    for module in ("runtime.stopwatch", "worker.core_time"):
        monkeypatch.setattr(f"swarmpipe.{module}.time", SimpleNamespace(monotonic=lambda: sum(durations)))
    return durations.append


def test_other_threads_take_their_time_from_every_category(advance_clock):
    core_time = CoreTime(core_count=4)
    advance_clock(4)
    core_time.switch_category("update")
    core_time.set_idle_cause("idle_no_microbatch")
    advance_clock(6)
    core_time.add_side_time("averaging", 10)
    assert core_time.get_core_seconds() == {"idle_not_accepting": 12, "update": 18, "averaging": 10}


def test_only_passes_are_divided_by_kernel_and_the_outermost_category_counts(advance_clock):
    multiply = count_time("products")(advance_clock)

    def run_pass():
        advance_clock(1)
        multiply(2)
        count_time("recomputation")(multiply)(4)

    async def run_jobs():
        compute = ComputeThread()
        compute.core_time = CoreTime(core_count=1)
        for kind in ("audit", "backward"):
            await compute.run(Urgency.PASS, kind, run_pass)
        advance_clock(8)
        compute.core_time.set_idle_cause("idle_uplink")
        advance_clock(16)
        compute.stop()
        return {category: seconds for category, seconds in compute.core_time.get_core_seconds().items() if seconds}

    expected = {"audit": 7, "other_kernels": 1, "products": 2, "recomputation": 4}
    assert asyncio.run(run_jobs()) == expected | {"idle_not_accepting": 8, "idle_uplink": 16}
