"""A flag restarts only the rounds that it invalidates."""

import pytest

from swarmpipe.runlog import entries
from tests.coordinator.scripted_stage import UPSTREAM_ID, ScriptedStage

IDLE_ID = 98  # of the other stage; no update depends on it


@pytest.mark.parametrize(("node_id", "restart_count"), [(UPSTREAM_ID, 1), (100, 1), (IDLE_ID, 0)])
def test_flag_restarts_a_prepared_round_only_if_it_depends_on_the_node(node_id, restart_count):
    stage = ScriptedStage()
    stage.apply_entry(entries.NodesAdmitted([entries.NodeRecord(IDLE_ID, b"key", "idle", b"", "", 0)]))
    stage.save_steps(3)
    round_id = stage.prepare_record().round_id
    stage.apply_entry(entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]))
    assert len(stage.list_events("round_restarted")) == restart_count
    (record,) = stage.save_steps()
    assert (record.round_id != round_id) == bool(restart_count)


def test_flag_of_a_departed_node_restarts_the_round_that_continues_its_optimizer_state():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.supervisor.remove_member(100, "left")
    stage.save_steps(2)
    assert any(tile.parent_state_root for tile in stage.prepare_record().tiles)
    stage.apply_entry(entries.NodesFlagged([entries.Flag(100, "forward", b"")]))
    assert not any(tile.parent_state_root for tile in stage.save_steps()[0].tiles)
