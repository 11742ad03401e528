"""A process frees its former stage, even if a job that uses it was still running."""

import asyncio
import gc
import threading
import time
import weakref
from unittest import mock

import pytest

from swarmpipe.runlog.entries import SettingsChanged
from swarmpipe.volunteer import runner
from swarmpipe.volunteer.limits import Limits
from swarmpipe.worker import process
from swarmpipe.worker.compute import Urgency
from swarmpipe.worker.settings import WorkerSettings
from tests.testbed.honest_cases import start_honest_case


class Stage:
    def __init__(self):
        self.cycle, self.has_started = self, threading.Event()

    def compute(self, duration_s):
        self.has_started.set()
        time.sleep(duration_s)


@pytest.mark.parametrize("is_side_job", [False, True])
def test_next_worker_starts_after_the_former_stage_is_freed(tmp_path, monkeypatch, is_side_job):
    references = []

    class RestoredWorker(process.Worker):
        """Its run ends while a job runs, as after a restore of the lab."""

        def __init__(self, settings):
            if references:
                raise InterruptedError(references[0]())
            super().__init__(settings)

        async def _serve(self):
            self._start_compute()
            references.append(weakref.ref(stage := Stage()))
            compute = self._compute
            run_job = compute.run_beside if is_side_job else lambda *arguments: compute.run(Urgency.UPDATE, *arguments)
            task = asyncio.create_task(run_job("averaging", stage.compute, 1.0))
            while not stage.has_started.is_set():
                await asyncio.sleep(0.01)
            task.cancel()
            compute.stop()

    monkeypatch.setattr(runner, "Worker", RestoredWorker)
    monkeypatch.setattr(process, "wait_for_restore", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(process, "configure_process", mock.Mock())
    monkeypatch.setattr(runner.VolunteerRunner, "_check_admission", mock.AsyncMock(return_value=True))
    volunteer = runner.VolunteerRunner(WorkerSettings(directory=tmp_path, invite=None), Limits(is_dedicated=True))
    volunteer.files.create_directory()
    with pytest.raises(InterruptedError) as error:
        asyncio.run(asyncio.wait_for(volunteer.run(), 60))
    assert error.value.args == (None,)


def test_former_replica_is_collected_after_a_job_of_several_seconds():
    reference = weakref.ref(stage := Stage())
    threading.Thread(target=stage.compute, args=(2.0,)).start()
    del stage
    asyncio.run(asyncio.wait_for(process.collect_until_freed(reference), 60))
    assert reference() is None


def test_nothing_references_the_replica_that_new_settings_have_replaced(tmp_path):
    with start_honest_case(tmp_path, {}) as case:
        case.wait_for_steps(2)
        references = [weakref.ref(machine.worker.replica.trainer) for machine in case.world.workers]
        case.operate_run(SettingsChanged({"microbatch_size": 2}))
        case.wait_for_steps(4)
        gc.collect()
        assert [reference() for reference in references] == [None] * len(references)
