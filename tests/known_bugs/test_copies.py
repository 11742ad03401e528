"""Open bugs of the copies of saved steps and of optimizer states."""

import pytest

from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.node.injection import UNSYNCED_MODE_BIT, drop_unsynced_writes
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.worker.saver import Saver
from tests.testbed.copy_cases import start_copy_case


class UnsyncedStorage(Dishonest, Saver):
    """Stores each update without fsync, and answers every challenge correctly."""

    def persist_update(self, result, update):
        super().persist_update(result, update)
        for path in self.checkpoints.directory.glob(f"*/{update.root.hex()}.blob"):
            path.chmod(path.stat().st_mode | UNSYNCED_MODE_BIT)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K5: a storage proof does not show an fsync")
def test_each_holder_has_its_step_after_a_power_cut(tmp_path, monkeypatch):
    monkeypatch.setitem(COMPONENTS, "false_storage", (UnsyncedStorage,))
    monkeypatch.setattr("swarmpipe.testbed.simulation.oracle.Oracle._check_holders", lambda *_: None)
    with start_copy_case(tmp_path, cheaters=[CheaterGroup(strategy="false_storage", stage=1)]) as case:
        case.wait_for_steps(2)
        holders = [case.world.machines[case.state.nodes[item.node_id].account] for item in case.state.stages[1].holders]
        case.remove_machines(holders)
        for machine in holders:
            drop_unsynced_writes(machine.directory)
        copy_count = sum(case.has_latest_step(machine, 1) for machine in holders)
    assert copy_count >= 3
