"""Audits stay within the memory that a worker's cap leaves."""

import asyncio
import contextlib
from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.planning.requirements import estimate_requirements
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.machine import Memory
from swarmpipe.storage.spill import HeapBudget
from swarmpipe.verification.memory import estimate_replay_bytes
from swarmpipe.worker import memory
from swarmpipe.worker.auditor import WorkerReplayer

MAX_BYTES = 1000


def measure_peak_bytes(directory, byte_count, replay_count, **attributes):
    """Return the most memory that replay_count concurrent replays of byte_count have held together."""
    context, trainer = mock.Mock(changes=mock.AsyncMock(), announce_other_job=contextlib.nullcontext), mock.Mock()
    context.configure_mock(**attributes)
    budget = context.evidence.heap_budget = HeapBudget(MAX_BYTES, directory)
    context.compute.run = mock.AsyncMock(side_effect=lambda urgency, kind, function: function())
    trainer.kept_passes.protect_traces = lambda _: contextlib.nullcontext(0)
    context.evidence.replay_lock = asyncio.Lock()

    async def run_replay():
        async with WorkerReplayer(context, trainer, False).reserve_memory(byte_count):
            await asyncio.sleep(0)
            return MAX_BYTES - budget.count_free_bytes()

    async def run_replays():
        return max(await asyncio.gather(*(run_replay() for _ in range(replay_count))))

    return asyncio.run(run_replays())


@pytest.mark.parametrize(("resident_bytes", "spare_bytes"), [(100_000_000, 450_000_000), (2_000_000_000, 0)])
def test_replay_runs_only_if_it_fits_under_the_cap(tmp_path, monkeypatch, resident_bytes, spare_bytes):
    monkeypatch.setattr(memory, "measure_private_memory", lambda: resident_bytes)
    monkeypatch.setattr(memory, "read_memory", lambda: Memory(16 << 30, 16 << 30))
    layout, limit_bytes = create_layout(create_config({"model": "tiny", "stage_count": 2}), 0), MAX_BYTES + spare_bytes
    cap_bytes = (memory.estimate_memory_bytes(layout, "int8") + MAX_BYTES + 0.5) / memory.LIMIT_SHARE
    attributes = {"layout": layout, "config.model.arithmetic": "int8", "max_memory_bytes": cap_bytes}
    assert measure_peak_bytes(tmp_path, limit_bytes, 3, **attributes) == limit_bytes
    with pytest.raises(UnavailableError, match=f"has {limit_bytes} to spare"):
        measure_peak_bytes(tmp_path, limit_bytes + 1, 1, **attributes)


def measure_margin_at_20b(monkeypatch, arithmetic, stage_index):
    """Return the bytes that the audit of an update leaves of the replay limit, on 16 GB without a cap."""
    monkeypatch.setattr(memory, "measure_private_memory", lambda: 7_000_000_000)
    monkeypatch.setattr(memory, "read_memory", lambda: Memory(16_000_000_000, 16_000_000_000))
    layout = create_layout(create_config({"model": "20b", "stage_count": 24, "arithmetic": arithmetic}), stage_index)
    sum_bytes = (2 if arithmetic == "int8" else 4) * layout.parameter_count
    return memory.measure_replay_limit(layout, arithmetic, None) - estimate_replay_bytes(layout) - sum_bytes


@pytest.mark.parametrize("stage_index", [0, 1, 23])
def test_machine_of_16_gb_audits_at_20b(monkeypatch, stage_index):
    assert measure_margin_at_20b(monkeypatch, "int8", stage_index) > 0


@pytest.mark.parametrize("arithmetic", ["int8", "bf16"])
def test_plan_tells_whether_a_machine_of_16_gb_audits(monkeypatch, arithmetic):
    config = create_config({"model": "20b", "stage_count": 24, "arithmetic": arithmetic})
    is_planned = estimate_requirements(config, arithmetic).auditing_memory_bytes < 16e9
    assert is_planned == (measure_margin_at_20b(monkeypatch, arithmetic, 1) > 0) == (arithmetic == "int8")


@pytest.mark.parametrize(("byte_count", "expected_peak_bytes"), [(300, 900), (600, 600)])
def test_replays_overlap_only_if_they_fit_together(tmp_path, byte_count, expected_peak_bytes):
    assert measure_peak_bytes(tmp_path, byte_count, 3) == expected_peak_bytes
