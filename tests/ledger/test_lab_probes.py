"""Added nodes, where the result depends on which lab processes answer or are refused."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.operations.new_referee import write_referee
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.access import follow_access_list
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.transport.endpoint import Endpoint
from tests.cli.commands import get_error, run_command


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
