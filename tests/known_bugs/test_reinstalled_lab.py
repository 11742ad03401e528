"""The open bug of a lab whose surviving archives are all offline."""

import pytest

from swarmpipe.testbed.node.injection import wipe_disk
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K4: a reinstalled lab cannot tell that it had a run")
def test_reinstalled_coordinator_creates_no_run_while_the_referee_is_offline(tmp_path):
    with start_copy_case(tmp_path) as case:
        world, (coordinator,) = case.world, case.world.coordinators
        case.remove_machines(world.machines.values())
        wipe_disk(world.directory, coordinator.node)
        world.log.entries.clear()
        world.log.listeners.clear()
        case.restart_machines([coordinator])
        case.advance_time(30.0)
    assert not world.log.entries
