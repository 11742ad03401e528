"""A worker whose directory is moved exits, instead of writing evidence where no later process finds it."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.runtime.errors import UserError
from swarmpipe.volunteer import runner
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.state_files import VolunteerFiles
from swarmpipe.worker.process import WorkerProgress
from swarmpipe.worker.settings import WorkerSettings


@pytest.mark.parametrize("is_recreated", [False, True])
def test_worker_stops_when_its_directory_is_moved(tmp_path, monkeypatch, is_recreated):
    async def run_volunteer():
        has_left = asyncio.Event()

        async def run_worker():
            (tmp_path / "old").rename(tmp_path / "new")
            if is_recreated:
                VolunteerFiles(tmp_path / "old").acquire_lock().close()
            await has_left.wait()

        worker = mock.Mock(node_id=0, replica=None, final_credit=None, get_credit=mock.AsyncMock(return_value=None))
        worker.run, worker.leave = run_worker, lambda **_: has_left.set()
        worker.get_progress = lambda: WorkerProgress(condition="connecting")
        monkeypatch.setattr(runner, "Worker", lambda _: worker)
        monkeypatch.setattr(runner.VolunteerRunner, "_check_admission", mock.AsyncMock(return_value=True))
        settings = WorkerSettings(directory=tmp_path / "old", invite=None)
        await asyncio.wait_for(runner.VolunteerRunner(settings, Limits(is_dedicated=True)).run(), 30)

    with pytest.raises(UserError, match="was moved or deleted"):
        asyncio.run(run_volunteer())
    assert not VolunteerFiles(tmp_path / "new").is_running()
