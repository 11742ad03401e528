"""The slow steps of a partition must not postpone the first stage's change of sides."""

from msgspec.structs import replace

from swarmpipe.coordinator.supervisor.partitions import STALLED_STEP_COUNT, PartitionTracker
from tests.coordinator.scripted_stage import ScriptedStage


def test_stall_is_measured_in_the_step_interval_before_it():
    stage = ScriptedStage()
    stage.save_steps(2)
    tracker, state = PartitionTracker(stage.context), stage.state
    tracker.handle_step_saved(set(), [])
    interval_s = state.step_interval_s
    state.last_saved = replace(state.last_saved, step_interval_s=10 * interval_s)
    stage.context.clock.now += (STALLED_STEP_COUNT - 1) * interval_s
    assert not tracker.is_stalled
    stage.context.clock.now += 2 * interval_s
    assert tracker.is_stalled
