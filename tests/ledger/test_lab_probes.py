"""Upgrades and added nodes, where the result depends on which lab processes answer or are refused."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.operations import log_upgrade
from swarmpipe.operations.new_referee import write_referee
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.access import follow_access_list
from swarmpipe.runlog.archive_server import serve_archive
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.storage.archive import Archive
from swarmpipe.transport.endpoint import Endpoint
from tests.cli.commands import get_error, run_command
from tests.ledger.paying_lab import PayingLab


def test_coordinator_that_listens_without_the_log_does_not_accept_the_upgrade(tmp_path, small_dataset):
    async def probe_coordinator(directory):
        coordinator, referee = (LabDirectory.open(directory / name) for name in ("coordinator-0", "referee"))
        endpoint = Endpoint(coordinator.credentials)
        archives = [Archive(path / "archive.sqlite") for path in (tmp_path, coordinator.path)]
        try:
            await endpoint.listen("127.0.0.1", coordinator.get_own_contact().port)
            assert not await log_upgrade.is_upgrade_accepted(referee)
            serve_archive(archives[0], endpoint)
            assert not await log_upgrade.is_upgrade_accepted(referee)
            serve_archive(archives[1], endpoint)  # A coordinator serves nothing else until a referee has started.
            assert await log_upgrade.is_upgrade_accepted(referee)
        finally:
            await endpoint.close()
            for archive in archives:
                archive.close()

    with PayingLab(tmp_path, small_dataset) as lab:
        lab.archive.close()
        shutil.copy(lab.archive.path, lab.directory / "referee")
        asyncio.run(probe_coordinator(lab.directory))


def test_further_referee_is_refused_if_it_leaves_a_stage_without_one(lab):
    def get_command(index):
        options = f"--index={index}", f"--address=127.0.0.1:{lab.port + 4 + index}", "--output-directory"
        return "admin", "add-referee", lab.coordinator_directory, *options, lab.create_output_path("referee")

    run_command(*(command := get_command(1)))
    lab.append_entry(entries.RefereeAdded(LabDirectory.open(command[-1]).description.added_referee))
    assert "no referee of stage 0 answers" in get_error(*get_command(2))
    run_command(*get_command(1))

    async def add_beside_running_referee():
        referee = LabDirectory.open(lab.directory / "referee")
        endpoint = Endpoint(referee.credentials)
        try:
            await endpoint.listen("127.0.0.1", referee.get_own_contact().port)
            arguments = lab.coordinator_directory, 2, ("127.0.0.1", lab.port + 6), lab.root / "third"
            await asyncio.to_thread(write_referee, *arguments)
        finally:
            await endpoint.close()

    asyncio.run(add_beside_running_referee())


@pytest.mark.parametrize("command", ["add-referee", "add-supervisor"])
def test_added_node_applies_only_the_retirements_after_the_latest_restore(lab, command):
    lab.append_entry(entries.KeysRetired(FIRST_COORDINATOR_ID, 5))
    former_state = lab.state
    lab.restore_backup(lab.write_backup())
    lab.append_entry(entries.KeysRetired(FIRST_COORDINATOR_ID, 7))
    options = "--index=1", f"--address=127.0.0.1:{lab.port + 5}", "--output-directory", lab.root / "node"
    run_command("admin", command, lab.coordinator_directory, *options)
    restored_step, access_lists = LabDirectory.open(lab.root / "node").description.restored_step, []
    for state in (former_state, lab.state):
        replica = SimpleNamespace(state=state, listeners=[])
        follow_access_list(replica, SimpleNamespace(set_access_list=access_lists.append), restored_step)
    assert [item.key_generations for item in access_lists] == [{}, {FIRST_COORDINATOR_ID: 7}]
