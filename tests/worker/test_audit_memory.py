"""Audits stay within the memory that a worker's cap leaves."""

import asyncio
import contextlib
from unittest import mock

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.spill import HeapBudget
from swarmpipe.worker.auditor import WorkerReplayer

MAX_BYTES = 1000


def measure_peak_bytes(directory, byte_count, replay_count):
    """Return the most memory that replay_count concurrent replays of byte_count have held together."""
    context, trainer = mock.Mock(changes=mock.AsyncMock(), announce_other_job=contextlib.nullcontext), mock.Mock()
    budget = context.evidence.heap_budget = HeapBudget(MAX_BYTES, directory)
    context.compute.run = mock.AsyncMock(side_effect=lambda urgency, kind, function: function())
    trainer.kept_passes.protect_traces = lambda _: contextlib.nullcontext(0)
    lock = asyncio.Lock()

    async def run_replay():
        async with WorkerReplayer(context, trainer, False, lock).reserve_memory(byte_count):
            await asyncio.sleep(0)
            return MAX_BYTES - budget.count_free_bytes()

    async def run_replays():
        return max(await asyncio.gather(*(run_replay() for _ in range(replay_count))))

    return asyncio.run(run_replays())


def test_replay_beyond_the_budget_is_left_to_another_auditor(tmp_path):
    with pytest.raises(UnavailableError, match="has 1000 to spare"):
        measure_peak_bytes(tmp_path, MAX_BYTES + 1, 1)


@pytest.mark.parametrize(("byte_count", "expected_peak_bytes"), [(300, 900), (600, 600)])
def test_replays_overlap_only_if_they_fit_together(tmp_path, byte_count, expected_peak_bytes):
    assert measure_peak_bytes(tmp_path, byte_count, 3) == expected_peak_bytes
