"""The leader's part of a pause."""

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.runlog.entries import PauseChanged
from swarmpipe.runlog.messages import StagePrepared
from tests.coordinator.scripted_stage import ScriptedStage


def test_leader_discards_the_records_that_precede_a_pause():
    stage = ScriptedStage()
    stage.save_steps(2)
    leader = Leader(stage.state, {}, 0.0)
    leader.handle_prepared(StagePrepared(1, stage.prepare_record()), 0.0)
    assert leader._prepared
    leader.handle_entry(PauseChanged(True), 0.0)
    assert not leader._prepared
