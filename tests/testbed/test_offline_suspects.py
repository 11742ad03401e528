"""Suspects that go offline before their verdict hold back their consumers' updates, but not the run."""

from swarmpipe.coordinator.audit.check import read_progress

from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case

CHEATERS = [
    CheaterGroup(strategy="noise_activation", stage=0, start_s=15.0),
    CheaterGroup(strategy="flip_gradient", stage=1, start_s=15.0),
]


def train_with_offline_suspects(tmp_path):
    """Return the stage records of the five steps after the suspects have left."""
    run = {"screen_interval_hops": 1, "step_interval_s": 10.0, "local_steps": 1, "max_window_size": 8}
    with start_copy_case(tmp_path, 4, 1, CHEATERS, **run) as case:
        world, records = case.world, []
        case.remove_machines(world.referees)

        def list_disputed_ids():
            checks = case.state.ledger.iterate_open_checks()
            return {check.opened.node_id for check in checks if read_progress(check).is_disputed}

        case.wait_until(lambda: list_disputed_ids() >= set(case.list_cheater_ids()), lambda: "two disputes", 60.0)
        suspect_ids, step = list_disputed_ids(), case.oracle.step
        case.remove_machines([machine for machine in world.workers if machine.node.cheat])
        case.restart_machines(world.referees)
        case.oracle.listeners.append(lambda entry, saved: records.extend(saved))
        case.wait_until(lambda: case.oracle.step >= step + 5, lambda: "five steps", 120.0)
        assert all(suspect_ids.isdisjoint(unpack_ids(record.dependencies)) for record in records[2:])
    return records


def test_training_continues_although_every_waiting_update_depends_on_a_suspect(tmp_path):
    assert all(record.has_work for record in train_with_offline_suspects(tmp_path)[-2:])
