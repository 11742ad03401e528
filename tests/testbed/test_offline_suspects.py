"""Suspects that go offline before their verdict hold back their consumers' updates, but not the run."""

from swarmpipe.coordinator.audit.check import read_progress
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


def test_training_continues_although_every_waiting_update_depends_on_a_suspect(tmp_path):
    cheaters = [CheaterGroup(strategy="flip_gradient", stage=1, start_s=8.0)]
    with start_copy_case(tmp_path, 4, 1, cheaters, screen_interval_hops=1, step_interval_s=6.0) as case:
        world, records = case.world, []
        case.remove_machines(world.referees)

        def has_dispute():
            return any(read_progress(check).is_disputed for check in case.state.ledger.iterate_open_checks())

        case.wait_until(has_dispute, lambda: "a dispute", 60.0)
        (cheater_id,), step = case.list_cheater_ids(), case.oracle.step
        case.remove_machines([machine for machine in world.workers if machine.node.cheat])
        case.restart_machines(world.referees)
        case.oracle.listeners.append(lambda entry, saved: records.extend(saved))
        case.wait_until(lambda: case.oracle.step >= step + 6, lambda: "six steps", 120.0)
        assert all(record.has_work for record in records[-2:])
        assert not any(cheater_id in unpack_ids(record.dependencies) for record in records[2:])
