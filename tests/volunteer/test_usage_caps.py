"""The runner keeps its process within the caps on memory and disk."""

import asyncio
import types
from unittest import mock

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.planning.requirements import count_storable_passes, estimate_requirements, get_activation_size
from swarmpipe.runtime.buffer_pool import POOL
from swarmpipe.runtime.machine import measure_private_memory
from swarmpipe.volunteer import runner
from swarmpipe.volunteer.limits import Limits
from swarmpipe.worker.process import WorkerProgress
from swarmpipe.worker.settings import WorkerSettings
from tests.testbed.honest_cases import start_honest_case

CONFIG = create_config({"model": "20b", "stage_count": 24})
STAGE_BYTES = 200 << 20


class AllocatingWorker:
    node_id, is_run_finished, final_credit = 0, False, None

    def __init__(self, replica):
        self.replica, self._has_left = replica, asyncio.Event()
        self._weights = np.ones(STAGE_BYTES, np.uint8)
        POOL.allocate_bytes(STAGE_BYTES).fill(1)
        self.run, self.set_paused, self.get_credit = self._has_left.wait, mock.Mock(), mock.AsyncMock(return_value=None)
        self.wait_for_jobs = mock.AsyncMock()

    def leave(self, drain, hand_over=False):
        self._has_left.set()

    def get_progress(self):
        return WorkerProgress(condition="working")


def test_worker_above_its_memory_cap_frees_its_stage_before_it_answers_audits(tmp_path, monkeypatch):
    def create_worker(settings):
        if settings.is_audit_only:
            raise InterruptedError(measure_private_memory())
        return AllocatingWorker(replica)

    replica = types.SimpleNamespace(context=types.SimpleNamespace(config=CONFIG))
    monkeypatch.setattr(runner, "Worker", create_worker)
    monkeypatch.setattr(runner.Credentials, "is_stored", lambda _: True)
    runner.release_worker_memory()  # of earlier tests
    limits = Limits(memory_bytes=measure_private_memory() + STAGE_BYTES / 2, disk_bytes=1.0, is_dedicated=True)
    volunteer = runner.VolunteerRunner(WorkerSettings(directory=tmp_path, invite=None), limits)
    volunteer.files.create_directory()
    with pytest.raises(InterruptedError) as error:
        asyncio.run(asyncio.wait_for(volunteer.run(), 60))
    assert error.value.args[0] < limits.memory_bytes
    assert replica.max_pass_count == count_storable_passes(CONFIG, limits.disk_bytes)


def test_disk_cap_allows_more_passes_only_in_the_space_beyond_the_estimate():
    disk_bytes, pass_bytes = estimate_requirements(CONFIG, "int8").disk_bytes, get_activation_size(CONFIG)
    min_count = count_storable_passes(CONFIG, 0.0)
    assert count_storable_passes(CONFIG, disk_bytes) == min_count > 0
    assert count_storable_passes(CONFIG, disk_bytes + 100 * pass_bytes) == min_count + 100


def test_replica_at_max_pass_count_takes_fewer_microbatches_and_loses_no_credit(tmp_path):
    with start_honest_case(tmp_path, {"audit_rate": 1e-9, "screening": False, "step_interval_s": 10.0}) as case:
        replica, pass_counts = case.world.workers[0].worker.replica, []

        def measure_peak_count(step):
            pass_counts.clear()
            case.wait_until(
                lambda: pass_counts.append(replica.evidence.count_passes()) or case.state.step >= step, lambda: "a step"
            )
            return max(pass_counts)

        unlimited_count = measure_peak_count(2)
        replica.max_pass_count = unlimited_count // 4
        case.wait_for_steps(1)
        assert replica.max_pass_count <= measure_peak_count(5) < 2 * replica.max_pass_count
    assert case.list_losses() == []
