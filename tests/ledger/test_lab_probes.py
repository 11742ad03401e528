"""Decisions that depend on which lab processes answer."""

import asyncio
import shutil

from swarmpipe.operations import log_upgrade
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import Page, ReadCurrentLog
from swarmpipe.transport.endpoint import Endpoint
from tests.ledger.paying_lab import PayingLab


def test_coordinator_that_listens_without_the_log_does_not_accept_the_upgrade(tmp_path, small_dataset):
    async def probe_coordinator(directory):
        coordinator, referee = (LabDirectory.open(directory / name) for name in ("coordinator-0", "referee"))
        endpoint = Endpoint(coordinator.credentials)
        try:
            await endpoint.listen("127.0.0.1", coordinator.get_own_contact().port)
            assert not await log_upgrade.is_upgrade_accepted(referee)
            endpoint.register(ReadCurrentLog, lambda *_: Page([]), ["referee"])
            assert await log_upgrade.is_upgrade_accepted(referee)
        finally:
            await endpoint.close()

    with PayingLab(tmp_path, small_dataset) as lab:
        lab.archive.close()
        shutil.copy(lab.archive.path, lab.directory / "referee")
        asyncio.run(probe_coordinator(lab.directory))
