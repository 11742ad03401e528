"""Coordinators whose disks are all slow give up their roles, although none of them could do better."""

import asyncio

from swarmpipe.runlog import replica
from swarmpipe.store.members import LocalMember
from tests.known_bugs.marks import mark_open
from tests.testbed.test_lagging_log_cases import start_simulation

FSYNC_S = 2.0


@mark_open("writes to the store time out, and each coordinator discards its rounds after LAB_TIMEOUT_S")
def test_steps_are_saved_while_every_fsync_of_the_coordinators_takes_two_seconds(tmp_path, monkeypatch):
    with start_simulation(tmp_path, coordinator_count=3) as simulation:
        world, first_step = simulation.world, simulation.oracle.step

        def add_delay(function, fsync_count):
            async def call_slowly(*arguments):
                if world.scheduler.current.machine in world.coordinators:
                    await asyncio.sleep(fsync_count * FSYNC_S)
                return await function(*arguments)

            return call_slowly

        monkeypatch.setattr(replica, "archive_entries", add_delay(replica.archive_entries, 1))
        monkeypatch.setattr(LocalMember, "write_object", add_delay(LocalMember.write_object, 3))
        world.scheduler.run_until(world.scheduler.now + 100 * FSYNC_S)
    assert simulation.oracle.step >= first_step + 2
