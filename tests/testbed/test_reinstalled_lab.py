"""A reinstalled lab creates no run while a process that may have the log is offline."""

import pytest

from swarmpipe.testbed.node.injection import wipe_disk
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.parametrize(
    ("coordinator_count", "referee_count", "offline_role"),
    [(1, 1, "referee"), (1, 2, "referee"), (3, 1, "coordinator")],
)
def test_reinstalled_lab_creates_no_run_while_a_survivor_is_offline(
    tmp_path, coordinator_count, referee_count, offline_role
):
    with start_copy_case(tmp_path, coordinator_count=coordinator_count, referee_count=referee_count) as case:
        world = case.world
        survivor = (world.referees if offline_role == "referee" else world.coordinators)[-1]
        reinstalled = [machine for machine in (*world.coordinators, *world.referees) if machine is not survivor]
        case.remove_machines(world.machines.values())
        for machine in reinstalled:
            wipe_disk(world.directory, machine.node)
        world.log.entries.clear()
        world.log.listeners.clear()
        case.restart_machines(reinstalled)
        case.advance_time(30.0)
    assert not world.log.entries
